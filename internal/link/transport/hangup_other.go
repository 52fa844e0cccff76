//go:build !linux

package transport

func isClosedByRemote(int) bool { return false }
