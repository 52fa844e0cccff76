package simulator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/objectstore"
	"github.com/salvora/blocklace/internal/own/logbackup"
	"github.com/salvora/blocklace/internal/test/faultystore"
)

// maxBackupLoss is what the loss of all disks may take from an organization without other faults.
const maxBackupLoss = 5 * time.Second

// beginBackupAnew plays the operator of an organization that was restored from something older than its continuous backup.
func (o *Organization) beginBackupAnew(reporter *Node, cause error) {
	if o.restoreCount == 0 && !reporter.exposure.IsDiskCorrupt {
		o.simulation.failf("P1: %v reports without a restore: %v", reporter, cause)
	}
	o.deleteHeads()
}

func (o *Organization) deleteHeads() {
	o.simulation.logf("the operator of %v deletes the heads of its backup", o)
	for _, name := range o.backupStore.heads.ListAll() {
		o.backupStore.heads.Lose(name)
	}
}

func readContinuous(objects, heads objectstore.Store) (backup Backup, _ error) {
	ctx := context.Background()
	reader, err := logbackup.Open(ctx, locateBackup(objects, heads))
	if err != nil {
		return backup, err
	}
	backup, err = collectBackup(func(create func(string, int64) (io.Writer, error)) error {
		return reader.WriteFiles(ctx, create)
	})
	backup.completeAt = reader.GetCompleteTime()
	return backup, err
}

func (b *Backup) holds(record *Record) bool { return b.containsBytes(record.Request.Terms) }

func (b *Backup) containsBytes(data []byte) bool {
	return slices.ContainsFunc(b.files, func(file *bytes.Buffer) bool { return bytes.Contains(file.Bytes(), data) })
}

// isErasureRestored reports whether record's erasure is known to be in backup, or in the chain that the peers return.
func (o *Organization) isErasureRestored(backup *Backup, record *Record) bool {
	if record.isErased || record.Content == nil {
		return record.isErased
	}
	tag := block.ErasureTag(record.Content.Metadata.Salt, record.ID.Sequence)
	return backup.containsBytes(tag[:]) || o.simulation.checker.HasTag(tag, o.restoredSequence)
}

func (b *Backup) covers(event time.Time) bool { return !event.IsZero() && event.Before(b.completeAt) }

// readBackup requires the continuous backup to have each append and erasure up to the time that it states. It reports false
// if there is none, or if the store has damaged it.
func (o *Organization) readBackup() (_ Backup, isRead bool) {
	s, store := o.simulation, o.backupStore
	if store == nil {
		return Backup{}, false
	}
	backup, err := readContinuous(store.objects, store.heads)
	isDamaged := errors.Is(err, logbackup.ErrDamaged) || errors.Is(err, logbackup.ErrWrongKey)
	if errors.Is(err, logbackup.ErrNoBackup) || isDamaged && store.mayBeDamaged.Load() {
		return backup, false
	} else if err != nil {
		s.failf("P1: the backup of %v cannot be restored: %v", o, err)
	}
	for _, record := range o.records {
		if backup.covers(record.acknowledgedAt) && !record.mayBeLost && !record.isErasureRequested && !backup.holds(record) {
			s.failf("P1: the backup of %v lacks %v, which was acknowledged before its time", o, record.ID)
		}
		if record.isErased && backup.covers(record.erasedAt) && backup.holds(record) {
			s.failf("P5: the backup of %v returns %v, which was erased before its time", o, record.ID)
		}
	}
	return backup, true
}

// keepBackedUpRecords makes the checks expect what a restore from the continuous backup must return, and retries the
// latest of those appends.
func (o *Organization) keepBackedUpRecords(backup *Backup, before []Record) {
	retryCount := 0
	for index, record := range slices.Backward(o.records) {
		if !backup.covers(record.acknowledgedAt) || before[index].mayBeLost {
			continue
		}
		record.mayBeLost, record.isAbandoned = false, false
		record.isErased = record.isErased || before[index].isErased && backup.covers(record.erasedAt)
		record.isMissingFromBackup = record.isErasureRequested && !backup.holds(record) &&
			!o.isErasureRestored(backup, record)
		if retryCount++; retryCount <= 8 {
			o.Append(record)
		}
	}
}

// checkBackups requires each backup to follow its log within maxBackupLoss, and then no erased record to open from any head
// that remains, with every object that the store has ever had.
func (s *Simulation) checkBackups() {
	start := s.Clock.Now()
	checkAll := func(check func(*Organization) error) func() error {
		return func() (err error) {
			for _, o := range s.ListHonest() {
				err = errors.Join(err, check(o))
			}
			return err
		}
	}
	requireCover := checkAll(func(o *Organization) error {
		if backup, _ := o.readBackup(); !backup.covers(start) && !o.backupStore.mayBeDamaged.Load() {
			return fmt.Errorf("P1: the backup of %v is complete only up to %v", o, backup.completeAt)
		}
		return nil
	})
	s.waitForBackups(ErasureTimeout, "the recovery of the backup", requireCover)
	s.waitForBackups(
		ErasureTimeout,
		"the removal of erased records from the backup",
		checkAll((*Organization).findErasedInHeads),
	)
	for _, o := range s.ListHonest() {
		record := o.AppendMany(1)[0]
		s.WaitForAcknowledgment(record)
		s.waitForBackups(maxBackupLoss, "the backup of a record", func() error {
			if backup, _ := o.readBackup(); !backup.holds(record) && !o.backupStore.mayBeDamaged.Load() {
				return fmt.Errorf("P1: the backup of %v lacks %v", o, record.ID)
			}
			return nil
		})
	}
}

// waitForBackups is WaitUntil for a goal that takes long to check.
func (s *Simulation) waitForBackups(timeout time.Duration, goal string, checkGoal func() error) {
	for ; timeout > time.Second && checkGoal() != nil; timeout -= time.Second {
		s.Clock.RunFor(time.Second)
	}
	s.WaitUntil(timeout, goal, checkGoal)
}

func (o *Organization) findErasedInHeads() error {
	store := o.backupStore
	for _, name := range store.heads.ListAll() {
		backup, _ := readContinuous(store.versions, selectedHead{store.heads, name})
		for _, record := range o.records {
			if record.isErased && !record.isAbandoned && backup.holds(record) {
				return fmt.Errorf("P5: the head %s of %v opens the erased %v", name, o, record.ID)
			}
		}
	}
	return nil
}

// selectedHead is a store that lists only one head.
type selectedHead struct {
	*faultystore.Store
	name string
}

func (h selectedHead) List(context.Context, string) ([]string, error) { return []string{h.name}, nil }
