package feed

import "github.com/salvora/blocklace/internal/graph/blockstore"

// Position stands for a prefix of this node's log. Readers without a filter that are there have passed the same blocks,
// so one can continue with the results of another.
type Position struct {
	group        blockstore.GroupPosition
	rewriteCount uint64
}

// GetPosition returns the position of a reader whose last Read has reached the end of the log. isShareable is false if
// its cursor has a ForkSummary, which is not that of another reader.
func (r *Reader) GetPosition() (_ Position, isShareable bool) {
	return Position{r.progress.position, r.progress.rewriteCount}, len(r.progress.forks.Creators) == 0
}

// CanStopAt reports whether the reader has passed no block after stop, and can share results from there.
func (r *Reader) CanStopAt(stop Position) bool {
	_, isShareable := r.GetPosition()
	return isShareable && stop.group >= r.earliestStop && stop.rewriteCount == r.progress.rewriteCount
}

// SetStop makes the following Reads treat stop as the end of the log, unless it is nil.
func (r *Reader) SetStop(stop *Position) { r.stop = stop }
