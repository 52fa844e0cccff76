package membership

import (
	"errors"
	"math/bits"

	"github.com/salvora/blocklace/block"
)

// RecordUnreadable counts err if it rejects signed data of an unknown version. The sender keeps its link, since it may
// only relay what a later release has signed. Any member can cause this, so only each power of two is logged.
func (r *Registry) RecordUnreadable(err error) {
	if !errors.Is(err, block.ErrUnsupportedVersion) {
		return
	}
	if count := r.unreadableCount.Add(1); bits.OnesCount64(count) == 1 {
		r.options.Logger.Warn("the node has dropped signed data that needs a later release", "count", count, "error", err)
	}
}

// CountUnreadable returns the total of RecordUnreadable since Open.
func (r *Registry) CountUnreadable() uint64 { return r.unreadableCount.Load() }
