//go:build !linux

package vfs

import (
	"os"
	"syscall"
)

func (f hostFile) SyncData() error { return f.Sync() }

// DisableReadahead has an effect only on Linux.
func DisableReadahead(File) {}

// BypassPageCache has an effect only on Linux.
func BypassPageCache(File) {}

// PunchHole has an effect only on Linux.
func PunchHole(File, int64, int64) {}

// Allocate is supported only on Linux.
func Allocate(File, int64) error { return syscall.EOPNOTSUPP }

func hasSameLinkCount(File, os.FileInfo) bool { return false }
