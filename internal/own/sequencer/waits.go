package sequencer

import (
	"github.com/salvora/blocklace/internal/base/latency"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
)

// RaiseWaits includes the unfinished appends in waits. It does not need the loop.
func (s *Sequencer) RaiseWaits(waits *stagetrace.Waits) {
	s.operations.mutex.Lock()
	defer s.operations.mutex.Unlock()
	now := latency.Now()
	for _, pending := range s.operations.pending {
		pending.passage.RaiseWaits(waits, now)
	}
}
