//go:build !linux

package timerslack

// Apply has an effect only on Linux.
func Apply() {}

// ApplyForLoops has an effect only on Linux.
func ApplyForLoops() {}

// ResetThread has an effect only on Linux.
func ResetThread() {}
