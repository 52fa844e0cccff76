// Package raftlog stores the Raft log of the own chain together with the
// records that its entries carry, so that one fdatasync covers both.
//
// The log is one file that is never compacted: it is the primary copy of the
// organization's records, and a lagging sibling catches up from it without
// snapshots. Erasure and repair overwrite regions in place.
//
// A Log belongs to one goroutine, except where a method says otherwise. It
// changes memory only; the caller runs the Write that makes changes durable.
package raftlog

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sort"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

const (
	logFileName   = "log"
	indexFileName = "log.index"
	stateFileName = "log.state"

	// cacheBytes bounds the durable entries that stay in memory.
	cacheBytes             = 1 << 20
	maxUnappliedCacheBytes = 32 << 20
	// cachedEntryOverhead estimates the memory of a cached entry beyond its frame.
	cachedEntryOverhead = 256
)

// Position is the term and index of an entry.
type Position struct{ Term, Index uint64 }

// IsBefore orders positions as Raft's election rule does.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

type cachedEntry struct {
	entry *raftpb.Entry
	location
}

// Log is the Raft log of one node.
type Log struct {
	identity  Identity
	file      vfs.File
	index     *slotfile.Table
	stateFile *slotfile.File
	fs        vfs.FS
	// path is that of file, and fileInfo identifies it.
	path     string
	fileInfo fs.FileInfo

	state            state
	isStateChanged   bool
	durableFinalized protocol.Finalized
	last             Position
	endOffset        int64
	durable          Position
	durableOffset    int64
	// committedOffset is the latest argument of BeginWrite.
	committedOffset int64
	// cache is a suffix of the log that includes every entry that is not durable, and none that is overwritten.
	cache       []cachedEntry
	cachedBytes int

	writeQueue
}

// Close closes the files without writing.
func (l *Log) Close() error {
	var errs []error
	if l.file != nil {
		errs = append(errs, l.file.Close())
	}
	if l.index != nil {
		errs = append(errs, l.index.Close())
	}
	if l.stateFile != nil {
		errs = append(errs, l.stateFile.Close())
	}
	return errors.Join(errs...)
}

// Last returns the position of the last entry, durable or not.
func (l *Log) Last() Position { return l.last }

// Durable returns the position of the last durable entry.
func (l *Log) Durable() Position { return l.durable }

// CountBytes returns the size of all entries, durable or not.
func (l *Log) CountBytes() int64 { return l.endOffset }

// UnsyncedBytes returns the size of the entries that are not durable.
func (l *Log) UnsyncedBytes() int64 { return l.endOffset - l.durableOffset }

// GetVote returns the current term and the vote in it.
func (l *Log) GetVote() (term, vote uint64) {
	if l.state.term < l.last.Term { // The state file was lost.
		return l.last.Term, 0
	}
	return l.state.term, l.state.vote
}

// SetVote sets the current term and the vote in it.
func (l *Log) SetVote(term, vote uint64) {
	if term != l.state.term || vote != l.state.vote {
		l.state.term, l.state.vote, l.isStateChanged = term, vote, true
	}
}

// Append adds consecutive entries, replacing those from the first one's index.
// It retains the entries.
func (l *Log) Append(entries []*raftpb.Entry) error {
	for _, entry := range entries {
		if entry.GetIndex() <= l.last.Index {
			if err := l.truncateAfter(entry.GetIndex() - 1); err != nil {
				return err
			}
		}
		if entry.GetIndex() != l.last.Index+1 {
			return fmt.Errorf("append entry %d after entry %d", entry.GetIndex(), l.last.Index)
		}
		frames, stored, err := appendFrame(l.frames, entry, l.endOffset)
		if err != nil {
			return err
		}
		l.frames, l.last, l.endOffset = frames, Position{stored.term, entry.GetIndex()}, stored.getEnd()
		l.index.Put(l.last.Index, stored.encode())
		l.cache = append(l.cache, cachedEntry{entry: entry, location: stored})
		l.cachedBytes += int(stored.frameBytes) + cachedEntryOverhead
	}
	return nil
}

func (l *Log) truncateAfter(index uint64) error {
	kept, err := l.locate(index)
	if err != nil {
		return err
	}
	for len(l.cache) > 0 && l.cache[len(l.cache)-1].entry.GetIndex() > index {
		l.cachedBytes -= int(l.cache[len(l.cache)-1].frameBytes) + cachedEntryOverhead
		l.cache = l.cache[:len(l.cache)-1]
	}
	l.discardFrames(Position{kept.term, index}, kept.getEnd())
	l.last, l.endOffset = Position{kept.term, index}, kept.getEnd()
	if l.state.protectedOffset > l.endOffset { // A restore of the siblings has discarded committed entries.
		l.state.protectedOffset, l.isStateChanged = l.endOffset, true
	}
	if l.durable.Index > index {
		l.durable, l.durableOffset = l.last, l.endOffset
	}
	return nil
}

// trimCache evicts the entries that start before overwrittenEnd, and durable ones beyond cacheBytes. An entry that is
// yet to be applied stays up to maxUnappliedCacheBytes.
func (l *Log) trimCache(overwrittenEnd int64) {
	for len(l.cache) > 0 && l.cache[0].getEnd() <= l.durableOffset &&
		(l.cachedBytes > cacheBytes && l.cache[0].getEnd() <= l.committedOffset ||
			l.cachedBytes > maxUnappliedCacheBytes || l.cache[0].prefix.Offset < overwrittenEnd) {
		l.cachedBytes -= int(l.cache[0].frameBytes) + cachedEntryOverhead
		l.cache[0] = cachedEntry{}
		l.cache = l.cache[1:]
	}
}

func (l *Log) getCached(index uint64) (cachedEntry, bool) {
	if distance := l.last.Index - index; index <= l.last.Index && distance < uint64(len(l.cache)) {
		return l.cache[len(l.cache)-1-int(distance)], true
	}
	return cachedEntry{}, false
}

// locate returns the location of an entry, and the zero location for index 0.
func (l *Log) locate(index uint64) (location, error) {
	if index == 0 {
		return location{}, nil
	}
	if index > l.last.Index {
		return location{}, fmt.Errorf("entry %d is beyond the last entry %d", index, l.last.Index)
	}
	if cached, isCached := l.getCached(index); isCached {
		return cached.location, nil
	}
	slot, err := l.index.Get(index)
	if err != nil {
		return location{}, err
	}
	return decodeLocation(slot), nil
}

// GetTerm returns the term of an entry, and 0 for index 0.
func (l *Log) GetTerm(index uint64) (uint64, error) {
	stored, err := l.locate(index)
	return stored.term, err
}

// GetOffsets returns the offset of an entry's command and the offset after the entry.
func (l *Log) GetOffsets(index uint64) (commandOffset, endOffset int64, err error) {
	stored, err := l.locate(index)
	return getCommandOffset(stored.prefix.Offset), stored.getEnd(), err
}

// GetChecksum returns the checksum of an entry's index, term and command.
func (l *Log) GetChecksum(index uint64) (uint32, error) {
	stored, err := l.locate(index)
	return stored.prefix.Checksum, err
}

// ReadEntry returns an entry. Its content is unverified, and has zeros where it
// was erased. With ErrChecksum it returns the extent that needs repair.
func (l *Log) ReadEntry(index uint64) (*raftpb.Entry, Extent, error) {
	return l.readEntry(index, false)
}

// ReadUnappliedEntry is ReadEntry that also verifies the content, unless erasure
// may have overwritten it. The entry may be the only copy, which must not commit
// corrupt. After ErrChecksum, Open ends the log before it.
func (l *Log) ReadUnappliedEntry(index uint64) (*raftpb.Entry, Extent, error) {
	return l.readEntry(index, true)
}

func (l *Log) readEntry(index uint64, verifiesContent bool) (*raftpb.Entry, Extent, error) {
	if cached, isCached := l.getCached(index); isCached {
		return cached.entry, cached.prefix, nil
	}
	stored, err := l.locate(index)
	if err != nil {
		return nil, Extent{}, err
	}
	frame, err := l.ReadStored(stored.prefix.Offset, stored.frameBytes)
	if err == nil {
		err = stored.prefix.Verify(frame[:stored.prefix.Length])
	}
	if err == nil && verifiesContent && stored.prefix.Offset >= l.state.protectedOffset &&
		!hasIntactContent(frame, int(stored.prefix.Length)) {
		err = fmt.Errorf("%w: the content of entry %d", ErrChecksum, index)
	}
	if err != nil {
		return nil, stored.prefix, err
	}
	return &raftpb.Entry{Term: &stored.term, Index: &index, Data: getFrameData(frame)}, stored.prefix, nil
}

// findCached returns the index in cache of the first entry that ends after offset, or its length.
func (l *Log) findCached(offset int64) int {
	return sort.Search(len(l.cache), func(i int) bool { return l.cache[i].getEnd() > offset })
}

// Read returns the verified bytes of an extent. The caller must not modify them.
func (l *Log) Read(extent Extent) ([]byte, error) {
	if i := l.findCached(extent.Offset); i < len(l.cache) {
		data, start := l.cache[i].entry.GetData(), extent.Offset-l.cache[i].prefix.Offset-headerBytes
		end := start + int64(extent.Length)
		if start >= 0 && end <= int64(len(data)) && extent.Verify(data[start:end]) == nil {
			return data[start:end:end], nil
		}
	}
	data, err := l.ReadStored(extent.Offset, extent.Length)
	if err == nil {
		err = extent.Verify(data)
	}
	return data, err
}

// ReadStored returns unverified bytes of the file, with zeros for those beyond its end. It is safe for concurrent use.
func (l *Log) ReadStored(offset int64, length uint32) ([]byte, error) {
	data := make([]byte, length)
	if _, err := l.file.ReadAt(data, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read %d bytes at offset %d of the log: %w", length, offset, err)
	}
	return data, nil
}

// Evict drops the bytes from start to end from the page cache. It is safe for concurrent use.
func (l *Log) Evict(start, end int64) { pagecache.EvictRange(l.file, start, end) }

// StoredEntry locates an entry. Its content follows the immutable Prefix, up to ContentEnd.
type StoredEntry struct {
	Prefix     Extent
	ContentEnd int64
}

// ListStoredEntries locates count entries from index first, which a checkpoint must cover. It is safe for
// concurrent use.
func (l *Log) ListStoredEntries(first uint64, count int) ([]StoredEntry, error) {
	slots := make([]byte, count*locationSlotBytes)
	if err := l.index.Read(first, slots); err != nil {
		return nil, err
	}
	entries := make([]StoredEntry, count)
	for i := range entries {
		stored := decodeLocation(slots[i*locationSlotBytes:])
		entries[i] = StoredEntry{stored.prefix, stored.getEnd() - trailerBytes}
	}
	return entries, nil
}

// Index returns the entry index, which the caller flushes with each checkpoint.
func (l *Log) Index() *slotfile.Table { return l.index }
