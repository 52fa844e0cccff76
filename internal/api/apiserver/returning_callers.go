package apiserver

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/internal/graph/quorum"
)

// maxRefusedStreamCount bounds returningCallers.refusedAt.
const maxRefusedStreamCount = 1024

// returningCallers tells which streams have no better node. A node that lags refuses a stream early, so that its client
// asks a sibling. A client that opens the stream here again would never be served, so its first response waits for the
// barriers for as long as the node advances. See journal/slow-node-serves.md.
type returningCallers struct {
	mutex     sync.Mutex
	refusedAt map[streamCaller]time.Time
}

// streamCaller omits the port, since a client may open a new connection for each attempt.
type streamCaller struct{ host, procedure string }

type returningCallerKey struct{}

func getStreamCaller(ctx context.Context) (caller streamCaller) {
	if info, isCall := connect.CallInfoForServerContext(ctx); isCall {
		caller.host, _, _ = net.SplitHostPort(info.PeerAddr)
		caller.procedure = info.Spec.Procedure
	}
	return caller
}

// recordRefusal reports that the stream of ctx has ended with "unavailable".
func (c *returningCallers) recordRefusal(ctx context.Context) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refusedAt == nil || len(c.refusedAt) >= maxRefusedStreamCount {
		c.refusedAt = map[streamCaller]time.Time{}
	}
	c.refusedAt[getStreamCaller(ctx)] = time.Now()
}

// markContext returns ctx for isReturningCaller.
func (c *returningCallers) markContext(ctx context.Context) context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.refusedAt[getStreamCaller(ctx)]) > 2*quorum.MaxStaleness {
		return ctx
	}
	mark := new(atomic.Bool)
	mark.Store(true)
	return context.WithValue(ctx, returningCallerKey{}, mark)
}

// isReturningCaller reports whether the node had refused the same stream to the same host just before this call, which
// has sent no response yet.
func isReturningCaller(ctx context.Context) bool {
	mark, isMarked := ctx.Value(returningCallerKey{}).(*atomic.Bool)
	return isMarked && mark.Load()
}

// clearReturningMark precedes a response. From then on the client takes silence to mean that the node is current.
func clearReturningMark(ctx context.Context) {
	if mark, isMarked := ctx.Value(returningCallerKey{}).(*atomic.Bool); isMarked {
		mark.Store(false)
	}
}
