package ownchain

import "github.com/salvora/blocklace/block"

// recentBodyBytes is the size at which a run of bodies ends: about 8,000 plain blocks.
const recentBodyBytes = 256 << 10

// recentBodies holds the bodies of the latest blocks, so that publishing them reads no file.
type recentBodies struct{ current, previous bodyRun }

// bodyRun is the concatenated bodies of consecutive blocks from firstSequence.
type bodyRun struct {
	firstSequence uint64
	data          []byte
	endOffsets    []uint32
}

// add takes the block that follows the last one added.
func (r *recentBodies) add(header *block.Header) {
	if len(r.current.data) >= recentBodyBytes {
		r.current, r.previous = bodyRun{data: r.previous.data[:0], endOffsets: r.previous.endOffsets[:0]}, r.current
	}
	run := &r.current
	if len(run.endOffsets) == 0 {
		run.firstSequence = header.Sequence
	}
	run.data = header.AppendBody(run.data)
	run.endOffsets = append(run.endOffsets, uint32(len(run.data)))
}

func (r *bodyRun) findBody(sequence uint64) (body []byte, isFound bool) {
	if sequence < r.firstSequence || sequence-r.firstSequence >= uint64(len(r.endOffsets)) {
		return nil, false
	}
	index, start := sequence-r.firstSequence, uint32(0)
	if index > 0 {
		start = r.endOffsets[index-1]
	}
	return r.data[start:r.endOffsets[index]], true
}

// AppendBody appends the body of a block, as a range carries it. It can fail with a *DamageError.
func (c *Chain) AppendBody(dst []byte, sequence uint64) ([]byte, error) {
	for _, run := range [...]*bodyRun{&c.recentBodies.current, &c.recentBodies.previous} {
		if body, isFound := run.findBody(sequence); isFound {
			return append(dst, body...), nil
		}
	}
	item, _, err := c.ReadItem(sequence)
	if err != nil {
		return dst, err
	}
	return item.Header.AppendBody(dst), nil
}
