// Package stages reads a node's stage trace, and keeps the times of the traced blocks.
package stages

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const reconnectInterval = 200 * time.Millisecond

// Collect follows the trace at a node's pprof address, across restarts, until ctx ends. It returns nil if the node's
// program has no trace.
func Collect(ctx context.Context, t *trial.Trial, address string) *result.Trace {
	c := newCollector(t)
	for {
		if isSupported := c.readStream(ctx, "http://"+address+"/debug/stages"); !isSupported {
			return nil
		}
		if !ctxtime.Sleep(ctx, reconnectInterval) {
			return c.finish()
		}
	}
}

type collector struct {
	trial *trial.Trial
	// passages has the traced blocks that the node has verified, and committed has those that it has committed since.
	passages  map[result.Position]*result.Passage
	committed []*result.Passage
	// nodeEvents has the times of the stages that describe the node, in order.
	nodeEvents [stagetrace.StageCount][]time.Duration
	rangeCount int
}

func newCollector(t *trial.Trial) *collector {
	return &collector{trial: t, passages: map[result.Position]*result.Passage{}}
}

func (c *collector) readStream(ctx context.Context, url string) (isSupported bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false
	}
	// A transport of its own ignores the environment's proxy settings.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return true
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return response.StatusCode != http.StatusNotFound
	}
	var encoded [stagetrace.EventBytes]byte
	for reader := bufio.NewReaderSize(response.Body, 256<<10); ; {
		if _, err := io.ReadFull(reader, encoded[:]); err != nil {
			return true
		}
		c.addEvent(stagetrace.DecodeEvent(&encoded))
	}
}

func (c *collector) addEvent(event stagetrace.Event) {
	t, at := c.trial, c.trial.Clock.Convert(event.At)
	if event.Stage != stagetrace.Verified && event.Stage != stagetrace.Committed {
		c.nodeEvents[event.Stage] = append(c.nodeEvents[event.Stage], at)
		return
	}
	if event.Stage == stagetrace.Verified && c.isMeasured(at) {
		c.rangeCount++
	}
	creator, isMember := t.Organizations[event.Creator]
	if !isMember {
		return
	}
	for sequence := range t.Sampling.ListTracedSequences(creator, event.First, event.Last) {
		position := result.Position{uint64(creator), sequence}
		switch passage := c.passages[position]; {
		case event.Stage == stagetrace.Verified && passage == nil:
			c.passages[position] = &result.Passage{
				Block: position, Read: t.Clock.Convert(event.ReadAt), Verified: at,
				Sender: workload.NodeID{Organization: t.Organizations[event.Sender.Member], Index: event.Sender.NodeIndex},
			}
		case event.Stage == stagetrace.Committed && passage != nil && passage.Committed == 0:
			passage.Committed, c.committed = at, append(c.committed, passage)
		}
	}
}

func (c *collector) isMeasured(at time.Duration) bool {
	window := result.GetTraceWindow(c.trial.Workload)
	return at >= window.From && at < window.To
}

// findNext returns the time of the node's first event of a stage at or after from.
func (c *collector) findNext(stage stagetrace.Stage, from time.Duration) (at time.Duration, isFound bool) {
	times := c.nodeEvents[stage]
	if index, _ := slices.BinarySearch(times, from); index < len(times) {
		return times[index], true
	}
	return from, false
}

func (c *collector) finish() *result.Trace {
	window := result.GetTraceWindow(c.trial.Workload)
	seconds := (window.To - window.From).Seconds()
	trace := &result.Trace{RangeRate: float64(c.rangeCount) / seconds}
	for _, passage := range c.committed {
		passage.SentToPeers, _ = c.findNext(stagetrace.SentToPeers, passage.Verified)
		passage.SyncStarted, _ = c.findNext(stagetrace.SyncStarted, passage.Committed)
		// The previous fsync can end in the microsecond in which this one starts.
		if endedAt, isFound := c.findNext(stagetrace.SyncEnded, passage.SyncStarted+1); isFound {
			passage.Durable = endedAt
			trace.Passages = append(trace.Passages, *passage)
		}
	}
	for _, at := range c.nodeEvents[stagetrace.SentToPeers] {
		if c.isMeasured(at) {
			trace.TickRate += 1 / seconds
		}
	}
	for _, at := range c.nodeEvents[stagetrace.SyncStarted] {
		if endedAt, _ := c.findNext(stagetrace.SyncEnded, at+1); c.isMeasured(at) {
			trace.SyncRate += 1 / seconds
			trace.SyncShare += (endedAt - at).Seconds() / seconds
		}
	}
	return trace
}
