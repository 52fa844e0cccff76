package adversary

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/salvora/blocklace/block"
)

// forgedPrefix starts the commitment of every block that no node may expose.
const forgedPrefix = "forged block"

// maxRangeWords limits the commitments and tags of a range. It leaves room
// for the credential and the pointers within MaxRangeBytes.
const maxRangeWords = 1024

// IsForged reports whether a header was made by Forge or PointToNothing. A
// node that exposes one has skipped a signature or predecessor check.
func IsForged(header *block.Header) bool {
	return bytes.HasPrefix(header.Commitment[:], []byte(forgedPrefix))
}

// Branch describes a run of blocks without records behind their commitments.
type Branch struct {
	// Parent is the block that the branch extends.
	Parent block.ID
	// Index distinguishes branches with the same Parent.
	Index      int
	BlockCount int
	// Pointers and Tags go into the last block.
	Pointers []block.Pointer
	Tags     []block.Tag
	// TagCount is the number of further tags of each block.
	TagCount int
	// HasCredential puts the signer's credential into the first block, as in a key rotation.
	HasCredential bool

	isForged bool
}

// SignBranch returns the signed ranges of a branch, oldest first, and its head.
// It panics if the signer fails.
func (i Identity) SignBranch(branch Branch) (ranges []block.Range, head block.ID) {
	maxBlockCount := min(i.MaxRangeBlocks, maxRangeWords/(1+branch.TagCount))
	head = branch.Parent
	for remaining := branch.BlockCount; remaining > 0; {
		signed := block.Range{Creator: head.Creator, First: head.Sequence + 1, PreviousHash: head.Hash}
		for ; remaining > 0 && signed.Count < maxBlockCount; remaining-- {
			header := block.Header{Creator: head.Creator, Sequence: head.Sequence + 1, PreviousHash: head.Hash}
			binary.BigEndian.PutUint64(header.Commitment[len(forgedPrefix):], uint64(branch.Index)+1)
			header.Tags = make([]block.Tag, branch.TagCount)
			if branch.isForged {
				copy(header.Commitment[:], forgedPrefix)
			}
			if header.Sequence == 1 || branch.HasCredential && head == branch.Parent {
				header.Credential = &i.Credential
			}
			if remaining == 1 {
				header.Pointers, header.Tags = branch.Pointers, append(header.Tags, branch.Tags...)
			}
			signed.Bodies = header.AppendBody(signed.Bodies)
			signed.Count++
			head = header.ID()
		}
		var err error
		if signed.Signature, err = block.SignBlock(i.Signer, i.NetworkID, head); err != nil {
			panic(fmt.Errorf("sign block %v: %w", head, err))
		}
		ranges = append(ranges, signed)
	}
	return ranges, head
}
