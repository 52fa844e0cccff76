package adversary

import (
	"bytes"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// Equivocation describes conflicting branches, signed evenly over Duration.
type Equivocation struct {
	Count int
	// Depth is the number of blocks of each branch; 0 means 1.
	Depth    int
	Duration time.Duration
	// Recipients[i % len(Recipients)] get branch i. If it is empty, branch i
	// goes only to Options.Peers[i % len(Options.Peers)].
	Recipients [][]block.MemberID
}

// Equivocate starts sending branches that extend the member's current head.
func (a *Adversary) Equivocate(attack Equivocation) {
	recipients := attack.Recipients
	if len(recipients) == 0 {
		recipients = slices.Collect(slices.Chunk(a.options.Peers, 1))
	}
	parent := a.getOwnHead()
	a.spreadSteps(attack.Count, attack.Duration, func(index int) {
		if links := a.listPrimaryLinks(recipients[index%len(recipients)]); len(links) > 0 {
			ranges, _ := a.options.Identity.SignBranch(Branch{Parent: parent, Index: index, BlockCount: max(attack.Depth, 1)})
			sendRanges(links, ranges)
		}
	})
}

// Forge starts sending count blocks, each to one peer in turn, evenly over
// duration. In equal parts they are: the next block of one of the peers with
// the adversary's signature; an own block altered after signing; and an own
// block whose previous block does not exist. None convicts the adversary.
func (a *Adversary) Forge(count int, duration time.Duration) {
	const kindCount = 3
	peers := a.options.Peers
	a.spreadSteps(count, duration, func(index int) {
		peerIndex := index / kindCount % len(peers)
		links := a.listPrimaryLinks(peers[peerIndex : peerIndex+1])
		if len(links) == 0 {
			return
		}
		branch := Branch{Parent: a.getOwnHead(), Index: index, BlockCount: 1, isForged: true}
		kind := index % kindCount
		switch kind {
		case 0:
			branch.Parent = a.options.GetHead(peers[(peerIndex+1)%len(peers)])
		case 2:
			// Sequences are two apart, so that no two ranges attest the same one.
			branch.Parent.Sequence, branch.Parent.Hash = progressExcess+2*uint64(index), block.Hash{1}
		}
		ranges, _ := a.options.Identity.SignBranch(branch)
		if bodies := ranges[0].Bodies; kind == 1 {
			bodies[bytes.Index(bodies, []byte(forgedPrefix))+len(forgedPrefix)] ^= 1
		}
		sendRanges(links, ranges)
	})
}

// PointToNothing sends every peer a validly signed next block with a pointer
// to a block that does not exist.
func (a *Adversary) PointToNothing() {
	missing := a.options.GetHead(a.options.Peers[0])
	missing.Sequence++
	ranges, _ := a.options.Identity.SignBranch(
		Branch{Parent: a.getOwnHead(), BlockCount: 1, Pointers: []block.Pointer{{ID: missing}}, isForged: true},
	)
	a.SendRanges(a.options.Peers, ranges)
}

// SendFullRanges starts extending the member's chain with rangeCount full valid ranges,
// sent to every peer evenly over duration. The member equivocates if it also
// creates blocks in the ordinary way, as it does with the method below.
func (a *Adversary) SendFullRanges(rangeCount int, duration time.Duration) {
	head := a.getOwnHead()
	a.spreadSteps(rangeCount, duration, func(int) {
		var ranges []block.Range
		ranges, head = a.options.Identity.SignBranch(Branch{Parent: head, BlockCount: a.options.Identity.MaxRangeBlocks})
		a.SendRanges(a.options.Peers, ranges)
	})
}

// SendNewestFirst extends the member's chain with blockCount valid blocks,
// sends their ranges to every peer in reverse order, and returns the new head.
func (a *Adversary) SendNewestFirst(blockCount int) block.ID {
	ranges, head := a.options.Identity.SignBranch(Branch{Parent: a.getOwnHead(), BlockCount: blockCount})
	slices.Reverse(ranges)
	a.SendRanges(a.options.Peers, ranges)
	return head
}

// SendRanges sends ranges, in order, on this node's primary links to recipients.
func (a *Adversary) SendRanges(recipients []block.MemberID, ranges []block.Range) {
	sendRanges(a.listPrimaryLinks(recipients), ranges)
}

func sendRanges(links []*link, ranges []block.Range) {
	for _, signed := range ranges {
		for _, wrapper := range links {
			wire.Send(wrapper.Link, &wire.Range{Range: signed})
		}
	}
}

// spreadSteps calls step with 0 to count-1 on the loop, evenly over duration.
func (a *Adversary) spreadSteps(count int, duration time.Duration, step func(index int)) {
	const tickInterval = time.Millisecond
	loop := a.options.Loop
	start, index := loop.Now(), 0
	var runDueSteps func()
	runDueSteps = func() {
		elapsed := loop.Now().Sub(start)
		for ; index < count && duration/time.Duration(count)*time.Duration(index) <= elapsed; index++ {
			step(index)
		}
		if index < count {
			loop.PostAfter(tickInterval, runDueSteps)
		}
	}
	loop.Post(runDueSteps)
}
