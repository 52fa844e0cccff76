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

	"github.com/prometheus/procfs"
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
	began, ownTime, first := clock.Now(), process.GetOwnCPUTime(), readCounters()

	var timerStalls []result.Stall
	var group sync.WaitGroup
	group.Go(func() { timerStalls = findStalls(ctx, clock, end, "timer_delay", timerInterval, func() {}) })
	syncStalls := findStalls(ctx, clock, end, "fsync", syncInterval, func() {
		if _, writeErr := file.WriteAt([]byte{1}, 0); err == nil {
			err = errors.Join(writeErr, unix.Fdatasync(int(file.Fd())))
		}
	})
	group.Wait()

	elapsed, last := max(1, clock.Now()-began).Seconds(), readCounters()
	return result.Host{
		CoreCount:    runtime.NumCPU(),
		ToolCPUCores: (process.GetOwnCPUTime() - ownTime).Seconds() / elapsed,
		BusyCores:    (last.busy - first.busy) / elapsed,
		StolenCores:  (last.stolen - first.stolen) / elapsed,
		IdleCores:    (last.idle - first.idle) / elapsed,
		SegmentRate:  (last.segmentCount - first.segmentCount) / elapsed,
		Stalls:       slices.Concat(timerStalls, syncStalls),
	}, errors.Join(err, file.Close())
}

// counters are the machine's totals since its start. Times are in seconds, summed over all cores.
type counters struct{ busy, stolen, idle, segmentCount float64 }

// readCounters leaves out what /proc does not provide.
func readCounters() (totals counters) {
	if files, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := files.Stat()
		cpu := stat.CPUTotal
		totals.stolen, totals.idle = cpu.Steal, cpu.Idle+cpu.Iowait
		totals.busy = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	}
	if self, err := procfs.Self(); err == nil {
		if snmp, _ := self.Snmp(); snmp.OutSegs != nil {
			totals.segmentCount = *snmp.OutSegs
		}
	}
	return totals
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
