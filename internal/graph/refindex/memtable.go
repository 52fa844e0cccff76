package refindex

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/salvora/blocklace/block"
)

const memtableBucketCount = 64 << 10

// memtable holds the entries with consecutive ordinals that no file has yet, in a hash table.
type memtable struct {
	firstOrdinal uint64
	entries      []memtableEntry
	// forkHashes has the source hashes of the few entries that have one, by index.
	forkHashes map[int32]block.Hash
	// buckets has, for each hash, the index of the latest entry plus one.
	buckets [memtableBucketCount]int32
	seed    uint64
	// matches is a buffer of visitKeys, and sorted of the memtableSorter.
	matches []int32
	sorted  []sortKey
}

type memtableEntry struct {
	key      Key
	creator  block.MemberID
	sequence uint64
	// previous is the value that the entry has replaced in its bucket.
	previous int32
}

func newMemtable(firstOrdinal uint64) *memtable {
	return &memtable{firstOrdinal: firstOrdinal, forkHashes: map[int32]block.Hash{}, seed: rand.Uint64()}
}

func (m *memtable) reset(firstOrdinal uint64) {
	m.firstOrdinal, m.entries = firstOrdinal, m.entries[:0]
	clear(m.forkHashes)
	clear(m.buckets[:])
}

func (m *memtable) getEnd() uint64 { return m.firstOrdinal + uint64(len(m.entries)) }

func (m *memtable) getBucket(key *Key) *int32 {
	return &m.buckets[key.hash(m.seed)%memtableBucketCount]
}

func (m *memtable) add(key Key, source block.ID) {
	if source.Hash != (block.Hash{}) {
		m.forkHashes[int32(len(m.entries))] = source.Hash
	}
	bucket := m.getBucket(&key)
	m.entries = append(m.entries, memtableEntry{key, source.Creator, source.Sequence, *bucket})
	*bucket = int32(len(m.entries))
}

// expand returns dst, which it sets to the entry at index.
func (m *memtable) expand(dst *entry, index int32) *entry {
	return m.expandCopy(dst, &m.entries[index], index)
}

func (m *memtable) expandCopy(dst *entry, stored *memtableEntry, index int32) *entry {
	dst.key, dst.ordinal = stored.key, m.firstOrdinal+uint64(index)
	dst.source = block.ID{Creator: stored.creator, Sequence: stored.sequence}
	if len(m.forkHashes) > 0 {
		dst.source.Hash = m.forkHashes[index]
	}
	return dst
}

// visit visits the entries with keys from low to high, until visit returns false, which it then returns too.
func (m *memtable) visit(low, high *Key, visit func(*entry) bool) bool {
	var found entry
	for index := range m.entries {
		key := &m.entries[index].key
		if key.compare(low) >= 0 && key.compare(high) <= 0 && !visit(m.expand(&found, int32(index))) {
			return false
		}
	}
	return true
}

// visitKeys is that of a sortedFile.
func (m *memtable) visitKeys(keys []Key, firstOrdinal uint64, visit func(*entry) bool) {
	var found entry
	for i := range keys {
		if i > 0 && keys[i] == keys[i-1] {
			continue
		}
		m.matches = m.matches[:0]
		for index := *m.getBucket(&keys[i]) - 1; index >= 0 && m.firstOrdinal+uint64(index) >= firstOrdinal; {
			if m.entries[index].key == keys[i] {
				m.matches = append(m.matches, index)
			}
			index = m.entries[index].previous - 1
		}
		for _, index := range slices.Backward(m.matches) {
			if !visit(m.expand(&found, index)) {
				break
			}
		}
	}
}

type sortKey struct {
	high, low uint64
	index     int32
}

// sortBucketBits are the leading bits of a key, which are those of a creator.
const sortBucketBits = 11

// gatheredEntryCount entries are copied in one loop, whose cache misses overlap.
const gatheredEntryCount = 64

// memtableSorter is the entrySource of a memtable that takes no further entry. It sorts one bucket of a counting pass
// at a time, so that no step takes long.
type memtableSorter struct {
	*memtable
	bucketEnds           [1 << sortBucketBits]int32
	nextIndex, sortedEnd int32
	// gathered is the unread part of buffer, which has copies of the entries from nextIndex on.
	gathered []memtableEntry
	buffer   [gatheredEntryCount]memtableEntry
	current  entry
}

func (m *memtable) newSorter() *memtableSorter {
	s := &memtableSorter{memtable: m}
	for index := range m.entries {
		s.bucketEnds[m.entries[index].key.getWord(0)>>(64-sortBucketBits)]++
	}
	total := int32(0)
	for bucket, count := range s.bucketEnds {
		s.bucketEnds[bucket], total = total, total+count
	}
	m.sorted = slices.Grow(m.sorted[:0], len(m.entries))[:len(m.entries)]
	for index := range m.entries {
		key := &m.entries[index].key
		end := &s.bucketEnds[key.getWord(0)>>(64-sortBucketBits)]
		m.sorted[*end] = sortKey{key.getWord(0), key.getWord(wordBytes), int32(index)}
		*end++
	}
	return s
}

func (s *memtableSorter) readNext() (*entry, error) {
	if int(s.nextIndex) == len(s.sorted) {
		return nil, nil //nolint:nilnil // The entries have ended.
	}
	if s.nextIndex == s.sortedEnd {
		s.sortedEnd = s.bucketEnds[s.sorted[s.nextIndex].high>>(64-sortBucketBits)]
		slices.SortFunc(s.sorted[s.nextIndex:s.sortedEnd], func(a, b sortKey) int {
			switch {
			case a.high != b.high:
				return cmp.Compare(a.high, b.high)
			case a.low != b.low:
				return cmp.Compare(a.low, b.low)
			}
			return cmp.Compare(a.index, b.index)
		})
	}
	if len(s.gathered) == 0 {
		s.gathered = s.buffer[:min(s.sortedEnd-s.nextIndex, gatheredEntryCount)]
		for i, key := range s.sorted[s.nextIndex:][:len(s.gathered)] {
			s.gathered[i] = s.entries[key.index]
		}
	}
	s.expandCopy(&s.current, &s.gathered[0], s.sorted[s.nextIndex].index)
	s.nextIndex, s.gathered = s.nextIndex+1, s.gathered[1:]
	return &s.current, nil
}
