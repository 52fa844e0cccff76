package ancestry

import (
	"hash/maphash"

	"github.com/salvora/blocklace/block"
)

// entry is a range that waits.
type entry struct {
	*block.HashedRange
	// isSigned means that the creator's signature is verified, so that it can be made to pay.
	// isHeadKeyTried is set once the signature has been checked under the key of the creator's stored head.
	isSigned, isHeadKeyTried bool
	// parentKey is the key in effect at the parent block. If it is nil, the search with keySearchNumber has found none.
	parentKey       *block.PublicKey
	keySearchNumber int
	// exemptSequence is the last block that a quorum of peers is known to hold, or 0.
	exemptSequence uint64
	// absentSequence is the first block that the store is known to have lacked, or 0. Its creator's main branch
	// then ended at checkedHeadSequence.
	absentSequence, checkedHeadSequence uint64
	// dependencies are the parent and the pointers' targets that are not known to be stored, once areListed is set.
	dependencies []dependency
	areListed    bool
	pointerCount int
	isStored     bool
	search       searchState
}

// dependency is a direct predecessor of the block at sequence.
type dependency struct {
	sequence uint64
	id       block.ID
}

// entryIndex finds the entry of a block. Its keys are short, since a block can be one byte on the link.
// They are seeded, so that nobody can make two blocks collide.
type entryIndex struct {
	seed    maphash.Seed
	entries map[uint64]*entry
}

func newEntryIndex() entryIndex { return entryIndex{maphash.MakeSeed(), map[uint64]*entry{}} }

func (x entryIndex) add(added *entry) {
	for _, hash := range added.Hashes {
		x.entries[maphash.Comparable(x.seed, hash)] = added
	}
}

func (x entryIndex) find(id block.ID) *entry {
	found := x.entries[maphash.Comparable(x.seed, id.Hash)]
	if found == nil || found.Creator != id.Creator {
		return nil
	}
	if hash, _ := found.HashAt(id.Sequence); hash != id.Hash {
		return nil
	}
	return found
}
