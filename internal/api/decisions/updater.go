package decisions

import (
	"context"
	"maps"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

const (
	// maxStepRecords divides a backlog of own records into steps, which leave the CPU to other work in between.
	maxStepRecords = 4096
	// idleIndexingTime covers what the index lags at peak, and is a small part of idleInterval.
	idleIndexingTime = 20 * time.Millisecond
	// saveInterval bounds the part of the log that a start matches again.
	saveInterval = 10 * time.Second
	// rowBytes is about what a decision takes in the file.
	rowBytes = 600
)

// updater applies new blocks and sanctions to the stored states. It belongs to the tracker's goroutine.
type updater struct {
	*Service
	matcher *Matcher

	// isOpen is set once the file matches the own chain, and isMatching once the matcher awaits its tags.
	isOpen, isMatching bool
	// current is saved with the next transaction.
	current checkpoint
	whole   wholeCheckpoint
	version blockstore.Version
	// counterparties was last read from the file at reloadedAt.
	counterparties counterparties
	reloadedAt     time.Time
	// isLoaded is set once a step has applied what the matcher has missed before the database was open.
	isLoaded bool
	// isReevaluating is set if the last step has left rows of a sanctioned member to the next.
	isReevaluating   bool
	savedAt, floorAt time.Time
	// savedSegment is the start of the log's last segment at savedAt.
	savedSegment blockstore.GroupPosition
	eraser       eraser
	// refusedBytes is the size of the part of a backlog that had no space in the last step, or 0.
	refusedBytes int64
}

// open opens the database unless it is open and intact. It discards one that describes another own chain.
func (u *updater) open(ctx context.Context) error {
	if u.isOpen && !u.database.isCorrupt.Load() {
		return nil
	}
	*u = updater{Service: u.Service, matcher: u.matcher}
	if err := u.database.open(); err != nil {
		return err
	}
	err := u.database.view(func(stored tables) (err error) {
		u.current, err = stored.getLatestCheckpoint()
		u.whole.revision = u.current.revision
		return err
	})
	if err != nil {
		return err
	}
	if u.current.revision == 0 {
		u.current.initialSequence, err = u.chain.readLastSequence(ctx)
	} else {
		err = u.checkHistory(ctx, u.current)
	}
	u.isOpen, u.eraser = err == nil, eraser{Service: u.Service, matcher: u.matcher, needsScrub: true}
	return err
}

// load prepares the first step in an open database. It discards one that describes blocks which the node does not hold,
// unless mayArrive reports true.
func (u *updater) load(mayArrive func() bool) error {
	if u.isMatching {
		return nil
	}
	if missing, err := u.listMissing(u.current.position); err != nil {
		return err
	} else if len(missing) > 0 && mayArrive() {
		return errRecovering
	} else if len(missing) > 0 {
		return u.database.discard("names blocks that the node does not hold")
	}
	if err := u.database.view(u.matcher.loadExpected); err != nil {
		return err
	}
	if err := u.reloadCounterparties(); err != nil {
		return err
	}
	if err := u.matcher.matchLog(u.view, u.current.position, u.listOmitted()); err != nil {
		return err
	}
	u.isMatching, u.savedAt = true, time.Now()
	return nil
}

// step changes nothing if it fails. isRequested includes the own records that are not yet published.
func (u *updater) step(ctx context.Context, isRequested, isUrgent bool) (hasBacklog bool, err error) {
	if u.refusedBytes > 0 && !u.space.HasRoom(diskspace.Indexes, u.refusedBytes) {
		return false, diskspace.ErrExhausted
	}
	u.refusedBytes = 0
	if time.Since(u.reloadedAt) >= saveInterval {
		if err := u.reloadCounterparties(); err != nil {
			return false, err
		}
	}
	next, version, err := u.startBatch()
	if err != nil {
		return false, err
	}
	indexEnd, err := u.indexLog(ctx, isUrgent)
	if err != nil {
		return false, err
	}
	matches, lastOwnTagged := u.matcher.takeMatches()
	readSequence := max(u.current.recorded.Sequence, u.current.position.heads[u.self].Sequence)
	// No block announces the records that a barred member has not published.
	mayHaveRecords := lastOwnTagged > readSequence || isUrgent && next.position.standing.isBarred(u.self)
	var newCounterparties counterparties
	if isRequested || !u.isLoaded || mayHaveRecords {
		hasBacklog, err = next.readRecords(ctx, readSequence+1)
		newCounterparties = u.addCounterparties(next)
		if err == nil && !hasBacklog && time.Since(u.floorAt) >= floorInterval {
			u.floorAt = time.Now()
			u.finder.floors.add(floor{next.readSequence, indexEnd})
		}
	}
	if byteCount := int64(len(next.added)) * rowBytes; hasBacklog && byteCount > 0 &&
		!u.space.TrySpend(diskspace.Indexes, byteCount) {
		u.refusedBytes, err = byteCount, diskspace.ErrExhausted
	}
	if err == nil {
		err = next.findDue(ctx, u.current.position)
	}
	// The floor stays two segments behind, so a start needs no archive to match the log again.
	segment := u.view.GetStablePosition(next.logEnd)
	isDue := time.Since(u.savedAt) >= saveInterval || segment != u.savedSegment
	if err == nil && (len(matches) > 0 || !next.isEmpty() || isDue) {
		err, u.savedSegment = next.commit(ctx, matches), segment
		u.savedAt, u.eraser.needsScrub = time.Now(), u.eraser.needsScrub || len(next.erased) > 0
	}
	if err != nil {
		u.matcher.addMatches(matches...)
		return false, err
	}
	maps.Copy(u.counterparties, newCounterparties)
	if u.current, u.whole, u.isReevaluating = next.checkpoint, next.whole, next.isReevaluating; !hasBacklog {
		u.version, u.isLoaded = version, true
	}
	return hasBacklog, nil
}

// startBatch returns the batch that leads to the node's current position.
func (u *updater) startBatch() (*batch, blockstore.Version, error) {
	next := &batch{Service: u.Service, matcher: u.matcher, checkpoint: u.current, whole: u.whole}
	// The end is read before the heads, so they cover every main-branch block before it.
	next.forkDigest, next.logEnd = u.view.GetDigest(u.view.ListForked())
	next.position = u.current.position.clone()
	next.position.standing = u.getStanding()
	changedHeads, version := u.view.AppendChangedHeads(nil, u.version)
	for _, changed := range changedHeads {
		if u.isFollowed(changed.Creator, next.position.standing) {
			next.position.heads[changed.Creator] = u.view.Head(changed.Creator)
			if err := u.keepStoredBranch(next.position, changed.Creator); err != nil {
				return nil, version, err
			}
		}
	}
	hasMissedForks := !u.isLoaded && next.forkDigest != u.current.forkDigest
	for member, lastGood := range next.position.standing {
		next.position.addMissingHead(u.view.Head(member))
		isNew, err := u.includeLastGood(next, lastGood)
		if err != nil {
			return nil, version, err
		}
		if isNew || hasMissedForks && u.view.HasForks(member) {
			next.reevaluated = append(next.reevaluated, member)
		}
	}
	next.reevaluated = append(next.reevaluated, next.position.standing.listDifferences(u.current.position.standing)...)
	for _, member := range next.reevaluated {
		if !u.isFollowed(member, next.position.standing) {
			delete(next.position.heads, member)
		}
	}
	err := u.database.view(func(stored tables) error {
		next.isReevaluating = len(stored.getReevaluations()) > 0
		return nil
	})
	return next, version, err
}

// includeLastGood reports whether next is the first batch to include lastGood, which can arrive after its revocation.
func (u *updater) includeLastGood(next *batch, lastGood block.ID) (isNew bool, _ error) {
	if isHeld, err := u.view.Contains(lastGood); !isHeld || lastGood.Sequence == 0 {
		return false, err
	}
	if wasIncluded, err := u.current.position.includes(u.view, lastGood); wasIncluded || err != nil {
		return false, err
	}
	return next.includeBlock(lastGood)
}

// indexLog leaves a backlog to the index's own pace, unless isUrgent is set.
func (u *updater) indexLog(ctx context.Context, isUrgent bool) (refindex.Position, error) {
	if !isUrgent {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, idleIndexingTime)
		defer cancel()
	}
	return u.finder.index.IndexLog(ctx)
}
