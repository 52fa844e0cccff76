package refindex

import (
	"encoding/binary"
)

// summaryWriter builds a summary from the entries of its file, with one node of each level in memory.
type summaryWriter struct {
	// summary can be searched after finish.
	summary *summary
	output  *pageWriter
	// levels has the incomplete nodes, from the leaf up.
	levels    []*summaryNode
	pageCount int
}

func createSummaryWriter(owner *sortedFile) (*summaryWriter, error) {
	output, err := owner.directory.createPageWriter(owner.getSummaryName())
	if err != nil {
		return nil, err
	}
	return &summaryWriter{summary: &summary{owner: owner, file: output.file}, output: output}, nil
}

// add takes the next entry, which is on the page with pageIndex.
func (w *summaryWriter) add(added *entry, pageIndex int) error {
	if pageIndex == w.pageCount {
		w.pageCount++
		start := binary.BigEndian.AppendUint64(append(make([]byte, 0, fenceBytes), added.key[:]...), added.ordinal)
		if err := w.addFence(0, start, pageIndex); err != nil {
			return err
		}
	}
	w.levels[0].addToFilter(w.summary.hashKey(&added.key))
	return nil
}

// addFence takes the key and the ordinal from the beginning of start.
func (w *summaryWriter) addFence(level int, start []byte, childIndex int) error {
	if level == len(w.levels) {
		w.levels = append(w.levels, new(summaryNode))
	}
	node := w.levels[level]
	if count := node.countFences(); count == maxInteriorFences || level == 0 && count == maxLeafFences {
		if err := w.writeNode(level, false); err != nil {
			return err
		}
	}
	if level == 0 {
		node[trailerOffset+2] = 1
	}
	fence := node.getFence(node.countFences())
	binary.BigEndian.PutUint32(fence[copy(fence, start[:len(Key{})+8]):], uint32(childIndex))
	binary.BigEndian.PutUint16(node[trailerOffset:], uint16(node.countFences()+1))
	return nil
}

// writeNode writes the node of level, and leaves an empty one.
func (w *summaryWriter) writeNode(level int, isRoot bool) error {
	node, nodeIndex := w.levels[level], w.output.pageCount
	defer clear(node[:])
	if isRoot {
		node[trailerOffset+3], w.summary.rootIndex = 1, nodeIndex
	}
	err := w.output.writePage(appendChecksum(node[:pageBytes-checksumSize], w.summary.getChecksumSeed(nodeIndex)))
	if err != nil || isRoot {
		return err
	}
	return w.addFence(level+1, node.getFence(0), nodeIndex)
}

func (w *summaryWriter) finish() error {
	for level := 0; level < len(w.levels); level++ {
		if err := w.writeNode(level, level == len(w.levels)-1); err != nil {
			return err
		}
	}
	return w.output.buffer.Flush()
}

// summaryRebuild writes the summary of an existing file in steps.
type summaryRebuild struct {
	*summaryWriter
	reader *entryReader
}

func (r *summaryRebuild) readEntries(entryCount int) (isComplete bool, _ error) {
	for range entryCount {
		next, err := r.reader.readNext()
		if err != nil {
			return false, err
		}
		if next == nil {
			err = r.finish()
			return err == nil, err
		}
		if err := r.add(next, r.reader.nextPageIndex-1); err != nil {
			return false, err
		}
	}
	return false, nil
}
