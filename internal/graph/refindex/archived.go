package refindex

import (
	"cmp"
	"context"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockorder"
	"github.com/salvora/blocklace/internal/graph/blockstore"
)

// The files lack the entries before table.first, whose blocks are all archived. A query from an earlier ordinal
// therefore searches the archive, and continues at table.first, where some of the archive's matches can repeat.
// Meanwhile its ordinal is:
//
//	archivedOrdinalBit | archive.Position (32) | index of the match in its group (24)
const archivedOrdinalBit, matchIndexBits = 1 << 63, 24

func getArchivedOrdinal(at archive.Position, matchIndex int) uint64 {
	return archivedOrdinalBit | uint64(at)<<matchIndexBits | uint64(matchIndex)
}

// splitOrdinal returns the archive's start for an ordinal of the files.
func splitOrdinal(ordinal uint64) (at archive.Position, matchIndex int) {
	if ordinal&archivedOrdinalBit == 0 {
		return 0, 0
	}
	return archive.Position(ordinal >> matchIndexBits), int(ordinal % (1 << matchIndexBits))
}

// boundary divides the entries between the archive and the files at one time.
type boundary struct {
	blockstore.ArchivedPart
	// local is where the files start.
	local Position
}

// getBoundary reads the floor last, so that it includes the blocks of the deleted files.
func (x *Index) getBoundary() boundary {
	local := *x.localStart.Load()
	archived := x.options.View.GetArchivedPart()
	return boundary{archived, Position{local.generation + archived.GetGeneration(), local.ordinal}}
}

// needsArchive reports whether the files lack entries from ordinal on.
func (b *boundary) needsArchive(ordinal uint64) bool {
	return ordinal < b.local.ordinal || ordinal&archivedOrdinalBit != 0
}

// findPage returns the matches of keys in the groups from one on, and the ordinal that follows them.
func (b *boundary) findPage(
	ctx context.Context,
	keys []Key,
	from archive.Position,
) (_ []archive.Match, nextOrdinal uint64, _ error) {
	converted := make([]archive.Key, len(keys))
	for i, key := range keys {
		converted[i] = archive.Key(key)
	}
	matches, next, err := b.FindKeys(ctx, converted, from)
	if next == 0 {
		return matches, b.local.ordinal, err
	}
	return matches, getArchivedOrdinal(next, 0), err
}

// findSources is findPage for blocks in any order.
func (b *boundary) findSources(ctx context.Context, keys []Key, ordinal uint64) ([]block.ID, uint64, error) {
	from, _ := splitOrdinal(ordinal)
	matches, nextOrdinal, err := b.findPage(ctx, keys, from)
	sources := make([]block.ID, len(matches))
	for i := 0; i < len(matches) && err == nil; i++ {
		sources[i], err = b.GetSource(matches[i])
	}
	return sources, nextOrdinal, err
}

// findArchivedReferences is Find for the archive. Its page can be empty.
func (x *Index) findArchivedReferences(
	ctx context.Context,
	b *boundary,
	key Key,
	ordinal uint64,
	limit int,
) (Page, error) {
	page := Page{NextOrdinal: b.local.ordinal, HasMore: true, Generation: b.local.generation}
	// A reference follows its target.
	from, isFound, err := b.FindStart(key.GetMember(), key.getWord(wordBytes))
	if !isFound || err != nil {
		return page, err
	}
	resumed, skipCount := splitOrdinal(ordinal)
	var matches []archive.Match
	matches, page.NextOrdinal, err = b.findPage(ctx, []Key{key}, max(from, resumed))
	for page.IsArchived = true; len(matches) > 0 && err == nil; {
		at := matches[0].Entry.Position
		count := slices.IndexFunc(matches, func(m archive.Match) bool { return m.Entry.Position != at })
		if count < 0 {
			count = len(matches)
		}
		if len(page.Matches) < limit {
			err = x.sortCausally(b, matches[:count])
		}
		for index := 0; index < count && err == nil; index++ {
			if at == resumed && index < skipCount {
				continue
			}
			next := Match{Ordinal: getArchivedOrdinal(at, index)}
			if len(page.Matches) == limit {
				page.NextOrdinal = next.Ordinal
				return page, nil
			}
			next.Source, err = matches[index].ComputeID()
			page.Matches = append(page.Matches, next)
		}
		matches = matches[count:]
	}
	return page, err
}

// sortCausally sorts the matches of one archived group. It reads the whole group unless they are on one branch.
func (x *Index) sortCausally(b *boundary, matches []archive.Match) error {
	if matches[0].Entry.GetBranchKey() == matches[len(matches)-1].Entry.GetBranchKey() {
		return nil
	}
	group, err := b.ReadGroup(matches[0].Entry.Position)
	if err != nil {
		return err
	}
	spans, err := blockorder.SortGroup(nil, x.options.View, group)
	// spanIndexes lists the spans of each range.
	spanIndexes := map[block.Signature][]int{}
	for index, span := range spans {
		signature := group.Ranges[span.Index].Signature
		spanIndexes[signature] = append(spanIndexes[signature], index)
	}
	findSpan := func(m archive.Match) int {
		indexes := spanIndexes[m.Entry.Signature]
		found, _ := slices.BinarySearchFunc(indexes, m.Sequence, func(index int, sequence uint64) int {
			return cmp.Compare(spans[index].Last, sequence)
		})
		return indexes[found]
	}
	if err == nil {
		slices.SortStableFunc(matches, func(a, b archive.Match) int { return findSpan(a) - findSpan(b) })
	}
	return err
}
