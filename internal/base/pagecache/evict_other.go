//go:build !linux

package pagecache

import "errors"

// Evict is supported only on Linux.
func Evict(uintptr) error { return errors.ErrUnsupported }
