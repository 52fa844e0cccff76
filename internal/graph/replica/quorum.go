package replica

import (
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

// SetExcludedSiblings is quorum.Siblings.SetExcluded.
func (r *Replica) SetExcludedSiblings(mask uint32, processIDs [network.NodeCount]uint64) {
	if r.secondHolders.SetExcluded(mask, processIDs) {
		r.post(func() {
			r.secondHolders.HandleAdmissionChange()
			siblings, _ := r.links.partition()
			r.frontiers.retryNow(siblings...)
		})
	}
}

// handleSync follows each fsync of the store.
func (r *Replica) handleSync() {
	r.hasChanged = true
	r.secondHolders.HandleSync(r.ticker.isContinuous)
	for _, open := range r.links.open {
		if open.sibling != nil && open.link.Version() < protocol.V5 {
			r.frontiers.retryNow(open)
		}
	}
}
