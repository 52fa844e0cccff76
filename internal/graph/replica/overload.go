package replica

import "time"

// overloadedDelay is a processing delay that neither a slow machine nor the peak load causes by itself.
const overloadedDelay = 50 * time.Millisecond

// IsOverloaded reports that work which can wait, such as indexing, scrubbing and compaction, should leave the CPU to
// incoming blocks.
func (r *Replica) IsOverloaded() bool {
	return r.IsCatchingUp() || r.pacing.isStarved.Load() || r.GetProcessingDelay() >= overloadedDelay
}
