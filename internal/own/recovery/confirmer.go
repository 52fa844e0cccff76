// Package recovery keeps an organization from signing a sequence twice. Raft survives the loss of one disk. When two
// nodes have restarted together, both disks may be older than blocks that were published, so nothing is signed or read
// until the leader has heard from its peers that they hold no later block, or has adopted the blocks that they hold.
//
//	confirmer.go       the states, and what each permits
//	confirmation.go    how the nodes withdraw and regain the confirmation
//	peer_wait.go       which peers the leader waits for
//	restore.go         the marks of a restore
//	adoption.go        commits the published blocks that the log lacks
//	erasure_scan.go    repeats the erasures that those blocks record
//	alarm.go           stops signing if the graph contradicts the log
//	contradiction.go   finds where a restored log does so
//	held_graph.go      releases a starting node's graph
//	blocked_leader.go  a leader that cannot confirm yields
//	recovered_log.go   tells the graph which own blocks to await
//
// A Confirmer is deterministic, and all its methods run on its Executor.
package recovery

import (
	"crypto"
	"log/slog"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/roster"
)

// State is what a node knows of the end of the own chain.
type State int

const (
	// Unconfirmed follows a start, and a joint restart of any two nodes. Half of the peers must report.
	Unconfirmed State = iota
	// Restoring is Unconfirmed once this node or a sibling has learned of a restore. Every peer must report.
	Restoring
	// Confirmed means that the log reaches every published block.
	Confirmed
)

// Node is the part of cluster.Node that a Confirmer uses.
type Node interface {
	IsLeader() bool
	Term() uint64
	AppliedTerm() uint64
	IsRecovered() bool
	IsCaughtUp() bool
	YieldLeadership(reason string)
	YieldLeadershipTo(nodeIndex int, reason string)

	DescribeFoundingWait() string
	RequestNewCluster() error

	IsGraphHeld() bool
	IsGraphVerified() bool
	ReleaseGraph()
	DiscardGraph()

	SiblingIndexes() [network.NodeCount - 1]int
	IsLinked(nodeIndex int) bool
	Send(nodeIndex int, message clusterwire.Message)
}

// Graph is the part of the node's replica that a Confirmer uses. Its methods are safe for concurrent use.
type Graph interface {
	Roster() *roster.Roster
	IsBarred(member block.MemberID) bool
	IsOwnChainRecovered() bool
	ListPeers() []block.MemberID
	ListPeerReports() []replica.PeerReport
	SetRecoveredOwnSequence(sequence uint64)
}

// Keyring holds the node's signing keys. Its methods are safe for concurrent use.
type Keyring interface {
	Credentials() []block.Credential
	Signer(key block.PublicKey) (crypto.Signer, bool)
}

// Host is the sequencer as a Confirmer sees it.
type Host interface {
	// AwaitBarrier calls run once the node has applied every acknowledged write, unless that times out.
	AwaitBarrier(run func() error)
	// Propose commits items although the chain is unconfirmed. It calls one of the two functions, unless cancel runs first.
	Propose(items [][]byte, onCommitted func() error, onFailed func()) (cancel func())
	// RepairDamage starts the repair of the region that err names, or returns err if it names none.
	RepairDamage(err error) error
	IsLowOnSpace(nodeIndex int) bool
	// HandleConfirmation runs at the leader.
	HandleConfirmation()
	HandleAlarm()
}

// Options configures a Confirmer.
type Options struct {
	Self     network.Peer
	Executor *cluster.Executor
	Node     Node
	Host     Host
	Chain    *ownchain.Chain
	Store    *blockstore.Store
	Graph    Graph
	Keyring  Keyring
	Logger   *slog.Logger
	Marks    Marks
	// ProcessID differs from that of every earlier Confirmer of the three nodes.
	ProcessID uint64
	// These have the meaning that they have in sequencer.Options.
	IsRestored, IsBootstrap bool
	UnknownPeerWait         time.Duration
}

// Confirmer decides whether one node may sign and read.
type Confirmer struct {
	options *Options

	state State
	wait  Wait
	// confirmedSequence is the leader's head at the last confirmation. A follower may not have applied it yet.
	confirmedSequence uint64

	exchange  exchange
	overrides overrides
	marks     markState
	alarm     alarmState
	reports   *peerReports
	adopter   *adopter
	blockage  leaderBlockage
	recovered recoveredLog
	// heldTicks counts while a held graph continues an unconfirmed chain.
	heldTicks int
}

// New returns a Confirmer that is unconfirmed until Start.
func New(options Options) *Confirmer {
	c := &Confirmer{options: &options, reports: newPeerReports(options.Executor, options.Graph)}
	c.marks = markState{options.IsRestored, options.IsBootstrap, options.Marks.IsRestoreSuspended()}
	c.state = c.getUnconfirmedState()
	c.adopter = &adopter{Options: &options, onDone: c.confirmChain, onConflict: c.raiseConflictAlarm}
	c.recovered.reportedSequence = quorum.UnknownOwnSequence
	options.Graph.SetRecoveredOwnSequence(quorum.UnknownOwnSequence)
	return c
}

func (o *Options) getStoreHead() block.ID { return o.Store.Committed().Head(o.Self.Member) }

// Tick repeats the queries, and at the leader takes the next step toward the confirmation.
func (c *Confirmer) Tick() error {
	c.logBar()
	if err := c.resumeRestore(); err != nil {
		return err
	}
	c.tickHeldGraph()
	if _, err := c.CheckOwnBlocks(); err != nil {
		return err
	}
	if c.state != Confirmed && c.options.Node.IsLeader() {
		if err := c.confirmChain(); err != nil {
			return err
		}
	} else if c.state != Confirmed {
		c.wait = c.getReportWait(c.options.getStoreHead().Sequence)
	}
	c.querySiblings()
	c.yieldIfBlocked()
	return nil
}

// Advance does what the last callback has made possible.
func (c *Confirmer) Advance() error {
	if err := c.compareHeldGraph(); err != nil {
		return err
	}
	if err := c.finishRestore(); err != nil {
		return err
	}
	c.reportRecoveredSequence()
	return nil
}

// GetState returns the current state.
func (c *Confirmer) GetState() State { return c.state }

// GetWait says why the chain is unconfirmed.
func (c *Confirmer) GetWait() Wait {
	switch {
	case c.state == Confirmed && (!c.marks.isSuspended || c.IsBarred()):
		return Wait{}
	case c.wait.Reason != NoWait:
		return c.wait
	default:
		return Wait{AwaitsLeader, waitFormats[AwaitsLeader]}
	}
}

// GetChainState returns the state that a recovering sibling is told.
func (c *Confirmer) GetChainState() clusterwire.ChainState {
	// The alarm lives in memory, so a sibling that restarts must establish the end of the chain again. An exclusion
	// concerns only this node.
	isEndKnown := c.state == Confirmed && !c.marks.isSuspended && (c.alarm.reason == "" || c.alarm.isExcluded)
	return clusterwire.ChainState{
		IsConfirmed: isEndKnown, IsRestored: c.state == Restoring,
		IsEmpty: c.options.Node.IsCaughtUp() && c.options.Chain.Head().Sequence == 0,
	}
}

// MaySign reports whether committed blocks may be signed.
func (c *Confirmer) MaySign() bool {
	return c.state == Confirmed && !c.marks.isSuspended && c.DescribeAlarm() == ""
}

// MayExtendChain reports whether the leader may order a new block. While its store is ahead of its chain, that block
// could take a published sequence.
func (c *Confirmer) MayExtendChain() bool {
	return c.MaySign() && c.options.getStoreHead().Sequence <= c.options.Chain.Head().Sequence
}

// MayLackDocuments reports a restore in which no peer has delivered its roster updates and proofs yet.
func (c *Confirmer) MayLackDocuments() bool {
	return c.state == Restoring && !c.reports.hasReport && !c.IsBarred()
}

// IsBarred can become false again: a revocation on a losing branch of the roster has no effect.
func (c *Confirmer) IsBarred() bool { return c.options.Graph.IsBarred(c.options.Self.Member) }
