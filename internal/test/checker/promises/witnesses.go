package promises

import (
	"maps"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// getAncestors returns the highest sequence of each other creator among the ancestors of the block at at.
// It needs the whole trace. The caller must not modify the result.
func (c *checker) getAncestors(at position) sequences {
	header := c.headers[at]
	if ancestors, ok := c.ancestors[at]; ok || header == nil {
		return ancestors
	}
	c.ancestors[at] = nil // Ends the recursion if a fork makes positions cyclic.
	ancestors := sequences{}
	maps.Copy(ancestors, c.getAncestors(position{at.creator, at.sequence - 1}))
	for _, pointer := range header.Pointers {
		ancestors[pointer.ID.Creator] = max(ancestors[pointer.ID.Creator], pointer.ID.Sequence)
		for creator, sequence := range c.getAncestors(getPosition(pointer.ID)) {
			ancestors[creator] = max(ancestors[creator], sequence)
		}
	}
	c.ancestors[at] = ancestors
	return ancestors
}

// addWitnesses checks that each witness is its member's first descendant of the requested block,
// and that no member is omitted whose descendant the node had exposed.
func (c *checker) addWitnesses(at call, event trace.Event, request trace.Lookup, response trace.Witnesses) error {
	target := request.ID
	if event.Code == "not_found" {
		c.addNotFound(at, target)
	}
	if event.Code != "" {
		return nil
	}
	for _, witness := range response.Witnesses {
		c.addID(at, witness.BlockID)
		c.addExposure(at, witness.BlockID)
	}
	containsTarget := func(member spec.Member, sequence uint64) bool {
		return c.getAncestors(position{member, sequence})[target.Creator] >= target.Sequence
	}
	c.deferred = append(c.deferred, func() {
		handled := map[spec.Member]bool{target.Creator: true}
		for _, witness := range response.Witnesses {
			member, sequence := witness.Member, witness.BlockID.Sequence
			c.assert(
				Witnesses,
				!handled[member] && witness.BlockID.Creator == member && containsTarget(member, sequence) &&
					!containsTarget(member, sequence-1),
				"%s lists %s for %s, which is not another member's first descendant of %s",
				at,
				witness.BlockID,
				member,
				target,
			)
			handled[member] = true
		}
		for member := range c.network.RootKeys {
			if exposed := c.getExposedSequence(at.node, member, at.start); !handled[member] && !response.Truncated {
				c.assert(
					Witnesses,
					!containsTarget(member, exposed),
					"%s omits the witness %s:%d of %s, which that node had exposed",
					at,
					member,
					exposed,
					target,
				)
			}
		}
	})
	return nil
}
