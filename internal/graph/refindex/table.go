package refindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	// The checkpoint file names the sorted files and the blocks that they cover:
	//
	//	version | generation | file count | each file's end ordinal | frontier | frontier of the main sources | CRC-32C
	checkpointName    = "checkpoint"
	checkpointVersion = 3
	// mergeFactor is the number of files of one size that are merged into one.
	mergeFactor = 8
)

// table is a log-structured merge table of entries. Its owner serializes all calls.
type table struct {
	// openingID is random, and is not saved.
	openingID uint64
	directory directory
	// files have consecutive intervals of ordinals, and cover the blocks up to savedHeads.
	files      []*sortedFile
	savedHeads block.Frontier
	// mainSources has, for each creator, a block that ends the sources whose hashes the entries omit, and
	// savedMainSources the same for the files. The entries are valid only for a store that has these on its
	// main branches.
	mainSources      map[block.MemberID]block.ID
	savedMainSources block.Frontier
	// pending holds the later entries by ordinal, up to nextOrdinal. Queries are rare next to
	// additions, so they search it linearly.
	pending []pendingEntry
	// forkHashes has the source hashes of the pending entries that have one, by ordinal.
	forkHashes  map[uint64]block.Hash
	nextOrdinal uint64
	// sorted is a buffer of save.
	sorted []pendingEntry
}

// pendingEntry is an entry without its source's hash, which few have. Sorting moves half the bytes.
type pendingEntry struct {
	key      Key
	ordinal  uint64
	creator  block.MemberID
	sequence uint64
}

func (t *table) expand(dst *entry, pending *pendingEntry) {
	dst.key, dst.ordinal = pending.key, pending.ordinal
	dst.source = block.ID{Creator: pending.creator, Sequence: pending.sequence, Hash: t.forkHashes[pending.ordinal]}
}

// openTable opens the table in directory, and deletes the files that its checkpoint omits.
func openTable(fileSystem vfs.FS, path string) (*table, error) {
	t := &table{directory: directory{fileSystem, path, rand.Uint64()}, mainSources: map[block.MemberID]block.ID{}}
	t.forkHashes, t.openingID = map[uint64]block.Hash{}, rand.Uint64()
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	data, err := durable.ReadFile(fileSystem, t.directory.getPath(checkpointName))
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

func (t *table) loadCheckpoint(data []byte) error {
	if !hasValidChecksum(data, 0) {
		return fmt.Errorf("%w: the checkpoint has a wrong checksum", errIndexCorrupt)
	}
	if data[0] != checkpointVersion {
		return fmt.Errorf("another release has written the index in version %d, expected %d", data[0], checkpointVersion)
	}
	reader := binenc.NewReader(data[1:])
	t.directory.generation = reader.ReadUint64("generation")
	for range reader.ReadCount("file count", math.MaxInt32, 8) {
		file, err := t.directory.openSortedFile(t.nextOrdinal, reader.ReadUint64("end ordinal"))
		if err != nil {
			return err
		}
		t.files, t.nextOrdinal = append(t.files, file), file.end
	}
	heads, rest, err := block.DecodeFrontier(reader.Rest())
	t.savedHeads = heads
	if err == nil {
		t.savedMainSources, _, err = block.DecodeFrontier(rest)
	}
	for _, source := range t.savedMainSources {
		t.mainSources[source.Creator] = source
	}
	return errors.Join(reader.Err(), err)
}

func (t *table) writeCheckpoint(files []*sortedFile, heads, mainSources block.Frontier) error {
	data := binary.BigEndian.AppendUint64([]byte{checkpointVersion}, t.directory.generation)
	data = binary.AppendUvarint(data, uint64(len(files)))
	for _, file := range files {
		data = binary.BigEndian.AppendUint64(data, file.end)
	}
	data = appendChecksum(mainSources.AppendEncoding(heads.AppendEncoding(data)), 0)
	if err := durable.ReplaceFile(t.directory.fs, t.directory.getPath(checkpointName), data); err != nil {
		return err
	}
	t.files, t.savedHeads, t.savedMainSources = files, heads, mainSources
	return nil
}

func (t *table) removeUnlistedFiles() error {
	names, err := t.directory.fs.List(t.directory.path)
	for _, name := range names {
		isListed := slices.ContainsFunc(t.files, func(f *sortedFile) bool { return f.getName() == name })
		if !isListed && name != checkpointName {
			err = errors.Join(err, t.directory.fs.Remove(t.directory.getPath(name)))
		}
	}
	return err
}

func (t *table) close() (err error) {
	for _, file := range t.files {
		err = errors.Join(err, file.file.Close())
	}
	return err
}

func (t *table) add(key Key, source block.ID) {
	if source.Hash != (block.Hash{}) {
		t.forkHashes[t.nextOrdinal] = source.Hash
	}
	t.pending = append(t.pending, pendingEntry{key, t.nextOrdinal, source.Creator, source.Sequence})
	t.nextOrdinal++
}

// getSavedCount returns the number of entries in files, which is the first pending ordinal.
func (t *table) getSavedCount() uint64 {
	if len(t.files) == 0 {
		return 0
	}
	return t.files[len(t.files)-1].end
}

// save writes the pending entries, which are those of the blocks up to heads.
func (t *table) save(heads block.Frontier) error {
	if len(t.pending) == 0 {
		if slices.Equal(heads, t.savedHeads) {
			return nil
		}
		return t.writeCheckpoint(t.files, heads, t.savedMainSources)
	}
	file, err := t.directory.createSortedFile(t.getSavedCount(), t.nextOrdinal, func(yield func(*entry, error) bool) {
		var next entry
		t.sorted = sortEntries(t.sorted, t.pending)
		for index := range t.sorted {
			t.expand(&next, &t.sorted[index])
			if !yield(&next, nil) {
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
	clear(t.forkHashes)
	return nil
}

// sortEntries returns entries in the order of a sorted file, in the memory of buffer if that suffices.
func sortEntries(buffer, entries []pendingEntry) []pendingEntry {
	// One counting pass by the leading bits, which are those of a creator, leaves a few dozen entries per sort.
	const bucketBits = 11
	var ends [1 << bucketBits]int32
	for index := range entries {
		ends[entries[index].key.getWord(0)>>(64-bucketBits)]++
	}
	total := int32(0)
	for bucket, count := range ends {
		ends[bucket], total = total, total+count
	}
	sorted := slices.Grow(buffer[:0], len(entries))[:len(entries)]
	for index := range entries {
		end := &ends[entries[index].key.getWord(0)>>(64-bucketBits)]
		sorted[*end] = entries[index]
		*end++
	}
	start := int32(0)
	for _, end := range ends {
		slices.SortFunc(sorted[start:end], func(a, b pendingEntry) int {
			if order := a.key.compare(&b.key); order != 0 {
				return order
			}
			return cmp.Compare(a.ordinal, b.ordinal)
		})
		start = end
	}
	return sorted
}

// selectMerge returns the newest files if they should be merged. Merging whenever a file is small
// next to its successors keeps both the file count and the rewrites per entry logarithmic.
func (t *table) selectMerge(hasSpace func(entryCount uint64) bool) []*sortedFile {
	for i, file := range t.files {
		laterCount := t.getSavedCount() - file.end
		if laterCount >= (mergeFactor-1)*(file.end-file.first) && hasSpace(t.getSavedCount()-file.first) {
			return slices.Clone(t.files[i:])
		}
	}
	return nil
}

// replaceFiles installs merged in place of the consecutive files in sources.
func (t *table) replaceFiles(sources []*sortedFile, merged *sortedFile) error {
	start := slices.Index(t.files, sources[0])
	err := t.writeCheckpoint(
		slices.Replace(slices.Clone(t.files), start, start+len(sources), merged),
		t.savedHeads,
		t.savedMainSources,
	)
	if err != nil {
		return errors.Join(err, merged.file.Close())
	}
	for _, source := range sources {
		err = errors.Join(err, source.remove())
	}
	return err
}

// visit visits the entries from low on whose key is at most high, until visit returns false. The entries of one key
// come by ascending ordinal.
func (t *table) visit(low *entry, high *Key, visit func(*entry) bool) error {
	continues := true
	for _, file := range t.files {
		if file.end <= low.ordinal {
			continue
		}
		err := file.visit(low, high, func(e *entry) bool {
			continues = visit(e)
			return continues
		})
		if err != nil || !continues {
			return err
		}
	}
	savedCount := t.getSavedCount()
	for index := max(low.ordinal, savedCount); index < t.nextOrdinal && continues; index++ {
		if pending := &t.pending[index-savedCount]; pending.key.compare(&low.key) >= 0 && pending.key.compare(high) <= 0 {
			var found entry
			t.expand(&found, pending)
			continues = visit(&found)
		}
	}
	return nil
}
