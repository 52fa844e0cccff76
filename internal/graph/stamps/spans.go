package stamps

import (
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
)

// A long search skips spans of spanLength blocks by their summaries. All targets share those, so a notary that omits members
// has its chain read once, without hashing.
const (
	spanLength = shortSearchChunkCount * chunkLength
	// cachedSummaryCount sequences take about 12 MiB, and summarize a million stamps of 300 members.
	cachedSummaryCount = 320 << 10
)

// spanSummary has the highest sequence of each member that a stamp of the span references.
type spanSummary map[block.MemberID]uint64

// summarizeSpan returns the summary of a span that b has whole.
func (f *Finder) summarizeSpan(ctx context.Context, b *branch, index uint64) (spanSummary, error) {
	summary, first, last := spanSummary{}, index*spanLength+1, (index+1)*spanLength
	var references []block.ID
	var tags, stampTags []block.Tag
	var current, end uint64
	// advance completes the block at current, if sequence is that of another.
	advance := func(sequence uint64) {
		if sequence == current {
			return
		}
		if current >= first && current <= min(last, end) && len(references) > 0 && len(tags) > 0 &&
			(slices.Equal(tags, stampTags) || block.IsStamp(tags)) {
			for _, id := range references {
				if id.Sequence > summary[id.Creator] {
					summary[id.Creator] = id.Sequence
				}
			}
			tags, stampTags = stampTags, tags
		}
		current, references, tags = sequence, references[:0], tags[:0]
	}
	err := f.visitRanges(ctx, b, first, last, func(stored *block.Range, partEnd uint64) (bool, error) {
		if end = partEnd; stored.MayHaveStamp() {
			stored.VisitReferencesAndTags(
				func(sequence uint64, id block.ID) { advance(sequence); references = append(references, id) },
				func(sequence uint64, tag *block.Tag) { advance(sequence); tags = append(tags, *tag) })
			advance(0)
		}
		return true, nil
	})
	if err == nil {
		f.summaries.put(chunkKey{b.branchKey, index}, summary, 1+len(summary))
	}
	return summary, err
}
