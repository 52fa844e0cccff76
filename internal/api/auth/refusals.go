package auth

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/time/rate"
)

// Each code has a rate of its own, so that requests without a credential cannot hide a caller that exceeds its rights.
const (
	refusalLogInterval = time.Second
	refusalLogBurst    = 20
)

// Refusals counts the calls and records that are refused for their credential, and logs them at a bounded rate.
type Refusals struct{ Unauthenticated, PermissionDenied RefusalCounter }

// RefusalCounter is that of one error code.
type RefusalCounter struct {
	atomic.Uint64
	unloggedCount atomic.Uint64
	setup         sync.Once
	limiter       *rate.Limiter
}

// RecordFailure counts and logs the error of a call of the session, if it is a refusal.
func (s *Session) RecordFailure(logger *slog.Logger, procedure, remoteAddress string, err error) {
	counter, code := &s.authenticator.Refusals.Unauthenticated, connect.CodeOf(err)
	if code == connect.CodePermissionDenied {
		counter = &s.authenticator.Refusals.PermissionDenied
	} else if code != connect.CodeUnauthenticated {
		return
	}
	counter.Add(1)
	counter.setup.Do(func() { counter.limiter = rate.NewLimiter(rate.Every(refusalLogInterval), refusalLogBurst) })
	if !counter.limiter.Allow() {
		counter.unloggedCount.Add(1)
		return
	}
	logger.With(s.describeCaller()...).Warn("refused a call", "procedure", procedure, "remote_address", remoteAddress,
		"error", err, "unlogged_count", counter.unloggedCount.Swap(0))
}
