package quorum

import (
	"slices"

	"github.com/salvora/blocklace/internal/link/network"
)

// A starting node that has a link to only one sibling takes the third node's frontier through that sibling:
//
//  1. It sets NeedsThird in a FrontierQuery, once the third node has let it start Raft. No earlier process of its node
//     index can then expose a block together with the third node.
//  2. The sibling asks the third node for a frontier, and fetches it as usual.
//  3. Once it holds that frontier durably, its answers on that link have HoldsThird, and so stand for both siblings.
//
// The sibling's own recovery would not do: it can precede a block that only the third node and this node's
// rolled-back disk hold. See journal/bugs/466-cut-between-starting-nodes.md.

// updateRelayedTargets is the starting node's part.
func (t *Tracker) updateRelayedTargets() {
	for _, target := range t.recovery.relayedTargets {
		target.isAbandoned = t.IsRecovered()
		if !target.isAbandoned && (target.askedLink != nil || t.isOnlyCountedSibling(target.nodeIndex)) {
			t.updateTarget(target)
		}
	}
}

// isOnlyCountedSibling is false for both siblings until the node has started Raft.
func (t *Tracker) isOnlyCountedSibling(nodeIndex int) bool {
	counted := slices.DeleteFunc(slices.Clone(t.links.siblings), func(open *Link) bool { return !t.links.isCounted(open) })
	return len(counted) == 1 && counted[0].nodeIndex == nodeIndex
}

// updateThirdTargets is the part of the sibling in the middle.
func (t *Tracker) updateThirdTargets() {
	const nodeIndexSum = network.NodeCount * (network.NodeCount - 1) / 2
	for _, sibling := range t.links.siblings {
		state := &sibling.frontiers
		if state.needsThird && state.thirdTarget == nil {
			state.thirdTarget = &siblingTarget{
				nodeIndex: nodeIndexSum - t.options.Self.NodeIndex - sibling.nodeIndex,
			}
		}
		t.updateTarget(state.thirdTarget)
	}
}

func needsThird(request frontierRequest) bool {
	target, isTarget := request.(*siblingTarget)
	return isTarget && target.needsThird
}
