package routing

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
)

// A node passes a parent's range to its siblings before it verifies it. A forgery thus never leaves the organization
// that it has entered, and costs no more time than the parent's silence would. See journal/stalling-nodes.md.

// TakesUnverified reports that ranges cross the link, in both directions, before their signatures are verified.
func (n *Neighbor) TakesUnverified() bool { return n.isSibling && n.link.Version() >= protocol.V5 }

// ForwardUnverified passes a range from the neighbor to the siblings that wait for it, if the neighbor is a parent of
// its creator in another organization: two entries would pass a forgery back and forth. It reports whether no
// subscriber is left that needs the range verified. If the range is then dropped, the caller calls Retract.
func (n *Neighbor) ForwardUnverified(index int, signed *block.Range) (isComplete bool) {
	if creator := &n.table.creators[index]; n.isSibling || n != creator.parent && n != creator.secondParent {
		return false
	}
	isComplete, _ = n.table.forward(index, signed, false)
	return isComplete
}

// Retract makes the siblings wait again for what follows a creator's received ranges.
func (n *Neighbor) Retract(index int) {
	creator := &n.table.creators[index]
	for _, subscriber := range creator.subscribers {
		if route := &subscriber.routes[index]; subscriber.TakesUnverified() {
			route.cursor = min(route.cursor, max(creator.received, route.advertised))
		}
	}
}
