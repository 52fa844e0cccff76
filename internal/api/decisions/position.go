package decisions

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// maxMembers bounds a decoded position.
const maxMembers = 1 << 16

// standing maps each convicted or revoked member to its last good block, which has sequence 0 if there is none.
type standing map[block.MemberID]block.ID

func readStanding(replica Replica) standing {
	barred := standing{}
	for _, proof := range replica.Evidence() {
		barred[proof.Offender()] = block.ID{Creator: proof.Offender()}
	}
	for _, member := range replica.Roster().Members() {
		if member.Revocation != nil {
			barred[member.ID] = *member.Revocation
		}
	}
	return barred
}

func (s standing) isBarred(member block.MemberID) bool {
	_, isBarred := s[member]
	return isBarred
}

// Position is a set of blocks and sanctions that means the same on every node. It is immutable.
type Position struct {
	// heads has the last sequence of each main branch. A nil map stands for all blocks of the node.
	heads map[block.MemberID]uint64
	// ownHash is the hash of the own head, which tells whether a restore has replaced that block.
	ownHash  block.Hash
	standing standing
}

// includes reports whether the block of an answer is part of the position. Nodes differ in which
// branch is the main one, so all other branches join a position with their member's conviction.
func (p *Position) includes(found *foundAnswer) bool {
	if !found.isOnMainBranch {
		return p.standing.isBarred(found.Block.Creator)
	}
	return p.heads == nil || found.Block.Sequence <= p.heads[found.Block.Creator]
}

// hasBlocksOf reports whether p has reached the heads of other. Barred members are exempt, because
// their blocks need not reach every node.
func (p *Position) hasBlocksOf(other *Position) bool {
	for member, sequence := range other.heads {
		if p.heads[member] < sequence && !p.standing.isBarred(member) && !other.standing.isBarred(member) {
			return false
		}
	}
	return true
}

// covers reports whether everything that other stands for is part of p.
func (p *Position) covers(other *Position) bool {
	for member, lastGood := range other.standing {
		if known, isBarred := p.standing[member]; !isBarred || known != lastGood {
			return false
		}
	}
	for member, sequence := range other.heads {
		if p.heads[member] < sequence {
			return false
		}
	}
	return true
}

// merge adds to p what other has beyond it, so that a stream never moves back when it changes nodes.
func (p *Position) merge(other *Position) *Position {
	if p.covers(other) {
		return p
	}
	merged := &Position{maps.Clone(p.heads), p.ownHash, maps.Clone(p.standing)}
	for member, sequence := range other.heads {
		merged.heads[member] = max(merged.heads[member], sequence)
	}
	for member, lastGood := range other.standing {
		if merged.standing[member].Sequence == 0 {
			merged.standing[member] = lastGood
		}
	}
	return merged
}

func (p *Position) appendEncoding(dst []byte) []byte {
	dst = binary.AppendUvarint(append(dst, p.ownHash[:]...), uint64(len(p.heads)))
	for _, member := range slices.SortedFunc(maps.Keys(p.heads), block.MemberID.Compare) {
		dst = binary.AppendUvarint(append(dst, member[:]...), p.heads[member])
	}
	dst = binary.AppendUvarint(dst, uint64(len(p.standing)))
	for _, lastGood := range slices.SortedFunc(maps.Values(p.standing), block.ID.Compare) {
		dst = lastGood.AppendEncoding(dst)
	}
	return dst
}

func newEmptyPosition() *Position {
	return &Position{heads: map[block.MemberID]uint64{}, standing: standing{}}
}

func readPosition(reader *binenc.Reader) *Position {
	position := newEmptyPosition()
	readHead := func() (id block.ID) {
		reader.ReadInto("member", id.Creator[:])
		id.Sequence = reader.ReadUvarint("sequence", 0, block.MaxSequence)
		return id
	}
	reader.ReadInto("own hash", position.ownHash[:])
	for range reader.ReadCount("head count", maxMembers, len(block.MemberID{})) {
		head := readHead()
		position.heads[head.Creator] = head.Sequence
	}
	for range reader.ReadCount("barred member count", maxMembers, len(block.MemberID{})) {
		lastGood := readHead()
		reader.ReadInto("hash", lastGood.Hash[:])
		position.standing[lastGood.Creator] = lastGood
	}
	return position
}
