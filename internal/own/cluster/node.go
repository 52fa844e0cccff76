// Package cluster replicates a log among the three nodes of an organization. It
// owns the Raft library, the links between the siblings and the recovery of a
// node that restarts, and does not interpret entries.
//
// It departs from the library's defaults in these places, each of which gives its reason:
//
//	recovery.go    a starting node does not trust its own disk
//	membership.go  a restore founds a new cluster, which admits no disk from before it
//	fencing.go     only the latest process of a node index counts
//	successors.go  a process gives up its index only to one that a sibling has seen running
//	pairing.go     two nodes that have lost the third work only with each other, so that either may restart
//	stopping.go    a planned stop waits until the node can start again
//	election.go    the timers are ours, and a closed link starts an election at once
//	leader_monitor.go  a leader that is unusually silent is replaced early
//	validation.go  input is checked, because the library trusts it
//	consensus.go   entries apply before the local fsync
//	appends.go     a follower's append messages are merged, and redundant ones are not sent
//	tentative.go   a follower checks the references of an entry before the leader stores it
//	progress.go    a follower commits what it and the leader have both synced
//	sites.go       with two sites, a commit needs both
//	barrier.go     linearizable reads do not use ReadIndex
//	lag.go         a node is ready only while a barrier passes in time
//	batching.go    the slower follower gets entries in batches, unless a commit is late
//	deferral.go    a follower's acknowledgement waits for its next packet, if no request needs it
//	balancing.go   a slow leader yields
//	staging.go     a large content reaches the followers before its entry
//	paths.go       the delay of each path between the nodes is measured
//	pacing.go      overlapping requests share an entry
//
// A Node is deterministic. Its methods run on its Executor unless they say otherwise.
package cluster

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// NoNode stands for a node index where there is none.
const NoNode = -1

// maxAdvanceRounds bounds the batches of one callback, so that a long replay leaves the loop responsive.
const maxAdvanceRounds = 4

// ErrInvalidMessage marks an error that closes the link to a sibling. Every other error stops the node.
var ErrInvalidMessage = errors.New("invalid message")

// Application is the state machine that a Node replicates.
type Application interface {
	// GetApplied returns the last applied entry and the offset of its end in the log.
	GetApplied() (index uint64, offset int64)
	// MayApply reports whether the application can take more entries now.
	MayApply() bool
	// Apply applies the next committed entries.
	Apply(entries []*raftpb.Entry) error
	// ProposeEntries is the moment to call Replicator.Propose, so that one write covers a whole callback. It reports whether a
	// further call may propose more.
	ProposeEntries() (hasMore bool, _ error)
	// AdmitStorage reports whether a follower has disk space for an entry that extends its log. leaderTerm and
	// leaderCommit are those of its message. A leader that has restarted knows no commit beyond what it has applied.
	AdmitStorage(entry *raftpb.Entry, leaderTerm, leaderCommit uint64) bool
	// IsBarred reports whether no new entry may reference the blocks of creator.
	IsBarred(creator block.MemberID) bool
	// MayLead reports whether the node may campaign.
	MayLead() bool
	// GetLoad returns the machine's processing delay, and whether it can do all of a leader's work at once.
	GetLoad() (delay time.Duration, isAvailable bool)
	// HasKeyAndSpace reports whether the node can sign the next block or signs none, and is not low on disk space.
	HasKeyAndSpace() bool
	// GetChainState returns the state that a recovering sibling is told.
	GetChainState() clusterwire.ChainState

	// CompareBlock reports whether the applied entries hold an own block, or another at its sequence.
	CompareBlock(id block.ID) (isHeld, isContradicted bool, _ error)
	// GetHead returns the last block of the applied entries.
	GetHead() block.ID
	// MayGraphContinue reports whether the graph holds the own block head, and is not known to be discarded.
	MayGraphContinue(head block.ID) bool

	// HandleRecoveryAnswer receives the GetChainState of each sibling on whose answer the node starts.
	HandleRecoveryAnswer(state clusterwire.ChainState) error
	// HandleStart precedes the node's first Raft message.
	HandleStart(areSiblingsConfirmed bool)
	HandleLinkOpen(nodeIndex int)
	HandleLinkClose(nodeIndex int)
	// HandleMessage receives the messages that are not the Node's own.
	HandleMessage(nodeIndex int, message clusterwire.Message) error
	// HandleLeaderChange follows each change of the term or the leader.
	HandleLeaderChange()
	// HandleUnavailable reports that DescribeWait will not be empty soon, so requests should fail now.
	HandleUnavailable()
	// HandleExclusion reports that the node takes no part any more, until an operator acts.
	HandleExclusion(reason string)
	// HandleDamage reports a corrupt region of an applied entry.
	HandleDamage(extent raftlog.Extent) error
	// HandleWrite follows each durable write of the log.
	HandleWrite() error
}

// Options configures a Node.
type Options struct {
	Executor    *Executor
	Application Application
	Log         *raftlog.Log
	// Finalized is raised once the log has stored a version.
	Finalized *protocol.Finalized
	// FS and Directory hold the file RecordFileName.
	FS        vfs.FS
	Directory string
	Self      network.Peer
	Random    *rand.Rand
	Logger    *slog.Logger
	// Bootstrap lets the node become the leader of three empty logs.
	Bootstrap bool
	// IsRestored reports that Directory has the mark of a restore.
	IsRestored bool
	Sites      Sites
	Process    *Process
	Graph      Graph
	// OwnHead, unless it is zero, is the last own block in Graph, which holds its links until that block is verified.
	OwnHead block.ID
}

// Counters are totals since New.
type Counters struct {
	LeaderChanges uint64
	SyncCount     uint64
}

// Node is one of the three nodes, and the network.Handler of the cluster channel.
type Node struct {
	Messages *Messenger
	Entries  *Replicator
	Upgrade  *Finalizer

	options   *Options
	siblings  siblings
	consensus *consensus
	record    *recordFile
	fence     *fence
	pairing   *pairing
	stopping  *stopping
	recovery  *recovery
	election  *election
	monitor   *leaderMonitor
	paths     *pathMonitor
	progress  *progressExchange
	lag       *lagMonitor
	barriers  *barriers
	receiver  *raftReceiver
	batcher   *batcher
	balancer  *balancer
	verifier  *linkVerifier

	membership *membership
	sites      *siteGate

	leaderChangeCount uint64
	// isExcluded is set once the node must no longer take part in Raft.
	isExcluded bool
	// supersededReason is not empty once the node must not even answer its siblings.
	supersededReason string
	// stopReason is the argument of Stop. Links that open afterwards are closed with it.
	stopReason atomic.Pointer[error]
	// latestLinks is by node index, for use off the loop.
	latestLinks [network.NodeCount]atomic.Pointer[network.Link]
}

// Open returns a node that does nothing until Start.
func Open(options Options) (*Node, error) {
	n := &Node{options: &options, siblings: newSiblings(options.Self.NodeIndex)}
	var err error
	n.record, err = openRecordFile(n.options)
	if err != nil {
		return nil, err
	}
	n.consensus = &consensus{Options: n.options, siblings: n.siblings, record: n.record}
	n.fence = &fence{Options: n.options, siblings: n.siblings, consensus: n.consensus, record: n.record}
	n.recovery = &recovery{Options: n.options, siblings: n.siblings, consensus: n.consensus, record: n.record}
	n.membership = &membership{Options: n.options, siblings: n.siblings, fence: n.fence}
	if err := n.membership.load(); err != nil {
		return nil, err
	}
	n.fence.membership, n.recovery.membership = &n.membership.Membership, n.membership
	n.stopping = &stopping{siblings: n.siblings, recovery: n.recovery, record: n.record}
	n.pairing = &pairing{
		stopping:  n.stopping,
		Options:   n.options,
		siblings:  n.siblings,
		consensus: n.consensus,
		recovery:  n.recovery,
		record:    n.record,
	}
	n.election = &election{Options: n.options, siblings: n.siblings, consensus: n.consensus, recovery: n.recovery}
	n.monitor = &leaderMonitor{
		Options: n.options, siblings: n.siblings, consensus: n.consensus, election: n.election, isLeader: n.IsLeader,
	}
	n.paths = &pathMonitor{Options: n.options, siblings: n.siblings, consensus: n.consensus, election: n.election}
	n.sites = &siteGate{Options: n.options, siblings: n.siblings, consensus: n.consensus}
	n.sites.loneIndex, n.fence.sites = options.Sites.FindLoneNode(), options.Sites.getRule()
	n.progress = &progressExchange{Options: n.options, siblings: n.siblings, consensus: n.consensus, sites: n.sites}
	n.batcher = &batcher{Options: n.options, siblings: n.siblings, consensus: n.consensus, sites: n.sites}
	n.barriers = &barriers{
		Options:   n.options,
		siblings:  n.siblings,
		consensus: n.consensus,
		progress:  n.progress,
		batcher:   n.batcher,
	}
	n.lag = &lagMonitor{executor: options.Executor, barriers: n.barriers, election: n.election, isLagging: true}
	n.balancer = &balancer{Options: n.options, consensus: n.consensus, election: n.election, abdicate: n.abdicate}
	n.receiver = &raftReceiver{
		Options: n.options, consensus: n.consensus, election: n.election, balancer: n.balancer, sites: n.sites,
		exclude: n.exclude,
	}
	n.Messages = &Messenger{siblings: n.siblings, batcher: n.batcher}
	n.Entries = &Replicator{
		options: n.options, siblings: n.siblings, consensus: n.consensus, batcher: n.batcher, barriers: n.barriers,
		pacer: pacer{executor: options.Executor},
	}
	n.Upgrade = &Finalizer{options: n.options, siblings: n.siblings, closeLink: n.closeLink}
	n.consensus.onLeaderChange = n.handleLeaderChange
	n.recovery.onStart = n.handleStart
	n.recovery.holdGraph()
	n.verifier = &linkVerifier{Options: n.options, siblings: n.siblings, consensus: n.consensus}
	n.recovery.verifier = n.verifier
	options.Graph.SetLinkVerifier(n.verifier.request)
	n.record.onWritten = n.fence.announce
	n.reportExcludedSiblings()
	return n, nil
}

// Start begins the node's recovery. It must be the Executor's first callback.
func (n *Node) Start() error {
	if err := n.options.Process.truncateIfDue(n.options.Log, n.options.Self.NodeIndex); err != nil {
		return err
	}
	memory := &n.options.Process.memory
	if memory.record != nil {
		n.record.record = *memory.record
	}
	n.pairing.releaseSerial = memory.releaseSerial
	reason := memory.supersededReason
	if n.options.Process.MayRejoin() {
		n.options.Process.supersededBy.Store(nil)
		reason, memory.supersededReason, memory.isRecovered = "", "", false
	}
	if reason == "" {
		n.fence.incarnation = n.record.Incarnations[n.options.Self.NodeIndex]
		n.fence.recordDraw(n.options.Self.NodeIndex, 0)
		isResumed, err := n.recovery.resume(memory)
		if isResumed || err != nil {
			return err
		}
		reason = n.fence.chooseIncarnation()
	}
	if reason != "" {
		n.supersede(reason)
	}
	n.fence.announce()
	return nil
}

// Stop closes the links and updates Options.Process, after the Executor has stopped.
func (n *Node) Stop(reason error) {
	n.stopReason.Store(&reason)
	for _, peer := range n.siblings {
		if peer.link != nil {
			peer.link.Close(reason)
		}
	}
	if n.fence.incarnation == (clusterwire.Incarnation{}) {
		return // Start has not run.
	}
	if errors.Is(reason, ErrDiscarded) {
		n.options.Process.memory = memory{releaseSerial: n.pairing.releaseSerial}
		return
	}
	saved := memory{
		record:           new(n.record.record),
		supersededReason: n.supersededReason,
		releaseSerial:    n.pairing.releaseSerial,
		isRecovered:      n.recovery.isComplete && !n.isExcluded && !n.recovery.isGraphHeld(),
		durable:          n.options.Log.Durable(),
		isPaired:         n.pairing.isComplete(),
		isConfirmed:      n.options.Application.GetChainState().IsConfirmed,
	}
	saved.term, saved.vote = n.options.Log.GetVote()
	n.options.Process.memory = saved
}

func (n *Node) handleStart(areSiblingsConfirmed bool) {
	n.fence.announce()
	n.election.scheduleRetry()
	n.options.Application.HandleStart(areSiblingsConfirmed)
}

// IsParticipating reports whether the node takes part in Raft, as it does once its recovery has adopted a term.
func (n *Node) IsParticipating() bool { return n.consensus.isStarted() && !n.isExcluded }

// IsRecovered reports whether the log holds everything that the node may have acknowledged before its start.
func (n *Node) IsRecovered() bool { return n.recovery.isComplete }

// IsPaired reports whether the node and one sibling can each restart without the third.
func (n *Node) IsPaired() bool { return n.pairing.isComplete() }

// HasPairingState reports whether the node holds a promise or a voucher.
func (n *Node) HasPairingState() bool {
	return n.record.Promise != raft.None || n.record.Voucher != raft.None
}

// IsCaughtUp reports whether the node has applied an entry of a term while that term was current.
func (n *Node) IsCaughtUp() bool { return n.consensus.isCaughtUp }

// IsLeader reports whether the node leads.
func (n *Node) IsLeader() bool { return n.consensus.isLeader() && !n.isExcluded }

// IsFollower reports whether the node neither leads nor campaigns.
func (n *Node) IsFollower() bool { return n.consensus.role == raft.StateFollower }

// LeaderIndex returns the node index of the leader, or NoNode.
func (n *Node) LeaderIndex() int {
	if n.isExcluded {
		return NoNode
	}
	return getNodeIndex(n.consensus.leader)
}

// Term returns the current term.
func (n *Node) Term() uint64 { return n.consensus.term }

// AppliedTerm returns the term of the last applied entry.
func (n *Node) AppliedTerm() uint64 { return n.consensus.appliedTerm }

// Counters returns the totals since New.
func (n *Node) Counters() Counters {
	return Counters{n.leaderChangeCount, n.consensus.syncCount}
}

// AwaitBarrier calls run once this node has applied every write that was
// acknowledged before the call, unless request finishes first.
func (n *Node) AwaitBarrier(request Request, run func() error) { n.barriers.await(request, run) }

// AwaitLeadership calls run once it is known that no leader after the current one existed at the call. That leader's
// log then holds every write that was acknowledged before, but need not have applied it.
func (n *Node) AwaitLeadership(request Request, run func() error) {
	n.barriers.queued = append(n.barriers.queued, barrier{request: request, run: run, skipsApplication: true})
}

// YieldLeadership transfers leadership to a follower that is fit or holds the committed log, if there is one.
func (n *Node) YieldLeadership(reason string) {
	n.election.transferLeadership(n.consensus.commit, reason)
}

// YieldLeadershipTo transfers leadership to one follower, if that is linked and holds the committed log.
func (n *Node) YieldLeadershipTo(nodeIndex int, reason string) {
	peer := n.siblings.get(nodeIndex)
	if peer.isAdmitted && n.consensus.getProgress(peer).Match >= n.consensus.commit && n.consensus.getTransferee() == nil {
		n.election.startTransfer(peer, reason)
	}
}

// Resign prepares a planned stop: the node campaigns no more, and yields if it leads.
func (n *Node) Resign() {
	n.election.hasResigned, n.stopping.isActive = true, true
	n.stopping.tick()
	if n.IsLeader() {
		n.YieldLeadership("the node is stopping")
	}
}

// IsElectionPending reports whether a transfer or an election is in progress that the siblings can complete.
func (n *Node) IsElectionPending() bool { return n.election.isPending() }

// IsPairingPending reports, after Resign, whether a stop now could keep this node or its siblings waiting.
func (n *Node) IsPairingPending() bool { return n.IsParticipating() && n.stopping.isPending() }

// OverrideSiblings ends the wait for an unreachable sibling's answer or release.
func (n *Node) OverrideSiblings() error {
	if n.isExcluded || !n.membership.mayOverride() {
		return nil
	}
	n.membership.IsOverridden = n.membership.Nonce != 0
	n.fence.announce()
	n.pairing.override()
	return n.recovery.override()
}

// Tick is the node's part of Hooks.OnTick.
func (n *Node) Tick() {
	n.closeRefusedLinks()
	n.recovery.tick()
	n.verifier.querySiblings()
	if !n.IsParticipating() {
		return
	}
	n.fence.announce()
	n.recordPartialFrames()
	n.election.tick()
	n.monitor.tick()
	n.paths.tick()
	n.pairing.tick()
	n.stopping.tick()
	n.sites.tick()
	n.batcher.tick(n.consensus.listResponsiveFollowers())
	n.balancer.tick()
	n.barriers.tick()
}

// Advance does what the last callback has made possible. Flush then sends the result.
func (n *Node) Advance() error {
	if n.consensus.isStarted() {
		if err := n.advanceConsensus(); err != nil {
			return err
		}
	}
	if err := n.advanceMembership(); err != nil {
		return err
	}
	n.Upgrade.reportFinalization()
	n.pairing.answerReleaseQueries()
	n.reportExcludedSiblings()
	n.record.startWrite()
	n.stopping.answerQueries()
	return n.recovery.answerQueries()
}

// reportExcludedSiblings excludes both until the recovery has started Raft. An earlier process of this node index may
// until then work with the sibling that has not heard of this one. It also excludes a sibling that is not admitted,
// since only the hellos show whether either process has been replaced.
func (n *Node) reportExcludedSiblings() {
	var mask uint32
	var processIDs [network.NodeCount]uint64
	for _, peer := range n.siblings {
		if peer.isAdmitted {
			processIDs[peer.nodeIndex] = peer.link.ProcessID()
		}
		if !n.consensus.isStarted() || n.supersededReason != "" || !peer.isAdmitted || n.record.excludes(peer) {
			mask |= 1 << peer.nodeIndex
		}
	}
	n.options.Graph.SetExcludedSiblings(mask, processIDs)
}

func (n *Node) advanceConsensus() (err error) {
	for round, hasMore := 0, true; hasMore || n.consensus.raft.HasReady(); round++ {
		if err := n.consensus.processReady(); err != nil {
			return err
		}
		if round == maxAdvanceRounds {
			n.options.Executor.Wake()
			break
		}
		if hasMore, err = n.advanceRound(); err != nil {
			return err
		}
	}
	n.consensus.updateCaughtUp()
	n.pairing.advance()
	n.recovery.advance()
	n.progress.send()
	return nil
}

// advanceRound reports whether the application may have more to propose.
func (n *Node) advanceRound() (hasMore bool, err error) {
	for _, step := range [...]func() error{n.sites.advance, n.progress.commit, n.consensus.applyCommitted} {
		if err := step(); err != nil {
			return false, err
		}
	}
	n.lag.advance()
	if err := n.barriers.advance(); err != nil {
		return false, err
	}
	n.batcher.recordProgress()
	if hasMore, err = n.options.Application.ProposeEntries(); err != nil {
		return false, err
	}
	n.consensus.offerHeldEntries()
	if write := n.consensus.beginWrite(); write != nil {
		n.Flush() // The siblings' fsyncs should not wait for this one to start.
		n.consensus.runWrite(write)
	}
	return hasMore, nil
}

func (n *Node) handleMessage(peer *sibling, message clusterwire.Message) error {
	if hello, isHello := message.(*clusterwire.Hello); isHello {
		return n.handleHello(peer, hello)
	}
	if report, isReport := message.(*clusterwire.Finalization); isReport {
		n.Upgrade.handleFinalization(peer, report)
		return nil
	}
	if probe, isProbe := message.(*clusterwire.PathProbe); isProbe {
		n.paths.handleProbe(peer, probe)
		if !probe.IsAnswer && peer.getRaftID() == n.consensus.leader {
			n.balancer.cost.predecessorDelay = probe.ProcessingDelay
		}
		return nil
	}
	if content, isContent := message.(*clusterwire.StagedContent); isContent {
		return n.receiver.handleStagedContent(peer, content)
	}
	if !peer.isAdmitted {
		return nil
	}
	peer.silentTicks = 0
	switch message := message.(type) {
	case *clusterwire.StagedAppend:
		return n.handleStagedAppend(peer, message)
	case *clusterwire.StagingReceipt:
		peer.handleStagingReceipt(message)
		return nil
	case *clusterwire.RecoveryQuery:
		peer.isAnswerDue, peer.query = true, *message
		return nil
	case *clusterwire.RecoveryAnswer:
		return n.recovery.handleAnswer(peer, message)
	case *clusterwire.StopQuery:
		n.stopping.handleQuery(peer)
		return nil
	case *clusterwire.StopAnswer:
		peer.stopAnswer = message
		return nil
	case *clusterwire.HistoryQuery:
		return n.verifier.handleQuery(peer, message)
	case *clusterwire.HistoryAnswer:
		n.verifier.handleAnswer(message)
		return nil
	case *clusterwire.ReleaseQuery:
		n.pairing.handleReleaseQuery(peer, message)
		return nil
	case *clusterwire.RelayedRelease:
		n.handleRelayedRelease(peer, message)
		return nil
	case *clusterwire.ConfirmationQuery, *clusterwire.SpaceReport:
		if report, isReport := message.(*clusterwire.SpaceReport); isReport {
			n.batcher.handleSpaceReport(peer, report)
		}
		// They withdraw a confirmation and stop appends, which a recovering node must not miss.
		return n.options.Application.HandleMessage(peer.nodeIndex, message)
	}
	if !n.IsParticipating() || n.record.excludes(peer) {
		return nil
	}
	switch message := message.(type) {
	case *clusterwire.Raft:
		return n.receiver.handleRaftMessage(peer, message.Message)
	case *clusterwire.AppendRefusal:
		return n.election.handleAppendRefusal(peer, message)
	case *clusterwire.AppendClearance:
		return n.consensus.releaseHeldEntries(message.Term, message.Index)
	case *clusterwire.Progress:
		n.progress.handle(peer, message)
	case *clusterwire.BarrierQuery:
		n.barriers.handleQuery(peer, message)
	case *clusterwire.BarrierAnswer:
		n.barriers.handleAnswer(message)
	case *clusterwire.FrameReceipt:
		n.recordTransfer(peer)
	case *clusterwire.SilenceNotice:
		n.election.handleSilenceNotice(peer)
	case *clusterwire.PairingOffer:
		n.pairing.handleOffer(peer)
	case *clusterwire.Promise:
		n.pairing.handlePromise(peer, message)
	case *clusterwire.ReleaseAnswer:
		n.pairing.handleReleaseAnswer(peer, message)
	case *clusterwire.DelayReport:
		n.balancer.handleReport(peer, message)
	default:
		return n.options.Application.HandleMessage(peer.nodeIndex, message)
	}
	return nil
}

func (n *Node) exclude(reason string) {
	n.isExcluded = true
	n.options.Application.HandleExclusion(reason)
}

func (n *Node) handleLeaderChange(isNewTerm bool) {
	n.election.handleLeaderChange(isNewTerm)
	n.monitor.handleLeaderChange(isNewTerm)
	if n.consensus.leader != raft.None {
		n.leaderChangeCount++
		n.options.Logger.Info("the own chain has a leader", "leader_node", n.LeaderIndex(), "term", n.Term())
	}
	for _, peer := range n.siblings {
		peer.follower, peer.leader = followerState{}, leaderState{}
		if n.consensus.isLeader() { // A follower repeats its proposals once it has applied the term's first entry.
			peer.follower.awaitedIndex = n.consensus.termStartIndex
		}
		if isNewTerm {
			peer.staged = incomingStages{}
		}
	}
	n.progress.announcedIndex = 0
	n.sites.handleLeaderChange()
	n.batcher.reset()
	n.barriers.restart()
	n.options.Application.HandleLeaderChange()
}
