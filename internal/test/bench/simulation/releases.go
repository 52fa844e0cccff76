package simulation

import (
	"slices"
	"sync"
	"time"
)

// releaseLogLength covers the longest path at the shortest publish interval.
const releaseLogLength = 64

// releaseLog has the times at which one creator's last ranges reached the hub. A range's paths start then, so neither
// the hub's tick nor a late subscription adds to them. It is safe for concurrent use.
type releaseLog struct {
	mutex   sync.Mutex
	entries []release
}

type release struct {
	last uint64
	at   time.Time
}

func (l *releaseLog) addRange(last uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if count := len(l.entries); count == 0 || last > l.entries[count-1].last {
		l.entries = append(l.entries[max(count-releaseLogLength, 0):], release{last, time.Now()})
	}
}

// findTime returns the time of the range that ends at last, or a later one if the log has dropped it.
func (l *releaseLog) findTime(last uint64) (at time.Time, isFound bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.entries, func(entry release) bool { return entry.last >= last })
	if index < 0 {
		return at, false
	}
	return l.entries[index].at, true
}
