package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/bench/process"
	"github.com/salvora/blocklace/internal/test/bench/testbed"
	"github.com/salvora/blocklace/internal/test/bench/testnode"
)

const machineSource = "machine"

var (
	metricPattern = regexp.MustCompile(`(?m)^lace_(\w+_total|leader|` +
		`fsync_duration_seconds_(?:sum|count)\{directory="\w+"\}|peer_round_trip_seconds\{.*\}) (\S+)$`)
	configPathPattern = regexp.MustCompile(`/[^\x00]*/organization-(\d+)/node-(\d)/node\.toml`)
)

// sample holds counters at the time At, which is measured from the start of the run. Times among them are in seconds.
type sample struct {
	At     time.Duration
	Values map[string]float64
}

// samples has one sample per second of machineSource and of each node, such as "7/2".
type samples map[string][]sample

// getRate returns a counter's increase per second. It interpolates between samples.
func (s samples) getRate(source, name string, from, to time.Duration) float64 {
	list := s[source]
	if len(list) < 2 {
		return 0
	}
	interpolate := func(at time.Duration) float64 {
		index := 1
		for index < len(list)-1 && list[index].At < at {
			index++
		}
		before, after := list[index-1], list[index]
		fraction := float64(at-before.At) / float64(after.At-before.At)
		return before.Values[name] + fraction*(after.Values[name]-before.Values[name])
	}
	return (interpolate(to) - interpolate(from)) / (to - from).Seconds()
}

// collectSamples waits until lacebench has announced the start, and samples its nodes until the window has ended.
func collectSamples(ctx context.Context, lacebenchPID int, dataDirectory string) samples {
	var plan testnode.Plan
	for plan.Run.Start.IsZero() {
		if !ctxtime.Sleep(ctx, 100*time.Millisecond) {
			return nil
		}
		if paths, _ := filepath.Glob(dataDirectory + "/*/setup/plan.json"); len(paths) > 0 {
			_ = readJSON(paths[0], &plan) // The loop retries.
		}
	}
	readers := map[string]func() map[string]float64{machineSource: readMachineCounters}
	statusPaths, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range statusPaths {
		if !strings.Contains(readText(path), fmt.Sprintf("\nPPid:\t%d\n", lacebenchPID)) {
			continue
		}
		directory := filepath.Dir(path)
		if match := configPathPattern.FindStringSubmatch(readText(directory + "/cmdline")); match != nil {
			if settings, err := config.Load(match[0]); err == nil {
				readers[match[1]+"/"+match[2]] = func() map[string]float64 {
					return readNodeCounters(ctx, directory, settings.Monitoring.Listen)
				}
			}
		}
	}
	collected, offset := samples{}, time.Duration(0)
	var mutex sync.Mutex
	var group sync.WaitGroup
	for source, read := range readers {
		offset += time.Second / time.Duration(len(readers)) // The readings are spread over each second.
		first := windowFrom - 2*time.Second + offset
		group.Go(func() {
			for due := first; due <= windowTo+time.Second; due += time.Second {
				if time.Since(plan.Run.Start) > due || !ctxtime.Sleep(ctx, time.Until(plan.Run.Start.Add(due))) {
					continue
				}
				if values := read(); values != nil {
					mutex.Lock()
					collected[source] = append(collected[source], sample{time.Since(plan.Run.Start), values})
					mutex.Unlock()
				}
			}
		})
	}
	group.Wait()
	return collected
}

// readNodeCounters returns nil if the node does not answer.
func readNodeCounters(ctx context.Context, processDirectory, metricsAddress string) map[string]float64 {
	metrics, err := testbed.Download(ctx, "http://"+metricsAddress+"/metrics")
	if err != nil {
		return nil
	}
	values := map[string]float64{}
	for _, match := range metricPattern.FindAllStringSubmatch(string(metrics), -1) {
		values[match[1]] = parseNumber(match[2])
	}
	threadPaths, _ := filepath.Glob(processDirectory + "/task/*/schedstat")
	for _, path := range threadPaths {
		if fields := strings.Fields(readText(path)); len(fields) > 1 {
			values["cpu"] += parseNumber(fields[0]) / 1e9
			values["run_queue"] += parseNumber(fields[1]) / 1e9
		}
	}
	return values
}

// readMachineCounters sums the busy and the stolen time of the cores that this process may use.
func readMachineCounters() map[string]float64 {
	const ticksPerSecond = 100
	values := map[string]float64{}
	cores, _ := process.ListCores()
	for line := range strings.Lines(readText("/proc/stat")) {
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(strings.TrimPrefix(fields[0], "cpu")); err == nil && slices.Contains(cores, core) {
			for _, column := range []int{1, 2, 3, 6, 7} { // user, nice, system, irq, softirq
				values["busy"] += parseNumber(fields[column]) / ticksPerSecond
			}
			values["steal"] += parseNumber(fields[8]) / ticksPerSecond
		}
	}
	return values
}

// enforceResourceLimits aborts a step that takes too much memory, or too much space in dataDirectory.
func enforceResourceLimits(ctx context.Context, abort context.CancelCauseFunc, dataDirectory string) {
	const maxDataBytes, maxMemoryShare = 25e9, 0.7
	readAvailableBytes := func() (data, memory float64) {
		var status unix.Statfs_t
		_ = unix.Statfs(dataDirectory, &status) // It fails only after the step.
		_, text, _ := strings.Cut(readText("/proc/meminfo"), "MemAvailable:")
		return float64(status.Bavail) * float64(status.Bsize), parseNumber(strings.Fields(text)[0]) * 1024
	}
	initialData, initialMemory := readAvailableBytes()
	for ctxtime.Sleep(ctx, 500*time.Millisecond) {
		data, memory := readAvailableBytes()
		if initialData-data > maxDataBytes || initialMemory-memory > maxMemoryShare*initialMemory {
			abort(fmt.Errorf("aborted at %.0f GB of data and %.0f GB of memory",
				(initialData-data)/1e9, (initialMemory-memory)/1e9))
		}
	}
}

// readText returns "" for a file of a process or thread that has exited.
func readText(path string) string {
	data, _ := os.ReadFile(path)
	return string(data)
}

func parseNumber(text string) float64 {
	number, _ := strconv.ParseFloat(text, 64)
	return number
}
