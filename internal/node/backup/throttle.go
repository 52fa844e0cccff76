package backup

import (
	"context"
	"io"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
)

const (
	// A backup takes at most one part in shareDivisor of the node's cores.
	shareDivisor = 4
	// minPause amortizes a timer, and maxPause stays below a client's timeout.
	minPause, maxPause = 5 * time.Millisecond, time.Second
	// maxWriteTimePerByte covers encryption and the kernel. The rest of a write's time is a wait for the client.
	maxWriteTimePerByte = 2 * time.Nanosecond
)

// throttle pauses the producer of a stream for pauseFactor times as long as it works.
type throttle struct {
	ctx         context.Context
	output      io.Writer
	pauseFactor float64
	resumedAt   time.Time
	duePause    time.Duration
}

// newThrottle returns output itself if one core is within the share, since a backup uses no more.
func newThrottle(ctx context.Context, output io.Writer, coreCount int) io.Writer {
	if coreCount <= 0 || coreCount >= shareDivisor {
		return output
	}
	return &throttle{ctx: ctx, output: output, pauseFactor: shareDivisor/float64(coreCount) - 1, resumedAt: time.Now()}
}

func (t *throttle) Write(data []byte) (int, error) {
	startedAt := time.Now()
	count, err := t.output.Write(data)
	work := startedAt.Sub(t.resumedAt) + min(time.Since(startedAt), time.Duration(count)*maxWriteTimePerByte)
	t.duePause += time.Duration(float64(work) * t.pauseFactor)
	if err == nil && t.duePause >= minPause {
		pausedAt := time.Now()
		if !ctxtime.Sleep(t.ctx, min(t.duePause, maxPause)) {
			err = t.ctx.Err()
		}
		t.duePause = max(t.duePause-time.Since(pausedAt), 0)
	}
	t.resumedAt = time.Now()
	return count, err
}
