package pack

import (
	"hash/maphash"

	"github.com/salvora/blocklace/block"
)

// HashIndex finds the range that holds a block, among untrusted ranges that do not overlap. It has a key for each hash
// that a range keeps, so with sampled ranges its memory is in proportion to their encoding.
type HashIndex[Value any] struct {
	// The keys of indexes are seeded, so that nobody can make two blocks collide.
	seed    maphash.Seed
	indexes map[uint64]int
	ranges  []rangeWithValue[Value]
	// hasSampledRange spares the lookups of other creators' blocks all hashing.
	hasSampledRange map[block.MemberID]bool
}

type rangeWithValue[Value any] struct {
	*block.HashedRange
	value Value
}

// NewHashIndex returns an empty index.
func NewHashIndex[Value any]() *HashIndex[Value] {
	return &HashIndex[Value]{
		seed: maphash.MakeSeed(), indexes: map[uint64]int{}, hasSampledRange: map[block.MemberID]bool{},
	}
}

// Add makes the lookups of the blocks of hashed return value.
func (x *HashIndex[Value]) Add(hashed *block.HashedRange, value Value) {
	for id := range hashed.KeptIDs() {
		x.indexes[maphash.Comparable(x.seed, id)] = len(x.ranges)
	}
	x.ranges = append(x.ranges, rangeWithValue[Value]{hashed, value})
	if hashed.IsSampled() {
		x.hasSampledRange[hashed.Creator] = true
	}
}

// Find returns the value of the range that holds a block.
func (x *HashIndex[Value]) Find(id block.ID) (value Value, isFound bool) {
	if value, isFound = x.FindKept(id); isFound {
		return value, true
	}
	return x.FindOmitted(id)
}

// FindKept is Find for the blocks whose hashes the ranges keep. It computes no hash.
func (x *HashIndex[Value]) FindKept(id block.ID) (value Value, isFound bool) {
	if found := x.findRange(id); found != nil {
		return found.value, true
	}
	return value, false
}

// FindOmitted is Find for the other blocks. A successor's hash covers id, so a range that holds the successor and
// starts early enough holds id too.
func (x *HashIndex[Value]) FindOmitted(id block.ID) (value Value, isFound bool) {
	if !x.hasSampledRange[id.Creator] {
		return value, false
	}
	for successor := range id.DeriveMinimalSuccessors() {
		if found := x.findRange(successor); found != nil && found.First <= id.Sequence {
			return found.value, true
		}
	}
	return value, false
}

func (x *HashIndex[Value]) findRange(id block.ID) *rangeWithValue[Value] {
	index, isFound := x.indexes[maphash.Comparable(x.seed, id)]
	if !isFound || !containsBlock(x.ranges[index].HashedRange, id) {
		return nil
	}
	return &x.ranges[index]
}

// Overlaps reports whether the index has a block of hashed. The first block that two ranges share is the first of one
// of them.
func (x *HashIndex[Value]) Overlaps(hashed *block.HashedRange) bool {
	for id := range hashed.ExpandHashes().KeptIDs() {
		if x.findRange(id) != nil {
			return true
		}
	}
	_, isFound := x.FindOmitted(getBlockID(hashed, hashed.First))
	return isFound
}

func containsBlock(hashed *block.HashedRange, id block.ID) bool {
	return id.Sequence >= hashed.First && id.Sequence <= hashed.Last() && getBlockID(hashed, id.Sequence) == id
}

// getBlockID returns the ID of one of the blocks of hashed.
func getBlockID(hashed *block.HashedRange, sequence uint64) block.ID {
	hash, _ := hashed.HashAt(sequence)
	return block.ID{Creator: hashed.Creator, Sequence: sequence, Hash: hash}
}
