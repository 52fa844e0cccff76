package decisions

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/roster"
)

// maxEncodedCount bounds each list of a decoded position or row.
const maxEncodedCount = 1 << 24

// standing maps each convicted or revoked member to its last good block, which has sequence 0 if there is none. That
// of a member which is only convicted has no hash either. A conviction never ends, but a revocation can lose its effect.
type standing map[block.MemberID]block.ID

// cachedStanding has the standing that follows from roster and proofs.
type cachedStanding struct {
	roster *roster.Roster
	proofs []*block.EquivocationProof
	barred standing
}

// getStanding returns the current standing, which the caller must not modify. It passes over the members only after a change.
func (s *Service) getStanding() standing {
	proofs, current := s.replica.Evidence(), s.replica.Roster()
	if cached := s.standing.Load(); cached != nil && cached.roster == current && slices.Equal(cached.proofs, proofs) {
		return cached.barred
	}
	barred := standing{}
	for _, proof := range proofs {
		barred[proof.Offender()] = block.ID{Creator: proof.Offender()}
	}
	for _, member := range current.Members() {
		if member.Revocation != nil {
			barred[member.ID] = *member.Revocation
		}
	}
	s.standing.Store(&cachedStanding{current, proofs, barred})
	return barred
}

func (s standing) isBarred(member block.MemberID) bool {
	_, isBarred := s[member]
	return isBarred
}

// listDifferences returns the members whose standing differs in other.
func (s standing) listDifferences(other standing) (members []block.MemberID) {
	for member, lastGood := range s {
		if other[member] != lastGood {
			members = append(members, member)
		}
	}
	for member := range other {
		if !s.isBarred(member) {
			members = append(members, member)
		}
	}
	return members
}

// Position is a set of blocks and sanctions that means the same on every node. It is immutable.
type Position struct {
	// heads has one head for the own member, each of the counterparties and each barred member. A head without a hash,
	// from a cursor of format 2, is on the main branch. A nil map stands for all blocks of the node.
	heads map[block.MemberID]block.ID
	// forks has further heads of barred members, as far as they matter to a decision, and the marks of withoutMember.
	forks    []block.ID
	standing standing
	// loss has the records whose decisions a stream at this position has not followed.
	loss loss
	// unpublished is the last own block with a tag, if a barred member's graph lacked it. Its creator is anyMember. A
	// stream follows the records up to it, but the position does not include their verdicts.
	unpublished block.ID
	// getEncoding, unless it is nil, spares the streams that share the position its encoding.
	getEncoding func() []byte
	// stepNumber, unless it is 0, orders the positions that one tracker has shared.
	stepNumber uint64
}

func newEmptyPosition() *Position {
	return &Position{heads: map[block.MemberID]block.ID{}, standing: standing{}}
}

func (p *Position) clone() *Position {
	cloned := p.withLoss(p.loss)
	cloned.heads, cloned.forks, cloned.standing = maps.Clone(p.heads), slices.Clone(p.forks), maps.Clone(p.standing)
	return cloned
}

func (p *Position) withLoss(lost loss) *Position {
	return &Position{heads: p.heads, forks: p.forks, standing: p.standing, loss: lost, unpublished: p.unpublished}
}

// addMissingHead extends a position that is under construction by head, unless it has one of that creator.
func (p *Position) addMissingHead(head block.ID) {
	if head.Sequence > 0 && p.heads[head.Creator].Sequence == 0 {
		p.heads[head.Creator] = head
	}
}

// getLastRecord returns the sequence of the last block of self whose record a stream at the position has passed.
func (p *Position) getLastRecord(self block.MemberID) uint64 {
	return max(p.heads[self].Sequence, p.unpublished.Sequence)
}

// follows reports whether a stream at the position has delivered the decision that the block of self at sequence keeps.
func (p *Position) follows(self block.MemberID, sequence uint64) bool {
	return sequence <= p.getLastRecord(self) && !p.loss.contains(sequence)
}

// isAncestor reports whether view holds both blocks, and ancestor is descendant or precedes it.
func isAncestor(view blockstore.View, ancestor, descendant block.ID) (bool, error) {
	if ancestor.Creator != descendant.Creator || ancestor.Sequence > descendant.Sequence {
		return false, nil
	}
	isFound, err := view.IsChainAncestor(ancestor, descendant)
	if errors.Is(err, blockstore.ErrNotFound) {
		return false, nil
	}
	return isFound, err
}

// includes reports whether a block that view holds is part of the position. Nodes differ in which
// branch of a forked chain is the main one, so a barred member's blocks are compared by hash.
func (p *Position) includes(view blockstore.View, id block.ID) (bool, error) {
	head := p.heads[id.Creator]
	if p.heads == nil {
		if p.standing.isBarred(id.Creator) || !view.HasForks(id.Creator) {
			return true, nil
		}
		head = view.Head(id.Creator)
	}
	if !p.standing.isBarred(id.Creator) && !view.HasForks(id.Creator) {
		return id.Sequence <= head.Sequence, nil
	}
	for _, fork := range p.forks {
		if isFound, err := isAncestor(view, id, fork); isFound || err != nil {
			return isFound, err
		}
	}
	if id.Sequence > head.Sequence {
		return false, nil
	}
	if isHeld, err := view.Contains(head); err != nil {
		return false, err
	} else if !isHeld {
		head = view.Head(id.Creator)
	}
	return isAncestor(view, id, head)
}

func (p *Position) listHeads() []block.ID {
	return slices.AppendSeq(slices.Clone(p.forks), maps.Values(p.heads))
}

// listBranches returns the heads of member, sorted.
func (p *Position) listBranches(member block.MemberID) []block.ID {
	heads := slices.DeleteFunc(p.listHeads(), func(head block.ID) bool { return head.Creator != member })
	slices.SortFunc(heads, block.ID.Compare)
	return heads
}

// covers reports whether everything that other stands for is part of p. view holds the blocks of other.
func (p *Position) covers(view blockstore.View, other *Position) (bool, error) {
	for member, lastGood := range other.standing {
		if p.standing[member] != lastGood {
			return false, nil
		}
	}
	for _, head := range other.listHeads() {
		if isIncluded, err := p.includes(view, head); !isIncluded || err != nil {
			return false, err
		}
	}
	return true, nil
}

// addFork extends a position that is under construction by the block id and its ancestors.
func (p *Position) addFork(view blockstore.View, id block.ID) error {
	if id == p.heads[id.Creator] || slices.Contains(p.forks, id) {
		return nil
	}
	isIncluded, err := isAncestor(view, id, p.heads[id.Creator])
	remaining := []block.ID{id}
	for i := 0; i < len(p.forks) && !isIncluded && err == nil; i++ {
		var isReplaced bool
		if isReplaced, err = isAncestor(view, p.forks[i], id); !isReplaced && err == nil {
			remaining = append(remaining, p.forks[i])
			isIncluded, err = isAncestor(view, id, p.forks[i])
		}
	}
	if !isIncluded && err == nil {
		p.forks = remaining
	}
	return err
}

// merge adds to p what other has beyond it, so that a stream never moves back when it changes nodes. The revocations
// are those of p: a watch starts only once its node has the documents of a sibling, and so all that were shown. So are
// the counterparties, since it has read all own records by then.
func (p *Position) merge(view blockstore.View, other *Position) (*Position, error) {
	if p.subsumes(other) {
		return p, nil
	}
	merged := p.clone()
	if other.unpublished.Sequence > merged.unpublished.Sequence {
		merged.unpublished = other.unpublished
	}
	for member, lastGood := range other.standing {
		if isConviction := (lastGood.Hash == block.Hash{}); isConviction && !merged.standing.isBarred(member) {
			merged.standing[member] = lastGood
		}
	}
	forks := slices.DeleteFunc(slices.Clone(other.forks), isOmission)
	for member, head := range other.heads {
		current, isFollowed := merged.heads[member]
		if head.Sequence > current.Sequence && (isFollowed || merged.standing.isBarred(member)) {
			merged.heads[member], head = head, current
		}
		if merged.standing.isBarred(member) && head.Hash != (block.Hash{}) {
			forks = append(forks, head)
		}
	}
	for _, fork := range forks {
		if err := merged.addFork(view, fork); err != nil {
			return nil, err
		}
	}
	return merged, nil
}

// subsumes is a sufficient condition for merge to add nothing.
func (p *Position) subsumes(other *Position) bool {
	// A barred member's branches must be compared by hash.
	for member := range p.standing {
		if head, isNamed := other.heads[member]; isNamed && head != p.heads[member] {
			return false
		}
	}
	if isEarlierStep := other.stepNumber != 0 && other.stepNumber <= p.stepNumber; !isEarlierStep {
		for member, head := range other.heads {
			if current, isFollowed := p.heads[member]; isFollowed && head.Sequence > current.Sequence {
				return false
			}
		}
	}
	return other.unpublished == p.unpublished && maps.Equal(other.standing, p.standing) &&
		slices.Equal(other.forks, p.forks)
}

// share prepares a position that no goroutine changes any more for the streams. It then encodes itself only once.
func (p *Position) share(previous *Position) {
	if p.stepNumber = 1; previous != nil {
		p.stepNumber += previous.stepNumber
	}
	unshared := *p
	p.getEncoding = sync.OnceValue(func() []byte { return unshared.appendEncoding(nil) })
}

func (p *Position) appendEncoding(dst []byte) []byte {
	if p.getEncoding != nil {
		return append(dst, p.getEncoding()...)
	}
	dst = appendIDs(dst, slices.SortedFunc(maps.Values(p.heads), block.ID.Compare))
	dst = appendIDs(dst, slices.SortedFunc(maps.Values(p.standing), block.ID.Compare))
	forks := p.forks
	if p.unpublished.Sequence > 0 {
		forks = append(slices.Clip(forks), p.unpublished)
	}
	return p.loss.appendEncoding(appendIDs(dst, forks))
}

func readPosition(reader *binenc.Reader) *Position {
	position := readBlocks(reader)
	position.loss = readLoss(reader)
	return position
}

// readBlocks reads a position up to its loss.
func readBlocks(reader *binenc.Reader) *Position {
	position := newEmptyPosition()
	for _, head := range readIDs(reader) {
		position.heads[head.Creator] = head
	}
	for _, lastGood := range readIDs(reader) {
		position.standing[lastGood.Creator] = lastGood
	}
	for _, fork := range readIDs(reader) {
		if fork.Creator == anyMember {
			position.unpublished = fork
		} else {
			position.forks = append(position.forks, fork)
		}
	}
	return position
}

func appendIDs(dst []byte, ids []block.ID) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ids)))
	for _, id := range ids {
		dst = id.AppendEncoding(dst)
	}
	return dst
}

func readSequence(reader *binenc.Reader) uint64 {
	return reader.ReadUvarint("sequence", 0, block.MaxSequence)
}

func readID(reader *binenc.Reader) (id block.ID) {
	reader.ReadInto("member", id.Creator[:])
	id.Sequence = readSequence(reader)
	reader.ReadInto("hash", id.Hash[:])
	return id
}

func readIDs(reader *binenc.Reader) (ids []block.ID) {
	for range reader.ReadCount("ID count", maxEncodedCount, len(block.Hash{})) {
		ids = append(ids, readID(reader))
	}
	return ids
}
