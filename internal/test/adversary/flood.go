package adversary

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
)

const (
	// maxFloodRangesPerSecond of full ranges is about 30 MB/s, and takes half a core to sign.
	maxFloodRangesPerSecond = 4000
	// maxFloodQueueBytes is the queue from which a link counts as full.
	maxFloodQueueBytes = 256 << 10
)

// Flood sends valid blocks of one chain to every peer as fast as the links take them, alternating each
// second between full and one-block ranges. The member equivocates if it also creates blocks otherwise.
func (a *Adversary) Flood(duration time.Duration) { a.flood(maxFloodRangesPerSecond, 0, duration) }

// FloodWithTags is Flood with the largest blocks, which reach a quota with little CPU time in a simulation.
func (a *Adversary) FloodWithTags(rangesPerSecond int, duration time.Duration) {
	a.flood(rangesPerSecond, block.MaxTags, duration)
}

func (a *Adversary) flood(rangesPerSecond, tagCount int, duration time.Duration) {
	isFull := func(wrapper *link) bool {
		queued, _ := wrapper.QueuedBytes()
		return queued >= maxFloodQueueBytes
	}
	var head block.ID
	a.spreadSteps(int(duration.Seconds()*float64(rangesPerSecond)), duration, func(index int) {
		// A peer drops what follows a deferred range, so each second starts from what the peers have
		// stored. A block depends only on its sequence, so this, like the other two nodes, forks nothing.
		if index%rangesPerSecond == 0 {
			head = a.getOwnHead()
		}
		links := slices.DeleteFunc(a.listPrimaryLinks(a.options.Peers), isFull)
		if len(links) == 0 {
			return
		}
		branch := Branch{Parent: head, TagCount: tagCount}
		branch.BlockCount = min(a.options.Identity.MaxRangeBlocks, maxRangeWords/(1+tagCount))
		if index/rangesPerSecond%2 == 1 {
			branch.BlockCount = 1
		}
		var ranges []block.Range
		ranges, head = a.options.Identity.SignBranch(branch)
		sendRanges(links, ranges)
	})
}
