package yield

import (
	"os"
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
