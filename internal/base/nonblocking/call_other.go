//go:build !linux || race

package nonblocking

import "syscall"

// Read reads from a non-blocking descriptor into a buffer that is not empty.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

// Write writes data, which is not empty, to a non-blocking descriptor.
func Write(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
