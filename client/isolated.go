package client

import "context"

type acceptIsolatedKey struct{}

// getAttemptContext returns the context of the next attempt. Once every node has failed
// the call, the attempt sends [lacev1.AcceptIsolatedHeader].
func (r *retrier) getAttemptContext(ctx context.Context) context.Context {
	if r.failureCount < len(r.client.nodes) || acceptsIsolated(ctx) {
		return ctx
	}
	return context.WithValue(ctx, acceptIsolatedKey{}, true)
}

func acceptsIsolated(ctx context.Context) bool { return ctx.Value(acceptIsolatedKey{}) != nil }
