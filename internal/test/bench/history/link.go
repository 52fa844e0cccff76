package history

import (
	"math/rand/v2"
	"slices"

	"github.com/salvora/blocklace/block"
)

const (
	tipCount       = 2
	plainBodyBytes = 1 + len(block.Hash{})
	// minParallelBlocks is the size from which a wave is hashed on several cores.
	minParallelBlocks = 4096
)

// linker builds and hashes the ranges of one segment in log order. This is the
// one step that depends on earlier results. It works in waves: runs of ranges of
// distinct creators, which point only to heads from before the wave and so are
// independent of each other.
type linker struct {
	history  *History
	tagCount int
	// heads holds each organization's last block. targets holds the last block to
	// which this segment may point.
	heads, targets []block.ID
	// tipOrders holds each creator's own shuffle of the other creators.
	tipOrders  [][]int
	tipCursors []int
	isInWave   []bool
}

// newLinker starts a segment. earlierHeads[i] holds the heads before segment i.
func (h *History) newLinker(index int, earlierHeads [][]block.ID) *linker {
	count := len(h.options.Organizations)
	l := &linker{
		history: h, tagCount: h.options.Segments[index].TagCount,
		heads: slices.Clone(earlierHeads[index]), targets: slices.Clone(earlierHeads[0]),
		tipOrders: make([][]int, count), tipCursors: make([]int, count), isInWave: make([]bool, count),
	}
	for earlier := range index {
		if !h.canDependOn(index, earlier) {
			continue
		}
		for _, creator := range h.options.Segments[earlier].Creators {
			if head := earlierHeads[earlier+1][creator]; head != earlierHeads[earlier][creator] {
				l.targets[creator] = head
			}
		}
	}
	for _, creator := range h.options.Segments[index].Creators {
		source := h.newSource(purposeTips, creator, uint64(index))
		l.tipOrders[creator] = slices.DeleteFunc(rand.New(&source).Perm(count), func(other int) bool {
			return other == creator || h.heads[index+1][other] == 0
		})
	}
	return l
}

func (l *linker) linkBatch(batch []publication) error {
	for len(batch) > 0 {
		length, blockCount := 0, 0
		for ; length < len(batch) && !l.isInWave[batch[length].creator]; length++ {
			l.isInWave[batch[length].creator] = true
			blockCount += batch[length].count
		}
		wave, run := batch[:length], runSequentially
		if blockCount >= minParallelBlocks {
			run = runInParallel
		}
		if err := run(wave, l.buildRange); err != nil {
			return err
		}
		for i := range wave {
			creator, head := wave[i].creator, wave[i].hashed.LastID()
			l.heads[creator], l.targets[creator], l.isInWave[creator] = head, head, false
		}
		batch = batch[length:]
	}
	return nil
}

func (l *linker) buildRange(p *publication) (err error) {
	var tips [tipCount]block.Pointer
	parent := l.heads[p.creator]
	header := block.Header{Pointers: l.appendTips(tips[:0], p.creator)}
	if p.commitments == nil {
		header.Tags = make([]block.Tag, l.tagCount)
	}
	size := p.count*(plainBodyBytes+len(header.Tags)*(1+len(block.Tag{}))) + tipCount*48
	if p.first == 1 {
		header.Credential = &l.history.options.Organizations[p.creator].Credential
	}
	bodies, source := make([]byte, 0, size), l.history.newSource(purposeCommitment, p.creator, p.first)
	for i := range p.count {
		if p.commitments != nil {
			header.Commitment = p.commitments[i]
		} else {
			fillRandom(header.Commitment[:], &source)
		}
		for index := range header.Tags {
			fillRandom(header.Tags[index][:], &source)
		}
		bodies = header.AppendBody(bodies)
		header.Pointers, header.Credential = nil, nil
	}
	p.hashed, err = block.HashRange(block.Range{
		Creator: parent.Creator, First: p.first, Count: p.count, PreviousHash: parent.Hash, Bodies: bodies,
	})
	return err
}

// appendTips takes the next creators that have a block, in round-robin order.
func (l *linker) appendTips(tips []block.Pointer, creator int) []block.Pointer {
	order, cursor := l.tipOrders[creator], &l.tipCursors[creator]
	for attempt := 0; attempt < len(order) && len(tips) < tipCount; attempt++ {
		if target := l.targets[order[*cursor]]; target.Sequence > 0 {
			tips = append(tips, block.Pointer{ID: target, Kind: block.PointerTip})
		}
		*cursor = (*cursor + 1) % len(order)
	}
	return tips
}
