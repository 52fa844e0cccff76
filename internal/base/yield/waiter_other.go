//go:build !linux

package yield

func newWaiter() (wait func()) { return func() {} }
