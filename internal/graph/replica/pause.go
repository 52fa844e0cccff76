package replica

import "github.com/salvora/blocklace/block"

// SetIngestPaused makes a recovered node store no more blocks of other members, or ends that. Its links stay open:
// the own chain still needs the peers' reports, and proofs and roster updates still spread.
func (r *Replica) SetIngestPaused(isPaused bool) { r.isPauseRequested.Store(isPaused) }

// isIngestPaused is false during recovery, which reads of own content wait for after a restart.
func (r *Replica) isIngestPaused() bool {
	return r.isPauseRequested.Load() && r.IsRecovered()
}

// mayIngest reports whether a range is stored. One that is not is fetched after the pause like any other gap.
func (r *Replica) mayIngest(signed *block.Range) bool {
	return !r.isIngestPaused() || signed.Creator == r.options.Self.Member
}
