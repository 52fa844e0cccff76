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
	mergeFactor = 4
)

// table is a log-structured merge table of entries. Its owner serializes all calls.
type table struct {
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
	pending     []entry
	nextOrdinal uint64
}

// openTable opens the table in directory, and deletes the files that its checkpoint omits.
func openTable(fileSystem vfs.FS, path string) (*table, error) {
	t := &table{directory: directory{fileSystem, path, rand.Uint64()}, mainSources: map[block.MemberID]block.ID{}}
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
	if !hasValidChecksum(data, 0) || data[0] != checkpointVersion {
		return fmt.Errorf(
			"%w: the checkpoint has a wrong checksum or is not of version %d",
			errIndexCorrupt,
			checkpointVersion,
		)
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
	t.pending = append(t.pending, entry{key, t.nextOrdinal, source})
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
		for _, index := range sortEntries(t.pending) {
			if !yield(&t.pending[index], nil) {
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

// sortEntries returns the indexes of entries, which have ascending ordinals, in the order of a sorted file.
func sortEntries(entries []entry) []int {
	// Sorting copies of the first two words avoids a cache miss per comparison.
	type prefix struct {
		high, low uint64
		index     int
	}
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
	prefixes := make([]prefix, len(entries))
	for index := range entries {
		key := &entries[index].key
		end := &ends[key.getWord(0)>>(64-bucketBits)]
		prefixes[*end] = prefix{key.getWord(0), key.getWord(wordBytes), index}
		*end++
	}
	compare := func(a, b prefix) int {
		switch {
		case a.high != b.high:
			return cmp.Compare(a.high, b.high)
		case a.low != b.low:
			return cmp.Compare(a.low, b.low)
		}
		return cmp.Or(entries[a.index].key.compare(&entries[b.index].key), a.index-b.index)
	}
	start := int32(0)
	for _, end := range ends {
		slices.SortFunc(prefixes[start:end], compare)
		start = end
	}
	indexes := make([]int, len(entries))
	for position := range prefixes {
		indexes[position] = prefixes[position].index
	}
	return indexes
}

// selectMerge returns the newest files if they should be merged. Merging whenever a file is small
// next to its successors keeps both the file count and the rewrites per entry logarithmic.
func (t *table) selectMerge() []*sortedFile {
	for i, file := range t.files {
		if laterCount := t.getSavedCount() - file.end; laterCount >= (mergeFactor-1)*(file.end-file.first) {
			return slices.Clone(t.files[i:])
		}
	}
	return nil
}

// replaceFiles installs merged in place of the consecutive files in sources.
func (t *table) replaceFiles(sources []*sortedFile, merged *sortedFile) error {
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
		if e := &t.pending[index-savedCount]; !e.precedes(low) && e.key.compare(high) <= 0 {
			continues = visit(e)
		}
	}
	return nil
}
