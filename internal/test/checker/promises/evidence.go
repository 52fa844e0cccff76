package promises

import (
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// evidenceState covers the dishonest member. Its blocks have no unique position, so they are known by ID.
type evidenceState struct {
	forkHeaders map[spec.ID]*spec.Header
	// forkedAt is when the holders of its branches were linked again, or zero.
	forkedAt time.Duration
	// proofTimes holds the end of the first call in which a node returned the proof.
	proofTimes  map[trace.Node]time.Duration
	validProofs map[string]spec.Member
	// chainBytes holds the size of the chain up to a block, or 0 for a head whose size is not yet counted.
	chainBytes map[spec.ID]uint64
}

func newEvidenceState() evidenceState {
	return evidenceState{
		forkHeaders: map[spec.ID]*spec.Header{}, proofTimes: map[trace.Node]time.Duration{},
		validProofs: map[string]spec.Member{}, chainBytes: map[spec.ID]uint64{},
	}
}

func (c *observations) isDishonest(member spec.Member) bool {
	return c.setup.Dishonest != nil && *c.setup.Dishonest == member
}

// hasShownProof reports whether the node of at had returned the proof before that call.
func (c *observations) hasShownProof(at call) bool {
	shown, ok := c.proofTimes[at.node]
	return ok && shown < at.start
}

// addEvidence verifies the proofs in one response, and checks that a list omits none.
func (c *graphChecker) addEvidence(at call, evidence []trace.Evidence) {
	for _, entry := range evidence {
		offender, ok := c.validProofs[string(entry.Proof)]
		var err error
		if !ok {
			offender, err = c.network.VerifyProof(entry.Proof)
		}
		c.assert(NoFraming, c.isDishonest(entry.Offender), "%s returned evidence against the honest %s", at, entry.Offender)
		if c.assert(Evidence, err == nil && offender == entry.Offender, "%s returned an invalid proof: %v", at, err) {
			c.validProofs[string(entry.Proof)] = offender
		}
		if _, ok := c.proofTimes[at.node]; !ok {
			c.proofTimes[at.node] = at.end
		}
	}
	if at.method == "ListEvidence" && c.setup.Dishonest != nil {
		// The run waits for the proof at every node before its next fault, so no later fault excuses a delay.
		isDue := c.forkedAt > 0 && at.start > c.forkedAt+visibilityBound
		c.assert(Evidence, len(evidence) > 0 || !isDue && !wasShownBefore(at, c.proofTimes),
			"%s lists no proof of the fork that was visible at %.3f s; %s",
			at, c.forkedAt.Seconds(), hostStalls{c.hostStalls, c.forkedAt, at.start})
	}
}

// checkMarks checks the flags of a block or a verdict of member.
func (c *graphChecker) checkMarks(at call, id spec.ID, isConvicted, isRevoked bool) {
	if c.isDishonest(id.Creator) {
		c.assert(Evidence, isConvicted || !c.hasShownProof(at), "%s does not mark the convicted creator of %s", at, id)
		c.checkRevokedMark(at, id, isRevoked)
		return
	}
	c.assert(NoFraming, !isConvicted && !isRevoked, "%s marks the honest creator of %s as convicted or revoked", at, id)
}
