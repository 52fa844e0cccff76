package blockstore

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/block"
)

type branchKey struct {
	creator block.MemberID
	number  uint32
}

// planner assigns each range of a group to a branch before any state changes.
// All I/O and all refusals happen here, which makes Append atomic.
type planner struct {
	headers []recordHeader
	// heads holds the heads that earlier ranges of the group have advanced.
	heads map[branchKey]head
	// forkBlocks and newBranchCounts describe the group's fork ranges. They are
	// nil for a group without forks.
	forkBlocks      map[block.Hash]uint32
	newBranchCounts map[block.MemberID]uint32
}

// assignBranches returns one header per range, valid until the next call.
func (p *planner) assignBranches(s *Store, group []*block.HashedRange) ([]recordHeader, error) {
	p.headers, p.heads, p.forkBlocks, p.newBranchCounts = p.headers[:0], nil, nil, nil
	if len(group) > 1 {
		p.heads = map[branchKey]head{}
	}
	for _, hashed := range group {
		if hashed.Count < 1 || len(hashed.Hashes) != hashed.Count || len(hashed.Bodies) > block.MaxRangeBytes {
			return nil, fmt.Errorf("range of %s at sequence %d has %d blocks, %d hashes and %d body bytes",
				hashed.Creator, hashed.First, hashed.Count, len(hashed.Hashes), len(hashed.Bodies))
		}
		var header recordHeader
		if p.getHead(s, branchKey{hashed.Creator, mainBranch}) != (head{hashed.First - 1, hashed.PreviousHash}) {
			var err error
			if header, err = p.assignFork(s, hashed); err != nil {
				return nil, fmt.Errorf("append range of %s at sequence %d: %w", hashed.Creator, hashed.First, err)
			}
		}
		p.headers = append(p.headers, header)
		if p.heads != nil {
			p.heads[branchKey{hashed.Creator, header.branch}] = head{hashed.Last(), hashed.Hashes[hashed.Count-1]}
		}
	}
	if len(s.graph.forked) > 0 || p.forkBlocks != nil {
		return p.headers, p.resolveForkPointers(s, group)
	}
	return p.headers, nil
}

// resolveForkPointers lists in each header the range's pointers to the group's fork blocks, and to creators that had
// forks before the group.
func (p *planner) resolveForkPointers(s *Store, group []*block.HashedRange) (err error) {
	for i, hashed := range group {
		for sequence, pointer := range hashed.Pointers() {
			target := pointer.ID
			number, isInGroup := p.forkBlocks[target.Hash]
			if !isInGroup {
				if owner := s.graph.chains[target.Creator]; owner == nil || len(owner.branches) == 1 {
					continue
				}
				number, err = s.Committed().WithArchiveBudget().findForkBranch(target)
			}
			if err != nil {
				return fmt.Errorf("locate pointer target %s: %w", target, err)
			}
			p.headers[i].addForkPointers(forkPointer{sequence, branchKey{target.Creator, number}, target.Sequence})
		}
	}
	return nil
}

func (p *planner) getHead(s *Store, key branchKey) head {
	if planned, ok := p.heads[key]; ok {
		return planned
	}
	if key.number == mainBranch {
		return s.graph.getMainHead(key.creator, committedLevel)
	}
	return s.graph.chains[key.creator].branches[key.number].heads[committedLevel]
}

// assignFork handles a range that does not extend its creator's main branch.
func (p *planner) assignFork(s *Store, hashed *block.HashedRange) (recordHeader, error) {
	if p.forkBlocks == nil {
		p.forkBlocks, p.newBranchCounts = map[block.Hash]uint32{}, map[block.MemberID]uint32{}
	}
	parent := block.ID{Creator: hashed.Creator, Sequence: hashed.First - 1, Hash: hashed.PreviousHash}
	parentBranch, err := p.findBranch(s, parent)
	if err != nil {
		return recordHeader{}, fmt.Errorf("parent %s: %w", parent, err)
	}
	header := recordHeader{flags: flagFork, branch: parentBranch}
	if p.getHead(s, branchKey{hashed.Creator, parentBranch}) != (head{parent.Sequence, parent.Hash}) {
		err := p.refuseHeldBlock(s, block.ID{Creator: hashed.Creator, Sequence: hashed.First, Hash: hashed.Hashes[0]})
		if err != nil {
			return recordHeader{}, err
		}
		storedCount := 1
		if owner := s.graph.chains[hashed.Creator]; owner != nil {
			storedCount = len(owner.branches)
		}
		header.branch, header.parentBranch = uint32(storedCount)+p.newBranchCounts[hashed.Creator], parentBranch
		p.newBranchCounts[hashed.Creator]++
	}
	for _, hash := range hashed.Hashes {
		p.forkBlocks[hash] = header.branch
	}
	return header, nil
}

// findBranch returns the branch of a block that is held or earlier in the group.
func (p *planner) findBranch(s *Store, id block.ID) (uint32, error) {
	if number, ok := p.forkBlocks[id.Hash]; ok {
		return number, nil
	}
	number, err := s.Committed().WithArchiveBudget().findForkBranch(id)
	if err != nil || number != mainBranch {
		return number, err
	}
	err = s.Committed().WithArchiveBudget().checkMainBlock(id)
	// The caller's guarantee decides for a main-branch block that cannot be read:
	// one in an unreadable record, or one that this group adds.
	isAddedToMain := id.Sequence > s.graph.getMainHead(id.Creator, committedLevel).sequence &&
		id.Sequence <= p.getHead(s, branchKey{id.Creator, mainBranch}).sequence
	if IsUnreadable(err) || (errors.Is(err, ErrNotFound) && isAddedToMain) {
		return mainBranch, nil
	}
	return number, err
}

func (p *planner) refuseHeldBlock(s *Store, id block.ID) error {
	isHeld, err := s.Committed().WithArchiveBudget().Contains(id)
	if err != nil && !IsUnreadable(err) {
		return err
	}
	if _, isPlanned := p.forkBlocks[id.Hash]; isHeld || isPlanned {
		return fmt.Errorf("block %s is already held", id)
	}
	return nil
}

// IsUnreadable reports whether err concerns only stored data that a repair or the archive's return restores.
func IsUnreadable(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrArchiveUnavailable)
}
