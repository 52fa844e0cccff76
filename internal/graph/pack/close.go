package pack

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// Close checks the pack against the store, and returns the blocks that the store
// lacks as one group for Store.Append. The group is empty if all are held.
//
// It must run on the store's writer goroutine, with no Append between it and the
// Append of its result. Its cost follows the number of ranges and of pointers into
// packs that were uncommitted during Verify, not the number of blocks, except
// that it hashes the sampled ranges of its result again. Errors wrap
// ErrNotClosed, ErrInvalid or a read error. After an error it may be called again.
func (p *Pack) Close(view blockstore.View) ([]*block.HashedRange, error) {
	return p.CloseIfAdmitted(view, func([]*block.HashedRange) bool { return true })
}

// CloseIfAdmitted is Close, but returns ErrNotClosed unless isAdmitted accepts the group. It asks before it checks
// the keys and expands the sampled ranges, whose cost only the creators' quotas bound.
func (p *Pack) CloseIfAdmitted(
	view blockstore.View,
	isAdmitted func(group []*block.HashedRange) bool,
) ([]*block.HashedRange, error) {
	for i := range p.ranges {
		r := &p.ranges[i]
		if err := p.resolveParentKey(r, view); errors.Is(err, blockstore.ErrNotFound) {
			return nil, fmt.Errorf("%w: parent block %s", ErrNotClosed, r.ParentID())
		} else if err != nil {
			return nil, fmt.Errorf("read parent block %s: %w", r.ParentID(), err)
		}
	}
	if err := p.checkSignatures(); err != nil {
		return nil, err
	}
	p.unresolved = view.RemoveRecentBlocks(p.unresolved)
	for ; len(p.unresolved) > 0; p.unresolved = p.unresolved[1:] {
		id := p.unresolved[0]
		if isHeld, err := view.Contains(id); err != nil {
			p.startLoads(view)
			return nil, fmt.Errorf("read pointer target %s: %w", id, err)
		} else if !isHeld {
			return nil, fmt.Errorf("%w: pointer target %s", ErrNotClosed, id)
		}
	}
	group, err := p.trimHeldBlocks(view)
	if err != nil {
		return nil, err
	}
	if !isAdmitted(group) {
		return nil, fmt.Errorf("%w: no quota pays for it", ErrNotClosed)
	}
	if err := p.checkKeys(view); err != nil {
		return nil, err
	}
	for index, signed := range group {
		group[index] = signed.ExpandHashes()
	}
	return group, nil
}

func (p *Pack) trimHeldBlocks(view blockstore.View) ([]*block.HashedRange, error) {
	group := make([]*block.HashedRange, 0, len(p.ranges))
	heldCounts := make([]int, len(p.ranges))
	for i := range p.ranges {
		r := &p.ranges[i]
		isParentNew := r.parentIndex != noRange && r.First > p.ranges[r.parentIndex].First+uint64(heldCounts[r.parentIndex])
		// Neither a new block nor a head has a held successor.
		if r.isHeld {
			heldCounts[i] = r.Count
		} else if !isParentNew && view.Head(r.Creator) != r.ParentID() {
			var err error
			if heldCounts[i], err = CountHeldBlocks(r.HashedRange, view.Contains); err != nil {
				return nil, fmt.Errorf("find the held prefix of range %s: %w", r.LastID(), err)
			}
		}
		if r.isHeld = heldCounts[i] == r.Count; !r.isHeld {
			group = append(group, r.TrimBefore(r.First+uint64(heldCounts[i])))
		}
	}
	return group, nil
}

// CountHeldBlocks searches for the end of the range's held prefix. It probes the
// last block first, since overlapping fetches mostly repeat whole ranges.
func CountHeldBlocks(hashed *block.HashedRange, contains func(block.ID) (bool, error)) (int, error) {
	low, high := 0, hashed.Count
	for probe := high - 1; low < high; probe = (low + high) / 2 {
		isHeld, err := contains(getBlockID(hashed, hashed.First+uint64(probe)))
		if err != nil {
			return 0, err
		}
		if isHeld {
			low = probe + 1
		} else {
			high = probe
		}
	}
	return low, nil
}
