package ownchain

import "errors"

// maxArchiveCheckpointBytes bounds the checkpoint of the graph's archive, which the chain does not interpret.
const maxArchiveCheckpointBytes = 1 << 10

var errArchiveCheckpointReplaced = errors.New("another checkpoint of the archive was committed first")

// GetArchiveCheckpoint returns the checkpoint of the last valid ItemArchive, or "".
func (c *Chain) GetArchiveCheckpoint() string { return c.archiveCheckpoint }

// replaceArchiveCheckpoint applies an ItemArchive. No checkpoint recurs, so a repeated item is void.
func (c *Chain) replaceArchiveCheckpoint(item *Item) error {
	if item.PreviousArchiveCheckpoint != c.archiveCheckpoint {
		return errArchiveCheckpointReplaced
	}
	c.archiveCheckpoint = item.ArchiveCheckpoint
	return nil
}
