//go:build ignore

// Slowvm makes one process run as on a one-core virtual machine whose host is busy. It stops the process for 10 to
// 100 ms at a time. Between the stops it takes the time of a packet tunnel and a load generator from its core.
//
// Usage: nice -n -20 taskset -c OTHER_CORE slowvm PID SHARE SECONDS OTHER SEED. SHARE is the part of the time in which the
// machine runs, and OTHER the part that the load generator takes.
package main

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	meanStall     = 39 * time.Millisecond
	costPerPacket = 120 * time.Microsecond
)

// packetCounter counts the TCP segments that a process sends and receives.
type packetCounter struct {
	processID, processHandle int
	counts                   map[string]uint32
}

func (c *packetCounter) takeCount() (count int) {
	directory := fmt.Sprintf("/proc/%d/fd/", c.processID)
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		target, _ := os.Readlink(directory + entry.Name())
		number, _ := strconv.Atoi(entry.Name())
		if !strings.HasPrefix(target, "socket:") {
			continue
		}
		descriptor, err := unix.PidfdGetfd(c.processHandle, number, 0)
		if err != nil {
			continue
		}
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			if previous, isKnown := c.counts[target]; isKnown {
				count += int(info.Segs_in + info.Segs_out - previous)
			}
			c.counts[target] = info.Segs_in + info.Segs_out
		}
		_ = unix.Close(descriptor)
	}
	return count
}

func getThreadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return time.Duration(now.Nano())
}

// machine is what the two threads share.
type machine struct {
	isRunning atomic.Bool
	// debt is the CPU time, in nanoseconds, that the tunnel and the load generator still need.
	debt atomic.Int64
}

// payDebt competes with the process for its core while the machine runs.
func (m *machine) payDebt(processID int) {
	runtime.LockOSThread()
	var cores unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(processID, &cores), unix.SchedSetaffinity(0, &cores),
		unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 0)); err != nil {
		panic(err)
	}
	for {
		start := getThreadTime()
		for m.isRunning.Load() && int64(getThreadTime()-start) < m.debt.Load() {
		}
		m.debt.Add(-int64(getThreadTime() - start))
		_ = unix.Nanosleep(&unix.Timespec{Nsec: int64(time.Millisecond)}, nil)
	}
}

func main() {
	processID, _ := strconv.Atoi(os.Args[1])
	share, _ := strconv.ParseFloat(os.Args[2], 64)
	seconds, _ := strconv.ParseFloat(os.Args[3], 64)
	otherShare, _ := strconv.ParseFloat(os.Args[4], 64)
	seed, _ := strconv.ParseUint(os.Args[5], 10, 64)
	handle, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		panic(err)
	}
	counter := packetCounter{processID, handle, map[string]uint32{}}
	random := rand.New(rand.NewPCG(1, seed))
	var emulated machine
	go emulated.payDebt(processID)
	var stoppedTime time.Duration
	packetCount, began := 0, time.Now()
	for time.Since(began).Seconds() < seconds {
		stoppedAt := time.Now()
		stall := time.Duration(float64(10*time.Millisecond) * math.Pow(10, random.Float64()))
		run := time.Duration(float64(meanStall) * share / (1 - share) * (0.2 + 1.6*random.Float64()))
		emulated.isRunning.Store(false)
		_ = unix.Kill(processID, unix.SIGSTOP)
		count := counter.takeCount()
		emulated.debt.Add(int64(time.Duration(count)*costPerPacket + time.Duration(float64(stall+run)*otherShare)))
		sleep(stall - time.Since(stoppedAt))
		emulated.isRunning.Store(true)
		_ = unix.Kill(processID, unix.SIGCONT)
		packetCount, stoppedTime = packetCount+count, stoppedTime+time.Since(stoppedAt)
		sleep(run)
	}
	fmt.Printf("share %.2f, packets/s %.0f, unpaid %v\n", 1-stoppedTime.Seconds()/time.Since(began).Seconds(),
		float64(packetCount)/seconds, time.Duration(emulated.debt.Load()).Round(time.Millisecond))
}

// sleep is not rounded to milliseconds, as time.Sleep is.
func sleep(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(max(duration, 0)))), nil)
}
