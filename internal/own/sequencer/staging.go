package sequencer

import (
	"slices"

	"github.com/salvora/blocklace/internal/own/ownchain"
)

// defaultStagedBytes take 2 ms at 1 Gbit/s, which is about the round trip that staging adds.
const defaultStagedBytes = 256 << 10

// isLarge reports whether the content of proposal should cross the links outside the ordered log.
func (p *proposer) isLarge(proposal *ownchain.Proposal) bool {
	return proposal.Size() >= p.stagedBytes && hasContent(proposal)
}

func hasContent(proposal *ownchain.Proposal) bool {
	return slices.ContainsFunc(proposal.Contents, func(content []byte) bool { return len(content) > 0 })
}

// getBulkOrigin returns the origin of the proposals that this node forwards on the bulk lane. Their serials rise by
// themselves, since the others pass them.
func (p *proposer) getBulkOrigin() uint64 { return p.processID - 1 }

// mustStage reports whether queued is large, or must follow a proposal of staging.
func (p *proposer) mustStage(queued queuedProposal) bool {
	return p.isLarge(queued.Proposal) || slices.ContainsFunc(p.staging, queued.mustFollow)
}

func (q queuedProposal) mustFollow(earlier queuedProposal) bool {
	return q.order != 0 && q.order == earlier.order
}

// advanceStaging starts the transfers of large contents in order, and queues each proposal whose wait has ended.
func (p *proposer) advanceStaging() {
	waiting, hasRoom := p.staging[:0], true
	for _, queued := range p.staging {
		isLarge := p.isLarge(queued.Proposal)
		if isLarge && queued.stageID == 0 && hasRoom {
			queued.stageID = p.node.StageContent(queued.Contents)
			hasRoom = queued.stageID != 0
		}
		isUnderWay := isLarge && (queued.stageID == 0 || !p.node.IsStaged(queued.stageID))
		if isUnderWay || slices.ContainsFunc(waiting, queued.mustFollow) {
			waiting = append(waiting, queued)
			continue
		}
		if isLarge {
			queued.tick = p.executor.TickCount()
		}
		p.queue = append(p.queue, queued)
	}
	clear(p.staging[len(waiting):])
	p.staging = waiting
}
