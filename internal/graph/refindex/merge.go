package refindex

import (
	"slices"
	"time"
)

const (
	// mergeFactor is the least factor by which a merge multiplies the size of its first file.
	mergeFactor = 8
	// maxMergedFiles bounds the memory of a merge.
	maxMergedFiles = 64
	// A merge starts beside another only if that one is concurrentMergeFactor times as large. So the number of open merges
	// is logarithmic too.
	concurrentMergeFactor = 4
	// While flushes are less than busyFlushInterval apart, a merge of more than pacedMergeEntries writes pacedMergeFactor
	// entries for each flushed one. It then ends long before the next of its size, and its CPU time is spread that far.
	pacedMergeEntries, pacedMergeFactor = 16 << 20, 3
	busyFlushInterval                   = 5 * time.Second
)

// merge replaces the consecutive files in sources.
type merge struct {
	*fileWriter
	sources []*sortedFile
	// dueEntries is how many entries a paced merge may write now.
	dueEntries int
}

func startMerge(sources []*sortedFile) (*merge, error) {
	writer, err := sources[0].directory.createFileWriter(
		sources[0].first, sources[len(sources)-1].end, &mergedSource{unopened: sources})
	return &merge{fileWriter: writer, sources: sources}, err
}

// selectMerge returns the oldest consecutive files that should be merged beside the open merges, or nil. Merging whenever
// a file is small next to its successors keeps both the file count and the rewrites per entry logarithmic.
func selectMerge(
	files []*sortedFile,
	open []*merge,
	maxEntryCount uint64,
	hasSpace func(entryCount uint64) bool,
) []*sortedFile {
	for _, m := range open {
		maxEntryCount = min(maxEntryCount, m.created.countEntries()/concurrentMergeFactor)
	}
	isInOpenMerge := func(file *sortedFile) bool {
		return slices.ContainsFunc(open, func(m *merge) bool {
			return m.created.first <= file.first && file.first < m.created.end
		})
	}
	for start, first := range files {
		end := start
		for end < min(len(files), start+maxMergedFiles) && !isInOpenMerge(files[end]) &&
			files[end].end-first.first <= maxEntryCount {
			end++
		}
		if end == start {
			continue
		}
		if entryCount := files[end-1].end - first.first; entryCount >= mergeFactor*first.countEntries() &&
			hasSpace(entryCount) {
			return slices.Clone(files[start:end])
		}
	}
	return nil
}

// mergedSource is the entrySource of several files. Its time per entry is logarithmic in their number.
type mergedSource struct {
	unopened []*sortedFile
	// heap is a binary min-heap of the readers by their current entries. The first one's has been returned.
	heap []mergedReader
}

// mergedReader repeats the order of the reader's current entry, so that comparisons stay within the heap's memory.
type mergedReader struct {
	high, low, ordinal uint64
	reader             *entryReader
}

func (r *mergedReader) precedes(other *mergedReader) bool {
	if r.high != other.high {
		return r.high < other.high
	}
	return r.low < other.low || r.low == other.low && r.ordinal < other.ordinal
}

// advance reports false at the end of the file.
func (r *mergedReader) advance() (bool, error) {
	next, err := r.reader.readNext()
	if next == nil || err != nil {
		return false, err
	}
	r.high, r.low, r.ordinal = next.key.getWord(0), next.key.getWord(wordBytes), next.ordinal
	return true, nil
}

func (s *mergedSource) open() error {
	s.heap = make([]mergedReader, len(s.unopened))
	for index, file := range slices.Backward(s.unopened) {
		s.heap[index].reader = file.newReader()
		if _, err := s.heap[index].advance(); err != nil { // No file is empty.
			return err
		}
		s.siftDown(index)
	}
	s.unopened = nil
	return nil
}

func (s *mergedSource) readNext() (*entry, error) {
	if s.unopened != nil {
		if err := s.open(); err != nil {
			return nil, err
		}
		return &s.heap[0].reader.current, nil
	}
	hasEntry, err := s.heap[0].advance()
	if !hasEntry {
		last := len(s.heap) - 1
		if s.heap[0], s.heap = s.heap[last], s.heap[:last]; last == 0 || err != nil {
			return nil, err
		}
	}
	s.siftDown(0)
	return &s.heap[0].reader.current, nil
}

// siftDown replaces container/heap, whose calls through an interface would double the time of a merge.
func (s *mergedSource) siftDown(index int) {
	heap, moved := s.heap, s.heap[index]
	for child := 2*index + 1; child < len(heap); child = 2*index + 1 {
		if child+1 < len(heap) && heap[child+1].precedes(&heap[child]) {
			child++
		}
		if !heap[child].precedes(&moved) {
			break
		}
		heap[index], index = heap[child], child
	}
	heap[index] = moved
}
