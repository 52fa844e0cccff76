// Package sequencer orders an organization's own blocks. Its three nodes run
// Raft over the log of package raftlog, apply it to the chain of package
// ownchain, and sign a block only after it is committed. docs/fault-model.md
// describes the guarantees.
//
// A Sequencer is deterministic: all its state belongs to one event loop. Its
// exported methods are safe for concurrent use and do not block. Each calls its
// done function exactly once, within requestTimeout, on any goroutine and
// possibly before it returns; done must not block.
package sequencer

import (
	"cmp"
	"crypto"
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
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
	"github.com/salvora/blocklace/roster"
)

const (
	// tickInterval is the heartbeat interval and the unit of the election timeouts.
	tickInterval = 150 * time.Millisecond

	// DefaultPublishInterval applies when Options.PublishInterval is 0.
	DefaultPublishInterval = 100 * time.Millisecond
	defaultWitnessInterval = 5 * time.Second
)

// Graph is the part of the node's replica that the own chain needs. Its methods
// are safe for concurrent use.
type Graph interface {
	Roster() *roster.Roster
	IsBarred(member block.MemberID) bool
	IsRecovered() bool
	IsCatchingUp() bool
	GetProcessingDelay() time.Duration
	OwnChainReport() (agreeingCount, peerCount int)
	Publish(signed block.Range)
	SelectTips(limit int, recordsOnly bool) []block.ID
}

// Keyring holds the node's signing keys. Its methods are safe for concurrent use.
type Keyring interface {
	Credentials() []block.Credential
	Signer(key block.PublicKey) (crypto.Signer, bool)
}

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
	// Random supplies salts and jitter on the goroutines that call Append. The
	// default is crypto/rand.
	Random io.Reader
	Logger *slog.Logger
	// Bootstrap lets the node become the leader of three empty logs. It skips
	// no recovery rule, so it is safe to leave it set.
	Bootstrap bool
	// IsRestored states that Directory comes from a backup and that the node
	// has not been ready since. An empty peer set then confirms nothing.
	IsRestored bool
	// PublishInterval is the least time between publications. The default is 100 ms.
	PublishInterval time.Duration
	// WitnessInterval is how long the chain stays idle before an empty block
	// witnesses other members' records. The default is 5 s; negative is never.
	WitnessInterval time.Duration
	// CheckpointBytes is the growth of the log that starts a checkpoint. The default is 32 MiB.
	CheckpointBytes int64
	// OnFailure is called once, on the loop, when a storage error has stopped
	// the Sequencer for good. A new one recovers the directory.
	OnFailure func(error)
}

// Sequencer is one node's part in the own chain, and the network.Handler of the cluster channel.
type Sequencer struct {
	options Options
	logger  *slog.Logger
	random  *rand.Rand
	// incarnation distinguishes this Sequencer from earlier ones of all three nodes.
	incarnation uint64
	chain       *ownchain.Chain
	log         *raftlog.Log

	inboxMutex sync.Mutex
	inbox      []event
	wakeup     *eventloop.Trigger
	pacing     pacing
	isStopped  atomic.Bool

	statusMutex        sync.Mutex
	status             Status
	queuedBytes        atomic.Int64
	overloadErrorCount atomic.Uint64

	// The remaining fields belong to the loop.
	counters        Counters
	tickCount       uint64
	hasResigned     bool
	operations      []*operation
	unsignedBatches []*appendBatch
	siblings        [network.NodeCount - 1]*sibling

	consensus    consensus
	election     election
	balancing    balancing
	recovery     recovery
	confirmation confirmation
	proposals    proposals
	barriers     barriers
	pointers     pointerQueries
	publication  publication
	repairs      repairs
	maintenance  maintenance
}

// event is work for the loop. If operation is set, run starts it.
type event struct {
	run       func()
	operation *operation
}

// New opens the own chain and starts its recovery.
func New(options Options) (*Sequencer, error) {
	if options.Random == nil {
		options.Random = cryptorand.Reader
	}
	options.PublishInterval = cmp.Or(options.PublishInterval, DefaultPublishInterval)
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
	})
	if err != nil {
		return nil, err
	}
	s := &Sequencer{
		options: options, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		random: rand.New(rand.NewChaCha8(seed)), chain: chain, log: chain.Log(),
	}
	s.incarnation, s.confirmation.isRestored = s.random.Uint64()|1, options.IsRestored
	for i := range s.siblings {
		s.siblings[i] = &sibling{nodeIndex: (options.Self.NodeIndex + 1 + i) % network.NodeCount}
	}
	s.wakeup = eventloop.NewTrigger(options.Loop, 0, s.bind(s.drainInbox))
	s.publication.trigger = eventloop.NewTrigger(options.Loop, options.PublishInterval, s.bind(s.publishBlocks))
	s.publication.lastActivity = options.Loop.Now()
	s.updateStatus()
	options.Loop.PostAfter(tickInterval, s.bind(s.handleTick))
	return s, nil
}

// Close fails the requests in progress and closes the files. Call it on the
// loop or after the loop has stopped, and close the cluster links.
func (s *Sequencer) Close() error {
	s.stop(errors.New("the sequencer is closed"))
	return s.chain.Close()
}

// Check verifies the own chain in the directory of a stopped node or of a backup.
func Check(
	fs vfs.FS,
	directory string,
	networkID block.Hash,
	member block.MemberID,
	progress func(doneBytes, totalBytes int64),
) (CheckReport, error) {
	return ownchain.Check(ownchain.Options{FS: fs, Directory: directory, NetworkID: networkID, Member: member}, progress)
}

// post runs an event on the loop and reports false if the Sequencer has stopped.
func (s *Sequencer) post(next event) bool {
	s.inboxMutex.Lock()
	isStopped := s.isStopped.Load()
	if !isStopped {
		s.inbox = append(s.inbox, next)
	}
	s.inboxMutex.Unlock()
	if !isStopped {
		s.wakeup.Fire()
	}
	return !isStopped
}

func (s *Sequencer) takeInbox() []event {
	s.inboxMutex.Lock()
	defer s.inboxMutex.Unlock()
	events := s.inbox
	s.inbox = nil
	for _, next := range events {
		if next.operation != nil {
			s.operations = append(s.operations, next.operation)
		}
	}
	return events
}

func (s *Sequencer) drainInbox() {
	for _, next := range s.takeInbox() {
		next.run()
	}
	for _, peer := range s.siblings {
		s.receiveFrames(peer)
	}
}

// storageFailure unwinds the loop's current callback. The Raft library leaves
// no other way out of a failed read: it panics on every storage error.
type storageFailure struct{ err error }

// check stops the Sequencer, and does not return, if err is set.
func check(err error) {
	if err != nil {
		panic(storageFailure{err})
	}
}

// must is check for a call that returns a value.
func must[T any](value T, err error) T {
	check(err)
	return value
}

// bind turns callback into an entry point of the loop, after which the
// Sequencer does all the work that has become possible.
func (s *Sequencer) bind(callback func()) func() {
	return func() {
		if s.isStopped.Load() {
			return
		}
		defer func() {
			switch cause := recover().(type) {
			case nil:
			case storageFailure:
				s.handleFailure(cause.err)
			default:
				panic(cause)
			}
		}()
		callback()
		s.advanceConsensus()
		s.advanceMaintenance()
		s.flushFrames()
		s.startSigning()
		s.dropFinishedOperations()
		s.updateStatus()
	}
}

// offload runs job off the loop and then done on it. An error stops the Sequencer.
func (s *Sequencer) offload(job func() error, done func()) {
	var err error
	s.options.Loop.Offload(func() {
		if !s.isStopped.Load() {
			err = job()
		}
	}, s.bind(func() {
		check(err)
		done()
	}))
}

func (s *Sequencer) handleTick() {
	s.options.Loop.PostAfter(tickInterval, s.bind(s.handleTick))
	s.tickCount++
	s.expireOperations()
	s.tickRecovery()
	if s.consensus.node == nil {
		return
	}
	s.tickElection()
	s.tickBalancing()
	s.tickConfirmation()
	s.expireQueuedProposals()
	s.tickBarriers()
	s.tickSiblingHeads()
	s.tickPublication()
	s.tickRepairs()
	s.tickMaintenance()
}

func (s *Sequencer) handleFailure(err error) {
	if errors.Is(err, slotfile.ErrCorrupt) {
		err = errors.Join(fmt.Errorf("%w; the next start rebuilds it from the log", err), s.chain.DiscardCheckpoint())
	}
	err = fmt.Errorf("own chain: %w", err)
	s.stop(err)
	if s.options.OnFailure != nil {
		s.options.OnFailure(err)
	}
}

func (s *Sequencer) stop(cause error) {
	if s.isStopped.Swap(true) {
		return
	}
	s.statusMutex.Lock()
	s.status.Role, s.status.LeaderIndex, s.status.WaitingFor = RoleStopped, -1, "a restart, because "+cause.Error()
	s.statusMutex.Unlock()
	s.takeInbox()
	s.failOperations(fmt.Errorf("%w: %w", ErrUnavailable, cause))
	for _, peer := range s.siblings {
		if peer.link != nil {
			peer.link.Close(cause)
		}
	}
}
