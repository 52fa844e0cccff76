//go:build linux && !race

package transport

import (
	"syscall"
	"unsafe"
)

// A socket never blocks, so its system calls need not be announced to the Go
// scheduler. Announcing one wakes the runtime's monitor thread whenever the
// process was idle; journal/transport.md has the cost. The race detector needs
// the ordinary calls to see the order of a write and its read.

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(trap, descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
