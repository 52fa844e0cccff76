//go:build linux && !race

package nonblocking

import (
	"syscall"
	"unsafe"
)

// Read reads from a non-blocking descriptor into a buffer that is not empty.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

// Write writes data, which is not empty, to a non-blocking descriptor.
func Write(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

func transferBytes(trap, descriptor uintptr, buffer []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
