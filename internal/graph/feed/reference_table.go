package feed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/durable"
)

const (
	// The checkpoint file names the sorted files and the blocks that they cover:
	//
	//	version | file count | each file's end ordinal | frontier | frontier of the main sources | CRC-32C
	checkpointName    = "checkpoint"
	checkpointVersion = 2
	// mergeFactor is the number of files of one size that are merged into one.
	mergeFactor = 4
)

// referenceTable is a log-structured merge table of entries. Its owner serializes all calls.
type referenceTable struct {
	directory string
	// files have consecutive intervals of ordinals, and cover the blocks up to savedHeads.
	files      []*sortedFile
	savedHeads block.Frontier
	// mainSources has each creator's last source whose hash the entries omit, and savedMainSources
	// the same for the files. The entries are valid only for a store that has these on its main branches.
	mainSources      map[block.MemberID]block.ID
	savedMainSources block.Frontier
	// pending holds the later entries by ordinal, up to nextOrdinal. Queries are rare next to
	// additions, so they search it linearly.
	pending     []entry
	nextOrdinal uint64
}

// openReferenceTable opens the table in directory, and deletes the files that its checkpoint omits.
func openReferenceTable(directory string) (*referenceTable, error) {
	t := &referenceTable{directory: directory, mainSources: map[block.MemberID]block.ID{}}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(filepath.Join(directory, checkpointName))
	if err == nil {
		err = t.loadCheckpoint(data)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err == nil {
		err = t.removeUnlistedFiles()
	}
	if err != nil {
		return nil, errors.Join(err, t.close())
	}
	return t, nil
}

func (t *referenceTable) loadCheckpoint(data []byte) error {
	if !hasValidChecksum(data) || data[0] != checkpointVersion {
		return fmt.Errorf(
			"%w: the checkpoint has a wrong checksum or is not of version %d",
			errIndexCorrupt,
			checkpointVersion,
		)
	}
	reader := binenc.NewReader(data[1:])
	for range reader.ReadCount("file count", math.MaxInt32, 8) {
		file, err := openSortedFile(t.directory, t.nextOrdinal, reader.ReadUint64("end ordinal"))
		if err != nil {
			return err
		}
		t.files, t.nextOrdinal = append(t.files, file), file.end
	}
	heads, rest, err := block.DecodeFrontier(reader.Rest())
	if t.savedHeads = heads; err == nil {
		t.savedMainSources, _, err = block.DecodeFrontier(rest)
	}
	for _, source := range t.savedMainSources {
		t.mainSources[source.Creator] = source
	}
	return errors.Join(reader.Err(), err)
}

func (t *referenceTable) writeCheckpoint(files []*sortedFile, heads, mainSources block.Frontier) error {
	data := binary.AppendUvarint([]byte{checkpointVersion}, uint64(len(files)))
	for _, file := range files {
		data = binary.BigEndian.AppendUint64(data, file.end)
	}
	data = appendChecksum(mainSources.AppendEncoding(heads.AppendEncoding(data)))
	if err := durable.WriteFile(filepath.Join(t.directory, checkpointName), data, durable.PrivateMode); err != nil {
		return err
	}
	t.files, t.savedHeads, t.savedMainSources = files, heads, mainSources
	return nil
}

func (t *referenceTable) removeUnlistedFiles() error {
	present, err := os.ReadDir(t.directory)
	for _, file := range present {
		isListed := slices.ContainsFunc(
			t.files,
			func(f *sortedFile) bool { return getSortedFileName(f.first, f.end) == file.Name() },
		)
		if !isListed && file.Name() != checkpointName {
			err = errors.Join(err, os.Remove(filepath.Join(t.directory, file.Name())))
		}
	}
	return err
}

func (t *referenceTable) close() (err error) {
	for _, file := range t.files {
		err = errors.Join(err, file.file.Close())
	}
	return err
}

func (t *referenceTable) add(target, source block.ID, isOnMainBranch bool) {
	if isOnMainBranch {
		t.mainSources[source.Creator] = source
		source.Hash = block.Hash{}
	}
	t.pending = append(t.pending, entry{getTargetKey(target), t.nextOrdinal, source})
	t.nextOrdinal++
}

// getSavedCount returns the number of entries in files, which is the first pending ordinal.
func (t *referenceTable) getSavedCount() uint64 {
	if len(t.files) == 0 {
		return 0
	}
	return t.files[len(t.files)-1].end
}

// save writes the pending entries, which are those of the blocks up to heads.
func (t *referenceTable) save(heads block.Frontier) error {
	if len(t.pending) == 0 {
		if slices.Equal(heads, t.savedHeads) {
			return nil
		}
		return t.writeCheckpoint(t.files, heads, t.savedMainSources)
	}
	file, err := createSortedFile(t.directory, t.getSavedCount(), t.nextOrdinal, func(yield func(*entry, error) bool) {
		for _, key := range sortEntries(t.pending) {
			if !yield(&t.pending[key.index], nil) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	mainSources := block.NewFrontier(slices.Collect(maps.Values(t.mainSources)))
	if err := t.writeCheckpoint(append(slices.Clip(t.files), file), heads, mainSources); err != nil {
		return errors.Join(err, file.file.Close())
	}
	t.pending = t.pending[:0]
	return nil
}

// sortKey stands for entries[index], at a fraction of the cost of moving it.
type sortKey struct {
	target targetKey
	index  int
}

// sortEntries returns the order of entries, which have ascending ordinals, in a sorted file.
func sortEntries(entries []entry) []sortKey {
	keys := make([]sortKey, len(entries))
	for index := range entries {
		keys[index] = sortKey{entries[index].target, index}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if order := a.target.compare(b.target); order != 0 {
			return order
		}
		return a.index - b.index
	})
	return keys
}

// selectMerge returns the newest files if they should be merged. Merging whenever a file is small
// next to its successors keeps both the file count and the rewrites per entry logarithmic.
func (t *referenceTable) selectMerge() []*sortedFile {
	for i, file := range t.files {
		if laterCount := t.getSavedCount() - file.end; laterCount >= (mergeFactor-1)*(file.end-file.first) {
			return slices.Clone(t.files[i:])
		}
	}
	return nil
}

// replaceFiles installs merged in place of the consecutive files in sources.
func (t *referenceTable) replaceFiles(sources []*sortedFile, merged *sortedFile) error {
	start := slices.Index(t.files, sources[0])
	if err := t.writeCheckpoint(
		slices.Replace(slices.Clone(t.files), start, start+len(sources), merged),
		t.savedHeads,
		t.savedMainSources,
	); err != nil {
		return errors.Join(err, merged.file.Close())
	}
	var err error
	for _, source := range sources {
		err = errors.Join(err, source.remove())
	}
	return err
}

// findSources returns the sources of target's entries from firstOrdinal on, by ascending ordinal.
// Those on a main branch lack their hash.
func (t *referenceTable) findSources(target block.ID, firstOrdinal uint64) (sources []block.ID, err error) {
	key := getTargetKey(target)
	collect := func(e *entry) bool {
		if e.ordinal >= firstOrdinal {
			sources = append(sources, e.source)
		}
		return true
	}
	for _, file := range t.files {
		if file.end > firstOrdinal {
			if err := file.visitTargets(key, key, collect); err != nil {
				return nil, err
			}
		}
	}
	savedCount := t.getSavedCount()
	for entries := t.pending[min(max(firstOrdinal, savedCount), t.nextOrdinal)-savedCount:]; len(entries) > 0; entries = entries[1:] {
		if entries[0].target == key {
			collect(&entries[0])
		}
	}
	return sources, nil
}

// visitCreator visits the entries for all targets of creator. visit returns false to skip some of the rest.
func (t *referenceTable) visitCreator(creator block.MemberID, visit func(*entry) bool) error {
	low := getTargetKey(block.ID{Creator: creator})
	for _, file := range t.files {
		if err := file.visitTargets(low, targetKey{low.creator, math.MaxUint64}, visit); err != nil {
			return err
		}
	}
	for entries := t.pending; len(entries) > 0; entries = entries[1:] {
		if entries[0].target.creator == low.creator {
			visit(&entries[0])
		}
	}
	return nil
}
