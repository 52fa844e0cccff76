package cluster

import (
	"time"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// A higher incarnation of a process's index need not be its successor: a clock can go back, and a restore forgets
// the earlier processes, which an old disk then names. Such a process may always recover again with a higher
// incarnation, as after a restart. This file decides when that would displace a real successor. Safety does not
// depend on it, since the siblings refuse the lower incarnation either way.

// incarnationDraw is when an incarnation was drawn, by this process's clock.
type incarnationDraw struct {
	incarnation clusterwire.Incarnation
	time        time.Time
}

// recordDraw notes that the recorded incarnation of nodeIndex was drawn ageMicroseconds ago, unless that is known.
func (f *fence) recordDraw(nodeIndex int, ageMicroseconds uint64) {
	if incarnation := f.record.Incarnations[nodeIndex]; f.draws[nodeIndex].incarnation != incarnation {
		const maxAge = 100 * 365 * 24 * time.Hour
		age := time.Duration(min(ageMicroseconds, uint64(maxAge.Microseconds()))) * time.Microsecond
		f.draws[nodeIndex] = incarnationDraw{incarnation, f.Executor.Now().Add(-age)}
		if incarnation == f.incarnation {
			f.drawnAt = f.draws[nodeIndex].time
		}
	}
}

// getAge returns the entry of clusterwire.Hello.Ages for the recorded incarnation of nodeIndex.
func (f *fence) getAge(nodeIndex int) uint64 {
	draw := f.draws[nodeIndex]
	if draw.time.IsZero() || draw.incarnation != f.record.Incarnations[nodeIndex] {
		return 0
	}
	return uint64(max(f.Executor.Now().Sub(draw.time).Microseconds(), 1))
}

func (f *fence) addAges(hello clusterwire.Hello) *clusterwire.Hello {
	for nodeIndex := range hello.Ages {
		hello.Ages[nodeIndex] = f.getAge(nodeIndex)
	}
	return &hello
}

// mayBeSuccessor reports whether other can have been drawn after this process's incarnation, with the same
// certificate. Before Raft starts, a counter that is still in the future is taken for a clock that is ahead.
func (f *fence) mayBeSuccessor(other clusterwire.Incarnation) bool {
	return other.Generation == f.incarnation.Generation && f.incarnation.IsBefore(other) &&
		(f.consensus.isStarted() || other.Counter > f.incarnation.Counter &&
			int64(other.Counter) <= f.Executor.Now().UnixMicro())
}

// hasLaterProcessStarted reports whether both the counter and the age of the recorded incarnation say that it was
// drawn after this process's.
func (f *fence) hasLaterProcessStarted() bool {
	self := f.Self.NodeIndex
	return f.mayBeSuccessor(f.record.Incarnations[self]) && f.getAge(self) > 0 && f.draws[self].time.After(f.drawnAt)
}

// deferSuccessor reports that peer's hello names a possible successor that it knows only from a disk, and that the
// other sibling may still have seen it running. Until that one answers, peer counts as cut off.
func (f *fence) deferSuccessor(peer *sibling) bool {
	self := f.Self.NodeIndex
	peer.unprovenSuccessor = clusterwire.Incarnation{}
	if peer.hello.Ages[self] > 0 || !f.mayBeSuccessor(peer.hello.Incarnations[self]) {
		return false
	}
	peer.unprovenSuccessor = peer.hello.Incarnations[self]
	return f.siblings.getOther(peer).unprovenSuccessor != peer.unprovenSuccessor
}
