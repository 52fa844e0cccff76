package ownchain

import (
	"encoding/binary"
	"math"
	"time"
)

const (
	// summaryBlocks consecutive blocks share one summary.
	summaryBlocks    = 1024
	summarySlotBytes = 64
	// taggedKindChecksum stands for the blocks that have tags in a summary's filter of kinds.
	taggedKindChecksum = 0x7467
)

// summary lets a listing skip blocks: it has the bounds of their times and a Bloom filter of their kinds.
type summary struct {
	// times is in microseconds, because an import records tens of thousands of blocks in one second.
	times interval
	kinds [32]byte
	// subtreeSeconds is set once the summary is complete. As in a Fenwick tree, it covers the last getSubtreeSize
	// summaries, so a search by time takes logarithmic time, and is right even if the clock has gone back.
	subtreeSeconds interval
}

// interval has inclusive bounds. It is empty if first exceeds last.
type interval struct{ first, last int64 }

var emptySummary = summary{times: interval{math.MaxInt64, math.MinInt64}}

func (i interval) join(other interval) interval {
	return interval{min(i.first, other.first), max(i.last, other.last)}
}

func (i interval) overlaps(other interval) bool {
	return max(i.first, other.first) <= min(i.last, other.last)
}

// toSeconds converts an interval of microseconds as getSeconds does.
func (i interval) toSeconds() interval {
	return interval{int64(getSeconds(time.UnixMicro(i.first))), int64(getSeconds(time.UnixMicro(i.last)))}
}

func getSummaryIndex(sequence uint64) uint64 { return (sequence-1)/summaryBlocks + 1 }

func getSubtreeSize(summaryIndex uint64) uint64 { return summaryIndex & -summaryIndex }

func (s *summary) add(recordedAt time.Time, kindChecksum uint32) {
	s.times = s.times.join(interval{recordedAt.UnixMicro(), recordedAt.UnixMicro()})
	s.addKind(kindChecksum)
}

func (s *summary) addKind(kindChecksum uint32) {
	for _, bit := range [...]byte{byte(kindChecksum), byte(kindChecksum >> 8)} {
		s.kinds[bit/8] |= 1 << (bit % 8)
	}
}

func (s *summary) mayContainKind(kindChecksum uint32) bool {
	extended := *s
	extended.addKind(kindChecksum)
	return extended.kinds == s.kinds
}

func (s *summary) encode() []byte {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, summarySlotBytes), uint64(s.times.first))
	data = append(binary.LittleEndian.AppendUint64(data, uint64(s.times.last)), s.kinds[:]...)
	data = binary.LittleEndian.AppendUint32(data, uint32(s.subtreeSeconds.first))
	return binary.LittleEndian.AppendUint32(data, uint32(s.subtreeSeconds.last))[:summarySlotBytes]
}

func decodeSummary(data []byte) summary {
	return summary{
		times: interval{int64(binary.LittleEndian.Uint64(data)), int64(binary.LittleEndian.Uint64(data[8:]))},
		kinds: [32]byte(data[16:]),
		subtreeSeconds: interval{
			int64(binary.LittleEndian.Uint32(data[48:])),
			int64(binary.LittleEndian.Uint32(data[52:])),
		},
	}
}

// completeSummary stores the head's summary, which is full, and starts the next.
func (c *Chain) completeSummary() {
	index := getSummaryIndex(c.head.Sequence)
	subtree := c.summary.times.toSeconds()
	for size := uint64(1); size < getSubtreeSize(index); size *= 2 {
		child := interval{0, math.MaxUint32} // An unreadable summary may hold any time. A listing or the scrub reports it.
		if data, err := c.summaries.Get(index - size); err == nil {
			child = decodeSummary(data).subtreeSeconds
		}
		subtree = subtree.join(child)
	}
	c.summary.subtreeSeconds = subtree
	c.summaries.Put(index, c.summary.encode())
	c.summary = emptySummary
}

// countSkippedSummaries returns how many summaries from index on, which is complete, filter can skip at once.
func (c *Chain) countSkippedSummaries(index uint64, filter *RecordFilter) (uint64, error) {
	times, completeCount := filter.getTimes(), c.head.Sequence/summaryBlocks
	data, err := c.summaries.Get(index)
	if err != nil {
		return 0, err
	}
	first := decodeSummary(data)
	switch {
	case filter.IsTagged && !first.mayContainKind(taggedKindChecksum):
		return 1, nil
	case !filter.selectsMetadata():
		return 0, nil
	}
	if first.times.overlaps(times) {
		if (filter.Kind == "" || first.mayContainKind(getKindChecksum(filter.Kind))) &&
			hasAllowedChecksum(filter.AllowedKinds, first.mayContainKind) {
			return 0, nil
		}
		return 1, nil
	}
	// Each next subtree contains the previous one.
	last := index
	for next := last + getSubtreeSize(last); next <= completeCount; next += getSubtreeSize(next) {
		data, err := c.summaries.Get(next)
		if err != nil {
			return 0, err
		}
		if decodeSummary(data).subtreeSeconds.overlaps(times.toSeconds()) {
			break
		}
		last = next
	}
	return last - index + 1, nil
}
