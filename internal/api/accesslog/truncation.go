package accesslog

import (
	"bytes"
	"errors"
	"io"

	"github.com/salvora/blocklace/internal/base/vfs"
)

var errTruncated = errors.New("the file was truncated while it was open")

// checkTruncation returns errTruncated if the last segment has lost its lines, as by logrotate's copytruncate. A write
// that races with the truncation restores the size, but leaves zeros before it. It requires l.mutex.
func (l *Log) checkTruncation() error {
	if l.end.Offset == 0 {
		return nil
	}
	var probe [1]byte
	count, err := l.file.ReadAt(probe[:], max(l.getSyncedOffset()-1, 0))
	if count == 0 && errors.Is(err, io.EOF) || count == 1 && probe[0] == 0 {
		return errTruncated
	}
	return nil
}

// hasOnlyZeros reports whether file has zeros up to endOffset, which must be positive.
func hasOnlyZeros(file vfs.File, endOffset int64) bool {
	buffer := make([]byte, 64<<10)
	for offset := int64(0); offset < endOffset; offset += int64(len(buffer)) {
		part := buffer[:min(int64(len(buffer)), endOffset-offset)]
		if count, _ := file.ReadAt(part, offset); bytes.Count(part[:count], []byte{0}) < len(part) {
			return false
		}
	}
	return true
}
