package promises

import (
	"fmt"
	"sort"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/trace"
)

type networkState struct {
	cutCounts map[trace.Link]int // Slow links included.
	// cutSpans holds the times in which a link carried nothing, and blockingCounts the cuts that cause them.
	cutSpans       map[trace.Link]spans
	blockingCounts map[trace.Link]int
	// separatedAt holds the last time at which no path joined two nodes, which need not be neighbors.
	separatedAt  map[[2]trace.Node]time.Duration
	receiptTimes map[int][]time.Duration // By organization: the ascending times of receipts that are not duplicates.
	hostStalls   []trace.Event
}

func newNetworkState() networkState {
	return networkState{
		cutCounts:      map[trace.Link]int{},
		cutSpans:       map[trace.Link]spans{},
		blockingCounts: map[trace.Link]int{},
		separatedAt:    map[[2]trace.Node]time.Duration{},
		receiptTimes:   map[int][]time.Duration{},
	}
}

func (c *observations) addLinkChange(at call, event trace.Event, links []trace.Link, _ struct{}) error {
	for node := range c.uptimes {
		c.markSeparated(node, at.end)
	}
	for _, link := range links {
		if at.method == trace.MethodCut {
			c.cutCounts[link]++
		} else if c.cutCounts[link]--; c.cutCounts[link] == 0 {
			delete(c.cutCounts, link)
		}
		switch {
		case event.Message == trace.MessageSlow:
		case at.method == trace.MethodCut:
			c.blockingCounts[link]++
			c.cutSpans[link] = c.cutSpans[link].open(at.end + cutDelay)
		default:
			c.blockingCounts[link]--
			if c.blockingCounts[link] == 0 {
				c.cutSpans[link].close(at.start)
			}
		}
	}
	return nil
}

// markSeparated records which nodes origin cannot reach through answering nodes and links that work in both directions.
func (c *observations) markSeparated(origin trace.Node, now time.Duration) {
	if len(c.cutCounts) == 0 {
		return
	}
	reached := map[trace.Node]bool{origin: true}
	for queue := []trace.Node{origin}; len(queue) > 0; queue = queue[1:] {
		for node := range c.uptimes {
			if link := (trace.Link{From: queue[0], To: node}); !reached[node] && link.Exists() &&
				c.cutCounts[link]+c.cutCounts[link.Reverse()] == 0 {
				reached[node], queue = true, append(queue, node)
			}
		}
	}
	for node := range c.uptimes {
		if !reached[node] {
			c.separatedAt[[2]trace.Node{origin, node}] = now
		}
	}
}

// addQuorum checks that the organization kept acknowledging new records from event.Start to event.End.
func (c *graphChecker) addQuorum(event trace.Event) {
	times := c.receiptTimes[event.Node.Organization]
	first := sort.Search(len(times), func(index int) bool { return times[index] > event.Start })
	previous := event.Start
	for _, next := range append(times[first:len(times):len(times)], event.End) {
		c.report.MaxAppendGap = max(c.report.MaxAppendGap, next-previous)
		c.assert(
			Availability,
			next-previous <= c.setup.MaxAppendGap,
			"org-%d acknowledged no new record from %.3f s to %.3f s during %s; %s",
			event.Node.Organization,
			previous.Seconds(),
			next.Seconds(),
			event.Message,
			hostStalls{c.hostStalls, previous, next},
		)
		previous = next
	}
}

func (c *observations) addHostStall(event trace.Event) {
	c.hostStalls = append(c.hostStalls, event)
	c.report.MaxHostStalls[event.Message] = max(c.report.MaxHostStalls[event.Message], event.End-event.Start)
}

// hostStalls describes, in the message of a violation, the stalls of the checker's host between start and end. They
// excuse nothing.
type hostStalls struct {
	events     []trace.Event
	start, end time.Duration
}

func (h hostStalls) String() string {
	totals := map[string]time.Duration{}
	for _, stall := range h.events {
		totals[stall.Message] += max(0, min(stall.End, h.end)-max(stall.Start, h.start))
	}
	return fmt.Sprintf("host stalls meanwhile: CPU %s, fsync %s", totals[trace.StallCPU], totals[trace.StallFsync])
}
