package raftlog

import (
	"errors"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// CheckPaths fails if the log or its state file was deleted or replaced while it is open. Writes to such a file
// succeed, but the next Open would not find them. It is safe for concurrent use.
func (l *Log) CheckPaths() error {
	return errors.Join(vfs.CheckIdentity(l.fs, l.path, l.fileInfo), l.stateFile.CheckPath(l.fs))
}
