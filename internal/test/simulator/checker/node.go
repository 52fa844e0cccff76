package checker

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
)

// ErrUnreadable wraps the error of a View that cannot return a block that it lists.
var ErrUnreadable = errors.New("P2: an exposed block cannot be read")

// View is what a node shows its clients.
type View interface {
	Frontier() block.Frontier
	// ReadSignedRange returns the stored range that holds a block.
	ReadSignedRange(id block.ID) (block.Range, error)
}

// Node tracks the blocks that one node exposes.
type Node struct {
	// IsDiskCorrupt means that the node may hold blocks that Inspect could not read.
	IsDiskCorrupt bool
	// FormerDisks report the durable blocks of machines that ran on after their replacement, which Inspect never sees.
	FormerDisks []func(block.ID) bool

	checker  *Checker
	frontier block.Frontier
	// exposed has the blocks seen since the last Restart.
	exposed, everExposed blockSet
}

// blockSet is indexed by Block.index.
type blockSet []bool

func (s blockSet) contains(member *Block) bool { return member.index < len(s) && s[member.index] }

func (s *blockSet) add(member *Block) {
	*s = append(*s, make([]bool, max(member.index+1-len(*s), 0))...)
	(*s)[member.index] = true
}

// AddNode registers a node of an honest member.
func (c *Checker) AddNode(member block.MemberID) *Node {
	node := &Node{checker: c}
	c.organizations[member].nodes = append(c.organizations[member].nodes, node)
	return node
}

// Restart forgets what the node has exposed, so that Inspect reads all of it again.
func (n *Node) Restart() { n.frontier, n.exposed = nil, nil }

// Frontier returns the heads that the last successful Inspect saw.
func (n *Node) Frontier() block.Frontier { return n.frontier }

// IsExposing reports whether Inspect has seen a block since the last Restart.
func (n *Node) IsExposing(id block.ID) bool { return n.checker.isInSet(n.exposed, id) }

func (c *Checker) isInSet(set blockSet, id block.ID) bool {
	if id.Sequence == 0 {
		return id.Hash == c.networkID
	}
	found := c.blocksByID[id]
	return found != nil && set.contains(found)
}

// Inspect verifies the blocks that view has gained since the last call, and
// returns them. After ErrUnreadable it can be called again.
func (n *Node) Inspect(view View) ([]*Block, error) {
	frontier := view.Frontier()
	ranges, err := n.readNewRanges(view, frontier)
	if err != nil {
		return nil, err
	}
	var added []*Block
	for index := range ranges {
		blocks, err := n.checker.verifyRange(&ranges[index])
		if err != nil {
			return nil, fmt.Errorf("P2: exposed range after %v: %w", getParentID(&ranges[index]), err)
		}
		for _, exposed := range blocks {
			if !n.exposed.contains(exposed) {
				n.exposed.add(exposed)
				n.everExposed.add(exposed)
				added = append(added, exposed)
			}
		}
	}
	for _, exposed := range added {
		if err := errors.Join(n.checkPredecessors(exposed), n.checker.extendChain(exposed.ID)); err != nil {
			return nil, err
		}
	}
	for _, head := range n.listChangedHeads(frontier) {
		if !n.IsExposing(head) {
			return nil, fmt.Errorf("P2: head %v is not the hash of the stored block", head)
		}
	}
	n.frontier = frontier
	return added, nil
}

func (n *Node) listChangedHeads(frontier block.Frontier) (heads []block.ID) {
	for index, head := range frontier {
		if index >= len(n.frontier) || n.frontier[index] != head {
			heads = append(heads, head)
		}
	}
	return heads
}

// readNewRanges returns the ranges that are not yet inspected, each after its parent.
func (n *Node) readNewRanges(view View, frontier block.Frontier) (ranges []block.Range, err error) {
	for _, id := range n.listChangedHeads(frontier) {
		branchStart := len(ranges)
		for id.Sequence > 0 && !n.IsExposing(id) {
			signed, err := view.ReadSignedRange(id)
			if err != nil {
				return nil, fmt.Errorf("%w: %v: %w", ErrUnreadable, id, err)
			}
			if signed.First > id.Sequence {
				return nil, fmt.Errorf("P2: the range of %v starts at %d", id, signed.First)
			}
			ranges, id = append(ranges, signed), getParentID(&signed)
		}
		slices.Reverse(ranges[branchStart:])
	}
	return ranges, nil
}

func (n *Node) checkPredecessors(exposed *Block) error {
	creator := n.checker.organizations[exposed.ID.Creator]
	for index, predecessor := range exposed.Predecessors {
		if !n.IsExposing(predecessor) {
			return fmt.Errorf("P2: %v is exposed before its predecessor %v", exposed.ID, predecessor)
		}
		if index == 0 || !creator.isHonest || predecessor.Creator == exposed.ID.Creator {
			continue
		}
		holderCount := 0
		for _, holder := range creator.nodes {
			if holder.IsDiskCorrupt || n.checker.isInSet(holder.everExposed, predecessor) ||
				slices.ContainsFunc(holder.FormerDisks, func(holds func(block.ID) bool) bool { return holds(predecessor) }) {
				holderCount++
			}
		}
		// Peers stand in for the second node of a reference, but never of a tip.
		if slices.Contains(exposed.references, predecessor) && holderCount == 1 &&
			n.checker.isAtMostPeers(predecessor, creator) {
			continue
		}
		if holderCount < 2 {
			return fmt.Errorf(
				"P1: %v points to %v, which is durable on %d of its creator's nodes and has no other second holder",
				exposed.ID,
				predecessor,
				holderCount,
			)
		}
	}
	return nil
}

// AddPeerSet registers the peers in good standing that a node of member has.
func (c *Checker) AddPeerSet(member block.MemberID, peers []block.MemberID) {
	own := c.organizations[member]
	if !slices.ContainsFunc(own.peerSets, func(known []block.MemberID) bool { return slices.Equal(known, peers) }) {
		own.peerSets = append(own.peerSets, slices.Clone(peers))
	}
}

// isAtMostPeers reports whether, in a peer set of referrer, most peers and two besides its creator have exposed target.
func (c *Checker) isAtMostPeers(target block.ID, referrer *organization) bool {
	hasExposed := func(holder *Node) bool { return c.isInSet(holder.everExposed, target) }
	return slices.ContainsFunc(referrer.peerSets, func(peers []block.MemberID) bool {
		var holderCount, otherHolderCount int
		for _, peer := range peers {
			if slices.ContainsFunc(c.organizations[peer].nodes, hasExposed) {
				holderCount++
				if peer != target.Creator {
					otherHolderCount++
				}
			}
		}
		return 2*holderCount > len(peers) && otherHolderCount >= 2
	})
}
