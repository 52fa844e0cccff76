// Package process pins and measures node processes on Linux.
package process

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/internal/base/subprocess"
)

// Options describes a process.
type Options struct {
	subprocess.Options
	// Cores, if not nil, are the only cores on which the process runs.
	Cores []int
}

// Process is a child process that can be measured.
type Process struct{ *subprocess.Process }

// Start starts a process.
func Start(options Options) (*Process, error) {
	options.PrepareThread = func() error { return setCores(0, options.Cores) }
	started, err := subprocess.Start(options.Options)
	if err != nil {
		return nil, err
	}
	return &Process{started}, nil
}

// SetOwnCores restricts this process to cores. A thread that starts later inherits them.
func SetOwnCores(cores []int) error {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		err := setCores(int(parseInteger([]byte(thread.Name()))), cores)
		if err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// setCores restricts a thread, or the calling one if threadID is 0.
func setCores(threadID int, cores []int) error {
	if cores == nil {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(threadID, &set)
}

// ListCores returns the cores that this process could use when first called.
var ListCores = sync.OnceValues(func() (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, fmt.Errorf("read CPU affinity: %w", err)
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
})

// WaitUntilStopped waits until a signal has stopped the process.
func (p *Process) WaitUntilStopped(timeout time.Duration) error {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		fields, err := p.readStatFields()
		if err != nil {
			return err
		}
		if string(fields[0]) == "T" {
			return nil
		}
	}
	return fmt.Errorf("process %d did not stop within %v", p.GetID(), timeout)
}

// readStatFields returns the fields of /proc/PID/stat from the state on.
func (p *Process) readStatFields() ([][]byte, error) {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.GetID()))
	if err != nil {
		return nil, err
	}
	return bytes.Fields(data[bytes.LastIndexByte(data, ')')+1:]), nil
}

// GetCPUTime returns the user and system time that the process has used.
func (p *Process) GetCPUTime() time.Duration {
	// Unlike a file in /proc, the process's clock needs no descriptor, of which a large run can have none left.
	const schedulerClock = 2
	var used unix.Timespec
	if err := unix.ClockGettime(int32(^p.GetID()<<3|schedulerClock), &used); err != nil {
		return p.GetState().UserTime() + p.GetState().SystemTime()
	}
	return time.Duration(used.Nano())
}

// GetAnonymousBytes returns the resident memory that no file backs, or 0 after the exit.
func (p *Process) GetAnonymousBytes() int64 {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.GetID()))
	if err != nil {
		return 0
	}
	const residentIndex, sharedIndex = 1, 2
	fields := bytes.Fields(data)
	return (parseInteger(fields[residentIndex]) - parseInteger(fields[sharedIndex])) * int64(os.Getpagesize())
}

// GetOwnCPUTime returns the user and system time that this process has used.
func GetOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func parseInteger(field []byte) int64 {
	value, _ := strconv.ParseInt(string(field), 10, 64) // the kernel writes these fields
	return value
}
