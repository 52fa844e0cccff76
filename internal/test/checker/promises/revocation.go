package promises

import (
	"cmp"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// revocation is one submitted revocation of the dishonest member.
type revocation struct {
	lastGood spec.ID
	time     time.Duration
}

type revocationState struct {
	revocations []revocation
	// revokedAt is when all were submitted and the links had healed, or zero.
	revokedAt time.Duration
	// revocationTimes holds the end of the first call in which a node's roster had the revocation.
	revocationTimes map[trace.Node]time.Duration
	finalLastGood   *spec.ID // By the rosters of the audit.
	// pasts holds each last good block with its predecessors in its chain, once the trace is complete.
	pasts map[spec.ID]map[spec.ID]bool
}

func newRevocationState() revocationState {
	return revocationState{revocationTimes: map[trace.Node]time.Duration{}, pasts: map[spec.ID]map[spec.ID]bool{}}
}

func (c *observations) addRevocation(at call, _ trace.Event, lastGood spec.ID, _ struct{}) error {
	c.revocations = append(c.revocations, revocation{lastGood, at.end})
	return nil
}

func (c *observations) hasShownRevocation(at call) bool {
	shown, ok := c.revocationTimes[at.node]
	return ok && shown < at.start
}

// hasShownBarring reports whether the node of at had returned the proof or the revocation before that call.
func (c *observations) hasShownBarring(at call) bool {
	return c.hasShownProof(at) || c.hasShownRevocation(at)
}

func (c *observations) mayBeRevoked(at call) bool {
	return len(c.revocations) > 0 && c.revocations[0].time < at.end
}

// addRoster checks that a revocation reaches every node, stays there, and that the lowest wins in the end.
func (c *graphChecker) addRoster(at call, event trace.Event, _ struct{}, roster trace.Roster) error {
	if event.Code != "" {
		return nil
	}
	var lastGood spec.ID
	for _, member := range roster.Members {
		if c.isDishonest(member.ID) {
			lastGood = member.RevokedAfter
			continue
		}
		c.assert(NoFraming, member.RevokedAfter == spec.ID{}, "%s has revoked the honest %s", at, member.ID)
	}
	if lastGood == (spec.ID{}) {
		isDue := c.revokedAt > 0 && at.start > c.revokedAt+visibilityBound
		c.assert(
			Revocation,
			!isDue && !wasShownBefore(at, c.revocationTimes),
			"%s lacks the revocation that could spread at %.3f s; %s",
			at,
			c.revokedAt.Seconds(),
			hostStalls{c.hostStalls, c.revokedAt, at.start},
		)
		return nil
	}
	isSubmitted := slices.ContainsFunc(c.revocations, func(entry revocation) bool { return entry.lastGood == lastGood })
	c.assert(Revocation, isSubmitted, "%s has the last good block %s, which no revocation names", at, lastGood)
	if _, ok := c.revocationTimes[at.node]; !ok {
		c.revocationTimes[at.node] = at.end
	}
	if event.Session == "audit" {
		for _, entry := range c.revocations {
			other := entry.lastGood
			order := cmp.Or(cmp.Compare(lastGood.Sequence, other.Sequence), slices.Compare(lastGood.Hash[:], other.Hash[:]))
			c.assert(Revocation, order <= 0, "%s has the last good block %s, although %s is lower", at, lastGood, other)
		}
		c.finalLastGood = &lastGood
	}
	return nil
}

// isInPast reports whether id is lastGood or precedes it in its chain. It needs the whole trace.
func (c *observations) isInPast(id, lastGood spec.ID) bool {
	if c.pasts[lastGood] == nil {
		c.pasts[lastGood] = map[spec.ID]bool{lastGood: true}
		for header := c.forkHeaders[lastGood]; header != nil; {
			parent := spec.ID{Creator: header.Creator, Sequence: header.Sequence - 1, Hash: header.PreviousHash}
			c.pasts[lastGood][parent], header = true, c.forkHeaders[parent]
		}
	}
	return c.pasts[lastGood][id]
}

// mayBeGood reports whether a revocation that was submitted before the end of at vouches for id.
func (c *observations) mayBeGood(at call, id spec.ID) bool {
	return slices.ContainsFunc(c.revocations, func(entry revocation) bool {
		return entry.time < at.end && c.isInPast(id, entry.lastGood)
	})
}

// checkFinalFlag checks that, after the load, a flag is set on no block up to the last good one.
func (c *graphChecker) checkFinalFlag(at call, id spec.ID, name string) {
	c.deferred = append(c.deferred, func() {
		if c.finalLastGood != nil && at.start > c.loadEnd {
			c.assert(Revocation, !c.isInPast(id, *c.finalLastGood), "%s marks the good block %s as %s", at, id, name)
		}
	})
}

// checkRevokedMark checks the flag revoked of a block or a verdict of the dishonest member.
func (c *graphChecker) checkRevokedMark(at call, id spec.ID, isRevoked bool) {
	if isRevoked {
		c.assert(Revocation, c.mayBeRevoked(at), "%s marks %s as revoked before any revocation", at, id)
		c.checkFinalFlag(at, id, "revoked")
	} else if c.hasShownRevocation(at) {
		mayPrecede := func(entry revocation) bool { return id.Sequence <= entry.lastGood.Sequence }
		c.assert(Revocation, slices.ContainsFunc(c.revocations, mayPrecede), "%s does not mark %s as revoked", at, id)
	}
}

// checkDisputedFlag checks that an answer is disputed exactly if its member is barred and no revocation vouches for it.
func (c *graphChecker) checkDisputedFlag(at call, answer trace.MemberVerdict) {
	id := answer.BlockID
	if !c.isDishonest(id.Creator) || !c.mayBeRevoked(at) {
		c.assert(Verdicts, answer.Disputed == answer.MemberConvicted, "%s has inconsistent flags in %+v", at, answer)
		return
	}
	if answer.Disputed {
		c.checkFinalFlag(at, id, "disputed")
		return
	}
	isBarred := answer.MemberConvicted || answer.Revoked || c.hasShownRevocation(at)
	c.deferred = append(c.deferred, func() {
		isGood := c.mayBeGood(at, id)
		if c.finalLastGood != nil && at.start > c.loadEnd {
			isGood = c.isInPast(id, *c.finalLastGood)
		}
		c.assert(Revocation, isGood || !isBarred, "%s does not dispute %s, for which no revocation vouches", at, id)
	})
}

// checkBarredReference checks a receipt for a record that references the dishonest member.
func (c *graphChecker) checkBarredReference(first attempt, firstSent time.Duration) {
	isKnownToAll := true
	for _, node := range listNodes(first.node.Organization) {
		isKnownToAll = isKnownToAll && c.hasShownBarring(call{node: node, start: firstSent})
	}
	c.assert(Evidence, !isKnownToAll, "%s accepted a reference to the barred member", first.call)
}

func (c *observations) referencesDishonest(r *request) bool {
	return slices.ContainsFunc(r.references, func(id spec.ID) bool { return c.isDishonest(id.Creator) })
}
