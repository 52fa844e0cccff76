package ownchain

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/internal/base/checksum"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/slotfile"
)

// PrepareBackup returns a job, for any goroutine, that copies the applied entries once they are durable. It fails with
// raftlog.ErrChecksum at a corrupt entry, and at content that is neither intact nor erased. Content that is intact on
// no node must not prevent backups, so it tolerates that many records.
func (c *Chain) PrepareBackup() func(raftlog.CreateFunc) error {
	endOffset, lostCount := c.appliedOffset, c.lostContent.count
	return func(create raftlog.CreateFunc) error {
		corruptCount := 0
		checkItem := func(item *storedItem) error {
			if !slotfile.IsZero(item.content) && checksum.Compute(item.content) != item.ContentChecksum {
				corruptCount++
			}
			if corruptCount > lostCount {
				return fmt.Errorf("%w: the content of a record", raftlog.ErrChecksum)
			}
			return nil
		}
		return c.log.WriteBackup(endOffset, create, func(command, content []byte) error {
			err := visitItems(command, content, checkItem)
			if _, isMalformed := errors.AsType[malformedError](err); isMalformed {
				return nil // The rest of the entry is void.
			}
			return err
		})
	}
}
