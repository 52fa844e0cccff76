package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/apiserver"
	"github.com/salvora/blocklace/internal/base/dialer"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/keytable"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/node/backup"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/logbackup"
	"github.com/salvora/blocklace/internal/pki"
)

const (
	rejoinPollInterval = 100 * time.Millisecond
	// resignTimeout bounds the wait of a stopping node for its siblings. It exceeds the timeout of a silent link.
	resignTimeout = 5 * time.Second
)

// instance is one opening of the data directory, with everything that depends on it.
type instance struct {
	*core.Core
	node          *node
	replicaLoop   *eventloop.Runner
	sequencerLoop *eventloop.Runner
	transport     *transport.Transport
	// transportStarted is closed once transport is set.
	transportStarted chan struct{}
	api              *apiserver.Server
	// stopArchive ends the requests to the object store, for which the loops and the API would wait.
	stopArchive context.CancelFunc
	// backup is nil without a continuous backup.
	backup     *logbackup.Service
	stopBackup context.CancelFunc

	// neighbors mirrors the latest targets.
	neighbors atomic.Pointer[[]network.Peer]

	failures chan error
	targets  chan []transport.Target // holds the latest value that the transport lacks
}

func (n *node) openInstance() (*instance, error) {
	if err := n.directory.Relock(); err != nil {
		return nil, err
	}
	select {
	case <-n.superseded: // the new sequencer repeats it if it still holds
	default:
	}
	i := &instance{
		node: n, replicaLoop: eventloop.Start(), sequencerLoop: eventloop.Start(),
		failures: make(chan error, 1), targets: make(chan []transport.Target, 1), transportStarted: make(chan struct{}),
	}
	n.watchdog.Watch(i.replicaLoop, "replica", n.logger, nil) // Its readiness has an age of its own.
	for _, start := range []func() error{i.openCore, i.startBackup, i.startAPI, i.startTransport} {
		if err := start(); err != nil {
			return nil, errors.Join(err, i.close())
		}
	}
	n.watchdog.Watch(i.sequencerLoop, "sequencer", n.logger, i.Sequencer.HandleBlockedLoop)
	i.logSetupProblems()
	return i, nil
}

func (i *instance) openCore() (err error) {
	n, setup := i.node, i.node.setup.Load()
	ctx, stopArchive := context.WithCancel(context.Background())
	i.stopArchive = stopArchive
	opened, archiveErr := setup.OpenArchive(ctx)
	verifier, err := keytable.NewVerifier(setup.Roster)
	if err = errors.Join(archiveErr, err); err != nil {
		i.Core = &core.Core{}
		return err
	}
	n.updateSpace(nil) // The opening may need the reserve.
	i.Core, err = core.Open(core.Options{
		Space: &n.space.budget, Verifier: verifier,
		Archive: opened, WindowBytes: n.config.Archive.GetLocalBytes(), SegmentBytes: getSegmentBytes(&n.config.Archive),
		ArchiveDirectory: setup.GetSecondDirectory().Path,
		RunArchiveLookup: new(archiveBudget).runLookup,
		ReplicaLoop:      i.replicaLoop, SequencerLoop: i.sequencerLoop, FS: n.options.FS, Directory: n.directory.Path,
		Roster: setup.Roster, Self: setup.Self, Keyring: (*currentKeyring)(n), Logger: n.logger,
		UpdatePeers: i.updatePeers, OnFailure: i.reportFailure, Process: &n.process, GraphMemory: &n.graphMemory,
		ReplicaRandom:   rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		FlushInterval:   n.config.Mesh.FlushInterval.Duration,
		SingleEntry:     n.config.Mesh.RedundantEntry != nil && !*n.config.Mesh.RedundantEntry,
		GetCPULoad:      n.cpuLoad.GetLoad,
		Stages:          &n.stages,
		Sites:           cluster.Sites{Names: n.config.Mesh.Sites, IsStrict: n.config.Mesh.RequireTwoSites},
		UnknownPeerWait: transport.PeerRedialPeriod,
		PackJobLimit:    coreCount * 3 / 4,
		Bootstrap:       n.directory.IsBootstrap(), PublishInterval: n.config.Signing.PublishInterval.Duration,
	})
	if err == nil {
		n.updateSpace(i.Core)
	}
	return err
}

func (i *instance) startAPI() (err error) {
	n := i.node
	i.api, err = apiserver.New(apiserver.Options{
		Store: i.Store, Replica: i.Replica, Sequencer: i.Sequencer, Self: n.setup.Load().Self, Tokens: &n.tokens,
		Directory: filepath.Join(n.directory.Path, datadir.API), Logger: n.logger.With("component", "api"), Reload: n.reload,
		Space:         &n.space.budget,
		FS:            n.options.FS,
		GetReadStall:  n.reads.getStall,
		GetHostStatus: i.getHostStatus,
		Finalized:     i.Finalized,
		Calls:         n.calls,

		FetchState:            i.newStateFetcher(),
		HasContinuousBackup:   i.backup != nil,
		ReadBackupIndex:       i.readBackupIndex,
		CheckMeshCertificate:  i.checkMeshCertificate,
		InboxRotationInterval: n.config.Inbox.RotationInterval.Duration,
		IsNotary:              n.config.Notary.Enabled,
		MaxConnections:        n.portLimits.CountConnections(),
		IsReady:               func() bool { return !hasFailure(n.checkReadiness()) },
		WriteBackup: backup.Source{
			Core: i.Core, Self: n.setup.Load().Self, FS: n.options.FS, DataDirectory: n.directory.Path,
			CoreCount: coreCount,
		}.Write,
	})
	return err
}

func (i *instance) startTransport() error {
	n, setup := i.node, i.node.setup.Load()
	proxyURL, err := dialer.ParseProxy(n.config.Mesh.Proxy)
	if err != nil {
		return fmt.Errorf("mesh.proxy: %w", err)
	}
	listener, err := net.Listen("tcp", n.config.Mesh.Listen)
	if err != nil {
		return fmt.Errorf("mesh.listen: %w", err)
	}
	var siblingListener net.Listener
	if address := n.config.Mesh.SiblingListen; address != "" {
		siblingListener, err = net.Listen("tcp", address)
		if err != nil {
			return errors.Join(fmt.Errorf("mesh.sibling_listen: %w", err), listener.Close())
		}
	}
	var meshHandler network.Handler = i.Replica
	if n.options.WrapMeshHandler != nil {
		meshHandler = n.options.WrapMeshHandler(i.Core, i.replicaLoop)
	}
	i.transport = transport.Start(transport.Options{
		SiblingListener: siblingListener, GetSiblingGeneration: n.process.GetKnownGeneration,
		FS: n.options.FS, GenerationsPath: filepath.Join(n.directory.Path, datadir.PeerGenerations),
		Listener: listener, Self: setup.Self, NetworkID: setup.Roster.NetworkID(), Proxy: proxyURL,
		Certificate: func() *tls.Certificate { return n.setup.Load().MeshCertificate },
		Authenticate: func(certificate *x509.Certificate) (network.Peer, error) {
			return verifyCertificate(i.Replica.Roster(), certificate)
		},
		AuthenticateMember: func(certificate *x509.Certificate) (network.Peer, error) {
			return pki.VerifyMembership(i.Replica.Roster(), certificate)
		},
		RefusalHandler: i.Sequencer.GetRefusalHandler(), OnLaterCertificate: i.Sequencer.HandleLaterCertificate,
		MeshHandler: meshHandler, ClusterHandler: i.Sequencer, DocumentHandler: i.Replica.NewDocumentHandler(),
		UnverifiedDocumentHandler: i.Replica.NewUnverifiedDocumentHandler(), Identify: pki.Identify,
		MayAcceptUnverified: func() bool { return i.Sequencer.Status().IsRestored },
		ServeStates:         i.api.ServeStates,
		Counters:            &n.traffic, Monitor: n.monitor, Logger: n.logger.With("component", "transport"),
	})
	i.setTargets(<-i.targets)
	close(i.transportStarted)
	return nil
}

// updatePeers implements core.Options.UpdatePeers. It leaves the transport to
// run, because SetTargets verifies certificates and must not stall the loop.
func (i *instance) updatePeers(graph *replica.Replica) (members []block.MemberID) {
	setup := i.node.setup.Load()
	siblings, peers := selectTargets(setup.getMesh(graph.Roster()), setup.Self, graph.Roster(), graph.IsBarred)
	select {
	case <-i.targets:
	default:
	}
	targets := slices.Concat(siblings, peers)
	i.targets <- targets
	neighbors := make([]network.Peer, len(targets))
	for index, target := range targets {
		neighbors[index] = target.Peer
	}
	i.neighbors.Store(&neighbors)
	for _, peer := range peers {
		members = append(members, peer.Peer.Member)
	}
	return members
}

func (i *instance) setTargets(targets []transport.Target) {
	i.transport.SetTargets(targets)
	setup, members := i.node.setup.Load(), i.Replica.Roster()
	i.transport.SetDocumentTargets(selectDocumentTargets(setup.getMesh(members), setup.Self, members, i.Replica.IsBarred))
}

func (i *instance) reportFailure(err error) {
	select {
	case i.failures <- err:
	default:
	}
}

// run returns when a component fails or ctx ends.
func (i *instance) run(ctx context.Context) error {
	newTargets, superseded := i.targets, i.node.superseded
	for {
		var rejoinPoll <-chan time.Time
		if superseded == nil {
			rejoinPoll = time.After(rejoinPollInterval)
		}
		select {
		case <-ctx.Done():
			resigned := make(chan struct{})
			i.Sequencer.Resign(func() { close(resigned) })
			select {
			case <-resigned:
			case <-time.After(resignTimeout):
			}
			return errors.New("the node is stopping")
		case err := <-i.failures:
			return err
		case <-superseded:
			// Each link of this process would displace one of its successor.
			newTargets, superseded = nil, nil
			i.transport.SetTargets(nil)
		case <-rejoinPoll:
			if i.node.process.MayRejoin() {
				return errors.New("the node restarts with its renewed mesh certificate")
			}
		case targets := <-newTargets:
			i.setTargets(targets)
		}
	}
}

// close stops the parts that have started, callers before callees.
func (i *instance) close() error {
	var err error
	i.stopArchive()
	if i.stopBackup != nil {
		i.stopBackup()
	}
	if i.api != nil {
		err = i.api.Close()
	}
	if i.transport != nil {
		i.transport.Close()
	}
	i.sequencerLoop.Stop()
	i.replicaLoop.Stop()
	for span := range stagetrace.SpanCount {
		i.node.stages.Cancel(span)
	}
	return errors.Join(err, i.Core.Close())
}
