package ancestry

import "github.com/salvora/blocklace/block"

// entry is a range that waits. Its hashes may be sampled.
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
