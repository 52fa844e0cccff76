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

// FindTags returns the blocks after since that have one of keys, in causal order for each key, and the position that
// continues the query. The blocks need CompleteSource. It sorts keys.
func (x *Index) FindTags(
	ctx context.Context,
	keys []Key,
	since Position,
) (sources []block.ID, end Position, err error) {
	slices.SortFunc(keys, func(a, b Key) int { return a.compare(&b) })
	err = x.query(ctx, func() error {
		end = Position{x.table.openingID, x.table.nextOrdinal}
		if since.generation != end.generation {
			since.ordinal = 0
		}
		return x.table.visitKeys(keys, since.ordinal, func(e *entry) bool {
			sources = append(sources, e.source)
			return true
		})
	})
	return sources, end, err
}

// IndexLog returns the end of the index once Options.AppendKeys has seen all blocks that were durable at the call.
func (x *Index) IndexLog(ctx context.Context) (Position, error) {
	_, end, err := x.FindTags(ctx, nil, Position{})
	return end, err
}

// visitKeys visits the entries from firstOrdinal on that have one of keys, which are sorted.
func (t *table) visitKeys(keys []Key, firstOrdinal uint64, visit func(*entry) bool) error {
	if len(keys) == 0 {
		return nil
	}
	for _, file := range t.files {
		for i := 0; i < len(keys) && file.end > firstOrdinal; i++ {
			if err := file.visit(&entry{key: keys[i], ordinal: firstOrdinal}, &keys[i], visit); err != nil {
				return err
			}
		}
	}
	// One byte of a tag rules out most pending entries without a search.
	const filterIndex = len(block.MemberID{}) + 1
	var hasByte [256]bool
	for i := range keys {
		hasByte[keys[i][filterIndex]] = true
	}
	savedCount := t.getSavedCount()
	for ordinal := max(firstOrdinal, savedCount); ordinal < t.nextOrdinal; ordinal++ {
		if e := &t.pending[ordinal-savedCount]; hasByte[e.key[filterIndex]] {
			if _, isFound := slices.BinarySearchFunc(keys, e.key, func(a, b Key) int { return a.compare(&b) }); isFound {
				var found entry
				t.expand(&found, e)
				visit(&found)
			}
		}
	}
	return nil
}
