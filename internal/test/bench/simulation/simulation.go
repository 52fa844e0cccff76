// Package simulation stands in for the members of a workload that have no processes, so that a few real
// organizations get the links and the traffic of the whole network.
//
// All simulated members share one replica of the product, the hub. It is the far end of every link to a real node,
// and so it serves subscriptions, advertises, builds packs, fetches and spreads proofs as the product does. The
// simulated creators publish their ranges into it. A link adapter makes each link behave like one to a different
// place in the topology; messages.go, which is part of it, is the only file that knows the mesh protocol.
package simulation

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// Options configures a Simulation.
type Options struct {
	Trial   *trial.Trial
	Network *devnet.Network
	// Peers lists each organization's edges, with that organization as First.
	Peers map[int][]workload.Edge
	// Directory holds the hub's store, which must already contain the workload's history.
	Directory string
	// PublishInterval and FlushInterval are those of the real nodes; 0 selects the product's default.
	PublishInterval, FlushInterval time.Duration
	// GetAddress returns where a simulated node dials a real one.
	GetAddress func(dialer, acceptor workload.NodeID) string
}

// Simulation is the running simulated members.
type Simulation struct {
	options    Options
	trial      *trial.Trial
	paths      *pathTable
	loop       *eventloop.Runner
	store      *blockstore.Store
	hub        *replica.Replica
	verifier   *skippingVerifier
	targets    targetLog
	creators   []*creator
	releases   []releaseLog // by organization
	startedAt  time.Time
	transports []*transport.Transport
	// isDeciding keeps the creators publishing after the end of the run.
	isDeciding atomic.Bool
}

// Start opens the hub and starts to dial the real nodes.
func Start(options Options) (*Simulation, error) {
	options.FlushInterval = cmp.Or(options.FlushInterval, replica.DefaultFlushInterval)
	w := options.Trial.Workload
	s := &Simulation{
		options: options, trial: options.Trial, paths: newPathTable(w, options.Peers), loop: eventloop.Start(),
		releases: make([]releaseLog, w.OrganizationCount),
		verifier: &skippingVerifier{inner: options.Trial.Roster.Verifier()},
	}
	if err := s.openHub(); err != nil {
		s.Close()
		return nil, fmt.Errorf("open the replica of the simulated members: %w", err)
	}
	for _, organization := range w.ListSimulated() {
		s.creators = append(s.creators, newCreator(s, organization))
		for index := range network.NodeCount {
			s.startNode(workload.NodeID{Organization: organization, Index: index})
		}
	}
	return s, nil
}

func (s *Simulation) openHub() (err error) {
	t := s.trial
	s.store, err = blockstore.Open(blockstore.Options{
		FS: vfs.Default, Directory: filepath.Join(s.options.Directory, datadir.Graph), NetworkID: t.Roster.NetworkID(),
	})
	if err != nil {
		return err
	}
	s.startedAt = time.Now()
	s.hub, err = replica.New(replica.Options{
		Loop: s.loop, FS: vfs.Default, Directory: filepath.Join(s.options.Directory, datadir.Membership),
		Store: s.store, Roster: t.Roster, Self: network.Peer{Member: t.MemberIDs[t.Workload.ListSimulated()[0]]},
		Verifier: s.verifier, Random: t.Workload.NewRandom("hub"),
		FlushInterval: s.options.FlushInterval, PackJobLimit: runtime.GOMAXPROCS(0),
		IgnoresLoad:        true,
		OnFailure:          func(err error) { t.Findings.AddInvalid("the simulated members have stopped: %v", err) },
		OnMembershipChange: func() {},
	})
	if err != nil {
		return err
	}
	// The hub has no siblings to recover from.
	s.hub.OverrideRecovery()
	return nil
}

// getPublishInterval follows the real nodes, which tell the hub their pace.
func (s *Simulation) getPublishInterval() time.Duration {
	return cmp.Or(s.options.PublishInterval, s.hub.GetPublishInterval())
}

func (s *Simulation) getPublishHold() time.Duration {
	if s.options.PublishInterval > 0 {
		return 0
	}
	return s.hub.GetPublishHold()
}

// startNode starts the transport of a simulated node that has real peers.
func (s *Simulation) startNode(id workload.NodeID) {
	t := s.trial
	var targets []transport.Target
	for _, edge := range s.options.Peers[id.Organization] {
		if t.Workload.Running.Contains(edge.Second) {
			targets = append(targets, transport.Target{
				Peer:      network.Peer{Member: t.MemberIDs[edge.Second], NodeIndex: id.Index},
				Address:   s.options.GetAddress(id, workload.NodeID{Organization: edge.Second, Index: id.Index}),
				IsStandby: edge.PrimaryNodeIndex != id.Index,
			})
		}
	}
	if targets == nil {
		return
	}
	certificate := s.options.Network.Organizations[id.Organization].GetMeshCertificate(id.Index)
	started := transport.Start(transport.Options{
		Listener:    make(idleListener),
		Self:        network.Peer{Member: t.MemberIDs[id.Organization], NodeIndex: id.Index},
		NetworkID:   t.Roster.NetworkID(),
		Certificate: func() *tls.Certificate { return &certificate },
		Authenticate: func(other *x509.Certificate) (network.Peer, error) {
			return pki.Verify(t.Roster, other, time.Now())
		},
		MeshHandler: &linkHandler{simulation: s, organization: id.Organization},
		Counters:    &transport.Counters{},
		Logger:      slog.New(slog.DiscardHandler),
	})
	started.SetTargets(targets)
	s.transports = append(s.transports, started)
}

// Run creates the simulated members' blocks on the workload's schedule, and returns their records at its end.
func (s *Simulation) Run(ctx context.Context) (records []*result.Client) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.collectTargets(ctx)
	var group sync.WaitGroup
	for _, c := range s.creators {
		records = append(records, c.record)
		group.Go(func() { c.run(ctx) })
	}
	group.Wait()
	return records
}

// IsCoveredBy reports whether heads, which holds a sequence for each organization, includes every simulated block.
// Call it after Run has returned.
func (s *Simulation) IsCoveredBy(heads []uint64) bool {
	for _, c := range s.creators {
		if heads[c.organization] < c.head.Sequence {
			return false
		}
	}
	return true
}

// Close closes the links and the hub.
func (s *Simulation) Close() {
	for _, started := range s.transports {
		started.Close()
	}
	s.loop.Stop()
	if s.store != nil {
		_ = s.store.Close() // the run discards these files
	}
}

// idleListener accepts no connection, because a member without endpoints only dials.
type idleListener chan struct{}

func (l idleListener) Accept() (net.Conn, error) {
	<-l
	return nil, net.ErrClosed
}

func (l idleListener) Close() error {
	close(l)
	return nil
}

func (idleListener) Addr() net.Addr { return &net.TCPAddr{} }
