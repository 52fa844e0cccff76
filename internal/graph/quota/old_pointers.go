package quota

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/lru"
)

const (
	// oldPointersPerSecond is a third of what a node checks for one creator if its store takes 100 ms per request.
	// oldPointerBurst takes one round of concurrent reads.
	oldPointersPerSecond, oldPointerBurst = 50, 16
	// recentTargetCount targets are probably still in the caches of other nodes.
	recentTargetCount = 1024
	// maxTipHoldCount bounds the memory of one creator's backlog. Beyond it, the last hold grows.
	maxTipHoldCount = 1024
	// maxPacingStep bounds what a step of the clock releases.
	maxPacingStep = 5 * time.Second
)

// tipHold keeps tips at or before sequence until oldPointerBacklog.releasedCount has reached pointerCount.
type tipHold struct {
	sequence     uint64
	pointerCount float64
}

type oldPointerBacklog struct {
	pointerCount, releasedCount float64
	holds                       []tipHold
}

// OldPointerPacer keeps tips behind a creator's pointers to archived blocks. A tip that passed them faster than another
// member's store answers would stall the own chain there. It is not safe for concurrent use.
type OldPointerPacer struct {
	isArchived    func(block.ID) bool
	recentTargets *lru.Cache[block.ID, struct{}]
	backlogs      map[block.MemberID]*oldPointerBacklog
	advancedAt    time.Time
}

// NewOldPointerPacer returns a pacer that counts the targets for which isArchived is true.
func NewOldPointerPacer(isArchived func(block.ID) bool, now time.Time) *OldPointerPacer {
	return &OldPointerPacer{
		isArchived: isArchived, recentTargets: lru.New[block.ID, struct{}](recentTargetCount, nil),
		backlogs: map[block.MemberID]*oldPointerBacklog{}, advancedAt: now,
	}
}

// RecordRange takes each stored range.
func (p *OldPointerPacer) RecordRange(signed *block.HashedRange) {
	count := 0.0
	for _, pointer := range signed.Pointers() {
		if p.isArchived(pointer.ID) {
			if _, isRecent := p.recentTargets.Get(pointer.ID); !isRecent {
				p.recentTargets.Put(pointer.ID, struct{}{}, 1)
				count++
			}
		}
	}
	if count == 0 {
		return
	}
	backlog := p.backlogs[signed.Creator]
	if backlog == nil {
		backlog = &oldPointerBacklog{releasedCount: oldPointerBurst}
		p.backlogs[signed.Creator] = backlog
	}
	switch backlog.pointerCount += count; {
	case backlog.pointerCount <= backlog.releasedCount:
	case len(backlog.holds) == maxTipHoldCount:
		backlog.holds[maxTipHoldCount-1].pointerCount = backlog.pointerCount
	default:
		backlog.holds = append(backlog.holds, tipHold{signed.First - 1, backlog.pointerCount})
	}
}

// Advance releases the pointers of the time since its last call.
func (p *OldPointerPacer) Advance(now time.Time) {
	count := oldPointersPerSecond * min(max(now.Sub(p.advancedAt), 0), maxPacingStep).Seconds()
	p.advancedAt = now
	for creator, backlog := range p.backlogs {
		if backlog.releasedCount += count; backlog.releasedCount >= backlog.pointerCount+oldPointerBurst {
			delete(p.backlogs, creator)
		}
		for len(backlog.holds) > 0 && backlog.holds[0].pointerCount <= backlog.releasedCount {
			backlog.holds = backlog.holds[1:]
		}
	}
}

// GetTipLimit returns the highest sequence of creator that a new tip may name.
func (p *OldPointerPacer) GetTipLimit(creator block.MemberID) uint64 {
	if backlog := p.backlogs[creator]; backlog != nil && len(backlog.holds) > 0 {
		return backlog.holds[0].sequence
	}
	return Unlimited
}
