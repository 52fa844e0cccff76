package promises

import (
	"maps"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// ancestry selects the ancestors of a block, with or without the paths through the dishonest member's blocks.
type ancestry struct {
	id           spec.ID
	followsForks bool
}

// getAncestors returns the highest sequence of each other creator among the ancestors of a block.
// It needs the whole trace. The caller must not modify the result.
func (c *observations) getAncestors(key ancestry) sequences {
	if ancestors, ok := c.ancestors[key]; ok {
		return ancestors
	}
	header := c.getHeader(key.id)
	if header == nil || c.isDishonest(key.id.Creator) && !key.followsForks {
		return nil
	}
	previous := spec.ID{Creator: header.Creator, Sequence: header.Sequence - 1, Hash: header.PreviousHash}
	ancestors := c.getAncestors(ancestry{previous, key.followsForks})
	if len(header.Pointers) > 0 {
		inherited := ancestors
		ancestors = sequences{}
		maps.Copy(ancestors, inherited)
	}
	for _, pointer := range header.Pointers {
		ancestors[pointer.ID.Creator] = max(ancestors[pointer.ID.Creator], pointer.ID.Sequence)
		for creator, sequence := range c.getAncestors(ancestry{pointer.ID, key.followsForks}) {
			ancestors[creator] = max(ancestors[creator], sequence)
		}
	}
	c.ancestors[key] = ancestors
	return ancestors
}

// addWitnesses checks that each witness is its member's first descendant of the requested block,
// and that no member is omitted whose descendant the organization had shown.
func (c *graphChecker) addWitnesses(at call, event trace.Event, request trace.Lookup, response trace.Witnesses) error {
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
	// A path through the dishonest member counts only until the node bars it.
	isBarred := c.hasShownBarring(at)
	containsTarget := func(id spec.ID, followsForks bool) bool {
		return c.getAncestors(ancestry{id, followsForks})[target.Creator] >= target.Sequence
	}
	c.deferred = append(c.deferred, func() {
		handled := map[spec.Member]bool{target.Creator: true}
		for _, witness := range response.Witnesses {
			member, id := witness.Member, witness.BlockID
			previous := c.getID(position{member, id.Sequence - 1})
			c.assert(
				Witnesses,
				!handled[member] && id.Creator == member && containsTarget(id, !isBarred) && !containsTarget(previous, false),
				"%s lists %s for %s, which is not another member's first descendant of %s",
				at,
				witness.BlockID,
				member,
				target,
			)
			handled[member] = true
		}
		for _, member := range c.honestCreators {
			if exposed := c.getShownSequence(at, member); !handled[member] && !response.Truncated {
				c.assert(
					Witnesses,
					!containsTarget(c.getID(position{member, exposed}), false),
					"%s omits the witness %s:%d of %s, which its organization had shown",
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
