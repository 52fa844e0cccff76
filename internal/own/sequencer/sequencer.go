// Package sequencer orders an organization's own blocks. Its three nodes replicate
// a log with package cluster, apply it to the chain of package
// ownchain, and sign a block only after it is committed. docs/fault-model.md
// describes the guarantees.
//
// A Sequencer is deterministic: all its state belongs to one event loop. Its
// exported methods are safe for concurrent use and do not block. Each calls its
// done function exactly once, on any goroutine and possibly before it returns;
// done must not block. That is within requestTimeout, unless a batch is large or a token
// is still signing its receipts.
package sequencer

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/recovery"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	// successorPollInterval is how often a resigning leader checks for its successor.
	successorPollInterval = 2 * time.Millisecond
	// maxSuccessorTicks bounds the wait of a stopping node for an election.
	maxSuccessorTicks = 7

	defaultWitnessInterval = 5 * time.Second
)

// Graph is the part of the node's replica that the own chain needs. Its methods
// are safe for concurrent use.
type Graph interface {
	cluster.Graph
	recovery.Graph
	IsRecovered() bool
	IsCatchingUp() bool
	// CheckCurrent fails if the node's graph lags behind its siblings'.
	CheckCurrent() error
	// CheckQuota returns why other nodes might defer a further record, or nil.
	CheckQuota() error
	// GetQuotaRoom returns what this node may accept before the own account has paid for it.
	GetQuotaRoom() quota.Room
	// GetReferenceLimit returns how far references to a member are free of pacing.
	GetReferenceLimit(member block.MemberID) quota.ReferenceLimit
	GetProcessingDelay() time.Duration
	GetPublishInterval() time.Duration
	// GetPublishHold returns how long a block waits for further ones.
	GetPublishHold() time.Duration
	AskPeers(ids []block.ID, handleAnswer quorum.HolderAnswerHandler)
	Publish(signed block.Range)
	FetchTargets(own []block.Range)
	// SelectTips returns blocks that are durable on two nodes.
	SelectTips(limit int, recordsOnly bool) []block.ID
	// SelectWithoutSecondHolder returns those of the node's durable blocks that no sibling is known to hold.
	SelectWithoutSecondHolder(ids []block.ID) []block.ID
	// NotifyOfHolders calls notify once, when this node or a sibling next has stored blocks.
	NotifyOfHolders(notify func())
}

// Keyring holds the node's signing keys. Its methods are safe for concurrent use.
type Keyring = recovery.Keyring

// Options configures a Sequencer.
type Options struct {
	Loop      eventloop.Loop
	FS        vfs.FS
	Directory string
	NetworkID block.Hash
	Self      network.Peer
	Store     *blockstore.Store
	Graph     Graph
	Keyring   Keyring
	// Finalized is raised by the Sequencer. The default is a new value.
	Finalized *protocol.Finalized
	// Space bounds what is added to the log. It may be nil.
	Space *diskspace.Budget
	// Stages may be nil.
	Stages *stagetrace.Recorder
	// Random supplies salts and jitter on the goroutines that call Append. The
	// default is crypto/rand.
	Random io.Reader
	Logger *slog.Logger
	// Bootstrap lets the node become the leader of three empty logs. It skips
	// no recovery rule, so it is safe to leave it set.
	Bootstrap bool
	// IsRestored states that Directory was restored, and that the chain has not been
	// confirmed since. Every peer must then report, and an empty peer set confirms nothing.
	IsRestored bool
	Marks      recovery.Marks
	// UnknownPeerWait is how long a restored chain stays unconfirmed after every known peer has reported, so that
	// a peer that was admitted after the backup can deliver its admission. It also outlasts the pending own ranges
	// of members that are no peers.
	UnknownPeerWait time.Duration
	Sites           cluster.Sites
	// PublishInterval is the least time between publications. The default is Graph.GetPublishInterval.
	PublishInterval time.Duration
	// WitnessInterval is how long the chain stays idle before an empty block
	// witnesses other members' records. The default is 5 s; negative is never.
	WitnessInterval time.Duration
	// CheckpointBytes is the growth of the log that starts a checkpoint. The default is 32 MiB.
	CheckpointBytes int64
	// StagedBytes is the size from which a request reaches the followers before its entry. The default is 256 KiB.
	StagedBytes int
	// Process is shared by the successive Sequencers of one process. nil stands for a new process.
	Process *cluster.Process
	// OnFailure is called once, on the loop, when a storage error has stopped
	// the Sequencer for good. A new one recovers the directory.
	OnFailure func(error)
}

// Sequencer is one node's part in the own chain, and the network.Handler of the cluster channel.
type Sequencer struct {
	network.Handler
	executor  *cluster.Executor
	node      *cluster.Node
	chain     *ownchain.Chain
	graph     Graph
	finalized *protocol.Finalized
	logger    *slog.Logger
	stages    *stagetrace.Recorder
	onFailure func(error)
	// getStoreHead returns the last own block in this node's block store.
	getStoreHead func() block.ID

	operations *operationTable
	counters   Counters
	// isStarted is set once the node's recovery has adopted a term.
	isStarted    bool
	isAPIStalled atomic.Bool
	// adoptedSequence is the last adopted block that this process has applied, or else the head of its checkpoint.
	adoptedSequence uint64

	proposer   *proposer
	appender   *appender
	agreement  *agreement
	receipts   *receiptSigner
	rotator    *keyRotator
	pointers   *pointerChecker
	publisher  *publisher
	tips       *tipSelector
	confirmer  *recovery.Confirmer
	repairer   *repairer
	maintainer *maintainer
	space      *spaceTracker
	erasures   *erasureExchange

	statusMutex sync.Mutex
	status      Status
}

// New opens the own chain and starts its recovery.
func New(options Options) (*Sequencer, error) {
	if options.Random == nil {
		options.Random = cryptorand.Reader
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.WitnessInterval = cmp.Or(options.WitnessInterval, defaultWitnessInterval)
	var seed [32]byte
	if _, err := io.ReadFull(options.Random, seed[:]); err != nil {
		return nil, fmt.Errorf("read a random seed: %w", err)
	}
	chain, err := ownchain.Open(ownchain.Options{
		FS:              options.FS,
		Directory:       options.Directory,
		NetworkID:       options.NetworkID,
		Member:          options.Self.Member,
		CheckpointBytes: options.CheckpointBytes,

		IgnoresCheckpoint: options.Process != nil && options.Process.IsTruncationDue(),
	})
	if err != nil {
		return nil, err
	}
	options.Finalized = cmp.Or(options.Finalized, &protocol.Finalized{})
	_, finalized := chain.Log().GetFinalized()
	options.Finalized.Raise(finalized)
	random := rand.New(rand.NewChaCha8(seed))
	s := &Sequencer{
		chain:     chain,
		graph:     options.Graph,
		finalized: options.Finalized,
		logger:    options.Logger,
		stages:    options.Stages,
		onFailure: options.OnFailure,
	}
	s.adoptedSequence = chain.Head().Sequence
	s.executor = cluster.NewExecutor(options.Loop, cluster.Hooks{
		OnWake:        func() error { return s.node.Receive() },
		OnTick:        s.handleTick,
		AfterCallback: s.advance,
		OnFailure:     s.handleFailure,
	})
	s.node, err = cluster.Open(cluster.Options{
		FS:          options.FS,
		Directory:   options.Directory,
		Graph:       options.Graph,
		Process:     cmp.Or(options.Process, &cluster.Process{}),
		Executor:    s.executor,
		Application: application{s},
		Log:         chain.Log(),
		Finalized:   options.Finalized,
		Self:        options.Self,
		Random:      random,
		Logger:      options.Logger,
		Bootstrap:   options.Bootstrap,
		Sites:       options.Sites,
		IsRestored:  options.IsRestored,
		OwnHead:     options.getUnverifiedHead(),
	})
	if err != nil {
		return nil, errors.Join(err, chain.Close())
	}
	s.Handler = s.node
	s.createComponents(&options, clusterParts{s.node, s.node.Messages, s.node.Entries}, random.Uint64()|1)
	s.updateStatus()
	s.executor.Post(s.node.Start)
	s.executor.StartTicks()
	return s, nil
}

// Close fails the requests in progress and closes the files. Call it on the
// loop or after the loop has stopped, and close the cluster links.
func (s *Sequencer) Close() error {
	s.stop(errors.New("the sequencer is closed"))
	return s.chain.Close()
}

// Resign prepares a planned stop. The node campaigns no more and, if it leads,
// transfers leadership to a sibling. done runs once the node has a new leader
// or no sibling can take over, and the pairing has settled. It runs at the latest after requestTimeout.
func (s *Sequencer) Resign(done func()) {
	s.startOperation(0, func(error) { done() }, func(request *operation) error {
		s.node.Resign()
		return s.awaitSuccessor(request, s.executor.TickCount(), done)
	})
}

func (s *Sequencer) awaitSuccessor(request *operation, startTick uint64, done func()) error {
	isElecting := s.node.IsElectionPending() && s.executor.TickCount() < startTick+maxSuccessorTicks
	if (isElecting || s.node.IsPairingPending()) && !request.IsFinished() {
		s.executor.Schedule(successorPollInterval, func() error { return s.awaitSuccessor(request, startTick, done) })
	} else if request.finish() {
		done()
	}
	return nil
}

// postOperation runs start on the loop unless check returns an error. It is safe for concurrent use.
func (s *Sequencer) postOperation(request *operation, check, start func() error) {
	isPosted := s.executor.Post(func() error {
		if err := check(); err != nil {
			request.fail(err)
		}
		if request.IsFinished() {
			return nil
		}
		return start()
	})
	if !isPosted {
		request.fail(newUnavailableError(s.Status().WaitingFor))
	}
}

// startOperation admits and posts a request that needs no preparation and no signature.
func (s *Sequencer) startOperation(size int, onError func(error), start func(*operation) error) {
	if request := s.operations.admit(size, onError); request != nil {
		s.postOperation(request, s.checkReadable, func() error { return start(request) })
	}
}

// failOperations ends the requests in progress of a node that can serve none.
func (s *Sequencer) failOperations() {
	if err := s.checkReadable(); err != nil {
		s.operations.failAll(err)
	}
}

// advance does all the work that the last callback has made possible.
func (s *Sequencer) advance() error {
	if err := s.node.Advance(); err != nil {
		return err
	}
	if err := s.confirmer.Advance(); err != nil {
		return err
	}
	if err := s.agreement.advance(); err != nil {
		return err
	}
	if s.isStarted {
		s.maintainer.advance()
	}
	s.node.Flush()
	s.receipts.startJobs()
	s.operations.dropFinished()
	s.updateStatus()
	return nil
}

func (s *Sequencer) handleTick() error {
	s.operations.expire(s.confirmer.MaySign())
	s.node.Tick()
	if !s.isStarted {
		return nil
	}
	if err := s.confirmer.Tick(); err != nil {
		return err
	}
	s.space.tick()
	s.erasures.tick()
	s.agreement.tick()
	s.proposer.tick()
	s.appender.reservations.tick()
	if err := s.pointers.reviewQueries(); err != nil {
		return err
	}
	s.pointers.askPeers()
	s.publisher.tick()
	s.tips.witnessRecords()
	if err := s.repairer.tick(); err != nil {
		return err
	}
	return s.maintainer.tick()
}

// handleDivergence leaves the chain to the siblings. It runs at each comparison, which repeats a failed transfer.
func (s *Sequencer) handleDivergence(reason string) {
	s.confirmer.RaiseAlarm(reason)
	if s.node.IsLeader() {
		s.node.YieldLeadership(reason)
	}
}

func (s *Sequencer) handleFailure(err error) {
	if errors.Is(err, slotfile.ErrCorrupt) {
		err = fmt.Errorf("%w; the next start rebuilds it from the log", err)
		err = errors.Join(err, s.chain.DiscardCheckpoint())
	}
	err = fmt.Errorf("own chain: %w", err)
	s.stop(err)
	if s.onFailure != nil {
		s.onFailure(err)
	}
}

func (s *Sequencer) stop(cause error) {
	if !s.executor.Stop() {
		return
	}
	s.statusMutex.Lock()
	s.status.Role = RoleStopped
	s.status.LeaderIndex = cluster.NoNode
	s.status.WaitingFor = "a restart, because " + cause.Error()
	s.statusMutex.Unlock()
	s.operations.failAll(fmt.Errorf("%w: %w", ErrUnavailable, cause))
	s.node.Stop(cause)
}

// GetRefusalHandler is cluster.Node.GetRefusalHandler.
func (s *Sequencer) GetRefusalHandler() network.Handler { return s.node.GetRefusalHandler() }

// HandleLaterCertificate is cluster.Node.HandleLaterCertificate.
func (s *Sequencer) HandleLaterCertificate(generation uint64, certificate string) {
	s.node.HandleLaterCertificate(generation, certificate)
}
