package testbed

import (
	"context"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// throttle stops and continues the node's process until ctx ends, so that it can run for the fault's share of the time.
func (n *Node) throttle(ctx context.Context, fault *workload.Fault, random *rand.Rand) {
	began, share := time.Now(), fault.Share
	var stoppedTime time.Duration
	for share < 1 && ctx.Err() == nil {
		stoppedAt := time.Now()
		n.setThrottled(true)
		gapMS := fault.GapMS[0] + random.Float64()*(fault.GapMS[1]-fault.GapMS[0])
		ctxtime.Sleep(ctx, workload.Seconds(gapMS/1000).Duration())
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
