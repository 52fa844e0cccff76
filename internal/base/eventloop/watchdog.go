package eventloop

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// longStepDuration is the duration from which a Watchdog reports a callback.
	longStepDuration = time.Second
	// A Watchdog counts samples instead of time, so that a pause of the whole process is no long step.
	samplesPerLongStep = 4
	// blockedSampleCount is the number of samples from which a step counts as blocked: 3 s.
	blockedSampleCount = 3 * samplesPerLongStep
	loopLabel          = "loop"
)

// Watchdog logs and counts the callbacks that block a Runner for over a second. It runs outside the loop, so it
// reports them while they last.
type Watchdog struct {
	longStepCount atomic.Uint64
}

// CountLongSteps returns the number of callbacks that have been reported.
func (w *Watchdog) CountLongSteps() uint64 { return w.longStepCount.Load() }

// Watch observes runner until it stops. name identifies it in the log and in profiles. onBlocked, unless it is nil,
// runs off the loop at each sample of a step that has lasted for 3 s.
func (w *Watchdog) Watch(runner *Runner, name string, logger *slog.Logger, onBlocked func()) {
	runner.Post(func() {
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels(loopLabel, name)))
	})
	runner.active.Go(func() {
		samples := time.Tick(longStepDuration / samplesPerLongStep)
		for lastStep, repeatCount := uint64(0), 0; ; repeatCount++ {
			select {
			case <-runner.exited:
				return
			case <-samples:
			}
			if step := runner.runningStep.Load(); step == 0 || step != lastStep {
				lastStep, repeatCount = step, 0
			}
			if repeatCount == samplesPerLongStep {
				logger.Warn("a step blocks an event loop", loopLabel, name, "for", longStepDuration, "stack", readStack(name))
				w.longStepCount.Add(1)
			}
			if repeatCount >= blockedSampleCount && onBlocked != nil {
				onBlocked()
			}
		}
	})
}

// readStack returns the stack of the loop goroutine with the label name. Its workers inherit that label. Unlike
// runtime.Stack, a profile does not stop the process while it visits every goroutine.
func readStack(name string) string {
	var profile, stack strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A strings.Builder does not fail.
	for record := range strings.SplitAfterSeq(profile.String(), "\n\n") {
		_, frames, hasLabel := strings.Cut(record, fmt.Sprintf("{%q:%q}\n", loopLabel, name))
		if hasLabel && strings.Contains(frames, "(*Runner).run+") {
			stack.WriteString(frames)
		}
	}
	return stack.String()
}
