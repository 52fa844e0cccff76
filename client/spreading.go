package client

import (
	"time"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	// maxLoadDifference is how many more calls on decisions the preferred node may have than another, which then gets the
	// next. Each takes several times the CPU time of an append, at the node that serves it.
	maxLoadDifference = 16
	// Over half of a record's CPU time is spent at the node that receives it, and the leader also has the rest. But a round
	// costs more at a follower. So the preferred node gets all appends up to a backlog of maxUnspreadRecords, and beyond
	// that only while the others have spreadFactor times as many. See journal/append-costs.md.
	maxUnspreadRecords, spreadFactor = 256, 4
	// maxConcurrentVerdicts is maxConcurrentAttempts for the verdicts that wait for a block. Being larger, it lets an
	// overloaded organization finish decisions before it starts new ones.
	maxConcurrentVerdicts = 2048
)

// spreadProcedures are those that any node serves equally well.
var spreadProcedures = map[string]bool{
	lacev1.LaceServiceRecordProposalProcedure: true, lacev1.LaceServiceRecordVerdictProcedure: true,
	lacev1.LaceServiceImportDecisionProcedure: true, lacev1.LaceServiceListVerdictsProcedure: true,
	lacev1.LaceServiceGetDecisionProcedure: true, lacev1.LaceServiceCheckDisclosureProcedure: true,
	lacev1.LaceServiceSubmitTradeProcedure: true, lacev1.LaceServiceOpenProposalProcedure: true,
}

// selectLessLoaded returns the node for the first attempt of a spread procedure. Counting the calls in progress, instead
// of taking turns, also gives a slow or distant node fewer.
func (c *Client) selectLessLoaded(preferredIndex int) int {
	if c.options.IgnoreLeaderHint {
		return preferredIndex
	}
	selected, leastCount := preferredIndex, c.nodes[preferredIndex].spreadCallCount.Load()-maxLoadDifference
	for index, candidate := range c.nodes {
		if count := candidate.spreadCallCount.Load(); count < leastCount && !candidate.isAvoided(time.Now()) {
			selected, leastCount = index, count
		}
	}
	return selected
}

// selectAppendTarget returns the node for the first attempt of an unordered append.
func (c *Client) selectAppendTarget(preferredIndex int) int {
	preferredCount := c.nodes[preferredIndex].pendingRecordCount.Load()
	if preferredCount < maxUnspreadRecords || c.options.IgnoreLeaderHint {
		return preferredIndex
	}
	selected, leastCount := preferredIndex, spreadFactor*preferredCount
	for index, candidate := range c.nodes {
		count := candidate.pendingRecordCount.Load()
		if index != preferredIndex && count < leastCount && !candidate.isAvoided(time.Now()) {
			selected, leastCount = index, count
		}
	}
	return selected
}
