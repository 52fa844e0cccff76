package sequencer

import (
	"fmt"
	"log/slog"
	"slices"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// maxUncomparedStates bounds the reports that are kept from a sibling that has applied more than this node.
const maxUncomparedStates = 8

// maxDerivedStates bounds the reports that are kept of entries that this node has not applied.
const maxDerivedStates = 64

// maxApplyLagTicks is how long a leader may take to apply what a sibling has reported as applied.
const maxApplyLagTicks = 20

// agreement keeps a node from signing what it alone has derived from the log. Raft makes the entries equal, but each
// node computes the blocks itself, and one signature on a wrong hash convicts the organization. So a block is signed
// only once a sibling has reported the same hash for it or for a later block. See journal/applied-state.md.
//
// A sibling derives that hash as soon as it has the entry, so its report arrives with the packet that commits the entry.
// Only if none has, as for a key rotation, does the node ask for one. See journal/append-path.md.
type agreement struct {
	executor *cluster.Executor
	node     clusterNode
	chain    *ownchain.Chain
	logger   *slog.Logger
	// onAgreed receives each new agreedSequence.
	onAgreed func(sequence uint64)
	// onReleased receives each batch of awaitBatch.
	onReleased func(*appendBatch)
	onDiverged func(reason string)

	// agreedSequence is the last block that a sibling has derived too.
	agreedSequence   uint64
	siblings         [network.NodeCount]siblingAgreement
	waiting          []awaitedBatch
	isHedgeScheduled bool
	// tickSequences are the heads at the last two ticks, the older first.
	tickSequences [2]uint64
	// lagTicks is the time for which this leader has not applied lagIndex, which a sibling has.
	lagIndex, lagTicks uint64
}

// siblingAgreement lasts as long as the link to a sibling.
type siblingAgreement struct {
	// uncompared are its reports of entries that this node has not applied.
	uncompared []clusterwire.AppliedState
	// derived are the same for entries that it had not applied either, by rising index.
	derived []clusterwire.DerivedState
	// isEqual and isDifferent are the result of the last comparison.
	isEqual, isDifferent bool
	// reportedSequence and askedSequence are the heads of the last report to it, and of the last that asked for its own.
	reportedSequence, askedSequence uint64
}

type awaitedBatch struct {
	batch        *appendBatch
	lastSequence uint64
}

func (a *agreement) resetSibling(nodeIndex int) { a.siblings[nodeIndex] = siblingAgreement{} }

// awaitBatch holds batch until its blocks may be signed.
func (a *agreement) awaitBatch(batch *appendBatch) {
	awaited := awaitedBatch{batch: batch}
	for i := range batch.results {
		awaited.lastSequence = max(awaited.lastSequence, batch.results[i].ID.Sequence)
	}
	a.waiting = append(a.waiting, awaited)
}

func (a *agreement) handleState(nodeIndex int, state clusterwire.AppliedState) {
	sibling := &a.siblings[nodeIndex]
	if len(sibling.uncompared) == maxUncomparedStates {
		state.IsAnswerDue = state.IsAnswerDue || sibling.uncompared[maxUncomparedStates-1].IsAnswerDue
		sibling.uncompared = sibling.uncompared[:maxUncomparedStates-1]
	}
	sibling.uncompared = append(sibling.uncompared, state)
}

func (a *agreement) handleDerivedState(nodeIndex int, state clusterwire.DerivedState) {
	sibling := &a.siblings[nodeIndex]
	keptCount := min(len(sibling.derived), maxDerivedStates-1)
	for keptCount > 0 && sibling.derived[keptCount-1].Entry.Index >= state.Entry.Index {
		keptCount-- // A leader has replaced that entry.
	}
	sibling.derived = append(sibling.derived[:keptCount], state)
}

// advance follows the application of entries and precedes the flush, so a report shares an acknowledgement's packet.
func (a *agreement) advance() error {
	for _, nodeIndex := range a.node.SiblingIndexes() {
		if err := a.compareDerivedStates(nodeIndex); err != nil {
			return err
		}
		if err := a.compareStates(nodeIndex); err != nil {
			return err
		}
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(awaited awaitedBatch) bool {
		if awaited.batch.operation.IsFinished() {
			return true
		}
		isAgreed := awaited.lastSequence <= a.agreedSequence
		if isAgreed {
			a.onReleased(awaited.batch)
		}
		return isAgreed
	})
	isWaiting := len(a.waiting) > 0
	if isWaiting && !a.isHedgeScheduled {
		a.scheduleHedge(a.waiting[0].lastSequence)
	}
	switch leaderIndex := a.node.LeaderIndex(); {
	case leaderIndex == cluster.NoNode:
		return nil
	case a.node.IsLeader():
		return a.advanceLeader()
	default:
		if isWaiting || !a.knowsDerivedStates(leaderIndex) {
			a.sendStateIfNew(leaderIndex, isWaiting)
		}
		return a.sendDerivedStates(leaderIndex)
	}
}

// advanceLeader asks for the report that its head lacks, and gives each follower the one that its requests need.
func (a *agreement) advanceLeader() error {
	fastIndex, _ := a.node.SelectFastSibling()
	var awaitingIndexes []int
	for _, nodeIndex := range a.node.SiblingIndexes() {
		if a.agreedSequence < a.chain.Head().Sequence && (fastIndex == nodeIndex || fastIndex == cluster.NoNode) {
			a.sendStateIfNew(nodeIndex, true)
		}
		if a.node.GetAwaitedIndex(nodeIndex) > a.chain.AppliedIndex() {
			awaitingIndexes = append(awaitingIndexes, nodeIndex)
		}
	}
	return a.sendDerivedStates(awaitingIndexes...)
}

// sendDerivedStates reports on each new entry. The reports wait for the packet that makes their entries committed.
func (a *agreement) sendDerivedStates(nodeIndexes ...int) error {
	nodeIndexes = slices.DeleteFunc(nodeIndexes, func(nodeIndex int) bool { return !a.knowsDerivedStates(nodeIndex) })
	for len(nodeIndexes) > 0 {
		entry, head, err := a.chain.DeriveNext()
		if err != nil || entry.Index == 0 {
			return err
		}
		for _, nodeIndex := range nodeIndexes {
			a.node.Send(nodeIndex, &clusterwire.DerivedState{Entry: entry, Sequence: head.Sequence, Hash: head.Hash})
		}
	}
	return nil
}

func (a *agreement) knowsDerivedStates(nodeIndex int) bool {
	return a.node.GetLinkVersion(nodeIndex) >= protocol.V5
}

// scheduleHedge asks both siblings if the report on sequence is late.
func (a *agreement) scheduleHedge(sequence uint64) {
	a.isHedgeScheduled = true
	_, delay := a.node.SelectFastSibling()
	a.executor.Schedule(delay, func() error {
		a.isHedgeScheduled = false
		for _, nodeIndex := range a.node.SiblingIndexes() {
			if a.agreedSequence < sequence {
				a.sendStateIfNew(nodeIndex, true)
			}
		}
		return nil
	})
}

// tick lets a follower compare although it signs nothing, and repeats the questions that are open.
func (a *agreement) tick() {
	first, second := a.getSiblings()
	isDisputed := first.isDifferent || second.isDifferent
	isLate := a.agreedSequence < a.tickSequences[0]
	a.tickSequences = [...]uint64{a.tickSequences[1], a.chain.Head().Sequence}
	for _, nodeIndex := range a.node.SiblingIndexes() {
		if isDisputed || isLate {
			a.sendState(nodeIndex, true)
		} else if a.node.IsLeader() || a.node.LeaderIndex() == nodeIndex {
			a.sendStateIfNew(nodeIndex, false)
		}
	}
	a.yieldIfLagging()
}

// yieldIfLagging moves leadership to a sibling that has applied more, trying both in turn. Only a leader that has applied
// the log confirms the chain, and until then no follower is ready, which the balancer would require of a successor.
func (a *agreement) yieldIfLagging() {
	indexes := a.node.SiblingIndexes()
	if !a.node.IsLeader() || a.chain.AppliedIndex() >= a.lagIndex {
		a.lagIndex, a.lagTicks = 0, 0
		for _, nodeIndex := range indexes {
			if reports := a.siblings[nodeIndex].uncompared; len(reports) > 0 {
				a.lagIndex = max(a.lagIndex, reports[len(reports)-1].Index)
			}
		}
		return
	}
	a.lagTicks++
	successor := indexes[a.lagTicks/maxApplyLagTicks%uint64(len(indexes))]
	if a.lagTicks%maxApplyLagTicks == 0 && len(a.siblings[successor].uncompared) > 0 {
		a.node.YieldLeadershipTo(successor, "a sibling has applied more of the log")
	}
}

func (a *agreement) getSiblings() (first, second *siblingAgreement) {
	indexes := a.node.SiblingIndexes()
	return &a.siblings[indexes[0]], &a.siblings[indexes[1]]
}

func (a *agreement) sendStateIfNew(nodeIndex int, isAnswerDue bool) {
	sibling, sequence := &a.siblings[nodeIndex], a.chain.Head().Sequence
	switch {
	case sequence <= sibling.reportedSequence && (!isAnswerDue || sequence <= sibling.askedSequence):
	case isAnswerDue || a.node.IsLeader() || !a.knowsDerivedStates(nodeIndex):
		a.sendState(nodeIndex, isAnswerDue)
	default: // The leader asks if it needs the report at once.
		a.node.SendDeferred(nodeIndex, a.createReport(nodeIndex, false))
	}
}

func (a *agreement) sendState(nodeIndex int, isAnswerDue bool) {
	a.node.Send(nodeIndex, a.createReport(nodeIndex, isAnswerDue))
}

// createReport returns the applied state, and records that the sibling gets it.
func (a *agreement) createReport(nodeIndex int, isAnswerDue bool) *clusterwire.AppliedState {
	sibling, head := &a.siblings[nodeIndex], a.chain.Head()
	sibling.reportedSequence = head.Sequence
	if isAnswerDue {
		sibling.askedSequence = head.Sequence
	}
	return &clusterwire.AppliedState{
		Index: a.chain.AppliedIndex(), Sequence: head.Sequence, Hash: head.Hash, IsAnswerDue: isAnswerDue,
	}
}

// compareDerivedStates skips the reports on entries that were replaced. If index and term are equal, so are the logs.
func (a *agreement) compareDerivedStates(nodeIndex int) error {
	sibling := &a.siblings[nodeIndex]
	for len(sibling.derived) > 0 && sibling.derived[0].Entry.Index <= a.chain.AppliedIndex() {
		state := sibling.derived[0]
		sibling.derived = slices.Delete(sibling.derived, 0, 1)
		term, err := a.chain.Log().GetTerm(state.Entry.Index)
		if err == nil && term == state.Entry.Term {
			applied := clusterwire.AppliedState{Index: state.Entry.Index, Sequence: state.Sequence, Hash: state.Hash}
			err = a.compareState(nodeIndex, &applied)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *agreement) compareStates(nodeIndex int) error {
	sibling := &a.siblings[nodeIndex]
	for len(sibling.uncompared) > 0 && sibling.uncompared[0].Index <= a.chain.AppliedIndex() {
		state := sibling.uncompared[0]
		sibling.uncompared = slices.Delete(sibling.uncompared, 0, 1)
		if err := a.compareState(nodeIndex, &state); err != nil {
			return err
		}
		if state.IsAnswerDue {
			a.sendState(nodeIndex, false)
		}
	}
	return nil
}

func (a *agreement) compareState(nodeIndex int, state *clusterwire.AppliedState) (err error) {
	own := a.chain.Head()
	if state.Index < a.chain.AppliedIndex() && state.Sequence < own.Sequence {
		if own, err = a.chain.GetID(state.Sequence); err != nil {
			return err
		}
	}
	a.recordComparison(nodeIndex, state, own.Hash == state.Hash)
	return nil
}

func (a *agreement) recordComparison(nodeIndex int, state *clusterwire.AppliedState, isEqual bool) {
	sibling := &a.siblings[nodeIndex]
	if !isEqual && !sibling.isDifferent {
		a.logger.Error("a sibling has derived other blocks from the log", "sibling_node", nodeIndex, "entry", state.Index)
	}
	sibling.isEqual, sibling.isDifferent = isEqual, !isEqual
	if isEqual && state.Sequence > a.agreedSequence {
		a.agreedSequence = state.Sequence
		a.onAgreed(a.agreedSequence)
	}
	if first, second := a.getSiblings(); first.isDifferent && second.isDifferent {
		a.onDiverged(fmt.Sprintf("both siblings have derived other blocks from the log up to entry %d", state.Index))
	}
}

// describeWait says why the node cannot tell whether its blocks are right, or returns "".
func (a *agreement) describeWait() string {
	first, second := a.getSiblings()
	if (first.isDifferent || second.isDifferent) && !first.isEqual && !second.isEqual {
		return "its other sibling, because one has derived other blocks from the log"
	}
	return ""
}
