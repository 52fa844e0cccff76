package quota

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// A block is visible at a node only after its past, and a past that the node has deferred takes a fetch by hash at
// each hop. So pointers follow a burst at a distance. That serves latency only. See journal/storage-quotas.md.
const (
	// samplePeriod separates the samples of a member's head. A paced tip names the last sample but one.
	samplePeriod = 2 * time.Second
	// Tips are paced while a member is ahead of its rate by pacedTipShare of its base, and by minPacedTipBytes.
	pacedTipShare, minPacedTipBytes = 1.0 / 512, 128 << 10
	// They are also paced for sponsorPacingPeriod after the member has sponsored a block.
	sponsorPacingPeriod = 3 * samplePeriod
	// References are paced while a member has used burstShare of its base since the last sample but one.
	burstShare = 1.0 / 8
	// A member floods for floodPeriod after an exhaustion. One that keeps sending is exhausted in each resumePeriod.
	floodPeriod = 3 * resumePeriod
	// spreadPeriod is how long a flood's block must have been here before a reference names it. It crosses the mesh
	// more slowly than the referencing block would. See journal/allowances.md.
	spreadPeriod = 300 * time.Millisecond
)

type headSample struct {
	sequence  uint64
	usedBytes float64
}

// arrival is a member's head from arrivedAt on.
type arrival struct {
	sequence  uint64
	arrivedAt time.Time
}

// ReferenceLimit paces the references to a flooding member.
type ReferenceLimit struct {
	// A block after HeldSequence needs a quorum of peers that hold it.
	HeldSequence uint64
	// A block after SpreadSequence is probably still on its way to distant nodes.
	SpreadSequence uint64
	// The blocks after ReleasedSequence have too many pointers to old blocks in their past. Those up to AwaitedSequence
	// are about to be released. See OldPointerPacer.
	ReleasedSequence, AwaitedSequence uint64
	// IsFlooding means that the member has exhausted its quota. Otherwise the burst can be an honest backlog.
	IsFlooding bool
}

// NoReferenceLimit returns the limit of a member that does not flood.
func NoReferenceLimit() ReferenceLimit {
	return ReferenceLimit{
		HeldSequence:     Unlimited,
		SpreadSequence:   Unlimited,
		ReleasedSequence: Unlimited,
		AwaitedSequence:  Unlimited,
	}
}

type pacingState struct {
	// settled was sampled one to two samplePeriods ago, and latest at sampledAt.
	settled, latest                     headSample
	sampledAt, exhaustedAt, sponsoredAt time.Time
	// arrivals cover the last spreadPeriod, oldest first. It is empty unless references are paced.
	arrivals []arrival
}

func (p *pacingState) hasReferenceLimit() bool { return len(p.arrivals) > 0 }

// recordArrival takes the member's current head, and returns its ReferenceLimit.SpreadSequence.
func (p *pacingState) recordArrival(sequence uint64, now time.Time) (spreadSequence uint64) {
	if !p.hasReferenceLimit() {
		p.arrivals = []arrival{{sequence: p.latest.sequence}}
	}
	p.arrivals = append(p.arrivals, arrival{sequence, now})
	for len(p.arrivals) > 1 && now.Sub(p.arrivals[1].arrivedAt).Abs() >= spreadPeriod {
		p.arrivals = p.arrivals[1:]
	}
	return p.arrivals[0].sequence
}

// GetReferenceLimit returns how far references to a member are free of pacing.
// It is safe for concurrent use.
func (l *Ledger) GetReferenceLimit(member block.MemberID) ReferenceLimit {
	if limit, isLimited := l.referenceLimits.Load(member); isLimited {
		return limit.(ReferenceLimit)
	}
	return NoReferenceLimit()
}

// GetTipLimit returns the highest sequence of a member in good standing that a new tip may name.
func (l *Ledger) GetTipLimit(member block.MemberID) uint64 {
	current := l.members[member]
	if l.isFlooding(current) {
		return 0
	}
	if current.account.usedBytes > max(pacedTipShare*current.account.capacity, minPacedTipBytes) ||
		l.refilledAt.Sub(current.pacing.sponsoredAt).Abs() < sponsorPacingPeriod {
		return current.pacing.settled.sequence
	}
	return Unlimited
}

func (l *Ledger) isFlooding(current *memberState) bool {
	return l.refilledAt.Sub(current.pacing.exhaustedAt).Abs() < floodPeriod
}

// sampleHead starts the next samplePeriod, if that is due.
func (l *Ledger) sampleHead(current *memberState, now time.Time) {
	state := &current.pacing
	if now.Sub(state.sampledAt).Abs() < samplePeriod {
		return
	}
	sample := headSample{l.options.View.Head(current.id).Sequence, current.account.usedBytes}
	if l.isFlooding(current) {
		sample.sequence = min(sample.sequence, l.GetReferenceLimit(current.id).HeldSequence)
	}
	state.settled, state.latest, state.sampledAt = state.latest, sample, now
}

func (l *Ledger) updateReferenceLimit(current *memberState) {
	state := &current.pacing
	if current.isExhausted {
		state.exhaustedAt = l.refilledAt
	}
	burstBytes := current.account.usedBytes - min(state.settled.usedBytes, state.latest.usedBytes)
	if l.isFlooding(current) || burstBytes > burstShare*current.account.capacity {
		if sequence, hasPeers := l.options.Holdings.GetSequenceAtPeerQuorum(current.id); hasPeers {
			l.referenceLimits.Store(current.id, ReferenceLimit{
				HeldSequence:   max(sequence, state.settled.sequence),
				SpreadSequence: state.recordArrival(l.options.View.Head(current.id).Sequence, l.refilledAt),
				IsFlooding:     l.isFlooding(current),
			})
			return
		}
	}
	if state.hasReferenceLimit() {
		l.referenceLimits.Delete(current.id)
		state.arrivals = nil
	}
}
