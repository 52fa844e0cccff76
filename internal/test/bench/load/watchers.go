package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// watcher follows one feed at one node, and resumes there after any error.
type watcher struct {
	*Generator
	nodeIndex int
	cursor    string
	// Only the first watcher of each group and node checks what it gets, so that many cost the tool little. It has heads or
	// commits, which belongs to the generator's mutex.
	heads   map[block.MemberID]uint64
	commits map[string]bool
}

// runWatchers returns when ctx ends.
func (g *Generator) runWatchers(ctx context.Context) {
	var group sync.WaitGroup
	for _, watchers := range g.trial.Workload.Watchers {
		for _, nodeIndex := range g.options.NodeIndexes {
			if !watchers.Organizations.Contains(g.options.Organization) || !slices.Contains(watchers.Nodes, nodeIndex) {
				continue
			}
			for index := range watchers.Count {
				follow := g.newWatcher(watchers.Feed, nodeIndex, index == 0)
				group.Go(func() { _ = retry(ctx, func() error { return follow(ctx) }) }) // A stream ends only with an error.
			}
		}
	}
	group.Wait()
}

func (g *Generator) newWatcher(feed workload.Feed, nodeIndex int, isChecked bool) (follow func(context.Context) error) {
	w := &watcher{Generator: g, nodeIndex: nodeIndex}
	if feed == workload.BlockFeed {
		if isChecked {
			w.heads = map[block.MemberID]uint64{}
		}
		return w.followBlocks
	}
	if isChecked {
		w.commits = map[string]bool{}
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.decisionWatchers = append(g.decisionWatchers, w)
	}
	return w.followDecisions
}

func (w *watcher) recordDelivery(exposedAt time.Time) {
	w.recordOutcome(workload.Watch, w.trial.Clock.Convert(exposedAt), nil)
}

func (w *watcher) followBlocks(ctx context.Context) error {
	stream, err := w.options.Nodes[w.nodeIndex].WatchBlocks(
		ctx,
		&lacev1.WatchBlocksRequest{Cursor: w.cursor, FromNow: true},
	)
	if err != nil {
		return err
	}
	defer stream.Close() //nolint:errcheck // The stream has failed.
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		blocks := response.GetBlocks()
		if w.cursor = response.GetCursor(); len(blocks) > 0 {
			w.recordDelivery(blocks[0].GetExposedAt().AsTime())
		}
		for i := 0; i < len(blocks) && w.heads != nil; i++ {
			id, err := block.ParseID(blocks[i].GetId())
			previous := w.heads[id.Creator]
			w.heads[id.Creator] = id.Sequence
			if err != nil || previous != 0 && id.Sequence != previous+1 &&
				w.trial.Workload.IsHonest(w.trial.Organizations[id.Creator]) {
				_ = w.reportWrongAnswer("a watch at node %d gives block %s after sequence %d",
					w.nodeIndex, blocks[i].GetId(), previous)
			}
		}
	}
}

func (w *watcher) followDecisions(ctx context.Context) error {
	request := &lacev1.WatchDecisionsRequest{Cursor: w.cursor, AcceptCursorSuffix: true}
	stream, err := w.options.Nodes[w.nodeIndex].WatchDecisions(ctx, request)
	if err != nil {
		return err
	}
	defer stream.Close() //nolint:errcheck // The stream has failed.
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		if w.cursor += response.GetCursorSuffix(); response.GetCursor() != "" {
			w.cursor = response.GetCursor()
		}
		isSampled := false
		for _, change := range response.GetChanges() {
			if change.GetVerdict().GetVerdict() != lacev1.Verdict_VERDICT_COMMIT {
				continue
			}
			if !isSampled {
				w.recordDelivery(change.GetVerdict().GetExposedAt().AsTime())
			}
			if isSampled = true; w.commits != nil {
				w.addCommit(change)
			}
		}
	}
}

func (w *watcher) addCommit(change *lacev1.DecisionChange) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	id := change.GetDecision().GetId()
	if w.commits[id] && !change.GetMayRepeat() {
		_ = w.reportWrongAnswer("a watch at node %d repeats the commit of %s", w.nodeIndex, id)
	}
	w.commits[id] = true
}

// isCommitAwaited reports that a watch has yet to deliver the commit of the block's decision. After an erasure, no node
// can send it any more.
func (g *Generator) isCommitAwaited(r *receipt) bool {
	return r.decisionID != "" &&
		slices.ContainsFunc(g.decisionWatchers, func(w *watcher) bool { return !w.commits[r.decisionID] })
}

// auditWatchers reports the commits that a watch has not delivered.
func (g *Generator) auditWatchers() {
	for _, w := range g.decisionWatchers {
		index := slices.IndexFunc(g.committed, func(id block.ID) bool { return !w.commits[id.String()] })
		if index >= 0 && !g.mayLoseData() {
			_ = g.reportWrongAnswer("a watch at node %d has delivered %d of %d commits, and not that of %s",
				w.nodeIndex, len(w.commits), len(g.committed), g.committed[index])
		}
	}
}
