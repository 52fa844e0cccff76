package quota

import (
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/lru"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// oldPointerInterval allows a member's whole peak rate. A node whose store takes 100 ms per request checks 200 to 400
	// per second for one creator.
	oldPointerInterval = time.Second / 160
	// oldPointerBurst takes two rounds of concurrent reads.
	oldPointerBurst = 64
	// recentTargetCount targets are probably still in the caches of other nodes.
	recentTargetCount = 1024
	// maxHoldCount bounds the memory of one creator's backlog. Beyond it, the last hold grows.
	maxHoldCount = 1024
	// maxPacingStep bounds what a step of the clock releases.
	maxPacingStep = 5 * time.Second
	// majorityInterval spaces the comparisons with the other members.
	majorityInterval = time.Second
	// maxReferenceWait is how long a reference waits for its target's release, instead of being retried.
	maxReferenceWait = 500 * time.Millisecond
)

// hold keeps own pointers from the blocks that follow sequence, up to the next hold's, until OldPointerPacer.clock has
// reached releaseAt.
type hold struct {
	sequence  uint64
	releaseAt time.Duration
}

type oldPointerBacklog struct {
	// checkedAt is when a node that checks one pointer per oldPointerInterval has checked the creator's.
	checkedAt time.Duration
	// holds ascend in both fields.
	holds []hold
}

// OldPointerView is what an OldPointerPacer needs of the block store.
type OldPointerView interface {
	HasOldBlocks() bool
	// IsOld reports whether some node may have to read a block from its archive.
	IsOld(id block.ID) bool
	// ListActiveCreators returns those whose heads are not old.
	ListActiveCreators() []block.MemberID
}

// OldPointerPacer keeps own tips and references behind each creator's pointers to old blocks, and behind all blocks that
// have those in their past. A pointer that passed them faster than another member's store answers would stall the own
// chain there. See journal/old-pointers.md. It is safe for concurrent use.
type OldPointerPacer struct {
	self block.MemberID
	view OldPointerView

	mutex         sync.Mutex
	recentTargets *lru.Cache[block.ID, struct{}]
	backlogs      map[block.MemberID]*oldPointerBacklog
	// clock runs with the time, and jumps to where most members are.
	clock, comparedAt time.Duration
	advancedAt        time.Time
}

// NewOldPointerPacer returns the pacer of a node of self.
func NewOldPointerPacer(self block.MemberID, view OldPointerView, now time.Time) *OldPointerPacer {
	return &OldPointerPacer{
		self: self, view: view, recentTargets: lru.New[block.ID, struct{}](recentTargetCount, nil),
		backlogs: map[block.MemberID]*oldPointerBacklog{}, advancedAt: now,
	}
}

// RecordRange takes each stored range.
func (p *OldPointerPacer) RecordRange(signed *block.HashedRange) {
	if !p.view.HasOldBlocks() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var cost, releaseAt time.Duration
	for _, pointer := range signed.Pointers() {
		if target := p.backlogs[pointer.ID.Creator]; target != nil {
			releaseAt = max(releaseAt, target.findReleaseTime(pointer.ID.Sequence))
		}
		if p.view.IsOld(pointer.ID) {
			if _, isRecent := p.recentTargets.Get(pointer.ID); !isRecent {
				p.recentTargets.Put(pointer.ID, struct{}{}, 1)
				cost += oldPointerInterval
			}
		}
	}
	if cost == 0 && releaseAt == 0 {
		return
	}
	backlog := p.getBacklog(signed.Creator)
	backlog.checkedAt = max(backlog.checkedAt, p.getIdleTime()) + cost
	count := len(backlog.holds)
	switch releaseAt = max(releaseAt, backlog.checkedAt); {
	case releaseAt <= max(p.clock, backlog.findReleaseTime(Unlimited)):
	case count == maxHoldCount || count > 0 && backlog.holds[count-1].sequence >= signed.First-1:
		backlog.holds[count-1].releaseAt = releaseAt
	default:
		backlog.holds = append(backlog.holds, hold{signed.First - 1, releaseAt})
	}
}

// getBacklog creates the backlog of an idle creator.
func (p *OldPointerPacer) getBacklog(creator block.MemberID) *oldPointerBacklog {
	if p.backlogs[creator] == nil {
		p.backlogs[creator] = &oldPointerBacklog{checkedAt: p.getIdleTime()}
	}
	return p.backlogs[creator]
}

// getIdleTime returns the checkedAt of a creator that has its whole burst.
func (p *OldPointerPacer) getIdleTime() time.Duration {
	return p.clock - oldPointerBurst*oldPointerInterval
}

// findReleaseTime returns 0 for a block that is not held.
func (b *oldPointerBacklog) findReleaseTime(sequence uint64) time.Duration {
	if count := sort.Search(len(b.holds), func(i int) bool { return b.holds[i].sequence >= sequence }); count > 0 {
		return b.holds[count-1].releaseAt
	}
	return 0
}

// Advance releases the blocks of the time since its last call.
func (p *OldPointerPacer) Advance(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clock, p.advancedAt = p.clock+min(max(now.Sub(p.advancedAt), 0), maxPacingStep), now
	if len(p.backlogs) > 0 && p.clock-p.comparedAt >= majorityInterval {
		p.followMajority()
		p.comparedAt = p.clock
	}
	for creator, backlog := range p.backlogs {
		for len(backlog.holds) > 0 && backlog.holds[0].releaseAt <= p.clock {
			backlog.holds = backlog.holds[1:]
		}
		if len(backlog.holds) == 0 && backlog.checkedAt <= p.getIdleTime() {
			delete(p.backlogs, creator)
		}
	}
}

// followMajority releases what most other members have in their past. A node that has received the blocks late, as in a
// catch-up, would otherwise witness nobody for as long as all those pointers take.
func (p *OldPointerPacer) followMajority() {
	var times []time.Duration
	for _, creator := range p.view.ListActiveCreators() {
		if backlog := p.backlogs[creator]; creator != p.self && backlog != nil {
			times = append(times, backlog.findReleaseTime(Unlimited))
		} else if creator != p.self {
			times = append(times, 0)
		}
	}
	if slices.Sort(times); len(times) > 0 {
		p.clock = max(p.clock, times[(len(times)-1)/2])
	}
}

// ListHolds returns, sorted by creator, the backlogs that last longer than a reference waits.
func (p *OldPointerPacer) ListHolds() (holds []wire.Hold) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for creator, backlog := range p.backlogs {
		if remaining := backlog.findReleaseTime(Unlimited) - p.clock; remaining > maxReferenceWait {
			holds = append(holds, wire.Hold{
				Creator: creator, Sequence: backlog.holds[0].sequence, Milliseconds: uint64(remaining.Milliseconds()),
			})
		}
	}
	slices.SortFunc(holds, func(a, b wire.Hold) int { return a.Creator.Compare(b.Creator) })
	return holds
}

// AdoptHolds takes a sibling's result of ListHolds, for a node that has missed the ranges before its start. Nodes that
// adopted each other's holds repeatedly would prolong them.
func (p *OldPointerPacer) AdoptHolds(holds []wire.Hold) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, adopted := range holds {
		releaseAt := p.clock + time.Duration(min(adopted.Milliseconds, math.MaxUint32))*time.Millisecond
		backlog := p.getBacklog(adopted.Creator)
		if releaseAt <= backlog.findReleaseTime(Unlimited)+maxReferenceWait {
			continue
		}
		if len(backlog.holds) > 0 {
			adopted.Sequence = min(adopted.Sequence, backlog.holds[0].sequence)
		}
		backlog.checkedAt, backlog.holds = releaseAt, []hold{{adopted.Sequence, releaseAt}}
	}
}

// GetLimits returns the highest sequence of creator that an own pointer may name now, and the highest that a reference
// should wait for.
func (p *OldPointerPacer) GetLimits(creator block.MemberID) (released, awaited uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	backlog := p.backlogs[creator]
	if backlog == nil || len(backlog.holds) == 0 {
		return Unlimited, Unlimited
	}
	index := slices.IndexFunc(backlog.holds, func(next hold) bool { return next.releaseAt > p.clock+maxReferenceWait })
	if index < 0 {
		return backlog.holds[0].sequence, Unlimited
	}
	return backlog.holds[0].sequence, backlog.holds[index].sequence
}
