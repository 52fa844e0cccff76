package promises

import "github.com/salvora/blocklace/internal/test/checker/trace"

// checkPlannedWork bounds the wait of each append that a client with failover began during event, retries included.
// checkKey reports those that fail.
func (c *checker) checkPlannedWork(event trace.Event) {
	for id, r := range c.records {
		if id.Creator != c.getMember(event.Node) || r.firstSent < event.Start || r.firstSent > event.End ||
			r.isDecision || r.verdict != "" || c.pinnedKeys[r.key] {
			continue
		}
		wait := r.acknowledged - r.firstSent
		c.report.MaxAppendWait = max(c.report.MaxAppendWait, wait)
		c.assert(
			Availability,
			wait <= c.setup.MaxAppendGap,
			"the append of %s at org-%d waited from %.3f s to %.3f s during %s; %s",
			id,
			event.Node.Organization,
			r.firstSent.Seconds(),
			r.acknowledged.Seconds(),
			event.Message,
			hostStalls{c.hostStalls, r.firstSent, r.acknowledged},
		)
	}
}
