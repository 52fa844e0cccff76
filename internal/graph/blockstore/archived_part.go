package blockstore

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// ArchivedPart is the blocks below the floor at one time. It lets an index leave them to the archive's. Its methods
// can wait for the object store, and must not run on an event loop.
type ArchivedPart struct {
	view View
	// floor is nil for an empty part.
	floor *floor
}

// GetArchivedPart returns a part that includes all earlier ones.
func (v View) GetArchivedPart() ArchivedPart { return ArchivedPart{v, v.store.files.floor.Load()} }

// GetWindowBytes returns Options.WindowBytes, or 0 without an archive.
func (v View) GetWindowBytes() int64 { return v.store.windowBytes }

// SetIndexBytes makes RaiseFloor leave room in the window, up to half of it, for the files of an index.
func (v View) SetIndexBytes(byteCount int64) { v.store.indexBytes.Store(byteCount) }

// GetGeneration changes when a repair regroups the blocks, which invalidates their positions.
func (p ArchivedPart) GetGeneration() uint64 {
	if p.floor == nil {
		return 0
	}
	return uint64(p.floor.generation)
}

// IsEmpty reports a store that is all local.
func (p ArchivedPart) IsEmpty() bool { return p.floor == nil }

// IsGraphTruncated reports a graph that is empty or has only older blocks of the archive, whether it has skipped to them or
// fetched them from a sibling. lastSequence and encodedCheckpoint are those of owner's log. It reads the archive only if
// the graph lacks a block of that log, and reports false if that fails.
func (p ArchivedPart) IsGraphTruncated(owner block.MemberID, lastSequence uint64, encodedCheckpoint string) bool {
	storedSequence := p.view.Head(owner).Sequence
	if storedSequence == 0 || p.floor != nil && slices.Equal(p.ListHeads(), p.view.ListAllHeads()) {
		return lastSequence > 0
	}
	checkpoint, err := archive.DecodeCheckpoint(encodedCheckpoint)
	if err != nil || storedSequence >= lastSequence || p.view.store.archive == nil {
		return false
	}
	heads := p.view.MainHeads()
	serial, err := p.view.store.archive.NewReader(checkpoint).FindSerial(func(reached archive.Sequences) bool {
		return !slices.ContainsFunc(heads, func(head block.ID) bool { return reached.Get(head.Creator) < head.Sequence })
	})
	return err == nil && serial < checkpoint.SegmentCount
}

// CountBlocks needs no request.
func (p ArchivedPart) CountBlocks() uint64 {
	if p.floor == nil {
		return 0
	}
	return p.floor.state.CountBlocks()
}

// ListHeads returns the heads of all branches of a part that is not empty.
func (p ArchivedPart) ListHeads() block.Frontier { return p.floor.state.ListHeads() }

// GetHighestSequence returns the highest sequence among creator's blocks, or 0.
func (p ArchivedPart) GetHighestSequence(creator block.MemberID) (sequence uint64) {
	if p.floor == nil {
		return 0
	}
	return max(p.floor.getLastSequence(branchKey{creator, mainBranch}), p.floor.forkSpans[creator].last)
}

// Contains reports whether the part has a held block. If that is on a main branch, it may lack its hash.
func (p ArchivedPart) Contains(id block.ID) (_ bool, err error) {
	number := uint32(mainBranch)
	if id.Hash != (block.Hash{}) {
		number, err = p.view.findBranch(id)
	}
	return err == nil && id.Sequence <= p.floor.getLastSequence(branchKey{id.Creator, number}), err
}

// FindStart returns a position at or before each block of creator from sequence on. isFound is false if there is none.
func (p ArchivedPart) FindStart(creator block.MemberID, sequence uint64) (_ archive.Position, isFound bool, _ error) {
	if p.floor == nil || sequence > p.GetHighestSequence(creator) {
		return 0, false, nil
	}
	if sequence <= 1 || len(p.floor.state.FindChain(creator).Branches) > 1 {
		return 0, true, nil
	}
	serial, err := p.floor.reader.FindMainSerial(creator, sequence)
	return archive.GetPosition(serial, 0), true, err
}

// ComputeCoverage is that of archive.Reader.
func (p ArchivedPart) ComputeCoverage(first, last uint32) (*archive.Coverage, error) {
	return p.floor.reader.ComputeCoverage(first, min(last, p.floor.state.Serial))
}

// FindKeys is that of archive.Reader.
func (p ArchivedPart) FindKeys(
	ctx context.Context,
	keys []archive.Key,
	from archive.Position,
) (matches []archive.Match, next archive.Position, err error) {
	if p.floor == nil || len(keys) == 0 {
		return nil, 0, nil
	}
	return p.floor.reader.FindKeys(ctx, keys, from, p.floor.state.Serial)
}

// GetSource returns the block of match, without its hash if it is on a main branch of the store.
func (p ArchivedPart) GetSource(match archive.Match) (block.ID, error) {
	if local, _ := p.floor.findLocalBranch(match.Entry.GetBranchKey(), match.Sequence); local != mainBranch {
		return match.ComputeID()
	}
	return block.ID{Creator: match.Entry.Creator, Sequence: match.Sequence}, nil
}

// ReadGroup returns all ranges of the group at a position.
func (p ArchivedPart) ReadGroup(at archive.Position) (Group, error) {
	scanner := p.view.newScanner()
	scanner.floor = p.floor
	return scanner.readWholeArchivedGroup(at)
}
