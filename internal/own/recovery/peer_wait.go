package recovery

import (
	"slices"
	"strconv"
	"strings"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/roster"
)

// getReportWait says why other nodes may hold a later own block than storeSequence.
func (c *Confirmer) getReportWait(storeSequence uint64) Wait {
	peerWait := c.getPeerWait(storeSequence)
	nodeIndex, sequence := c.findSiblingAhead(storeSequence)
	// No override applies to a block that the chain lacks: it exists, so the next one would fork the chain.
	if nodeIndex != cluster.NoNode && (peerWait.Reason != NoWait || sequence > c.options.Chain.Head().Sequence) {
		return newWait(AwaitsSiblingBlocks, sequence, nodeIndex)
	}
	return peerWait
}

// findSiblingAhead returns the sibling that stores the last own block beyond storeSequence, and that block's sequence.
// It returns cluster.NoNode if neither does. Unlike a peer's report, a stored block has a verified signature.
func (c *Confirmer) findSiblingAhead(storeSequence uint64) (aheadIndex int, sequence uint64) {
	aheadIndex, sequence = cluster.NoNode, storeSequence
	for _, nodeIndex := range c.options.Node.SiblingIndexes() {
		if stored := c.reports.getSiblingQuery(nodeIndex).StoreSequence; stored > sequence && !c.IsBarred() {
			aheadIndex, sequence = nodeIndex, stored
		}
	}
	return aheadIndex, sequence
}

// getPeerWait is the part of getReportWait that concerns the peers' reports.
func (c *Confirmer) getPeerWait(storeSequence uint64) Wait {
	isRestoring, isOverridden, graph := c.state == Restoring, c.overrides.skipsPeers, c.options.Graph
	peers := c.reports.classifyPeers(storeSequence, isRestoring)
	isEmpty := storeSequence == 0 && c.options.Chain.Head().Sequence == 0
	switch {
	case isOverridden && c.IsBarred():
		return Wait{} // No peer reports, and nothing is signed before resumeRestore.
	case isRestoring && len(peers.holders) > 0:
		return newWait(AwaitsReportedBlocks, c.listNames(peers.holders))
	case isRestoring && len(peers.missing) > 0:
		// No general override applies: one silent peer with a later block is enough for a conviction.
		return newWait(AwaitsAllPeers, c.listNames(peers.missing))
	case isRestoring && len(peers.incomplete) > 0 && !isOverridden && !c.overrides.skipsSibling:
		return newWait(AwaitsThirdNodes, c.listNames(peers.incomplete))
	case isEmpty && len(peers.holders) > 0:
		// The first block proves a restore, but can follow a long history of other members.
		return newWait(AwaitsReportedChain, c.listNames(peers.holders))
	case isOverridden && (!isRestoring || peers.count == 0):
		return Wait{}
	case !graph.IsOwnChainRecovered():
		return newWait(AwaitsGraph)
	case len(peers.ahead) > 0:
		return newWait(AwaitsFetch, c.listNames(peers.ahead))
	case 2*len(peers.missing) > peers.count && len(peers.holders) > 0:
		return newWait(AwaitsReportedBlocks, c.listNames(peers.holders))
	case 2*len(peers.missing) > peers.count:
		return newWait(AwaitsHalfOfPeers, peers.count, c.listNames(peers.missing))
	case isEmpty && len(peers.missing) > 0 && peers.isEarly:
		return newWait(AwaitsEarlyPeers, c.listNames(peers.missing))
	case len(graph.ListPeers()) == 0 && c.mayHaveUnknownPeers():
		return newWait(AwaitsAnyPeer)
	case isRestoring && c.reports.countTicksSinceComplete() < uint64(c.options.UnknownPeerWait/cluster.TickInterval):
		return newWait(AwaitsUnknownPeers)
	default:
		return Wait{}
	}
}

// mayHaveUnknownPeers reports whether a node without peers must assume that
// other members hold own blocks: a backup lacks the members admitted after it,
// and the configuration can have lost the peers that the chain was published to.
func (c *Confirmer) mayHaveUnknownPeers() bool {
	graph := c.options.Graph
	isPossiblePeer := func(member *roster.Member) bool {
		return member.ID != c.options.Self.Member && !graph.IsBarred(member.ID)
	}
	return c.state == Restoring ||
		c.options.Chain.Head().Sequence > 0 && slices.ContainsFunc(graph.Roster().Members(), isPossiblePeer)
}

func (c *Confirmer) listNames(ids []block.MemberID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = id.String()
		if member, isKnown := c.options.Graph.Roster().Member(id); isKnown {
			names[i] = member.Name
		}
		names[i] = strconv.Quote(names[i])
	}
	return strings.Join(names, ", ")
}
