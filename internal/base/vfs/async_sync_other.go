//go:build !linux || !(amd64 || arm64)

package vfs

func (hostFile) trySyncAsynchronously(bool) (isSubmitted bool, err error) { return false, nil }
