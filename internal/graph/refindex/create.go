package refindex

import (
	"errors"
	"math"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// Run is the entries of one file of Create.
type Run struct {
	Count uint64
	// GetEntry is called once for each index, in order. The keys must ascend.
	GetEntry func(index uint64) (Key, block.ID)
}

// Create writes the index of a generated log that ends at heads, without reading that log.
func Create(fileSystem vfs.FS, directory string, heads block.Frontier, runs []Run) (err error) {
	t, err := openTable(fileSystem, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, t.close()) }()
	for _, run := range runs {
		first := t.getSavedCount()
		writer, err := t.directory.createFileWriter(first, first+run.Count, &runSource{Run: run, firstOrdinal: first})
		if err != nil {
			return err
		}
		t.files = append(t.files, writer.created)
		if _, err := writer.writeEntries(math.MaxInt); err != nil {
			return err
		}
	}
	return t.writeCheckpoint(t.start, t.files, heads, nil)
}

// ListMergedSizes returns the entry counts of the files, oldest first, that flushes and merges make of entryCount entries.
func ListMergedSizes(entryCount uint64) (sizes []uint64) {
	if rest := entryCount % defaultMaxMemtableEntries; rest > 0 {
		sizes, entryCount = append(sizes, rest), entryCount-rest
	}
	for size := uint64(defaultMaxMemtableEntries); entryCount > 0; size *= mergeFactor {
		for ; entryCount%(size*mergeFactor) > 0; entryCount -= size {
			sizes = append(sizes, size)
		}
	}
	slices.Reverse(sizes)
	return sizes
}

type runSource struct {
	Run
	firstOrdinal, nextIndex uint64
	current                 entry
}

func (s *runSource) readNext() (*entry, error) {
	if s.nextIndex == s.Count {
		return nil, nil //nolint:nilnil // The entries have ended.
	}
	s.current.key, s.current.source = s.GetEntry(s.nextIndex)
	s.current.ordinal, s.nextIndex = s.firstOrdinal+s.nextIndex, s.nextIndex+1
	return &s.current, nil
}
