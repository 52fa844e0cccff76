package promises

import "github.com/salvora/blocklace/internal/test/checker/trace"

// maxStreamCount is the limit of open streams at one node.
const maxStreamCount = 512

func (c *graphChecker) addOverload(at call, _ trace.Event, _ struct{}, outcome trace.Overload) error {
	c.assert(
		Overload,
		outcome.OpenStreamCount <= maxStreamCount,
		"%s had %d open streams, expected at most %d",
		at,
		outcome.OpenStreamCount,
		maxStreamCount,
	)
	c.assert(Overload, outcome.RefusedSmallCallCount == 0, "%s refused %d small calls", at, outcome.RefusedSmallCallCount)
	c.assert(
		Overload,
		outcome.IsServed,
		"%s did not end stalled calls for a waiting one; %s",
		at,
		hostStalls{c.hostStalls, at.start, at.end},
	)
	return nil
}
