package timerslack

import (
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	kernelDefault = 50 * time.Microsecond
	// slack is below the millisecond to which the Go runtime rounds its timers anyway.
	slack = 500 * time.Microsecond
	// monitorSlack remains with the runtime's monitor thread. A blocking system call holds its P for up to twice that
	// long, so a larger one would let a slow disk's readers starve the loops. See journal/one-thread.md.
	monitorSlack = 2 * time.Millisecond
)

var hasMonitorSlack = getSlack() == monitorSlack

func getSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // An error differs from all constants.
	return time.Duration(nanoseconds)
}

// Apply executes the program again with a larger timer slack, and so must precede any side effect. It returns if the
// process has a slack that an operator has arranged, or if it cannot set one.
func Apply() { executeWithSlack(slack) }

// ApplyForLoops is Apply for a program whose event loops call ResetThread. With one P, those soon run on every
// thread but the monitor's, which can therefore have a larger slack.
func ApplyForLoops() {
	if runtime.GOMAXPROCS(0) == 1 {
		executeWithSlack(monitorSlack)
	} else {
		Apply()
	}
}

func executeWithSlack(expected time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	path, err := os.Executable()
	if current := getSlack(); err != nil || current == expected || current != kernelDefault && current != slack {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(expected), 0, 0, 0) == nil && getSlack() == expected {
		_ = syscall.Exec(path, os.Args, os.Environ()) // A failure only costs CPU time.
	}
}

// ResetThread takes the monitor's slack from the calling thread, which has inherited it.
func ResetThread() {
	if hasMonitorSlack {
		_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	}
}
