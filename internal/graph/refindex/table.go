package refindex

import (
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
	//	version | generation | [start] | file count | each file's end ordinal | frontier | frontier of the main sources |
	//	CRC-32C
	checkpointName    = "checkpoint"
	checkpointVersion = 3
	// trimmedVersion has a start. It needs an archive, and therefore a finalized upgrade.
	trimmedVersion = 4
)

// start is the first ordinal of a table. If that is positive, the table lacks entries of an archived part of the log,
// which had archivedBlockCount blocks.
type start struct{ first, archivedBlockCount uint64 }

func isKnownVersion(version byte) bool {
	return version == checkpointVersion || version == trimmedVersion
}

// table is a log-structured merge table of entries. It belongs to Index.mutex. Only the holder of the writer's mutex
// changes start, files, savedHeads and savedMainSources.
type table struct {
	// openingID is random, and is not saved.
	openingID uint64
	directory directory
	start
	// files have consecutive intervals of ordinals, and cover the blocks up to savedHeads.
	files      []*sortedFile
	savedHeads block.Frontier
	// mainSources has, for each creator, a block that ends the sources whose hashes the entries omit, and
	// savedMainSources the same for the files. The entries are valid only for a store that has these on its
	// main branches.
	mainSources      map[block.MemberID]block.ID
	savedMainSources block.Frontier
	// frozen, unless it is nil, and then active hold the later entries. spare is nil or a memtable to reuse.
	frozen        *frozenMemtable
	active, spare *memtable
	cache         pageCache
}

// frozenMemtable waits for its flush, which saves heads and mainSources with it.
type frozenMemtable struct {
	*memtable
	heads, mainSources block.Frontier
}

// openTable opens the table in directory, and deletes the files that its checkpoint omits.
func openTable(fileSystem vfs.FS, path string) (*table, error) {
	t := &table{directory: directory{fileSystem, path, rand.Uint64()}, mainSources: map[block.MemberID]block.ID{}}
	t.openingID = rand.Uint64()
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
	t.active = newMemtable(t.getSavedCount())
	return t, nil
}

func (t *table) loadCheckpoint(data []byte) error {
	if !hasValidChecksum(data, 0) {
		return fmt.Errorf("%w: the checkpoint has a wrong checksum", errIndexCorrupt)
	}
	if !isKnownVersion(data[0]) {
		return fmt.Errorf("another release has written the index in version %d, expected %d", data[0], checkpointVersion)
	}
	reader := binenc.NewReader(data[1:])
	t.directory.generation = reader.ReadUint64("generation")
	if data[0] == trimmedVersion {
		t.start = start{reader.ReadUint64("first ordinal"), reader.ReadUint64("archived block count")}
	}
	for range reader.ReadCount("file count", math.MaxInt32, 8) {
		file, err := t.directory.openSortedFile(t.getSavedCount(), reader.ReadUint64("end ordinal"))
		if err != nil {
			return err
		}
		t.files = append(t.files, file)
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

func (t *table) writeCheckpoint(at start, files []*sortedFile, heads, mainSources block.Frontier) error {
	data := binary.BigEndian.AppendUint64([]byte{checkpointVersion}, t.directory.generation)
	if at.first > 0 {
		data[0] = trimmedVersion
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, at.first), at.archivedBlockCount)
	}
	data = binary.AppendUvarint(data, uint64(len(files)))
	for _, file := range files {
		data = binary.BigEndian.AppendUint64(data, file.end)
	}
	data = appendChecksum(mainSources.AppendEncoding(heads.AppendEncoding(data)), 0)
	return durable.ReplaceFile(t.directory.fs, t.directory.getPath(checkpointName), data)
}

func (t *table) removeUnlistedFiles() error {
	isListed := map[string]bool{checkpointName: true}
	for _, file := range t.files {
		isListed[file.getName()], isListed[file.getSummaryName()] = true, true
	}
	names, err := t.directory.fs.List(t.directory.path)
	for _, name := range names {
		if !isListed[name] {
			err = errors.Join(err, t.directory.fs.Remove(t.directory.getPath(name)))
		}
	}
	return err
}

func (t *table) close() error { return closeFiles(t.files) }

func closeFiles(files []*sortedFile) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.close())
	}
	return err
}

// getSavedCount returns the ordinal that follows the files.
func (t *table) getSavedCount() uint64 {
	if len(t.files) == 0 {
		return t.first
	}
	return t.files[len(t.files)-1].end
}

// findUnsummarized returns a file that cannot be searched until its summary is rebuilt, or nil.
func (t *table) findUnsummarized() *sortedFile {
	for _, file := range t.files {
		if file.summary == nil || file.summary.isCorrupt {
			return file
		}
	}
	return nil
}

// freeze hands the active entries, which are those of the blocks up to heads, to a flush. frozen must be nil.
func (t *table) freeze(heads block.Frontier) {
	mainSources := block.NewFrontier(slices.Collect(maps.Values(t.mainSources)))
	t.frozen = &frozenMemtable{memtable: t.active, heads: heads, mainSources: mainSources}
	if t.active, t.spare = t.spare, nil; t.active == nil {
		t.active = newMemtable(0)
	}
	t.active.reset(t.frozen.getEnd())
}

// visit visits the entries with keys from low to high, until visit returns false.
func (t *table) visit(low, high *Key, visit func(*entry) bool) error {
	continues := true
	for _, file := range t.files {
		err := file.visit(&t.cache, &entry{key: *low}, high, func(e *entry) bool {
			continues = visit(e)
			return continues
		})
		if err != nil || !continues {
			return err
		}
	}
	if t.frozen == nil || t.frozen.visit(low, high, visit) {
		t.active.visit(low, high, visit)
	}
	return nil
}

// visitKeys visits the entries from firstOrdinal on that have one of keys, which are sorted. It visits each key's
// in order. A false result of visit skips the later ones of that key in that file or memtable.
func (t *table) visitKeys(keys []Key, firstOrdinal uint64, visit func(*entry) bool) error {
	for _, file := range t.files {
		if file.end > firstOrdinal {
			if err := file.visitKeys(&t.cache, keys, firstOrdinal, visit); err != nil {
				return err
			}
		}
	}
	if t.frozen != nil {
		t.frozen.visitKeys(keys, firstOrdinal, visit)
	}
	t.active.visitKeys(keys, firstOrdinal, visit)
	return nil
}
