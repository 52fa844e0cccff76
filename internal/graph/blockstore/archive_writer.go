package blockstore

import (
	"errors"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/roster"
)

// An archive segment has the size of a local one. Its groups then have 1 MiB, like those of a merge, and its stripes
// 4 MiB, which is what a scan below the floor holds in memory.
const (
	groupsPerSegment  = 32
	stripesPerSegment = 8
)

// ArchiveWriter copies the durable blocks that follow an archive's segments into the next one, as they arrive. It is
// not safe for concurrent use.
type ArchiveWriter struct {
	scanner *Scanner
	*segmentEncoder
	isFull bool
}

// segmentEncoder joins causally closed groups into larger ones, merges each branch's ranges within those, and passes
// them to builder.
type segmentEncoder struct {
	builder      *archive.Builder
	settings     roster.Settings
	segmentBytes int

	// group is the open group, and lastEntries indexes the last entry of each source branch in it.
	group       []archive.Entry
	lastEntries map[branchKey]int
	groupCost   int
	// stripe has the entries that builder retains, and spare those whose memory later entries use again.
	stripe, spare []archive.Entry
}

func newSegmentEncoder(builder *archive.Builder, settings roster.Settings, segmentBytes int) *segmentEncoder {
	return &segmentEncoder{
		builder:      builder,
		settings:     settings,
		segmentBytes: segmentBytes,
		lastEntries:  map[branchKey]int{},
	}
}

// ContainsAll reports whether the view holds all of ids.
func (v View) ContainsAll(ids []block.ID) (bool, error) {
	err := v.PrefetchHashes(ids)
	for i := 0; i < len(ids) && err == nil; i++ {
		_, err = v.findBranch(ids[i])
	}
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// NewArchiveWriter starts the segment of upload, which follows the earlier ones of base. It returns ErrNotFound unless
// the store holds their blocks.
func (s *Store) NewArchiveWriter(
	base archive.Checkpoint,
	upload archive.Upload,
	settings roster.Settings,
) (*ArchiveWriter, error) {
	builder, err := s.archive.NewReader(base).NewBuilder(upload)
	if err != nil {
		return nil, err
	}
	heads := builder.GetPreviousState().ListHeads()
	if isHeld, err := s.Durable().ContainsAll(heads); err != nil {
		return nil, err
	} else if !isHeld {
		return nil, ErrNotFound
	}
	scanner, err := s.Durable().Scan(heads)
	return &ArchiveWriter{scanner: scanner, segmentEncoder: newSegmentEncoder(builder, settings, int(s.segmentBytes))}, err
}

// Advance copies up to one group, and returns the segment once it is full. At the current end of the log it returns
// io.EOF, and may be called again. After a segment, or another error unless IsFull, the writer must be discarded.
func (w *ArchiveWriter) Advance() (*archive.Segment, error) {
	if w.isFull {
		return w.builder.Finish()
	}
	for {
		yield.ToPoller()
		next, err := w.scanner.Peek()
		if err != nil {
			return nil, err
		}
		if !w.hasRoomFor(&next) {
			break
		}
		if err := w.addRanges(&next); err != nil {
			return nil, err
		}
		w.scanner.Advance()
	}
	if err := w.endGroup(); err != nil {
		return nil, err
	}
	segmentCost, _ := w.builder.GetCosts()
	w.isFull = segmentCost >= w.segmentBytes || !w.builder.HasRoom()
	return nil, nil
}

// IsFull reports that only the segment's index and metadata remain to be built, which needs the object store.
func (w *ArchiveWriter) IsFull() bool { return w.isFull }

func (w *segmentEncoder) hasRoomFor(next *Group) bool {
	cost := w.groupCost
	for i := range next.Ranges {
		cost += archive.GetCost(&next.Ranges[i])
	}
	return len(w.group) == 0 || w.groupCost < w.segmentBytes/groupsPerSegment && cost <= w.settings.MaxGroupBytes
}

func (w *segmentEncoder) addRanges(source *Group) (err error) {
	for i := 0; i < len(source.Ranges) && err == nil; i++ {
		err = w.addRange(source, i)
	}
	return err
}

func (w *segmentEncoder) addRange(source *Group, index int) error {
	signed, key := source.Ranges[index], branchKey{source.Ranges[index].Creator, source.Branches[index]}
	// The previous segment's writer can have held other ranges.
	if held := source.HeldThrough[index]; held >= signed.First {
		hashed, err := block.HashRange(signed)
		if err != nil || held >= signed.Last() {
			return err
		}
		signed = hashed.TrimBefore(held + 1).Range
	}
	var entry *archive.Entry
	if last, isOpen := w.lastEntries[key]; isOpen {
		entry = &w.group[last]
	}
	if entry == nil || entry.Last()+1 != signed.First || entry.Count+signed.Count > w.settings.MaxBlocksPerSignature ||
		!signed.MayExtend(len(entry.Bodies)) {
		w.lastEntries[key], w.group = len(w.group), append(w.group, w.newEntry(signed))
		entry = &w.group[len(w.group)-1]
	} else {
		w.groupCost -= archive.GetCost(&entry.Range)
		entry.Count, entry.Signature = entry.Count+signed.Count, signed.Signature
		entry.Bodies = append(entry.Bodies, signed.Bodies...)
	}
	w.groupCost += archive.GetCost(&entry.Range)
	entry.Times = source.Times[index].appendRuns(entry.Times, signed.Count)
	return nil
}

// newEntry returns a copy of signed, without times.
func (w *segmentEncoder) newEntry(signed block.Range) archive.Entry {
	var reused archive.Entry
	if last := len(w.spare) - 1; last >= 0 {
		reused, w.spare = w.spare[last], w.spare[:last]
	}
	signed.Bodies = append(reused.Bodies[:0], signed.Bodies...)
	return archive.Entry{Range: signed, Times: reused.Times[:0]}
}

func (w *segmentEncoder) endGroup() error {
	if err := w.builder.AddGroup(w.group); err != nil {
		return err
	}
	w.stripe = append(w.stripe, w.group...)
	clear(w.lastEntries)
	w.group, w.groupCost = w.group[:0], 0
	if segmentCost, stripeCost := w.builder.GetCosts(); stripeCost >= w.segmentBytes/stripesPerSegment {
		if segmentCost == stripeCost {
			w.builder.Reserve(w.segmentBytes + w.segmentBytes/16)
		}
		w.builder.EndStripe()
		w.spare, w.stripe = append(w.spare, w.stripe...), w.stripe[:0]
	}
	return nil
}

// appendRuns appends the times of a range's last blockCount blocks to those of the blocks before them.
func (t StoredTimes) appendRuns(dst []archive.TimeRun, blockCount int) []archive.TimeRun {
	start := len(dst)
	t.visit(blockCount, func(count int, storedAt int64) {
		dst = append(dst, archive.TimeRun{BlockCount: count, UnixMilli: storedAt / int64(time.Millisecond)})
	})
	slices.Reverse(dst[start:])
	merged := dst[:max(start, 1)]
	for _, run := range dst[len(merged):] {
		if last := &merged[len(merged)-1]; last.UnixMilli == run.UnixMilli {
			last.BlockCount += run.BlockCount
		} else {
			merged = append(merged, run)
		}
	}
	return merged
}

func convertTimes(runs []archive.TimeRun) StoredTimes {
	converted := StoredTimes{last: runs[len(runs)-1].UnixMilli * int64(time.Millisecond)}
	for i := len(runs) - 1; i > 0; i-- {
		converted.addEarlier(runs[i].BlockCount, (runs[i].UnixMilli-runs[i-1].UnixMilli)*int64(time.Millisecond))
	}
	return converted
}
