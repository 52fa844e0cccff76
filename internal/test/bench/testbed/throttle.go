package testbed

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
)

// A busy host takes a virtual core away for this long at a time.
const minThrottleGap, maxThrottleGap = 5 * time.Millisecond, 40 * time.Millisecond

// throttle stops and continues the node's process until ctx ends, so that it can run for share of the time.
func (n *Node) throttle(ctx context.Context, share float64, random *rand.Rand) {
	began := time.Now()
	var stoppedTime time.Duration
	for share < 1 && ctx.Err() == nil {
		stoppedAt := time.Now()
		n.setThrottled(true)
		ctxtime.Sleep(ctx, minThrottleGap+time.Duration(random.Int64N(int64(maxThrottleGap-minThrottleGap))))
		n.setThrottled(false)
		// The totals are measured, so that late timers do not change the share.
		stoppedTime += time.Since(stoppedAt)
		ctxtime.Sleep(ctx, time.Duration(float64(stoppedTime)/(1-share))-time.Since(began))
	}
}

func (n *Node) setThrottled(isThrottled bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isThrottled = isThrottled
	if isThrottled {
		n.signalLocked(syscall.SIGSTOP)
	} else if n.pauseCount == 0 {
		n.signalLocked(syscall.SIGCONT)
	}
}
