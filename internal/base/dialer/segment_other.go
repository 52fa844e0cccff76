//go:build !unix

package dialer

import "errors"

func limitSegments(uintptr, int) error { return errors.ErrUnsupported }
