package ownchain

import (
	"errors"

	"github.com/salvora/blocklace/internal/own/raftlog"
)

// maxArchiveCheckpointBytes bounds the checkpoint of the graph's archive, which the chain does not interpret.
const maxArchiveCheckpointBytes = 1 << 10

var errArchiveCheckpointReplaced = errors.New("another checkpoint of the archive was committed first")

// GetArchiveCheckpoint returns the checkpoint of the last valid ItemArchive, or "".
func (c *Chain) GetArchiveCheckpoint() string { return c.archiveCheckpoint }

// ReadArchiveCheckpoint returns what GetArchiveCheckpoint would after all entries of a closed log, without applying
// them. An uncommitted checkpoint is readable too, since a sibling verifies it before it is proposed.
func ReadArchiveCheckpoint(options Options) (encoding string, err error) {
	follow := func(item *storedItem) error {
		if item.Kind == ItemArchive && item.PreviousArchiveCheckpoint == encoding {
			encoding = item.ArchiveCheckpoint
		}
		return nil
	}
	err = raftlog.VisitStoredEntries(options.FS, options.Directory, options.getIdentity(), func(command, content []byte) {
		_ = visitItems(command, content, follow) // The rest of a malformed entry is void.
	})
	return encoding, err
}

// replaceArchiveCheckpoint applies an ItemArchive. No checkpoint recurs, so a repeated item is void.
func (c *Chain) replaceArchiveCheckpoint(item *Item) error {
	if item.PreviousArchiveCheckpoint != c.archiveCheckpoint {
		return errArchiveCheckpointReplaced
	}
	c.archiveCheckpoint = item.ArchiveCheckpoint
	return nil
}
