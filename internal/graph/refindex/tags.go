package refindex

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/salvora/blocklace/block"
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
func (x *Index) findLocalTags(ctx context.Context, keys []Key, since Position) (page TagPage, _ *boundary, err error) {
	var archived *boundary
	maxKeyMatchCount := max(maxPageMatchCount/max(len(keys), 1), minKeyMatchCount)
	var matches []entry
	err = x.query(ctx, func() error {
		b := x.getBoundary()
		page, matches = TagPage{End: Position{b.local.generation, x.table.active.getEnd()}}, nil
		if since.generation != page.End.generation {
			since.ordinal = 0
		}
		if len(keys) > 0 && b.needsArchive(since.ordinal) {
			archived, page.End.ordinal, page.HasMore = new(b), since.ordinal, true
			return nil
		}
		matchCounts := map[Key]int{}
		return x.table.visitKeys(keys, since.ordinal, func(e *entry) bool {
			if e.ordinal < page.End.ordinal && matchCounts[e.key] == maxKeyMatchCount {
				page.End.ordinal, page.HasMore = e.ordinal, true
			}
			if e.ordinal >= page.End.ordinal {
				return false
			}
			matchCounts[e.key]++
			matches = append(matches, *e)
			return true
		})
	})
	for i := range matches {
		if matches[i].ordinal < page.End.ordinal {
			page.Sources = append(page.Sources, matches[i].source)
		}
	}
	return page, archived, err
}

// IndexLog returns the end of the index once Options.AppendKeys has seen all blocks that were durable at the call.
func (x *Index) IndexLog(ctx context.Context) (Position, error) {
	page, err := x.FindTags(ctx, nil, Position{})
	return page.End, err
}
