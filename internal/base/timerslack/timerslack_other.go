//go:build !linux

package timerslack

// Apply has an effect only on Linux.
func Apply() {}
