//go:build !linux

package vfs

func (f hostFile) SyncData() error { return f.Sync() }

// DisableReadahead has an effect only on Linux.
func DisableReadahead(File) {}

// PunchHole has an effect only on Linux.
func PunchHole(File, int64, int64) {}
