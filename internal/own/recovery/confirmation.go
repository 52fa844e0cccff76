package recovery

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// maxRememberedRestarts bounds exchange.restarts.
const maxRememberedRestarts = 64

// exchange is the state of the queries with which the nodes withdraw and regain the confirmation.
type exchange struct {
	// restarts holds the IDs of processes that started while a sibling was
	// unconfirmed. Hearing of a new one withdraws a node's confirmation.
	restarts []uint64
	// round counts the withdrawals, so that an earlier answer has no effect.
	round uint64
	// dueAnswers are those to the last query on each sibling's link, or nil.
	dueAnswers [network.NodeCount]*clusterwire.ConfirmationAnswer
}

// overrides are the operator's. They end with the confirmation.
type overrides struct {
	// skipsPeers skips the peers' report. While Restoring, it skips only each peer's third node.
	skipsPeers bool
	// skipsSibling skips each peer's third node too, whose report comes through the third sibling.
	skipsSibling bool
	// hasLed passes skipsSibling to the next leader, since this one may yield before it confirms.
	hasLed bool
}

// OverridePeers ends the wait for half of the peers.
func (c *Confirmer) OverridePeers() {
	if c.state != Confirmed {
		c.options.Logger.Warn("the operator has overridden the wait for the peers' report on the own chain")
		c.overrides.skipsPeers = true
	}
}

// OverrideSiblings ends the wait for the reports that an absent sibling would pass on.
func (c *Confirmer) OverrideSiblings() { c.overrides.skipsSibling = c.state != Confirmed }

// ExcludePeers ends the wait for members.
func (c *Confirmer) ExcludePeers(members []block.MemberID) {
	if c.state != Confirmed {
		const message = "the operator has excluded peers from the report on the own chain"
		c.options.Logger.Warn(message, "peers", c.listNames(members))
		c.reports.exclude(members)
	}
}

// Start precedes the node's first Raft message on each link.
func (c *Confirmer) Start(areSiblingsConfirmed bool) {
	if !areSiblingsConfirmed {
		c.exchange.restarts = append(c.exchange.restarts, c.options.ProcessID)
	} else if len(c.exchange.restarts) == 0 {
		c.state = Confirmed
	}
	c.querySiblings()
}

// HandleLinkOpen queries the sibling.
func (c *Confirmer) HandleLinkOpen(nodeIndex int) { c.query(nodeIndex) }

// HandleLinkClose drops the query of a process that may have ended.
func (c *Confirmer) HandleLinkClose(nodeIndex int) { c.exchange.dueAnswers[nodeIndex] = nil }

// HandleLeaderChange leaves the rest of an adoption to the next leader, which starts from what is committed.
func (c *Confirmer) HandleLeaderChange() { c.adopter.abandon() }

func (c *Confirmer) querySiblings() {
	for _, nodeIndex := range c.options.Node.SiblingIndexes() {
		c.query(nodeIndex)
	}
}

func (c *Confirmer) query(nodeIndex int) {
	if c.state == Confirmed {
		return
	}
	node, restarts := c.options.Node, c.exchange.restarts
	siblings := node.SiblingIndexes()
	node.Send(nodeIndex, &clusterwire.ConfirmationQuery{
		Round:         c.exchange.round,
		IsOverridden:  c.overrides.skipsPeers,
		Restarts:      restarts[max(len(restarts)-clusterwire.MaxRestartCount, 0):],
		IsRestored:    c.state == Restoring,
		ExcludedPeers: c.reports.excluded,
		Reports:       c.reports.listForSiblings(),
		StoreSequence: c.getVerifiedStoreSequence(),
		ReachesThird:  node.IsLinked(siblings[0]) && node.IsLinked(siblings[1]),
		SigningKeys:   c.adopter.listInstalledKeys(),

		HasLedWithOverride: c.overrides.hasLed,
	})
}

// getVerifiedStoreSequence returns the store's last own block, or 0 if a restore may have discarded it, or a stolen key
// may have signed it.
func (c *Confirmer) getVerifiedStoreSequence() uint64 {
	if !c.options.Node.IsGraphVerified() || c.DescribeAlarm() != "" {
		return 0
	}
	return c.options.getStoreHead().Sequence
}

// HandleQuery receives the query of an unconfirmed sibling.
func (c *Confirmer) HandleQuery(nodeIndex int, query *clusterwire.ConfirmationQuery) error {
	previousRound := c.exchange.round
	for _, processID := range query.Restarts {
		if !slices.Contains(c.exchange.restarts, processID) {
			c.withdraw(processID)
		}
	}
	if c.state != Confirmed {
		if err := c.HandleSiblingState(clusterwire.ChainState{IsRestored: query.IsRestored}); err != nil {
			return err
		}
		c.reports.recordSibling(nodeIndex, query)
	}
	if c.exchange.round != previousRound {
		c.querySiblings()
	}
	c.exchange.dueAnswers[nodeIndex] = &clusterwire.ConfirmationAnswer{Round: query.Round}
	if !c.options.Node.IsLeader() {
		return nil
	}
	if c.state != Confirmed {
		c.overrides.skipsPeers = c.overrides.skipsPeers || query.IsOverridden
		c.overrides.skipsSibling = c.overrides.skipsSibling || query.HasLedWithOverride
		if err := c.confirmChain(); err != nil {
			return err
		}
	}
	if c.state == Confirmed {
		c.sendAnswers()
	}
	return nil
}

// sendAnswers precedes the leader's first block. Followers that missed the confirmation of a restore would need all
// three nodes again after the leader's failure.
func (c *Confirmer) sendAnswers() {
	for nodeIndex, answer := range c.exchange.dueAnswers {
		if answer != nil {
			answer.Sequence = c.options.Chain.Head().Sequence
			c.options.Node.Send(nodeIndex, answer)
		}
	}
	clear(c.exchange.dueAnswers[:])
}

// HandleAnswer receives the leader's confirmation.
func (c *Confirmer) HandleAnswer(answer *clusterwire.ConfirmationAnswer) {
	if answer.Round == c.exchange.round {
		c.confirm(answer.Sequence)
	}
}

// withdraw leaves the state Confirmed because of the restart of processID.
func (c *Confirmer) withdraw(processID uint64) {
	restarts := c.exchange.restarts
	c.exchange.restarts = append(restarts[max(len(restarts)+1-maxRememberedRestarts, 0):], processID)
	c.exchange.round++
	c.overrides.skipsPeers = c.overrides.skipsPeers && c.state != Confirmed
	c.state = c.getUnconfirmedState()
}

// withdrawEverywhere ends the confirmation of all three nodes without a restart.
func (c *Confirmer) withdrawEverywhere() {
	// The ID must be new to the siblings, since one that is still confirmed would confirm the chain again.
	const roundShift = 32
	c.withdraw(c.options.ProcessID ^ (c.exchange.round+1)<<roundShift)
	c.overrides.skipsPeers = false
}

// confirm enters the state Confirmed.
func (c *Confirmer) confirm(sequence uint64) {
	if c.state == Restoring {
		c.marks.isSuspended = c.IsBarred()
	}
	c.state, c.confirmedSequence = Confirmed, sequence
	c.wait, c.overrides = Wait{}, overrides{}
	c.reports = newPeerReports(c.options.Executor, c.options.Graph)
}

// confirmChain takes the leader's next step toward the confirmation.
func (c *Confirmer) confirmChain() error {
	node, chain := c.options.Node, c.options.Chain
	c.overrides.hasLed = c.overrides.skipsSibling
	if c.adopter.isProposing() || c.alarm.reason != "" || node.AppliedTerm() != node.Term() {
		return nil
	}
	if description := node.DescribeFoundingWait(); description != "" {
		c.wait = newWait(AwaitsFounding, description)
		return nil
	}
	// The graph's recovery refers to a head of the store, so the head is read again after it.
	reportWait := c.getReportWait(c.options.getStoreHead().Sequence)
	storeHead, err := c.CheckOwnBlocks()
	switch {
	case err != nil || c.alarm.reason != "":
		return err
	case storeHead.Sequence > chain.Head().Sequence:
		c.wait = newWait(AwaitsAdoption, storeHead.Sequence)
		if c.state == Restoring {
			c.adopter.adoptBlocks(storeHead.Sequence)
		} else if !c.IsBarred() { // The graph of a barred member can hold blocks of a stolen key.
			c.detectRestore(storeHead)
		}
	case reportWait.Reason != NoWait:
		c.wait = reportWait
	case chain.UnresolvedSequence() != 0:
		if nodeIndex := c.findSiblingWithMissingKey(); nodeIndex != cluster.NoNode {
			c.wait, c.adopter.isAwaitingKey = newWait(AwaitsSigningKey, nodeIndex), true
		} else {
			c.wait = newWait(AwaitsErasures)
			c.adopter.startErasureScan(c.IsBarred())
		}
	default:
		c.confirm(chain.Head().Sequence)
		c.options.Logger.Info("the end of the own chain is confirmed", "sequence", chain.Head().Sequence)
		c.sendAnswers()
		c.options.Host.HandleConfirmation()
	}
	return nil
}
