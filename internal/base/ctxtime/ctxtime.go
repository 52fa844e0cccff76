// Package ctxtime waits in real time under a context. Protocol code uses its event loop's clock instead.
package ctxtime

import (
	"context"
	"time"
)

// Sleep waits for duration. It returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// Coalesce shortens duration by up to a tenth, to a common time, so that the periodic timers of many idle calls wake the
// process together.
func Coalesce(duration time.Duration) time.Duration {
	return time.Until(time.Now().Add(duration).Truncate(duration / 10))
}
