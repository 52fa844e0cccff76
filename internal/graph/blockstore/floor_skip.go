package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// The file skipName asks the next Open to skip to an archive segment: SkipTarget.code | CRC-32C (4).
const skipName = "skip"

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

// RequestSkip makes the next Open skip to target, if that saves at least minSegmentCount segments and the store has no
// block beyond it. It reports whether it has.
func (s *Store) RequestSkip(target SkipTarget, minSegmentCount uint32) (bool, error) {
	reader, heads := s.archive.NewReader(target.Checkpoint), s.Committed().MainHeads()
	serial, err := reader.FindSerial(func(reached archive.Sequences) bool {
		for _, head := range heads {
			if reached.Get(head.Creator) < head.Sequence && !s.Committed().HasForks(head.Creator) {
				return false
			}
		}
		return true
	})
	if err != nil || serial+minSegmentCount > target.Serial {
		return false, err
	}
	if next, err := s.buildSkippedFloor(target); next == nil {
		return false, err
	}
	var c binenc.Codec
	target.code(&c)
	err = durable.ReplaceFile(s.files.fs, filepath.Join(s.files.directory, skipName), appendChecksum(c.Output, 0, 0))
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
