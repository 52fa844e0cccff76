// Package monitorthread adjusts the Go runtime's monitor thread.
package monitorthread

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

// monitorTimerSlack is how much longer than requested the Go runtime's monitor thread may sleep.
const monitorTimerSlack = time.Millisecond

// SlowPolling lowers the polling rate of the Go runtime's monitor thread.
// After a system call ends an idle period, that thread wakes about every 70 µs
// until the process is idle again, so a dozen times per fsync. See
// journal/append-hot-path.md.
//
// It needs Linux and CAP_SYS_NICE in the process's own user namespace. The process behaves the same without it.
func SlowPolling() error {
	tasks, err := os.Open("/proc/self/task")
	if err != nil {
		return err
	}
	defer func() { _ = tasks.Close() }()
	// Threads are listed in order of creation, and the runtime creates the monitor first.
	threadIDs, err := tasks.Readdirnames(2)
	if err != nil {
		return fmt.Errorf("list threads: %w", err)
	}
	if len(threadIDs) < 2 {
		return fmt.Errorf("the process has %d threads, expected at least 2", len(threadIDs))
	}
	return os.WriteFile(
		"/proc/"+threadIDs[1]+"/timerslack_ns",
		strconv.AppendInt(nil, monitorTimerSlack.Nanoseconds(), 10),
		0,
	)
}
