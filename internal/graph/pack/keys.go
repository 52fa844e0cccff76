package pack

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// checkKeys refuses a credential for a key that its chain has replaced. Every
// range's parent must be in the pack or in view. It checks each branch of the pack once.
func (p *Pack) checkKeys(view blockstore.View) error {
	isChecked := make([]bool, len(p.ranges))
	for last := len(p.ranges) - 1; last >= 0; last-- {
		if r := &p.ranges[last]; isChecked[last] || r.isHeld || len(r.Credentials) == 0 {
			continue
		}
		var path []blockstore.RangePrefix
		for index, end := last, p.ranges[last].Last(); index != noRange; index = p.ranges[index].parentIndex {
			r := &p.ranges[index]
			isChecked[index] = isChecked[index] || end == r.Last()
			path, end = append(path, blockstore.RangePrefix{HashedRange: r.HashedRange, End: end}), r.First-1
		}
		slices.Reverse(path)
		if err := view.CheckKeys(path[0].ParentID(), path); errors.Is(err, block.ErrRetiredKey) {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		} else if err != nil {
			return fmt.Errorf("read the keys before block %s: %w", path[0].LastID(), err)
		}
	}
	return nil
}
