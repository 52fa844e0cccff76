//go:build !linux || race

package transport

import "syscall"

func readNonblocking(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeNonblocking(descriptor uintptr, data []byte) (int, error) {
	return syscall.Write(int(descriptor), data)
}
