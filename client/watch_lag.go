package client

import (
	"context"
	"maps"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// A hedged watch yields each block from the fastest node. A read that follows must not miss that block
// because a slower node answers it, so it first lets that node reach the watch's cursor.

// maxWatchLagAge exceeds the 3 s after which a node that lacks a sibling's blocks refuses by itself. The limit
// keeps the client usable when the only node with a block is gone.
const maxWatchLagAge = 5 * time.Second

// exhaustiveProcedures lists the reads whose success also states that the node holds nothing else.
var exhaustiveProcedures = map[string]bool{
	lacev1.LaceServiceListBlocksProcedure:   true,
	lacev1.LaceServiceGetFrontierProcedure:  true,
	lacev1.LaceServiceGetWitnessesProcedure: true,
	lacev1.LaceServiceListVerdictsProcedure: true,
	lacev1.LaceServiceGetDecisionProcedure:  true,
}

// yieldedCursor is the cursor of a watch's last blocks.
type yieldedCursor struct {
	cursor    string
	yieldedAt time.Time
}

// watchLags has the watches that have yielded blocks which one node is not known to expose.
type watchLags struct {
	mutex   sync.Mutex
	cursors map[*hedgedWatch]yieldedCursor
}

func (l *watchLags) setCursor(watch *hedgedWatch, cursor string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isKnown := l.cursors[watch]; !isKnown {
		l.deleteExpired()
	}
	if l.cursors == nil {
		l.cursors = map[*hedgedWatch]yieldedCursor{}
	}
	l.cursors[watch] = yieldedCursor{cursor, time.Now()}
}

// deleteCursor removes the watch's cursor if it was yielded no later than reachedAt.
func (l *watchLags) deleteCursor(watch *hedgedWatch, reachedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.cursors[watch].yieldedAt.After(reachedAt) {
		delete(l.cursors, watch)
	}
}

func (l *watchLags) deleteExpired() {
	maps.DeleteFunc(l.cursors, func(_ *hedgedWatch, yielded yieldedCursor) bool {
		return time.Since(yielded.yieldedAt) > maxWatchLagAge
	})
}

func (l *watchLags) listCursors() map[*hedgedWatch]yieldedCursor {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deleteExpired()
	if len(l.cursors) == 0 {
		return nil
	}
	return maps.Clone(l.cursors)
}

// callAfterWatches runs call so that its result accounts for all blocks that watches have yielded. Unless the
// call is exhaustive, only "not_found" can miss such a block, so the node gets no extra request before that.
func (n *node) callAfterWatches(ctx context.Context, isExhaustive bool, call func() error) error {
	cursors := n.watchLags.listCursors()
	if !isExhaustive {
		err := call()
		if len(cursors) == 0 || connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
	}
	for watch, yielded := range cursors {
		// A node answers a list only once it exposes the heads of its cursor.
		ctx, _ := connect.NewClientContext(ctx)
		_, err := n.monitored.ListBlocks(ctx, &lacev1.ListBlocksRequest{Cursor: yielded.cursor, Limit: 1})
		if err != nil && isRetryable(err) {
			return err
		}
		n.watchLags.deleteCursor(watch, yielded.yieldedAt)
	}
	return call()
}

// recordLags notes which nodes may lack the blocks that the watch is about to yield, or has yielded.
func (w *hedgedWatch) recordLags(response *lacev1.WatchBlocksResponse) {
	if !w.client.isHedging() {
		return
	}
	for index, stream := range w.streams {
		lags := &w.client.nodes[index].watchLags
		switch {
		case stream != nil && stream.hasResponded && len(stream.lag) == 0:
			lags.deleteCursor(w, time.Now())
		case len(response.GetBlocks()) > 0:
			lags.setCursor(w, response.GetCursor())
		}
	}
}
