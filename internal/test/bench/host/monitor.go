// Package host measures the machine that a benchmark runs on: its stalls, so
// that its noise can be told from the product's, and the offset of its clock.
// It also evicts files from the page cache.
package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/internal/test/bench/process"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
)

const (
	timerInterval  = 50 * time.Millisecond
	syncInterval   = time.Second
	stallsPerProbe = 5
)

// Monitor measures the machine from time 0 until end. It probes fsync with a file in directory.
func Monitor(ctx context.Context, clock *trial.Clock, end time.Duration, directory string) (result.Host, error) {
	file, err := os.Create(filepath.Join(directory, "fsync-probe"))
	if err != nil {
		return result.Host{}, fmt.Errorf("create fsync probe: %w", err)
	}
	clock.SleepUntil(ctx, 0)
	began, ownTime, busyTime := clock.Now(), process.GetOwnCPUTime(), process.GetMachineBusyTime()

	var timerStalls []result.Stall
	var group sync.WaitGroup
	group.Go(func() { timerStalls = findStalls(ctx, clock, end, "timer_delay", timerInterval, func() {}) })
	syncStalls := findStalls(ctx, clock, end, "fsync", syncInterval, func() {
		if _, writeErr := file.WriteAt([]byte{1}, 0); err == nil {
			err = errors.Join(writeErr, unix.Fdatasync(int(file.Fd())))
		}
	})
	group.Wait()

	elapsed := float64(max(1, clock.Now()-began))
	return result.Host{
		CoreCount:    runtime.NumCPU(),
		ToolCPUCores: float64(process.GetOwnCPUTime()-ownTime) / elapsed,
		BusyCores:    float64(process.GetMachineBusyTime()-busyTime) / elapsed,
		Stalls:       slices.Concat(timerStalls, syncStalls),
	}, errors.Join(err, file.Close())
}

// findStalls calls probe after each interval and returns the calls that ended latest after they were due.
func findStalls(
	ctx context.Context,
	clock *trial.Clock,
	end time.Duration,
	kind string,
	interval time.Duration,
	probe func(),
) []result.Stall {
	var stalls []result.Stall
	for due := clock.Now() + interval; due < end && clock.SleepUntil(ctx, due); due = clock.Now() + interval {
		probe()
		stalls = result.KeepLongest(
			append(stalls, result.Stall{Kind: kind, At: due, Duration: clock.Now() - due}),
			stallsPerProbe,
		)
	}
	return stalls
}
