package refindex

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/salvora/blocklace/block"
)

// tagKeyBit is set in the second half of a tag's key. No sequence has it, so one index, and one pass
// over the log, serves references and tags.
const tagKeyBit = 1 << 63

// GetTagKey returns the key of the blocks of creator that have tag. It holds 63 bits of the tag, so a
// match needs a look at the header. With the creator in it, copying a tag adds nothing to its matches.
func GetTagKey(creator block.MemberID, tag *block.Tag) (key Key) {
	binary.BigEndian.PutUint64(key[copy(key[:], creator[:]):], binary.BigEndian.Uint64(tag[:])|tagKeyBit)
	return key
}

// GetTagBits returns the bits of the tag in a key from GetTagKey, and false for a reference's key.
func (k *Key) GetTagBits() (uint64, bool) {
	bits := binary.BigEndian.Uint64(k[len(block.MemberID{}):])
	return bits, bits&tagKeyBit != 0
}

// AppendReferenceAndTagKeys is Options.AppendKeys for an index that serves FindTags too.
func AppendReferenceAndTagKeys(dst []BlockKey, stored *block.Range) []BlockKey {
	start := len(dst)
	dst = AppendReferenceKeys(dst, stored)
	referenceEnd := len(dst)
	for sequence, tag := range stored.Tags() {
		dst = append(dst, BlockKey{sequence, GetTagKey(stored.Creator, tag)})
	}
	if start < referenceEnd && referenceEnd < len(dst) {
		slices.SortStableFunc(dst[start:], func(a, b BlockKey) int { return cmp.Compare(a.Sequence, b.Sequence) })
	}
	return dst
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
	// End continues the query. HasMore means that the index has further matches.
	End     Position
	HasMore bool
}

// FindTags returns the first page of the blocks after since that have one of keys. It sorts keys.
func (x *Index) FindTags(ctx context.Context, keys []Key, since Position) (page TagPage, err error) {
	slices.SortFunc(keys, func(a, b Key) int { return a.compare(&b) })
	maxKeyMatchCount := max(maxPageMatchCount/max(len(keys), 1), minKeyMatchCount)
	var matches []entry
	err = x.query(ctx, func() error {
		page, matches = TagPage{End: Position{x.table.openingID, x.table.active.getEnd()}}, nil
		if since.generation != page.End.generation {
			since.ordinal = 0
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
	slices.SortFunc(page.Sources, block.ID.Compare)
	page.Sources = slices.Compact(page.Sources)
	return page, err
}

// IndexLog returns the end of the index once Options.AppendKeys has seen all blocks that were durable at the call.
func (x *Index) IndexLog(ctx context.Context) (Position, error) {
	page, err := x.FindTags(ctx, nil, Position{})
	return page.End, err
}
