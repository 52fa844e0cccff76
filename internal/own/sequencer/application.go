package sequencer

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

// maxCheckpointLoad pauses the application of entries while checkpoints lag.
const maxCheckpointLoad = 3

// application is the Sequencer as its cluster.Node sees it. It routes each event to the components.
type application struct{ *Sequencer }

func (a application) GetApplied() (index uint64, offset int64) {
	return a.chain.AppliedIndex(), a.chain.AppliedOffset()
}

func (a application) MayApply() bool { return a.chain.GetCheckpointLoad() <= maxCheckpointLoad }

func (a application) Apply(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		a.proposer.retryProposalsBefore(entry.GetTerm())
		if err := a.chain.Apply(entry, a.recordOutcome); err != nil {
			return err
		}
	}
	return a.proposer.completeApplied()
}

func (a application) recordOutcome(outcome ownchain.Outcome) {
	counters := &a.counters
	counters.ErasedRecords += uint64(outcome.ErasedCount)
	if outcome.ID.Sequence != 0 && outcome.Kind == ownchain.ItemAdopted {
		counters.AdoptedBlocks++
		a.Sequencer.adoptedSequence = outcome.ID.Sequence
	} else if outcome.ID.Sequence != 0 {
		counters.AppendedBlocks++
	}
	a.proposer.recordOutcome(outcome)
}

func (a application) ProposeEntries() (hasMore bool, _ error) {
	a.proposer.submit()
	return a.proposer.proposeEntry()
}

func (a application) IsBarred(creator block.MemberID) bool { return a.graph.IsBarred(creator) }

func (a application) AdmitStorage(entry *raftpb.Entry, leaderTerm, leaderCommit uint64) bool {
	return a.space.admitEntry(entry, leaderTerm, leaderCommit)
}

func (a application) MayLead() bool { return !a.confirmer.IsAlarmRefusingReads() }

func (a application) GetLoad() (delay time.Duration, isAvailable bool) {
	if a.confirmer.IsBarred() { // Its leader only orders erasures, and publishes nothing.
		return a.graph.GetProcessingDelay(), a.checkReadable() == nil && a.HasKeyAndSpace()
	}
	return a.graph.GetProcessingDelay(), a.describeWait() == "" && a.HasKeyAndSpace() && a.isGraphAdvancing()
}

func (a application) isGraphAdvancing() bool {
	return a.graph.IsRecovered() && a.graph.CheckCurrent() == nil
}

func (a application) HasKeyAndSpace() bool {
	return (a.receipts.keys.hasNextSigner() || a.confirmer.IsBarred()) && !a.space.isLow[a.space.selfIndex]
}

func (a application) GetChainState() clusterwire.ChainState { return a.confirmer.GetChainState() }

func (a application) CompareBlock(id block.ID) (isHeld, isContradicted bool, _ error) {
	isHeld, err := a.chain.Contains(id)
	return isHeld, !isHeld && id.Sequence > 0 && id.Sequence <= a.chain.Head().Sequence, err
}

func (a application) GetHead() block.ID { return a.chain.Head() }

func (a application) MayGraphContinue(head block.ID) bool {
	return a.confirmer.MayGraphContinue(head)
}

func (a application) HandleRecoveryAnswer(state clusterwire.ChainState) error {
	return a.confirmer.HandleSiblingState(state)
}

func (a application) HandleStart(areSiblingsConfirmed bool) {
	a.Sequencer.isStarted = true
	a.space.sendReports()
	a.confirmer.Start(areSiblingsConfirmed)
}

func (a application) HandleLinkOpen(nodeIndex int) {
	a.pointers.resetSibling(nodeIndex)
	a.agreement.resetSibling(nodeIndex)
	a.confirmer.HandleLinkOpen(nodeIndex)
	a.proposer.resend(nodeIndex)
	a.space.sendReports()
}

func (a application) HandleLinkClose(nodeIndex int) {
	if a.Sequencer.isStarted {
		a.space.sendReports()
	}
	a.confirmer.HandleLinkClose(nodeIndex)
	a.pointers.resetSibling(nodeIndex)
	a.agreement.resetSibling(nodeIndex)
}

func (a application) HandleMessage(nodeIndex int, message clusterwire.Message) error {
	switch message := message.(type) {
	case *clusterwire.Proposal:
		return a.proposer.handleProposal(nodeIndex, message)
	case *clusterwire.ProposalRefusal:
		return a.proposer.handleRefusal(message)
	case *clusterwire.AppliedState:
		a.agreement.handleState(nodeIndex, *message)
	case *clusterwire.DerivedState:
		a.agreement.handleDerivedState(nodeIndex, *message)
	case *clusterwire.ConfirmationQuery:
		return a.confirmer.HandleQuery(nodeIndex, message)
	case *clusterwire.ConfirmationAnswer:
		a.confirmer.HandleAnswer(message)
	case *clusterwire.PointerQuery:
		return a.pointers.handleQuery(nodeIndex, message)
	case *clusterwire.PointerAnswer:
		return a.pointers.handleAnswer(nodeIndex, message)
	case *clusterwire.RepairQuery:
		return a.repairer.handleQuery(nodeIndex, message)
	case *clusterwire.RepairAnswer:
		return a.repairer.handleAnswer(nodeIndex, message)
	case *clusterwire.SpaceReport:
		a.space.recordReport(nodeIndex, message)
	case *clusterwire.ErasureQuery:
		a.erasures.handleQuery(nodeIndex, message)
	case *clusterwire.ErasureAnswer:
		return a.erasures.handleAnswer(message)
	case *clusterwire.KeyQuery:
		a.rotator.handleQuery(nodeIndex, message)
	case *clusterwire.KeyAnswer:
		a.rotator.handleAnswer(nodeIndex, message)
	}
	return nil
}

func (a application) HandleLeaderChange() {
	a.confirmer.HandleLeaderChange()
	a.publisher.reset()
	a.tips.reset()
	a.space.refusedIndex = 0
	a.proposer.handleLeaderChange()
}

func (a application) HandleUnavailable() { a.failOperations() }

func (a application) HandleExclusion(reason string) { a.confirmer.Exclude(reason) }

func (a application) HandleDamage(extent raftlog.Extent) error {
	return a.repairer.repairAll([]ownchain.Damage{{Extent: extent}})
}

func (a application) HandleWrite() error { return a.repairer.handleWrite() }
