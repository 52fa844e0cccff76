package refindex

import (
	"errors"
	"math"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// maxFileWindowDivisor bounds a merged file to a part of the window, since a file is deleted as a whole.
const maxFileWindowDivisor = 16

// trim reads the oldest file for as long as the sources of its entries are archived. It trusts no record of where
// in the log a file ends, so no restored or copied file can lose an entry.
type trim struct {
	reader *entryReader
	// pending is the entry whose source was not archived at the last step, or nil.
	pending *entry
}

// getMaxFileEntries returns the size limit of a merge.
func (x *Index) getMaxFileEntries() uint64 {
	if windowBytes := x.options.View.GetWindowBytes(); windowBytes > 0 {
		return uint64(windowBytes) / maxFileWindowDivisor / maxEntryFileBytes
	}
	return math.MaxUint64
}

// trimFiles does a step towards the deletion of the oldest file, and reports false if that waits for the floor.
func (x *Index) trimFiles() (hasAdvanced bool, err error) {
	w, t, archived := &x.writer, x.table, x.options.View.GetArchivedPart()
	hasOldestFile := func(m *merge) bool { return m.created.first == t.first }
	if archived.IsEmpty() || len(t.files) == 0 || slices.ContainsFunc(w.merges, hasOldestFile) {
		return false, nil
	}
	if w.trim.reader == nil || w.trim.reader.file != t.files[0] {
		w.trim = trim{reader: t.files[0].newReader()}
	}
	// The tags of a creator are neighbors, so most sources precede the last main-branch one that was looked up.
	var known block.ID
	for count := range writeStepEntries {
		if w.trim.pending == nil {
			if w.trim.pending, err = w.trim.reader.readNext(); err != nil {
				return false, err
			} else if w.trim.pending == nil {
				return true, x.deleteOldestFile(archived)
			}
		}
		source, isOnMain := &w.trim.pending.source, !w.trim.pending.hasSourceHash()
		if !isOnMain || source.Creator != known.Creator || source.Sequence > known.Sequence {
			// An error is the log's, which must not abort the merges.
			if isArchived, _ := archived.Contains(*source); !isArchived {
				return count > 0, nil
			} else if isOnMain {
				known = *source
			}
		}
		w.trim.pending = nil
	}
	return true, nil
}

func (x *Index) deleteOldestFile(archived blockstore.ArchivedPart) error {
	t, deleted := x.table, x.table.files[0]
	next := start{deleted.end, archived.CountBlocks()}
	if err := t.writeCheckpoint(next, t.files[1:], t.savedHeads, t.savedMainSources); err != nil {
		return err
	}
	x.mutex.Lock()
	t.start, t.files = next, t.files[1:]
	x.localStart.Store(&Position{t.openingID, t.first})
	x.mutex.Unlock()
	x.reportSize()
	return deleted.remove()
}

// skipArchivedBlocks replaces a table that ends below the floor by an empty one that starts at Index.base.
func (x *Index) skipArchivedBlocks(loaded *table) (_ *table, err error) {
	// Options.AppendKeys must see every block that the store has received since Open.
	if x.heads != nil && !x.options.View.LacksArchivedBlocks(x.heads.ToFrontier()) {
		x.base = x.options.View.GetArchivedPart()
	}
	if x.base.IsEmpty() || !x.options.View.LacksArchivedBlocks(loaded.savedHeads) {
		return loaded, nil
	}
	if err := errors.Join(loaded.close(), x.options.FS.RemoveAll(x.options.Directory)); err != nil {
		return nil, err
	}
	if loaded, err = openTable(x.options.FS, x.options.Directory); err == nil {
		loaded.start, loaded.savedHeads = start{1, x.base.CountBlocks()}, x.base.ListHeads()
		loaded.active.reset(loaded.first)
	}
	return loaded, err
}

// reportSize tells the store the size of the files, and of the merges that they may start. It needs the writer.
func (x *Index) reportSize() {
	windowBytes, byteCount := x.options.View.GetWindowBytes(), int64(0)
	if windowBytes == 0 {
		return
	}
	add := func(file vfs.File) {
		if info, err := file.Stat(); err == nil {
			byteCount += info.Size()
		}
	}
	for _, file := range x.table.files {
		if add(file.file); file.summary != nil {
			add(file.summary.file)
		}
	}
	x.options.View.SetIndexBytes(byteCount + min(byteCount, windowBytes/maxFileWindowDivisor))
}
