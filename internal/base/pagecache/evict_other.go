//go:build !linux

package pagecache

import "errors"

// Evict is supported only on Linux.
func Evict(uintptr, int64, int64) error { return errors.ErrUnsupported }
