package sequencer

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/roster"
)

const (
	// maxRememberedRestarts bounds confirmer.restarts.
	maxRememberedRestarts = 64
	// maxStoreLeadTicks is how long the block store may be ahead of the applied chain without a check.
	maxStoreLeadTicks = 4

	conflictingBlockFormat = "the graph holds own block %s, and the log has committed another at that sequence"
	laterBlocksWait        = "later own blocks from these peers, which have reported them " +
		"(an override forks the chain unless that report is false): "
)

// confirmer keeps the organization from signing a sequence twice. Raft
// survives the loss of one disk. When two nodes have restarted together, both
// disks may be older than blocks that were published, so nothing is signed or
// read until the leader has heard from its peers that they hold no later block.
type confirmer struct {
	member          block.MemberID
	executor        *cluster.Executor
	node            clusterNode
	chain           *ownchain.Chain
	store           *blockstore.Store
	graph           Graph
	operations      *operationTable
	logger          *slog.Logger
	getStoreHead    func() block.ID
	processID       uint64
	unknownPeerWait time.Duration
	adopter         *adopter
	reports         *peerReports
	marks           Marks
	onConfirmed     func()
	onAlarm         func()

	isConfirmed bool
	// confirmedSequence is the leader's head at the last confirmation. A follower may not have applied it yet.
	confirmedSequence uint64
	// restarts holds the IDs of processes that started while a sibling was
	// unconfirmed. Hearing of a new one withdraws a node's confirmation.
	restarts []uint64
	// round counts the withdrawals, so that an earlier answer has no effect.
	round uint64
	// dueAnswers are those to the last query on each sibling's link, or nil.
	dueAnswers [network.NodeCount]*clusterwire.ConfirmationAnswer
	// isOverridden skips the peers' report until the next withdrawal. With isRestored, it skips only each peer's third node.
	isOverridden bool
	// areSiblingsOverridden skips each peer's third node, whose report comes through the third sibling.
	areSiblingsOverridden bool
	// hasLedWithOverride passes areSiblingsOverridden to the next leader, since this one may yield before it confirms.
	hasLedWithOverride bool
	// isRestored reports that this node or a sibling has learned of a restore since the last confirmation.
	isRestored  bool
	isBootstrap bool
	// isRestoreSuspended is set from the confirmation of a barred member's restore until that of an unbarred one.
	isRestoreSuspended bool
	waitingFor         string

	alarm      string
	isExcluded bool
	wasBarred  bool
	// checkedHead is the store's last own block that matched the chain.
	checkedHead block.ID
	// unappliedBlock is an own block in the store that the chain has lacked since unappliedTick.
	unappliedBlock block.ID
	unappliedTick  uint64
	// heldTicks counts while a held graph continues an unconfirmed chain.
	heldTicks int
}

func (c *confirmer) override() error {
	if !c.isConfirmed {
		c.logger.Warn("the operator has overridden the wait for the peers' report on the own chain")
		c.isOverridden = true
	}
	return nil
}

func (c *confirmer) excludePeers(members []block.MemberID) {
	if !c.isConfirmed {
		c.logger.Warn("the operator has excluded peers from the report on the own chain", "peers", c.listNames(members))
		c.reports.exclude(members)
	}
}

func (c *confirmer) getChainState() clusterwire.ChainState {
	// The alarm lives in memory, so a sibling that restarts must establish the end of the chain again. An exclusion
	// concerns only this node.
	isEndKnown := c.isConfirmed && !c.isRestoreSuspended && (c.alarm == "" || c.isExcluded)
	return clusterwire.ChainState{
		IsConfirmed: isEndKnown, IsRestored: c.isRestored && !c.isConfirmed,
		IsEmpty: c.node.IsCaughtUp() && c.chain.Head().Sequence == 0,
	}
}

// recordSiblingState inherits a restore, because an empty node can copy a restored sibling's log and then lead.
func (c *confirmer) recordSiblingState(state clusterwire.ChainState) error {
	if !state.IsRestored {
		return nil
	}
	return c.recordRestore()
}

func (c *confirmer) start(areSiblingsConfirmed bool) {
	c.isConfirmed = areSiblingsConfirmed && len(c.restarts) == 0
	if !areSiblingsConfirmed {
		c.restarts = append(c.restarts, c.processID)
	}
	// These precede this node's first Raft message on each link.
	c.querySiblings()
}

func (c *confirmer) querySiblings() {
	for _, nodeIndex := range c.node.SiblingIndexes() {
		c.query(nodeIndex)
	}
}

func (c *confirmer) query(nodeIndex int) {
	if c.isConfirmed {
		return
	}
	siblings := c.node.SiblingIndexes()
	c.node.Send(nodeIndex, &clusterwire.ConfirmationQuery{
		Round:         c.round,
		IsOverridden:  c.isOverridden,
		Restarts:      c.restarts[max(len(c.restarts)-clusterwire.MaxRestartCount, 0):],
		IsRestored:    c.isRestored,
		ExcludedPeers: c.reports.excluded,
		Reports:       c.reports.listForSiblings(),
		StoreSequence: c.getVerifiedStoreSequence(),
		ReachesThird:  c.node.IsLinked(siblings[0]) && c.node.IsLinked(siblings[1]),
		SigningKeys:   c.adopter.listInstalledKeys(),

		HasLedWithOverride: c.hasLedWithOverride,
	})
}

// getVerifiedStoreSequence returns the store's last own block, or 0 if that may be of a discarded history or a stolen key.
func (c *confirmer) getVerifiedStoreSequence() uint64 {
	if !c.node.IsGraphVerified() || c.describeAlarm() != "" {
		return 0
	}
	return c.getStoreHead().Sequence
}

// findSiblingAhead returns the sibling that stores the last own block beyond storeSequence, and that block's sequence.
// It returns cluster.NoNode if neither does. Unlike a peer's report, a stored block has a verified signature.
func (c *confirmer) findSiblingAhead(storeSequence uint64) (aheadIndex int, sequence uint64) {
	aheadIndex, sequence = cluster.NoNode, storeSequence
	for _, nodeIndex := range c.node.SiblingIndexes() {
		if stored := c.reports.getSiblingQuery(nodeIndex).StoreSequence; stored > sequence && !c.isBarred() {
			aheadIndex, sequence = nodeIndex, stored
		}
	}
	return aheadIndex, sequence
}

func (c *confirmer) handleQuery(nodeIndex int, query *clusterwire.ConfirmationQuery) error {
	previousRound := c.round
	for _, processID := range query.Restarts {
		if !slices.Contains(c.restarts, processID) {
			c.withdraw(processID)
		}
	}
	if !c.isConfirmed {
		if err := c.recordSiblingState(clusterwire.ChainState{IsRestored: query.IsRestored}); err != nil {
			return err
		}
		c.reports.recordSibling(nodeIndex, query)
	}
	if c.round != previousRound {
		c.querySiblings()
	}
	c.dueAnswers[nodeIndex] = &clusterwire.ConfirmationAnswer{Round: query.Round}
	if !c.node.IsLeader() {
		return nil
	}
	if !c.isConfirmed {
		c.isOverridden = c.isOverridden || query.IsOverridden
		c.areSiblingsOverridden = c.areSiblingsOverridden || query.HasLedWithOverride
		if err := c.confirmChain(); err != nil {
			return err
		}
	}
	if c.isConfirmed {
		c.sendAnswers()
	}
	return nil
}

// sendAnswers precedes the leader's first block. Followers that missed the confirmation of a restore would need all
// three nodes again after the leader's failure.
func (c *confirmer) sendAnswers() {
	for nodeIndex, answer := range c.dueAnswers {
		if answer != nil {
			answer.Sequence = c.chain.Head().Sequence
			c.node.Send(nodeIndex, answer)
		}
	}
	clear(c.dueAnswers[:])
}

// resetSibling drops the query of a process that may have ended.
func (c *confirmer) resetSibling(nodeIndex int) { c.dueAnswers[nodeIndex] = nil }

// withdraw ends the confirmation because of the restart of processID.
func (c *confirmer) withdraw(processID uint64) {
	c.restarts = append(c.restarts[max(len(c.restarts)+1-maxRememberedRestarts, 0):], processID)
	c.isOverridden = c.isOverridden && !c.isConfirmed
	c.isConfirmed = false
	c.round++
}

func (c *confirmer) handleAnswer(answer *clusterwire.ConfirmationAnswer) {
	if answer.Round == c.round {
		c.confirm(answer.Sequence)
	}
}

func (c *confirmer) confirm(sequence uint64) {
	if c.isRestored && !c.isConfirmed {
		c.isRestoreSuspended = c.isBarred()
	}
	c.isConfirmed, c.confirmedSequence = true, sequence
	c.isOverridden, c.areSiblingsOverridden, c.hasLedWithOverride = false, false, false
	c.waitingFor = ""
	c.reports = newPeerReports(c.executor, c.graph)
}

func (c *confirmer) tick() error {
	isBarred := c.isBarred()
	if isBarred && !c.wasBarred {
		c.logger.Error("signing has stopped", "reason", c.describeAlarm())
	}
	c.wasBarred = isBarred
	if err := c.resumeRestore(); err != nil {
		return err
	}
	c.tickHeldGraph()
	if _, err := c.checkOwnBlocks(); err != nil {
		return err
	}
	if c.node.IsLeader() && !c.isConfirmed {
		if err := c.confirmChain(); err != nil {
			return err
		}
	} else if !c.isConfirmed {
		c.waitingFor = c.describeMissingReport(c.getStoreHead().Sequence)
	}
	c.querySiblings()
	return nil
}

// confirmChain takes the leader's next step toward confirmation.
func (c *confirmer) confirmChain() error {
	c.hasLedWithOverride = c.areSiblingsOverridden
	if c.adopter.isProposing() || c.alarm != "" || c.node.AppliedTerm() != c.node.Term() {
		return nil
	}
	if wait := c.node.DescribeFoundingWait(); wait != "" {
		c.waitingFor = wait
		return nil
	}
	// The graph's recovery refers to a head of the store, so the head is read again after it.
	missingReport := c.describeMissingReport(c.getStoreHead().Sequence)
	storeHead, err := c.checkOwnBlocks()
	switch {
	case err != nil || c.alarm != "":
		return err
	case storeHead.Sequence > c.chain.Head().Sequence:
		c.waitingFor = fmt.Sprintf("the adoption of own blocks up to sequence %d from the graph", storeHead.Sequence)
		if c.isRestored {
			c.adopter.adoptBlocks(storeHead.Sequence)
		} else if !c.isBarred() { // The graph of a barred member can hold blocks of a stolen key.
			// A log that has lost published blocks was restored, even if from volume snapshots.
			c.checkUnappliedBlock(storeHead, func(uint64) error {
				if c.isRestored {
					return nil
				}
				return c.beginRestore()
			})
		}
	case missingReport != "":
		c.waitingFor = missingReport
	case c.chain.UnresolvedSequence() != 0:
		c.waitingFor = "the repetition of the erasures that adopted blocks record"
		if nodeIndex := c.findSiblingWithMissingKey(); nodeIndex != cluster.NoNode {
			c.waitingFor += fmt.Sprintf(", with the current signing key, which node %d has and this node lacks", nodeIndex)
			c.adopter.isAwaitingKey = true
		} else {
			c.adopter.startErasureScan(c.isBarred())
		}
	default:
		c.confirm(c.chain.Head().Sequence)
		c.logger.Info("the end of the own chain is confirmed", "sequence", c.chain.Head().Sequence)
		c.sendAnswers()
		c.onConfirmed()
	}
	return nil
}

// describeMissingReport says why other members may hold a later own block than storeSequence, or returns "".
func (c *confirmer) describeMissingReport(storeSequence uint64) string {
	peerWait := c.describePeerWait(storeSequence)
	nodeIndex, sequence := c.findSiblingAhead(storeSequence)
	// No override applies to a block that the chain lacks: it exists, so the next one would fork the chain.
	if nodeIndex != cluster.NoNode && (peerWait != "" || sequence > c.chain.Head().Sequence) {
		const format = "this node's graph to copy the own blocks up to sequence %d, which node %d holds"
		return fmt.Sprintf(format, sequence, nodeIndex)
	}
	return peerWait
}

// describePeerWait is the part of describeMissingReport that concerns the peers' reports.
func (c *confirmer) describePeerWait(storeSequence uint64) string {
	peers := c.reports.classifyPeers(storeSequence, c.isRestored)
	isEmpty := storeSequence == 0 && c.chain.Head().Sequence == 0
	switch {
	case c.isOverridden && c.isBarred():
		return "" // No peer reports, and nothing is signed before resumeRestore.
	case c.isRestored && len(peers.holders) > 0:
		return laterBlocksWait + c.listNames(peers.holders)
	case c.isRestored && len(peers.missing) > 0:
		// No general override applies: one silent peer with a later block is enough for a conviction.
		return "these peers to report no later own block, because the own chain was restored: " +
			c.listNames(peers.missing)
	case c.isRestored && len(peers.incomplete) > 0 && !c.isOverridden && !c.areSiblingsOverridden:
		return "the third node of these peers to report no later own block, because the own chain was restored " +
			"(`lace override peers` accepts two nodes): " + c.listNames(peers.incomplete)
	case isEmpty && len(peers.holders) > 0:
		// The first block proves a restore, but can follow a long history of other members.
		return "the own chain from these peers, which have reported blocks of it: " + c.listNames(peers.holders)
	case c.isOverridden && (!c.isRestored || peers.count == 0):
		return ""
	case !c.graph.IsOwnChainRecovered():
		return "the recovery of the graph, which may hold later own blocks"
	case len(peers.ahead) > 0:
		return "later own blocks from these peers: " + c.listNames(peers.ahead)
	case 2*len(peers.missing) > peers.count && len(peers.holders) > 0:
		return laterBlocksWait + c.listNames(peers.holders)
	case 2*len(peers.missing) > peers.count:
		return fmt.Sprintf("half of the %d peers to report no later own block; these have not: %s",
			peers.count, c.listNames(peers.missing))
	case isEmpty && len(peers.missing) > 0 && peers.isEarly:
		return "these peers to report no own block, for a few seconds at most: " + c.listNames(peers.missing)
	case len(c.graph.ListPeers()) == 0 && c.mayHaveUnknownPeers():
		return "peers to report no later own block; this node has none, so give it the missing amendments or peer settings"
	case c.isRestored && c.reports.countTicksSinceComplete() < uint64(c.unknownPeerWait/cluster.TickInterval):
		return "peers that were admitted after the backup, for a few seconds"
	default:
		return ""
	}
}

// lacksOwnBlocks reports that the confirmation waits for this node's graph to store own blocks, with their past.
func (c *confirmer) lacksOwnBlocks() bool {
	return !c.isConfirmed && (!c.graph.IsOwnChainRecovered() ||
		len(c.reports.classifyPeers(c.getStoreHead().Sequence, false).ahead) > 0)
}

func (c *confirmer) listNames(ids []block.MemberID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = id.String()
		if member, isKnown := c.graph.Roster().Member(id); isKnown {
			names[i] = member.Name
		}
		names[i] = strconv.Quote(names[i])
	}
	return strings.Join(names, ", ")
}

// mayHaveUnknownPeers reports whether a node without peers must assume that
// other members hold own blocks: a backup lacks the members admitted after it,
// and the configuration can have lost the peers that the chain was published to.
func (c *confirmer) mayHaveUnknownPeers() bool {
	isPossiblePeer := func(member *roster.Member) bool {
		return member.ID != c.member && !c.graph.IsBarred(member.ID)
	}
	return c.isRestored ||
		c.chain.Head().Sequence > 0 && slices.ContainsFunc(c.graph.Roster().Members(), isPossiblePeer)
}

// describeWait says why the chain is unconfirmed, or returns "".
func (c *confirmer) describeWait() string {
	switch {
	case c.isConfirmed && (!c.isRestoreSuspended || c.isBarred()):
		return ""
	case c.waitingFor != "":
		return c.waitingFor
	default:
		return "the leader to confirm, from its peers, that no later own block exists"
	}
}

// maySign reports whether committed blocks may be signed.
func (c *confirmer) maySign() bool {
	return c.isConfirmed && !c.isRestoreSuspended && c.describeAlarm() == ""
}

// mayExtendChain reports whether the leader may order a new block. While its store is ahead of its chain, that block
// could take a published sequence.
func (c *confirmer) mayExtendChain() bool {
	return c.maySign() && c.getStoreHead().Sequence <= c.chain.Head().Sequence
}

// isBarred can become false again: a revocation on a losing branch of the roster has no effect.
func (c *confirmer) isBarred() bool { return c.graph.IsBarred(c.member) }

// describeAlarm says why the node has stopped signing, or returns "".
func (c *confirmer) describeAlarm() string {
	if c.isBarred() && !c.isExcluded {
		return "the organization is convicted of equivocation or revoked"
	}
	return c.alarm
}

// isAlarmRefusingReads reports that the log may not be the organization's chain. Once the organization is barred,
// its graph holds blocks of a fork or of a stolen key, and the log is all that remains of its records.
func (c *confirmer) isAlarmRefusingReads() bool {
	return c.isExcluded || c.alarm != "" && !c.isBarred()
}

// exclude raises the alarm for a node whose log its siblings do not share.
func (c *confirmer) exclude(reason string) {
	c.isExcluded = true
	c.alarm = ""
	c.raiseAlarm(reason)
}

// checkOwnBlocks raises the alarm if the graph holds an own block that the
// chain does not. It returns the store's own head.
func (c *confirmer) checkOwnBlocks() (block.ID, error) {
	storeHead := c.getStoreHead()
	headSequence, tickCount := c.chain.Head().Sequence, c.executor.TickCount()
	switch {
	case c.isBarred(), storeHead == c.checkedHead:
	case storeHead.Sequence <= headSequence:
		committed, err := c.chain.GetID(storeHead.Sequence)
		if err != nil {
			return block.ID{}, err
		}
		c.checkedHead = storeHead
		if committed != storeHead {
			c.raiseAlarm(fmt.Sprintf(conflictingBlockFormat, storeHead) + heldGraphHint)
		}
	case !c.isConfirmed || !c.node.IsCaughtUp() || c.unappliedBlock.Sequence <= headSequence:
		c.unappliedBlock, c.unappliedTick = storeHead, tickCount
	case tickCount-c.unappliedTick >= maxStoreLeadTicks:
		c.unappliedTick = tickCount
		id := c.unappliedBlock
		c.checkUnappliedBlock(id, func(committed uint64) error {
			const format = "the graph holds own block %s, beyond the committed sequence %d"
			c.raiseAlarm(fmt.Sprintf(format, id, committed) + heldGraphHint)
			return nil
		})
	}
	return storeHead, nil
}

// checkUnappliedBlock calls onUncommitted if the quorum's log lacks id too. A lagging node or a deposed leader
// cannot tell that from its own.
func (c *confirmer) checkUnappliedBlock(id block.ID, onUncommitted func(headSequence uint64) error) {
	internal, round := c.operations.addInternal(), c.round
	c.node.AwaitBarrier(internal, func() error {
		headSequence := c.chain.Head().Sequence
		if internal.finish() && round == c.round && id.Sequence > headSequence {
			return onUncommitted(headSequence)
		}
		return nil
	})
}

// raiseAlarm stops signing until the node restarts.
func (c *confirmer) raiseAlarm(reason string) {
	if c.alarm == "" {
		c.alarm = reason
		c.logger.Error("signing has stopped", "reason", reason)
		c.onAlarm()
	}
}
