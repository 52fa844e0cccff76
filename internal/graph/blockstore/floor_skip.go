package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// The file skipName asks the next Open to skip to an archive segment: SkipTarget.code | CRC-32C (4).
const skipName = "skip"

// minSkippedCount segments take longer to fetch than the storage takes to open again.
const minSkippedCount = 8

// ErrSkipOvertaken ends a Skip whose store has fetched a block beyond its target.
var ErrSkipOvertaken = errors.New("the graph has a block beyond the target of its skip")

// SkipTarget is a committed archive segment, at whose end a store that is far behind can continue without fetching
// the blocks before it.
type SkipTarget struct {
	Checkpoint archive.Checkpoint
	Serial     uint32
}

func (t *SkipTarget) code(c *binenc.Codec) {
	t.Checkpoint.Code(c)
	binenc.CodeNumber(c, &t.Serial, archive.MaxSerial, "serial")
}

// HoldsArchivedBlocks reports whether the durable view holds all blocks up to target.
func (s *Store) HoldsArchivedBlocks(target SkipTarget) (bool, error) {
	state, err := s.archive.NewReader(target.Checkpoint).LoadState(target.Serial)
	if err != nil {
		return false, err
	}
	return s.Durable().ContainsAll(state.ListHeads())
}

// Skip prepares the next Open to discard the local log and continue at a target. It is not safe for concurrent use.
type Skip struct {
	store  *Store
	target SkipTarget
	// heads are the store's at the start. The archive has none of them before the segment at firstSerial.
	heads       block.Frontier
	firstSerial uint32
	// readSerial ends the segments that were read back.
	readSerial   uint32
	isExpendable bool
}

// StartSkip returns nil unless the store has no block beyond target, and that saves at least minSegmentCount segments or
// as many as it discards, and then at least minSkippedCount. isExpendable means that neighbors have just sent all of
// the store's blocks, so that only the next Open compares them with the archive.
func (s *Store) StartSkip(target SkipTarget, minSegmentCount uint32, isExpendable bool) (*Skip, error) {
	heads := s.Committed().ListAllHeads()
	serial, err := s.archive.NewReader(target.Checkpoint).FindSerial(func(reached archive.Sequences) bool {
		return !slices.ContainsFunc(heads, func(head block.ID) bool {
			return reached.Get(head.Creator) < head.Sequence && !s.Committed().HasForks(head.Creator)
		})
	})
	_, floorSerial := s.GetFloor()
	if err != nil || serial+min(minSegmentCount, max(serial-min(serial, floorSerial), minSkippedCount)) > target.Serial {
		return nil, err
	}
	if isExpendable {
		return &Skip{store: s, target: target, isExpendable: true}, nil
	}
	if next, err := s.buildSkippedFloor(target); next == nil {
		return nil, err
	}
	return &Skip{store: s, target: target, heads: heads, firstSerial: serial, readSerial: floorSerial}, nil
}

// Advance reads one segment back, since the local log can be the last copy of what the object store has lost. After
// the last one with local blocks it requests the skip, and reports that. It may be repeated after any error but
// ErrSkipOvertaken.
func (k *Skip) Advance() (isRequested bool, err error) {
	reader, isCovered := k.store.archive.NewReader(k.target.Checkpoint), len(k.heads) == 0
	if !isCovered && k.readSerial >= k.firstSerial {
		var state *archive.State
		if state, err = reader.LoadState(k.readSerial); err == nil {
			isCovered, err = reader.ContainsAll(state, k.heads)
		}
	}
	if err == nil && !isCovered {
		if err = reader.ReadBack(k.readSerial + 1); err == nil {
			k.readSerial++
		}
	}
	if err != nil || !isCovered {
		return false, err
	}
	if !k.isExpendable {
		if next, err := k.store.buildSkippedFloor(k.target); next == nil {
			return false, cmp.Or(err, ErrSkipOvertaken)
		}
	}
	var c binenc.Codec
	k.target.code(&c)
	files := k.store.files
	err = durable.ReplaceFile(files.fs, filepath.Join(files.directory, skipName), appendChecksum(c.Output, 0, 0))
	return err == nil, err
}

// buildSkippedFloor returns the argument of restartAtFloor, or nil if the store has a block beyond target.
func (s *Store) buildSkippedFloor(target SkipTarget) (next *floor, err error) {
	next = &floor{reader: s.archive.NewReader(target.Checkpoint), firstSegment: s.files.getFirstSegment()}
	if next.manifest, _, err = next.reader.LocateManifest(target.Serial); err != nil {
		return nil, err
	}
	if next.state, err = next.reader.LoadState(target.Serial); err != nil {
		return nil, err
	}
	if isArchived, err := next.reader.ContainsAll(next.state, s.Committed().ListAllHeads()); !isArchived {
		return nil, err
	}
	return next, nil
}

// skipIfRequested ends the Open of s. If it reports true, it has closed the files, and the store must be opened again.
// It tries once, since the node can also fetch the blocks.
func (s *Store) skipIfRequested() (hasSkipped bool, _ error) {
	path := filepath.Join(s.files.directory, skipName)
	data, err := durable.ReadFile(s.files.fs, path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err := errors.Join(s.files.fs.Remove(path), s.files.syncDirectory()); err != nil {
		return false, fmt.Errorf("remove %s: %w", skipName, err)
	}
	content, _ := stripChecksum(data, 0)
	var target SkipTarget
	c := binenc.Codec{Input: binenc.NewReader(content), IsDecoding: true}
	if target.code(&c); c.Input.Finish() != nil {
		return false, nil
	}
	next, err := s.buildSkippedFloor(target)
	if next == nil {
		s.logger.Warn("the graph cannot skip to the archive, and fetches its blocks", "error", err)
		return false, nil
	}
	s.logger.Info("the graph skips to the archive", "segment", target.Serial, "block_count", next.state.CountBlocks())
	return true, errors.Join(s.closeFiles(), s.files.restartAtFloor(next))
}
