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
)

func getSlack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // An error differs from both constants.
	return time.Duration(nanoseconds)
}

// Apply executes the program again with a larger timer slack, and so must precede any side effect. It returns if the
// process has any slack but the kernel's default, which an operator can arrange, or if it cannot set one.
func Apply() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	path, err := os.Executable()
	if err != nil || getSlack() != kernelDefault {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) == nil && getSlack() == slack {
		_ = syscall.Exec(path, os.Args, os.Environ()) // A failure only costs CPU time.
	}
}
