package load

import (
	"context"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const (
	frontierInterval = 50 * time.Millisecond
	evidenceInterval = 250 * time.Millisecond
)

// pollNode repeats a call without arguments.
func (w *Workload) pollNode(ctx context.Context, node trace.Node, method string, interval time.Duration) {
	for Sleep(ctx, interval) {
		callContext, cancel := context.WithTimeout(ctx, time.Second)
		w.Client.call(callContext, trace.Event{Method: method, Node: node}, struct{}{}, nil)
		cancel()
	}
}

// keepWatching holds one WatchFrontier stream open for as long as node allows, which shows a watch that goes silent.
func (w *Workload) keepWatching(ctx context.Context, node trace.Node) {
	event := trace.Event{Method: "WatchFrontier", Node: node}
	for Sleep(ctx, evidenceInterval) {
		callStream(ctx, w.Client, event, trace.FrontierQuery{Interval: "0.2s"}, func(*trace.Frontier) bool { return true })
	}
}

// watchFrontier reads one WatchFrontier stream of a random node for up to 2 s.
func (a *actor) watchFrontier(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(100+a.random.IntN(1900))*time.Millisecond)
	defer cancel()
	callStream(ctx, a.Client, a.newEvent("WatchFrontier"), struct{}{}, func(*trace.Frontier) bool { return true })
}

// readRecord reads one header, record, disclosure or list of witnesses from a random node.
func (a *actor) readRecord(ctx context.Context) {
	own, hasOwn := a.selectID(a.acknowledged, a.organization)
	observed, hasObserved := a.selectID(a.observed, a.organization)
	if !hasOwn || !hasObserved {
		return
	}
	switch a.random.IntN(7) {
	case 0, 1:
		a.callOnce(ctx, "GetBlock", trace.Lookup{ID: observed, IncludeAttestation: true}, nil)
	case 2:
		a.callOnce(ctx, "GetContent", trace.Lookup{ID: observed}, nil)
	case 3:
		a.callOnce(ctx, "Disclose", trace.Lookup{ID: own, Parts: allParts}, nil)
	case 4:
		a.callOnce(ctx, "GetWitnesses", trace.Lookup{ID: observed}, nil)
	default:
		a.callOnce(ctx, "GetContent", trace.Lookup{ID: own}, nil)
	}
}

// followBlocks reads all blocks that query selects with one cursor, which it moves between nodes.
// Each call is a watch with probability watchShare, and otherwise a list. It returns at the final heads.
func (a *actor) followBlocks(ctx context.Context, query trace.Query, watchShare float64) {
	filter, heads := query.Filter, map[spec.Member]uint64{}
	hasMore := true
	handlePage := func(page *trace.Page) bool {
		if page.CursorSuffix == "" {
			query.Cursor = page.Cursor
		}
		query.Cursor += page.CursorSuffix
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for _, block := range page.Blocks {
			heads[block.Creator] = block.Sequence
			if watchShare == 1 && query.IncludeAttestations && !a.isDishonest(block.Creator) {
				a.observed[a.organization] = append(a.observed[a.organization], block.ID)
			}
		}
		hasMore = a.finalHeads == nil
		for creator, sequence := range a.finalHeads {
			hasMore = hasMore ||
				heads[creator] < sequence && (filter.Creators == nil || slices.Contains(filter.Creators, creator))
		}
		return hasMore
	}
	for hasMore && Sleep(ctx, retryInterval/5) {
		event := a.newEvent("ListBlocks")
		// Only the binary format shares its pages, and lets the previous release ignore a new field.
		event.Session, event.GRPC = a.name, event.GRPC || query.AcceptCursorSuffix
		callContext, cancel := context.WithTimeout(ctx, time.Duration(100+a.random.IntN(900))*time.Millisecond)
		var page trace.Page
		if a.random.Float64() < watchShare {
			event.Method, query.Limit = "WatchBlocks", 0
			callStream(callContext, a.Client, event, query, handlePage)
		} else if query.Limit = 1 << a.random.IntN(11); a.Client.call(callContext, event, query, &page) == "" {
			handlePage(&page)
		}
		cancel()
	}
}

func (w *Workload) isDishonest(member spec.Member) bool {
	return w.setup.Dishonest != nil && *w.setup.Dishonest == member
}
