//go:build !linux

package cpuload

func newReader(string) func() []usage { return func() []usage { return nil } }
