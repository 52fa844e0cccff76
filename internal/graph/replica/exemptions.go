package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/ancestry"
	"github.com/salvora/blocklace/internal/graph/quota"
)

// exemptionTimeout is how long a peer's answer is awaited. A silent peer counts as one that lacks the blocks.
const exemptionTimeout = time.Second

// exemptionVote counts the answers about one candidate.
type exemptionVote struct {
	excluded []block.MemberID
	// missingCount more holders make a quorum, and awaitedCount linked peers have yet to answer.
	missingCount, awaitedCount int
}

func (v exemptionVote) isUndecided() bool {
	return v.missingCount > 0 && v.missingCount <= v.awaitedCount
}

// findExemptBlocks asks the peers by hash, and calls done once, later, with whether a quorum holds each candidate.
func (f *targetFetcher) findExemptBlocks(candidates []ancestry.Candidate, done func(areExempt []bool)) {
	_, peers := f.links.partition()
	ids, votes := make([]block.ID, len(candidates)), make([]exemptionVote, len(candidates))
	for index, candidate := range candidates {
		vote := &votes[index]
		ids[index], vote.excluded = candidate.ID, []block.MemberID{candidate.ID.Creator, candidate.Sponsor}
		vote.missingCount = quota.ComputePeerQuorum(f.peers.countExcept(vote.excluded...))
		for _, peer := range peers {
			if !slices.Contains(vote.excluded, peer.link.Peer().Member) {
				vote.awaitedCount++
			}
		}
	}
	isFinished := false
	finish := func() {
		if isFinished {
			return
		}
		isFinished = true
		areExempt := make([]bool, len(candidates))
		for index, vote := range votes {
			areExempt[index] = vote.missingCount <= 0
		}
		f.post(func() { done(areExempt) })
	}
	if !slices.ContainsFunc(votes, exemptionVote.isUndecided) {
		finish()
		return
	}
	f.loop.PostAfter(exemptionTimeout, finish)
	f.quorum.AskPeersNow(ids, func(peer block.MemberID, areDurable []bool) {
		for index := range votes {
			if vote := &votes[index]; !slices.Contains(vote.excluded, peer) {
				vote.awaitedCount--
				if areDurable[index] {
					vote.missingCount--
				}
			}
		}
		if !slices.ContainsFunc(votes, exemptionVote.isUndecided) {
			finish()
		}
	})
}
