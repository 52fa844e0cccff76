//go:build !linux || !(amd64 || arm64)

package vfs

func (hostFile) trySyncAsynchronously(bool) (isSubmitted bool, err error) { return false, nil }

func (hostFile) tryReadAsynchronously([]byte, int64) (count int, isSubmitted bool, err error) {
	return 0, false, nil
}
