package refindex

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// GetTagKey returns the key of the blocks of creator that have tag. It holds 63 bits of the tag, so a
// match needs a look at the header. With the creator in it, copying a tag adds nothing to its matches.
func GetTagKey(creator block.MemberID, tag *block.Tag) Key {
	return Key(archive.GetTagKey(creator, tag))
}

// GetMember returns the creator in a tag's key, and the target's creator in a reference's.
func (k *Key) GetMember() block.MemberID { return block.MemberID(k[:]) }

// GetTagBits returns the bits of the tag in a key from GetTagKey, and false for a reference's key.
func (k *Key) GetTagBits() (uint64, bool) {
	bits := binary.BigEndian.Uint64(k[len(block.MemberID{}):])
	return bits, bits&archive.TagKeyBit != 0
}

// AppendReferenceAndTagKeys is Options.AppendKeys for an index that serves FindTags too.
func AppendReferenceAndTagKeys(dst []BlockKey, stored *block.Range) []BlockKey {
	start := len(dst)
	dst = AppendReferenceKeys(dst, stored)
	referenceEnd := len(dst)
	for sequence, tag := range stored.Tags() {
		// The tags of block.NewTagPair have one key.
		if next := (BlockKey{sequence, GetTagKey(stored.Creator, tag)}); len(dst) == start || dst[len(dst)-1] != next {
			dst = append(dst, next)
		}
	}
	end := len(dst)
	if start == referenceEnd || referenceEnd == end {
		return dst
	}
	// The two lists are merged by sequence in place, with a copy of the references behind them.
	dst = append(dst, dst[start:referenceEnd]...)
	references, tags := dst[end:], dst[referenceEnd:end]
	for index := start; len(references) > 0; index++ {
		if len(tags) > 0 && tags[0].Sequence < references[0].Sequence {
			dst[index], tags = tags[0], tags[1:]
		} else {
			dst[index], references = references[0], references[1:]
		}
	}
	return dst[:end]
}

// Position ends the entries that a query has covered. The zero value precedes all entries.
type Position struct{ generation, ordinal uint64 }

// A page has up to maxPageMatchCount matches, or minKeyMatchCount for each key if that is more. A member can repeat
// a tag millions of times.
const maxPageMatchCount, minKeyMatchCount = 16 << 10, 64

// maxStepKeys are looked up per hold of the mutex. They take up to 2.4 ms among 100 million entries.
const maxStepKeys = 128

// TagPage is a part of the blocks that have one of a query's keys.
type TagPage struct {
	// Sources is sorted, so a block follows its ancestors. The blocks need CompleteSource.
	Sources []block.ID
	// End continues the query. HasMore means that the index may have further matches, or repeat some.
	End     Position
	HasMore bool
}

// FindTags returns the first page of the blocks after since that have one of keys. It sorts keys. With an archive, a
// since that is not from FindStart or a recent page takes requests.
func (x *Index) FindTags(ctx context.Context, keys []Key, since Position) (page TagPage, err error) {
	slices.SortFunc(keys, func(a, b Key) int { return a.compare(&b) })
	for page = (TagPage{End: since, HasMore: true}); page.HasMore && len(page.Sources) == 0 && err == nil; {
		var b *boundary
		if page, b, err = x.findLocalTags(ctx, keys, page.End); b != nil && err == nil {
			page.Sources, page.End.ordinal, err = b.findSources(ctx, keys, page.End.ordinal)
		}
	}
	slices.SortFunc(page.Sources, block.ID.Compare)
	page.Sources = slices.Compact(page.Sources)
	return page, err
}

// findLocalTags returns a boundary, and an empty page, if the archive comes first.
func (x *Index) findLocalTags(ctx context.Context, keys []Key, since Position) (TagPage, *boundary, error) {
	search := tagSearch{
		keys: keys, since: since, maxKeyMatchCount: max(maxPageMatchCount/max(len(keys), 1), minKeyMatchCount),
	}
	for {
		err := x.query(ctx, func() error { return search.visitNextKeys(x) })
		if err != nil {
			return TagPage{}, nil, err
		}
		if search.needsArchive {
			return search.page, &search.boundary, nil
		}
		if search.visitedCount == len(keys) {
			break
		}
		yield.ToPoller()
	}
	for i := range search.matches {
		if search.matches[i].ordinal < search.page.End.ordinal {
			search.page.Sources = append(search.page.Sources, search.matches[i].source)
		}
	}
	return search.page, nil, nil
}

// tagSearch is a call of findLocalTags. Its first step fixes the end of the page.
type tagSearch struct {
	keys             []Key
	since            Position
	maxKeyMatchCount int

	boundary     boundary
	needsArchive bool
	page         TagPage
	// matches are those of the first visitedCount keys.
	matches      []entry
	visitedCount int
}

// visitNextKeys needs the mutex. It starts again if the table has been replaced or trimmed since its last call.
func (s *tagSearch) visitNextKeys(x *Index) error {
	if current := x.getBoundary(); s.visitedCount == 0 || current.local != s.boundary.local {
		s.boundary, s.matches, s.visitedCount = current, nil, 0
		s.page = TagPage{End: Position{current.local.generation, x.table.active.getEnd()}}
		if s.since.generation != s.page.End.generation {
			s.since.ordinal = 0
		}
		if s.needsArchive = len(s.keys) > 0 && current.needsArchive(s.since.ordinal); s.needsArchive {
			s.page.End.ordinal, s.page.HasMore = s.since.ordinal, true
			return nil
		}
	}
	keys, matchCounts := s.keys[s.visitedCount:min(s.visitedCount+maxStepKeys, len(s.keys))], map[Key]int{}
	s.visitedCount += len(keys)
	return x.table.visitKeys(keys, s.since.ordinal, func(e *entry) bool {
		if e.ordinal < s.page.End.ordinal && matchCounts[e.key] == s.maxKeyMatchCount {
			s.page.End.ordinal, s.page.HasMore = e.ordinal, true
		}
		if e.ordinal >= s.page.End.ordinal {
			return false
		}
		matchCounts[e.key]++
		s.matches = append(s.matches, *e)
		return true
	})
}

// IndexLog returns the end of the index once Options.AppendKeys has seen all blocks that were durable at the call.
func (x *Index) IndexLog(ctx context.Context) (Position, error) {
	page, err := x.FindTags(ctx, nil, Position{})
	return page.End, err
}
