package stamps

import (
	"cmp"
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// cachedSampleCount samples take about 6 MiB, and are 8 million blocks.
const cachedSampleCount = 128 << 10

// branchKey names a notary's main branch, or with fork the ancestors of that block. Neither ever changes.
type branchKey struct {
	notary block.MemberID
	fork   block.Hash
}

// branch reads a chain of a notary by sequence, which the store can do only on a main branch.
type branch struct {
	branchKey
	// head is the last block, and mainLength the sequence of its last ancestor on the main branch.
	head       block.ID
	mainLength uint64
	// samples ascend to head, and have the first end of a range after every chunkLength blocks of the fork.
	samples []block.ID
}

func (b *branch) isMain() bool { return b.fork == block.Hash{} }

// openBranch returns the main branch if that has the held block head. Otherwise it reads the fork, unless isShort is set.
func (f *Finder) openBranch(ctx context.Context, head block.ID, isShort bool) (*branch, error) {
	key, mainHead := branchKey{head.Creator, head.Hash}, f.view.Head(head.Creator)
	if cached, isCached := f.forks.get(key); isCached {
		return cached, nil
	}
	var samples []block.ID
	ancestor := head
	for f.view.HasForks(head.Creator) {
		if isOnMain, err := f.view.IsChainAncestor(ancestor, mainHead); err != nil {
			return nil, err
		} else if isOnMain {
			break
		} else if isShort {
			return nil, ErrLongSearch
		}
		if len(samples) == 0 || samples[len(samples)-1].Sequence >= ancestor.Sequence+chunkLength {
			samples = append(samples, ancestor)
		}
		stored, err := f.view.ReadRange(ancestor)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		ancestor = stored.ParentID()
	}
	if ancestor.Sequence > mainHead.Sequence {
		return nil, blockstore.ErrNotFound
	} else if ancestor == head {
		return &branch{branchKey: branchKey{notary: head.Creator}, head: mainHead, mainLength: mainHead.Sequence}, nil
	}
	slices.Reverse(samples)
	fork := &branch{key, head, ancestor.Sequence, samples}
	f.forks.put(key, fork, min(len(samples), cachedSampleCount))
	return fork, nil
}

// visitRanges passes the ranges that hold the blocks of b from first to last to visit in order, each with the sequence up
// to which it is part of b, until visit returns false or an error.
func (f *Finder) visitRanges(
	ctx context.Context,
	b *branch,
	first, last uint64,
	visit func(stored *block.Range, end uint64) (bool, error),
) error {
	for first <= last {
		parts, err := f.readRanges(b, first)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		for i := len(parts) - 1; i >= 0 && first <= last; i-- {
			if continues, err := visit(&parts[i].stored, parts[i].end); !continues || err != nil {
				return err
			}
			first = parts[i].end + 1
		}
	}
	return nil
}

// rangePart is a stored range whose blocks after end are on another branch.
type rangePart struct {
	stored block.Range
	end    uint64
}

// readRanges returns, in descending order, some ranges of b down to the one that holds sequence.
func (f *Finder) readRanges(b *branch, sequence uint64) (parts []rangePart, _ error) {
	if sequence <= b.mainLength {
		stored, err := f.view.ReadRangeAt(b.notary, sequence)
		return []rangePart{{stored.Range, min(stored.Last(), b.mainLength)}}, err
	}
	index, _ := slices.BinarySearchFunc(b.samples, sequence, func(sample block.ID, sequence uint64) int {
		return cmp.Compare(sample.Sequence, sequence)
	})
	for id := b.samples[index]; id.Sequence >= sequence; {
		stored, err := f.view.ReadRange(id)
		if err != nil {
			return nil, err
		}
		parts, id = append(parts, rangePart{stored.Range, id.Sequence}), stored.ParentID()
	}
	return parts, nil
}
