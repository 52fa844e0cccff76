package yield

import (
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// newWaiter returns a function that parks its goroutine until the runtime next polls.
func newWaiter() (wait func()) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return func() {}
	}
	notifier, err := os.NewFile(uintptr(descriptor), "eventfd").SyscallConn()
	if err != nil {
		return func() {}
	}
	// Read admits one caller at a time. The poller is edge-triggered, so the counter need not be read.
	isSignaled, increment := false, new(uint64(1))
	signal := func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			isSignaled = false
			return true
		}
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(increment)), 8)
		isSignaled = errno == 0
		return !isSignaled
	}
	return func() { _ = notifier.Read(signal) } // It fails only for a closed file.
}

// newReadinessCheck returns a function that reports whether the runtime's next poll may find a ready descriptor. That
// takes one system call, and a wait takes three and the scheduler. The runtime must have started its poller.
func newReadinessCheck() (isReady func() bool) {
	descriptor, isFound := findOnlyEpoll()
	if !isFound {
		return func() bool { return true }
	}
	return func() bool {
		request, noTimeout := unix.PollFd{Fd: descriptor, Events: unix.POLLIN}, unix.Timespec{}
		count, _, errno := unix.RawSyscall6(unix.SYS_PPOLL,
			uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&noTimeout)), 0, 0, 0)
		return count != 0 || errno != 0
	}
}

// findOnlyEpoll returns the process's epoll descriptor. If there is only one, it is the runtime's.
func findOnlyEpoll() (descriptor int32, isFound bool) {
	const directory = "/proc/self/fd/"
	entries, _ := os.ReadDir(directory) // After an error there are none.
	foundCount := 0
	for _, entry := range entries {
		target, _ := os.Readlink(directory + entry.Name())
		if number, err := strconv.ParseInt(entry.Name(), 10, 32); err == nil && target == "anon_inode:[eventpoll]" {
			descriptor, foundCount = int32(number), foundCount+1
		}
	}
	return descriptor, foundCount == 1
}

// yieldCore runs the other threads that wait for the core. The kernel would preempt the caller only at its next timer
// tick, after up to 4 ms.
func yieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
