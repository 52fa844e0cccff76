package logbackup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

const (
	// maxRoundBytes bounds a round, so that erasures do not wait for a backlog, which takes a small part of a core.
	maxRoundBytes = 32 << 20
	// maxRoundDeletionCount does the same for superseded objects.
	maxRoundDeletionCount = 1024
)

var errLaterWriter = errors.New("a later leader, or a cluster that was restored since, writes the backup")

// Snapshot is the log of a leader, with every entry that was acknowledged before some call.
type Snapshot struct {
	*ownchain.Snapshot
	ClusterID clusterid.ID
	Term      uint64
	// RepairDamage receives the error of each round, which can be of a corrupt log.
	RepairDamage func(error) bool
}

// writer extends the backup during one term of a leader.
//
// Raft is the only fence. A head's name has its writer's term, and a writer continues the latest head that it finds. It
// deletes a superseded object only after a later Snapshot of its own term. No other leader existed then, so each later
// one finds the head that has superseded the object.
type writer struct {
	*Location
	logger         *slog.Logger
	readMembership func() ([]byte, error)
	prefix         string

	// head is nil until it is loaded. name is that of its object, or "" before the first upload.
	head   *head
	name   string
	serial uint64
	// isOnlyHead is set once no earlier head remains.
	isOnlyHead bool
	// garbage names the objects that no current or future head has.
	garbage []string
	// writtenAt is that of the last head that was due even if idle.
	writtenAt time.Time
	scrub     scrub
}

// load continues the latest head, if the log still has all of its entries.
func (w *writer) load(ctx context.Context, snapshot Snapshot) error {
	latest, name, err := w.getLatestHead(ctx)
	switch {
	case errors.Is(err, ErrNoBackup):
		w.beginLineage()
		return nil
	case errors.Is(err, ErrWrongKey) && w.isFromEarlierTerm(name, snapshot) && w.isKeyProven(ctx, name):
		// The log has every entry of that head. The earlier heads must go, since they open records that were erased since.
		w.logger.Error("the continuous backup is damaged, and is written again", "error", err)
		w.beginLineage()
		return nil
	case err != nil:
		return err
	case latest.clusterID.Compare(snapshot.ClusterID) > 0:
		// A restore that does not know that ID draws an earlier one if either clock is wrong.
		const format = "%w: %s; unless that cluster still runs, restore from the backup, " +
			"or delete the objects in %s to begin it anew"
		return fmt.Errorf(format, errLaterWriter, name, w.GetHeadDirectory())
	case name > w.prefix && !strings.HasPrefix(name, w.prefix):
		return fmt.Errorf("%w: %s", errLaterWriter, name)
	}
	if isHeld, err := snapshot.Contains(latest.end); err != nil {
		return err
	} else if !isHeld && latest.end.Sequence == 0 {
		w.beginLineage()
		return nil
	} else if !isHeld {
		const format = "the backup, up to block %d, has entries that the log lacks, so neither appends nor erasures " +
			"reach it; restore from it, or delete the objects in %s to begin it anew"
		return fmt.Errorf(format, latest.end.Sequence, w.GetHeadDirectory())
	}
	if latest.clusterID != snapshot.ClusterID { // The restored log can end before the erasures that were scanned.
		latest.erasureEnd = latest.end
	}
	w.head, w.name, w.writtenAt = latest, name, time.Time{}
	return nil
}

// isFromEarlierTerm reports whether an earlier leader of the snapshot's cluster has written the head name.
func (w *writer) isFromEarlierTerm(name string, snapshot Snapshot) bool {
	return name > w.getWriterPrefix(snapshot.ClusterID, 0) && name < w.prefix
}

func (w *writer) beginLineage() {
	w.head, w.name, w.writtenAt = &head{}, "", time.Time{}
	drawn := drawKey()
	copy(w.head.lineage[:], drawn[:])
	w.logger.Info("the continuous backup begins", "directory", w.getObjects(w.head).directory)
}

// runRound brings the backup up to snapshot, which covers takenAt, or toward it. It reports whether it has reached it.
func (w *writer) runRound(ctx context.Context, snapshot Snapshot, takenAt time.Time) (isComplete bool, err error) {
	if w.head == nil {
		if err := w.load(ctx, snapshot); err != nil {
			return false, err
		}
	}
	deletable := len(w.garbage)
	if w.name == "" || w.head.end.Index != snapshot.GetEnd().Index || takenAt.Sub(w.writtenAt) >= refreshInterval {
		err = w.writeHead(ctx, snapshot, takenAt)
	}
	if err == nil && !w.isOnlyHead {
		err = w.deleteEarlierHeads(ctx)
	}
	if err == nil {
		err = w.scrub.advance(ctx, w.head, w.getObjects(w.head), takenAt)
	}
	if errors.Is(err, ErrDamaged) {
		w.logger.Error("the continuous backup is damaged, and is written again", "error", err)
		w.beginLineage()
	}
	if err != nil {
		return false, err
	}
	return w.head.end.Index == snapshot.GetEnd().Index, w.deleteGarbage(ctx, min(deletable, maxRoundDeletionCount))
}

func (w *writer) writeHead(ctx context.Context, snapshot Snapshot, takenAt time.Time) error {
	next := w.head.clone()
	changes := newUpdate(w.getObjects(next))
	err := w.fillHead(ctx, next, changes, snapshot)
	if err == nil && takenAt.Sub(w.writtenAt) >= refreshInterval {
		err = w.updateMembership(ctx, next, changes)
	}
	if err = errors.Join(err, changes.uploads.Wait()); err != nil {
		w.addGarbage(changes.objects, changes.added)
		return err
	}
	if next.end.Index == snapshot.GetEnd().Index {
		next.completeAt = uint64(max(takenAt.UnixMicro(), 1))
	}
	// After an error the head may exist, so its objects stay. The next one is later, and continues the current one.
	w.serial, w.isOnlyHead = w.serial+1, false
	name, err := w.putHead(ctx, next, w.prefix, w.serial)
	if err != nil {
		return err
	}
	if takenAt.Sub(w.writtenAt) >= refreshInterval {
		w.writtenAt = takenAt
	}
	w.head, w.name = next, name
	w.addGarbage(changes.objects, changes.superseded)
	return nil
}

// fillHead applies all erasures first. The entries that it then reads have no content that those erase.
func (w *writer) fillHead(ctx context.Context, next *head, changes *update, snapshot Snapshot) error {
	if next.end.Sequence > 0 {
		sequences, err := snapshot.ListErasures(next.erasureEnd, next.end.Sequence)
		if err != nil {
			return err
		}
		for i := range sequences {
			sequences[i]-- // the index of its key
		}
		if err := next.keys.clear(ctx, changes, sequences); err != nil {
			return err
		}
	}
	next.clusterID, next.erasureEnd = snapshot.ClusterID, snapshot.GetEnd()
	chunks := chunkWriter{head: next, update: changes}
	err := snapshot.VisitEntries(next.end, maxRoundBytes, func(entry *ownchain.BackupEntry) error {
		return chunks.addEntry(ctx, entry)
	})
	if err != nil {
		return err
	}
	next.logState = snapshot.EncodeLogState(next.end)
	return chunks.flush(ctx)
}

func (w *writer) updateMembership(ctx context.Context, next *head, changes *update) error {
	data, err := w.readMembership()
	if digest := sha256.Sum256(data); err == nil && len(data) > 0 && digest != next.membershipDigest {
		if next.membership != (reference{}) {
			changes.supersede(next.membership)
		}
		next.membership, next.membershipDigest = changes.put(ctx, data), digest
	}
	return err
}

// deleteEarlierHeads completes the erasures. It also finds the heads of a deposed leader, and of a request that was late.
func (w *writer) deleteEarlierHeads(ctx context.Context) error {
	names, err := w.listHeads(ctx)
	if err != nil {
		return err
	}
	position, isListed := slices.BinarySearch(names, w.name)
	if !isListed || position != len(names)-1 {
		w.head, w.garbage = nil, nil
		return fmt.Errorf("%w, or the store does not list the head %s", errLaterWriter, w.name)
	}
	for _, name := range names[:position] {
		err = errors.Join(err, w.Heads.Delete(ctx, name))
	}
	w.isOnlyHead = err == nil
	return err
}

func (w *writer) addGarbage(all objects, references []reference) {
	for _, each := range references {
		w.garbage = append(w.garbage, all.getName(each))
	}
}

// deleteGarbage tries each of the first count objects once, since a store may lock them. They only take space.
func (w *writer) deleteGarbage(ctx context.Context, count int) error {
	var deletions errgroup.Group
	deletions.SetLimit(maxRequestCount)
	for _, name := range w.garbage[:count] {
		deletions.Go(func() error { return w.Objects.Delete(ctx, name) })
	}
	w.garbage = w.garbage[count:]
	if err := deletions.Wait(); err != nil {
		w.logger.Debug("a superseded object of the backup remains", "error", err)
	}
	return ctx.Err()
}
