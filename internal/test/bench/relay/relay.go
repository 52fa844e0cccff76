// Package relay measures what the whole consortium's load costs one
// organization. Three real node processes, each pinned to a core, are linked to
// simulated peers that deliver every other member's blocks and take the relayed
// ones, while a client appends the organization's own share.
package relay

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/subprocess"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/catchup"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/test/bench/process"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/roster"
)

const (
	organizationCount = 300
	peerCount         = 20
	// realIndex is the organization with real nodes. Its peers follow it.
	realIndex = 0
	// packJobLimit is how many packs the peers together build at once.
	packJobLimit = 3
)

// Options configures a run.
type Options struct {
	LacePath string
	// Directory receives the nodes' files and logs.
	Directory string
	// Rate is the simulated members' total, and AppendRate the real one's, in blocks per second.
	Rate, AppendRate float64
	// BurstRate, unless it is 0, replaces Rate during the first BurstDuration of the measured time.
	BurstRate     float64
	BurstDuration time.Duration
	// SampleInterval, unless it is 0, is the period of Report.Samples.
	SampleInterval time.Duration
	// Duration is the measured time, which follows a warm-up.
	Duration time.Duration
	// PublishInterval and FlushInterval apply to real and simulated nodes alike.
	PublishInterval, FlushInterval time.Duration
	Settings                       roster.Settings
	// ProfilePath, if not empty, receives a CPU profile of the leader.
	ProfilePath string
}

// bench is the running organization and its simulated peers.
type bench struct {
	options        Options
	network        *devnet.Network
	processes      []*process.Process
	pprofAddresses []string
	client         *client.Client
	peers          *peers
	transports     []*transport.Transport
	counters       transport.Counters
}

// Run starts the nodes and peers, applies the load and checks that every node ends with every block.
// It returns a report, besides the error, if only that check fails.
func Run(ctx context.Context, options Options) (*Report, error) {
	b := &bench{options: options}
	loop := eventloop.Start()
	defer loop.Stop()
	defer b.stop()
	if err := b.startNodes(); err != nil {
		return nil, err
	}
	exposures := newExposures(organizationCount)
	if err := b.startPeers(loop, exposures); err != nil {
		return nil, err
	}
	return b.measure(ctx, exposures)
}

func (b *bench) startNodes() error {
	const addressesPerNode = 3
	addresses, err := devnet.FindFreeAddresses(addressesPerNode * network.NodeCount)
	if err != nil {
		return err
	}
	plan := devnet.Plan{
		Name:          "relay",
		Settings:      &b.options.Settings,
		Organizations: make([]devnet.OrganizationPlan, organizationCount),
	}
	for index := range plan.Organizations {
		plan.Organizations[index] = devnet.OrganizationPlan{Name: "organization-" + strconv.Itoa(index), Role: "bank"}
	}
	for nodeIndex := range network.NodeCount {
		own := addresses[addressesPerNode*nodeIndex:]
		plan.Organizations[realIndex].Nodes[nodeIndex] = devnet.Addresses{Mesh: own[0], API: own[1]}
		b.pprofAddresses = append(b.pprofAddresses, own[2])
	}
	if b.network, err = devnet.NewNetwork(plan); err != nil {
		return err
	}
	cores, err := process.ListCores()
	if err = errors.Join(err, b.network.WriteGenesis(b.options.Directory)); err != nil {
		return err
	}
	organization := b.network.Organizations[realIndex]
	for nodeIndex := range network.NodeCount {
		files, err := organization.WriteNode(
			b.options.Directory,
			nodeIndex,
			func(settings *config.Config) { b.configureNode(settings, nodeIndex) },
		)
		if err != nil {
			return err
		}
		started, err := process.Start(process.Options{
			Options: subprocess.Options{
				Arguments: []string{b.options.LacePath, "node", "--config", files.Config},
				LogPath:   filepath.Join(b.options.Directory, fmt.Sprintf("node-%d.log", nodeIndex)),
			},
			Cores: []int{cores[len(cores)-1-nodeIndex%len(cores)]},
		})
		if err != nil {
			return err
		}
		b.processes = append(b.processes, started)
	}
	profilePath, err := organization.WriteProfile(b.options.Directory)
	if err != nil {
		return err
	}
	b.client, err = client.Open(profilePath)
	return err
}

func (b *bench) configureNode(settings *config.Config, nodeIndex int) {
	settings.Mesh.Degree, settings.Monitoring.PprofListen = 0, b.pprofAddresses[nodeIndex]
	settings.Mesh.FlushInterval.Duration = b.options.FlushInterval
	settings.Signing.PublishInterval.Duration = b.options.PublishInterval
	for peerIndex := range peerCount {
		member := b.network.Organizations[realIndex+1+peerIndex].ID.String()
		settings.Mesh.Peers = append(
			settings.Mesh.Peers,
			config.Peer{Member: member, PrimaryNodeIndex: peerIndex % network.NodeCount},
		)
	}
}

// startPeers starts a transport per simulated node. Having no endpoints, they dial.
func (b *bench) startPeers(loop eventloop.Loop, exposures *exposures) error {
	members, target := b.network.Roster, b.network.Organizations[realIndex]
	store, err := blockstore.Open(
		blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: members.NetworkID()},
	)
	if err != nil {
		return err
	}
	b.peers = &peers{
		loop:          loop,
		flushInterval: b.options.FlushInterval,
		creators:      newCreators(b.network),
		peerCount:     peerCount,
		stored: make(
			[]uint64,
			organizationCount,
		),
		advertised:   make([]block.ID, organizationCount),
		record:       exposures.recordDelivery,
		getTotalRate: func(time.Time) float64 { return 0 },
		store:        store,
		server:       catchup.NewServer(loop, store.Committed(), members.Settings(), packJobLimit, slog.Default()),
	}
	loop.Post(b.peers.serve)
	loop.Post(b.peers.syncStore)
	for peerIndex := range peerCount {
		organization := b.network.Organizations[realIndex+1+peerIndex]
		for nodeIndex := range network.NodeCount {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			certificate := organization.GetMeshCertificate(nodeIndex)
			started := transport.Start(transport.Options{
				Listener:     listener,
				Self:         network.Peer{Member: organization.ID, NodeIndex: nodeIndex},
				NetworkID:    members.NetworkID(),
				Certificate:  func() *tls.Certificate { return &certificate },
				Authenticate: func(other *x509.Certificate) (network.Peer, error) { return pki.Verify(members, other, time.Now()) },
				MeshHandler:  peerHandler{b.peers, peerIndex},
				Counters:     &b.counters,
				Logger:       slog.New(slog.DiscardHandler),
			})
			started.SetTargets([]transport.Target{{
				Peer: network.Peer{Member: target.ID, NodeIndex: nodeIndex}, Address: target.Nodes[nodeIndex].Mesh,
				IsStandby: peerIndex%network.NodeCount != nodeIndex,
			}})
			b.transports = append(b.transports, started)
		}
	}
	return nil
}

func (b *bench) stop() {
	if b.client != nil {
		b.client.Close()
	}
	for _, started := range b.transports {
		started.Close()
	}
	for _, started := range b.processes {
		started.Kill()
	}
}
