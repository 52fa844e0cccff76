package history

import (
	"container/heap"
	"math"
	"math/rand/v2"
	"time"

	"github.com/salvora/blocklace/block"
)

// PublishInterval is the shortest time between two publications of one creator.
const PublishInterval = 100 * time.Millisecond

// publication is one signed range. The stages of the generator fill it in.
type publication struct {
	creator int
	first   uint64
	count   int
	elapsed time.Duration // since the start of the segment

	commitments []block.Hash // nil without content
	hashed      *block.HashedRange
}

// publisher yields one creator's publications in a segment. Times are in seconds.
type publisher struct {
	next          publication
	publishedAt   float64
	nextArrival   float64
	pendingCount  uint64 // blocks in no publication yet
	totalCount    uint64
	span          float64
	maxCount      int
	hasFullRanges bool
	random        *rand.Rand
}

// drawArrival advances to the earliest of pendingCount uniform arrivals in the
// rest of the span, which is a Poisson process conditioned on its count.
func (p *publisher) drawArrival() {
	p.nextArrival -= float64((p.span - p.nextArrival) * math.Expm1(-p.random.ExpFloat64()/float64(p.pendingCount)))
}

// advance sets next to the following publication, and reports whether there is one.
func (p *publisher) advance() bool {
	if p.pendingCount == 0 {
		return false
	}
	p.next.first, p.next.count = p.next.first+uint64(p.next.count), 0
	if p.hasFullRanges {
		p.next.count = int(min(p.pendingCount, uint64(p.maxCount)))
		p.publishedAt = p.span * float64(p.totalCount-p.pendingCount) / float64(p.totalCount)
		p.pendingCount -= uint64(p.next.count)
	} else {
		// Blocks that did not fit the previous range are published with it.
		if p.nextArrival > p.publishedAt {
			p.publishedAt = max(p.nextArrival, p.publishedAt+PublishInterval.Seconds())
		}
		for p.pendingCount > 0 && p.next.count < p.maxCount && p.nextArrival <= p.publishedAt {
			p.next.count++
			p.pendingCount--
			if p.pendingCount > 0 {
				p.drawArrival()
			}
		}
	}
	p.next.elapsed = time.Duration(min(p.publishedAt, p.span) * float64(time.Second))
	return true
}

// schedule merges the publishers of a segment by time. It implements heap.Interface.
type schedule []*publisher

func (h *History) newSchedule(index int) *schedule {
	segment, s := &h.options.Segments[index], &schedule{}
	for creator, last := range h.heads[index+1] {
		before := h.heads[index][creator]
		if last == before {
			continue
		}
		source := h.newSource(purposeArrivals, creator, uint64(index))
		p := &publisher{
			next: publication{creator: creator, first: before + 1}, publishedAt: math.Inf(-1),
			pendingCount: last - before, totalCount: last - before, span: segment.Span.Seconds(),
			maxCount: h.getMaxRangeBlocks(), hasFullRanges: segment.HasFullRanges, random: rand.New(&source),
		}
		p.drawArrival()
		p.advance()
		heap.Push(s, p)
	}
	return s
}

// getMaxRangeBlocks also keeps a range with tips and a credential within its size limit.
func (h *History) getMaxRangeBlocks() int {
	const extraBytes = 512
	return min(h.options.Roster.Settings().MaxBlocksPerSignature, (block.MaxRangeBytes-extraBytes)/plainBodyBytes)
}

// takeBatch removes the next publications, enough to occupy all cores briefly.
func (s *schedule) takeBatch() []publication {
	const maxPublications, maxBlocks = 1 << 14, 1 << 19
	var batch []publication
	for blockCount := 0; len(*s) > 0 && len(batch) < maxPublications && blockCount < maxBlocks; {
		earliest := (*s)[0]
		batch, blockCount = append(batch, earliest.next), blockCount+earliest.next.count
		if earliest.advance() {
			heap.Fix(s, 0)
		} else {
			heap.Pop(s)
		}
	}
	return batch
}

func (s *schedule) Len() int      { return len(*s) }
func (s *schedule) Swap(i, j int) { (*s)[i], (*s)[j] = (*s)[j], (*s)[i] }

func (s *schedule) Less(i, j int) bool {
	a, b := &(*s)[i].next, &(*s)[j].next
	return a.elapsed < b.elapsed || (a.elapsed == b.elapsed && a.creator < b.creator)
}

func (s *schedule) Push(value any) {
	added, _ := value.(*publisher)
	*s = append(*s, added)
}

func (s *schedule) Pop() any {
	last := (*s)[len(*s)-1]
	*s = (*s)[:len(*s)-1]
	return last
}
