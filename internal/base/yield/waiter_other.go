//go:build !linux

package yield

func newWaiter() (wait func()) { return func() {} }

func newReadinessCheck() (isReady func() bool) { return func() bool { return false } }

func yieldCore() {}
