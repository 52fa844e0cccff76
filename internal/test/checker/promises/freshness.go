package promises

import (
	"math"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const (
	// silenceBound is the age of the oldest report on which the silence of a watch may rest.
	silenceBound = 3 * time.Second
	// cutDelay allows for the time between the event of a cut and its effect.
	cutDelay = 200 * time.Millisecond
	// deliveryDelay allows for the time between a message of a stream and its arrival at the client.
	deliveryDelay = 2 * time.Second
)

// spans holds ascending, disjoint intervals of time. The last one may be open.
type spans []struct{ start, end time.Duration }

func (s spans) isOpen() bool { return len(s) > 0 && s[len(s)-1].end == math.MaxInt64 }

func (s spans) open(start time.Duration) spans {
	if s.isOpen() {
		return s
	}
	return append(s, spans{{start, math.MaxInt64}}...)
}

func (s spans) close(end time.Duration) {
	if s.isOpen() {
		s[len(s)-1].end = end
	}
}

func (s spans) covers(start, end time.Duration) bool {
	for _, span := range slices.Backward(s) {
		if span.start <= start {
			return end <= span.end
		}
	}
	return false
}

func (s spans) overlaps(start, end time.Duration) bool {
	for _, span := range slices.Backward(s) {
		if span.start <= end {
			return start <= span.end
		}
	}
	return false
}

// listProcesses returns the nodes of the organization of node, and its second process.
func listProcesses(node trace.Node) []trace.Node {
	nodes := listNodes(node.Organization)
	return append(nodes[:], trace.Node{Organization: node.Organization, Index: trace.SecondProcessIndex})
}

// getShownSequence returns the highest sequence of creator that the organization of at had returned before that call.
func (c *observations) getShownSequence(at call, creator spec.Member) (sequence uint64) {
	for _, node := range listProcesses(at.node) {
		sequence = max(sequence, c.getExposedSequence(node, creator, at.start))
	}
	return sequence
}

// isShown reports whether the organization of at had returned an honest member's block before that call.
func (c *observations) isShown(at call, id spec.ID) bool {
	return id.Sequence <= c.getShownSequence(at, id.Creator)
}

// wasShownBefore reports whether times has a process of the organization of at before that call.
func wasShownBefore(at call, times map[trace.Node]time.Duration) bool {
	return slices.ContainsFunc(listProcesses(at.node), func(node trace.Node) bool {
		shownAt, isShown := times[node]
		return isShown && shownAt < at.start
	})
}

// checkFreshness checks a negative answer: no node of its organization has shown missing before the call, and a
// sibling can have reported during it.
func (c *graphChecker) checkFreshness(at call, missing position) {
	shown := c.getShownSequence(at, missing.creator)
	c.assert(Freshness, shown < missing.sequence, "%s lacks %s:%d, but its organization had shown sequence %d",
		at, missing.creator, missing.sequence, shown)
	c.checkSiblingReport(at, missing, at.start-cutDelay)
}

// checkSiblingReport checks that a sibling can have reported, after since, a frontier without missing.
func (c *graphChecker) checkSiblingReport(at call, missing position, since time.Duration) {
	mayHaveReported := func(sibling trace.Node) bool {
		isSilent := c.suspendedSpans[sibling].covers(since, at.end) ||
			c.cutSpans[trace.Link{From: sibling, To: at.node}].covers(since, at.end)
		isAhead := c.getExposedSequence(sibling, missing.creator, since) >= missing.sequence &&
			!c.wasRestored(sibling.Organization, since, at.end)
		return sibling != at.node && (!isSilent && !isAhead || c.cloneSpans[sibling].overlaps(since, at.end))
	}
	siblings := listNodes(at.node.Organization)
	c.assert(Freshness, slices.ContainsFunc(siblings[:], mayHaveReported),
		"%s lacks %s:%d, but since %.3f s each sibling has been down, cut off or ahead; %s",
		at, missing.creator, missing.sequence, since.Seconds(), hostStalls{c.hostStalls, since, at.end})
}

// checkSilence treats a watch that has sent nothing since due as a negative answer just before this message or its end.
// It needs to know when the node was paused, so it applies only to a run that injects the faults.
func (c *graphChecker) checkSilence(at call, due time.Duration, heads sequences) {
	at.start, at.method = at.end-deliveryDelay, "the silence of "+at.method
	if !c.setup.Exclusive || at.start < due || c.suspendedSpans[at.node].overlaps(due, at.end) {
		return
	}
	for _, creator := range c.honestCreators {
		c.checkSiblingReport(at, position{creator, heads[creator] + 1}, at.start-silenceBound)
	}
}
