package archive

import (
	"math"
	"slices"
	"sort"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// MainBranch is the number of the branch that the archive has held first. A node's own numbers can differ.
const MainBranch = 0

// BranchKey names a branch of the archive.
type BranchKey struct {
	Creator block.MemberID
	Number  uint32
}

// KeyChange is a credential and the sequence of the block that carries it.
type KeyChange struct {
	Sequence   uint64
	Credential block.Credential
}

// Edge is a pointer to a creator that had forks when the pointer was archived.
type Edge struct {
	SourceSequence uint64
	Target         BranchKey
	TargetSequence uint64
}

// Branch is a run of consecutive blocks. A fork branch starts beside a block of its parent.
type Branch struct {
	Parent uint32
	First  uint64
	// FirstSerial is the segment that holds the block at First.
	FirstSerial uint32
	Head        block.ID
	KeyChanges  []KeyChange
	// Edges are sorted by source.
	Edges []Edge
}

// forkSpan bounds the sequences of a creator's fork blocks in one segment.
type forkSpan struct {
	serial      uint32
	first, last uint64
}

// Chain is one creator's branches, by number.
type Chain struct {
	Creator   block.MemberID
	Branches  []Branch
	forkSpans []forkSpan
}

// State describes the blocks of the segments up to Serial. Only a Builder modifies it.
type State struct {
	Serial uint32
	// Chains are sorted by creator.
	Chains []*Chain
	// chainsPart is the stored encoding of Chains without their main heads.
	chainsPart Reference
}

func (s *State) searchChain(creator block.MemberID) (index int, isFound bool) {
	return slices.BinarySearchFunc(
		s.Chains,
		creator,
		func(c *Chain, id block.MemberID) int { return c.Creator.Compare(id) },
	)
}

// FindChain returns nil for a creator without blocks.
func (s *State) FindChain(creator block.MemberID) *Chain {
	if index, isFound := s.searchChain(creator); isFound {
		return s.Chains[index]
	}
	return nil
}

// ListHeads returns the heads of all branches.
func (s *State) ListHeads() block.Frontier {
	var heads []block.ID
	for _, chain := range s.Chains {
		for i := range chain.Branches {
			heads = append(heads, chain.Branches[i].Head)
		}
	}
	return block.NewFrontier(heads)
}

// CountBlocks returns the number of blocks on all branches.
func (s *State) CountBlocks() (count uint64) {
	for _, chain := range s.Chains {
		for i := range chain.Branches {
			count += chain.Branches[i].Head.Sequence + 1 - chain.Branches[i].First
		}
	}
	return count
}

func (s *State) listMainHeads() (heads []block.ID) {
	for _, chain := range s.Chains {
		heads = append(heads, chain.Branches[MainBranch].Head)
	}
	return heads
}

func (s *State) clone() *State {
	cloned := &State{Serial: s.Serial, chainsPart: s.chainsPart}
	for _, chain := range s.Chains {
		copied := &Chain{chain.Creator, slices.Clone(chain.Branches), slices.Clone(chain.forkSpans)}
		for i := range copied.Branches {
			b := &copied.Branches[i]
			b.KeyChanges, b.Edges = slices.Clip(b.KeyChanges), slices.Clip(b.Edges)
		}
		cloned.Chains = append(cloned.Chains, copied)
	}
	return cloned
}

// hasSameBlocks ignores the edges, which depend on how the blocks were grouped.
func (s *State) hasSameBlocks(other *State) bool {
	return slices.EqualFunc(s.Chains, other.Chains, func(a, b *Chain) bool {
		return slices.Equal(a.forkSpans, b.forkSpans) && slices.EqualFunc(a.Branches, b.Branches, func(a, b Branch) bool {
			return a.Parent == b.Parent && a.First == b.First && a.FirstSerial == b.FirstSerial && a.Head == b.Head &&
				slices.Equal(a.KeyChanges, b.KeyChanges)
		})
	})
}

// FindCredential returns the credential in effect at a block.
func (c *Chain) FindCredential(branch uint32, sequence uint64) (_ block.Credential, isFound bool) {
	for {
		b := &c.Branches[branch]
		if count := countWhile(b.KeyChanges, func(k *KeyChange) bool { return k.Sequence <= sequence }); count > 0 {
			return b.KeyChanges[count-1].Credential, true
		}
		if branch == MainBranch {
			return block.Credential{}, false
		}
		branch, sequence = b.Parent, b.First-1
	}
}

// FindForkSerial returns the first segment from low on that holds fork blocks of the chain.
func (c *Chain) FindForkSerial(low uint32) (serial uint32, isFound bool) {
	if index := countWhile(c.forkSpans, func(span *forkSpan) bool { return span.serial < low }); index < len(c.forkSpans) {
		return c.forkSpans[index].serial, true
	}
	return 0, false
}

// Code encodes or decodes the whole state, for a node's local copy.
func (s *State) Code(c *binenc.Codec) {
	binenc.CodeNumber(c, &s.Serial, MaxSerial, "serial")
	s.chainsPart.Code(c)
	s.codeChains(c)
	for _, chain := range s.Chains {
		if len(chain.Branches) > 0 {
			codeHead(c, &chain.Branches[MainBranch].Head)
		}
	}
}

// codeChains omits the main heads, which change with every segment.
func (s *State) codeChains(c *binenc.Codec) {
	codeList(c, &s.Chains, func(chain **Chain) {
		if c.IsDecoding {
			*chain = &Chain{}
		}
		codeChain(c, *chain)
	})
}

func codeChain(c *binenc.Codec, chain *Chain) {
	c.CodeArray(chain.Creator[:])
	number := uint32(0)
	codeList(c, &chain.Branches, func(b *Branch) {
		if c.IsDecoding {
			b.Head.Creator = chain.Creator
		}
		binenc.CodeNumber(c, &b.Parent, max(number, 1)-1, "parent branch")
		c.CodeInteger(&b.First)
		binenc.CodeNumber(c, &b.FirstSerial, MaxSerial, "serial")
		if number != MainBranch {
			codeHead(c, &b.Head)
		}
		codeList(c, &b.KeyChanges, func(change *KeyChange) {
			c.CodeInteger(&change.Sequence)
			binenc.CodeNested(c, &change.Credential, (*block.Credential).AppendEncoding, block.DecodeCredential)
		})
		codeList(c, &b.Edges, func(edge *Edge) {
			c.CodeInteger(&edge.SourceSequence)
			edge.Target.code(c)
			c.CodeInteger(&edge.TargetSequence)
		})
		number++
	})
	if c.IsDecoding && number == 0 {
		c.Input.Failf("creator %s has no branch", chain.Creator)
	}
	codeList(c, &chain.forkSpans, func(span *forkSpan) {
		binenc.CodeNumber(c, &span.serial, MaxSerial, "serial")
		c.CodeInteger(&span.first)
		c.CodeInteger(&span.last)
	})
}

func (k *BranchKey) code(c *binenc.Codec) {
	c.CodeArray(k.Creator[:])
	binenc.CodeNumber(c, &k.Number, math.MaxUint32, "branch")
}

func (k BranchKey) compare(other BranchKey) int {
	if order := k.Creator.Compare(other.Creator); order != 0 {
		return order
	}
	return int(k.Number) - int(other.Number)
}

// codeHead omits the creator.
func codeHead(c *binenc.Codec, head *block.ID) {
	c.CodeInteger(&head.Sequence)
	c.CodeArray(head.Hash[:])
}

func codeList[T any](c *binenc.Codec, list *[]T, codeElement func(*T)) {
	binenc.CodeList(c, list, math.MaxInt32, codeElement)
}

// countWhile returns the length of the prefix of list that satisfies a monotonic predicate.
func countWhile[T any](list []T, isInPrefix func(*T) bool) int {
	return sort.Search(len(list), func(i int) bool { return !isInPrefix(&list[i]) })
}
