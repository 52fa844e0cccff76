package quota

import (
	"slices"
	"time"
)

// sweepRate is the number of members per second that Advance visits in turn, apart from the watched ones. A charge
// refills its account first, so only what depends on time alone waits for the sweep.
const sweepRate, minSweepLength = 3200, 320

// sweep selects the members that Advance visits.
type sweep struct {
	// elapsed is the time that has counted for refills since the ledger opened.
	elapsed  time.Duration
	position int
	// watched has the members that are far ahead of their rate, or whose balances are not saved.
	watched []*memberState
}

func (s *sweep) watch(current *memberState) {
	if !current.isWatched {
		current.isWatched, s.watched = true, append(s.watched, current)
	}
}

func (m *memberState) needsWatching() bool {
	return m.account.usedBytes > maxUnsavedShare*m.account.capacity || m.isExhausted || m.pacing.hasReferenceLimit()
}

// Advance refills the buckets and follows the neighbors' advertisements.
// isRecovered tells that the node holds what its siblings held when it started.
func (l *Ledger) Advance(now time.Time, isRecovered bool) {
	elapsed := max(now.Sub(l.refilledAt), 0)
	l.refilledAt, l.sweep.elapsed = now, l.sweep.elapsed+elapsed
	sweepLength := min(max(int(elapsed.Seconds()*sweepRate), minSweepLength), len(l.order))
	if l.isNew {
		sweepLength = len(l.order)
	}
	for range sweepLength {
		l.sweep.position = (l.sweep.position + 1) % len(l.order)
		l.sweep.watch(l.order[l.sweep.position])
	}
	if own := l.members[l.options.Self]; own != nil {
		l.sweep.watch(own)
		l.refillOwnAccount(own, now)
		l.applyPeerReports(own, elapsed.Seconds())
		l.tips.usedBytes = max(l.tips.usedBytes-elapsed.Seconds()*ownRefillShare*own.allowance.bytesPerSecond, 0)
	}
	needsSave := false
	l.sweep.watched = slices.DeleteFunc(l.sweep.watched, func(current *memberState) bool {
		l.advanceMember(current, isRecovered, now)
		isOutdated := l.file.isOutdated(current)
		needsSave, current.isWatched = needsSave || isOutdated, isOutdated || current.needsWatching()
		return !current.isWatched
	})
	l.isNew = l.isNew && (!isRecovered || !l.options.Holdings.HaveMostPeersReported())
	l.updateOwnUsage()
	if needsSave && !l.file.isSaving {
		l.saveBalances()
	}
}

func (l *Ledger) advanceMember(current *memberState, isRecovered bool, now time.Time) {
	l.refillMember(current)
	current.adoptIndirectCount(now)
	if current.id == l.options.Self {
		return
	}
	l.trackHistory(current, isRecovered)
	if current.isExhausted {
		l.updateLimit(current)
	}
	l.updateReferenceLimit(current)
	l.sampleHead(current, now)
}

// refillMember refills a member's buckets for the time up to the last Advance.
func (l *Ledger) refillMember(current *memberState) {
	elapsed := l.sweep.elapsed - current.refilledDuration
	if elapsed == 0 {
		return
	}
	current.refilledDuration = l.sweep.elapsed
	seconds := elapsed.Seconds()
	current.allowance.refill(seconds)
	if current.id != l.options.Self {
		current.account.refill(seconds)
		current.overhead.refill(seconds)
		current.credit.accrue(elapsed)
		l.refillRelayedBranches(current, seconds)
	}
}

// trackHistory refills an account once a new node has loaded the member's history. Other nodes admitted that over
// a long time, and its price would make every busy member look like a flooder.
func (l *Ledger) trackHistory(current *memberState, isRecovered bool) {
	switch holdings := l.options.Holdings; {
	case l.isNew:
		sequence, _ := holdings.GetSequenceAtPeerQuorum(current.id)
		if !isRecovered {
			sequence = max(sequence, holdings.GetSequenceAtAnySibling(current.id))
		}
		current.historySequence = max(current.historySequence, sequence)
	case current.historySequence > 0 && l.options.View.Head(current.id).Sequence >= current.historySequence:
		current.historySequence, current.account.usedBytes, current.pacing.exhaustedAt = 0, 0, time.Time{}
	}
}
