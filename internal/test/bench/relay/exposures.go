package relay

import (
	"fmt"
	"sync"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/histogram"
)

// lateDelay is the exposure time from which a node counts as behind.
const lateDelay = time.Second

// exposures times each publication from its delivery until all three nodes
// expose it. It is safe for concurrent use.
type exposures struct {
	mutex   sync.Mutex
	chains  map[block.MemberID]*chainExposures
	isTimed bool
	delays  histogram.Histogram // in milliseconds
	err     error
	// lastLateAt is when the last publication was exposed that took over lateDelay.
	lastLateAt time.Time
}

type chainExposures struct {
	waiting []delivery
	exposed [network.NodeCount]uint64
}

type delivery struct {
	head    block.ID
	at      time.Time
	isTimed bool
}

func newExposures(creatorCount int) *exposures {
	return &exposures{chains: make(map[block.MemberID]*chainExposures, creatorCount)}
}

func (e *exposures) setTimed(isTimed bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isTimed = isTimed
}

func (e *exposures) recordDelivery(published publication, at time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	creator := published.head.Creator
	if e.chains[creator] == nil {
		e.chains[creator] = &chainExposures{}
	}
	e.chains[creator].waiting = append(e.chains[creator].waiting, delivery{published.head, at, e.isTimed})
}

func (e *exposures) recordHeads(nodeIndex int, heads block.Frontier, at time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, head := range heads {
		chain := e.chains[head.Creator]
		if chain == nil {
			continue // the real organization's own chain
		}
		for _, sent := range chain.waiting {
			if sent.head.Sequence > head.Sequence {
				break
			}
			if sent.head.Sequence == head.Sequence && sent.head != head {
				e.err = fmt.Errorf("node %d exposes %s, but %s was sent", nodeIndex, head, sent.head)
			}
		}
		chain.exposed[nodeIndex] = head.Sequence
		everywhere := min(chain.exposed[0], chain.exposed[1], chain.exposed[2])
		for ; len(chain.waiting) > 0 && chain.waiting[0].head.Sequence <= everywhere; chain.waiting = chain.waiting[1:] {
			if sent := chain.waiting[0]; sent.isTimed {
				e.delays.Add(toMilliseconds(at.Sub(sent.at)), 1)
				if at.Sub(sent.at) > lateDelay {
					e.lastLateAt = at
				}
			}
		}
	}
}

// getLag returns the age of the oldest publication that some node does not expose.
func (e *exposures) getLag(now time.Time) (lag time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, chain := range e.chains {
		if len(chain.waiting) > 0 {
			lag = max(lag, now.Sub(chain.waiting[0].at))
		}
	}
	return lag
}

func (e *exposures) summarize() (delays histogram.Summary, lastLateAt time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.delays.Summarize(), e.lastLateAt
}

// check returns an error unless all three nodes expose every delivered block, with its hash.
func (e *exposures) check() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, chain := range e.chains {
		if len(chain.waiting) > 0 && e.err == nil {
			return fmt.Errorf("%s is not exposed at every node", chain.waiting[0].head)
		}
	}
	return e.err
}

func toMilliseconds(duration time.Duration) histogram.Value {
	return histogram.Value(duration.Seconds() * 1000)
}
