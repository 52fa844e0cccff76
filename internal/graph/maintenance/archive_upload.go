package maintenance

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sort"
	"time"

	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// offerTimeout passes before the other sibling is asked too. A late verdict still counts.
	offerTimeout = 20 * time.Second
	// refusalDelay passes before a refused segment is built again.
	refusalDelay = 3 * time.Second
	// maxUnverifiedDuration is how long a stored segment may lack a verdict before that is a problem.
	maxUnverifiedDuration = time.Minute
	// rewindDelay is how long the leader waits for the archive's last blocks, or for its metadata, before it continues
	// an earlier segment. A restore can have dropped those blocks for good.
	rewindDelay = 30 * time.Minute
	// maxAbandonedCount bounds the uploads that await their deletion.
	maxAbandonedCount = 16
)

// uploader is the leader's part: it builds, stores, offers and commits one segment after another.
type uploader struct {
	*archiver
	jobs, deletions jobQueue
	// base is the checkpoint that writer and candidate continue. At most one of those is set.
	base      archive.Checkpoint
	writer    *blockstore.ArchiveWriter
	candidate *candidate
	// blockedSince is when no writer could first continue base, or zero.
	blockedSince time.Time
	// abandoned are uploads that were never proposed.
	abandoned    []*archive.Segment
	siblingIndex int
	// refusal lasts until a segment is verified.
	refusal   error
	notBefore time.Time
}

// candidate is a segment on its way to a commit.
type candidate struct {
	*archive.Segment
	isStored, isVerified, isRefused bool
	// wasProposed is set once the segment may be committed, even much later. Its objects are then never deleted.
	wasProposed, isProposing bool
	// verifier has been asked at offeredAt, and the first sibling at firstOfferedAt.
	verifier                  Neighbor
	offeredAt, firstOfferedAt time.Time
}

func (u *uploader) advance() {
	if u.jobs.isBusy {
		return
	}
	if u.refreshCheckpoint(); !u.isWriter || u.base != u.committed {
		u.reset()
	}
	u.deleteAbandoned()
	switch next := u.candidate; {
	case !u.isWriter:
		u.refusal = nil
	case u.Loop.Now().Before(u.notBefore):
	case next == nil && u.scrubber.filled != nil:
		u.buildRepair()
	case next == nil:
		if lostSerial := u.scrubber.takeLostSerial(); lostSerial > 0 {
			u.Logger.Warn("the archive is written again", "from_segment", lostSerial, "cause", "its metadata is lost")
			u.startWriter(lostSerial)
		} else if u.writer == nil {
			u.startWriter(u.base.SegmentCount + 1)
		} else {
			u.advanceWriter()
		}
	case next.isRefused: // No object is ever overwritten, since another sibling may have verified it.
		u.refusal = fmt.Errorf(
			"a sibling cannot read %s back; all three nodes need the same store",
			describeSegment(next.Checkpoint),
		)
		u.notBefore = u.Loop.Now().Add(refusalDelay)
		u.reset()
	case !next.isStored:
		u.runJob(&u.jobs, next.Store, func() {
			next.isStored = true
			u.advance()
		})
	case !next.isVerified:
		u.offer(next)
	case !next.isProposing:
		u.propose(next)
	}
}

func (u *uploader) reset() {
	if next := u.candidate; next != nil && !next.wasProposed && len(u.abandoned) < maxAbandonedCount {
		next.Release()
		u.abandoned = append(u.abandoned, next.Segment)
	}
	u.base, u.writer, u.candidate, u.blockedSince, u.jobs.err = u.committed, nil, nil, time.Time{}, nil
}

func (u *uploader) deleteAbandoned() {
	if len(u.abandoned) > 0 && !u.deletions.isBusy {
		u.runJob(&u.deletions, u.abandoned[0].Delete, func() { u.abandoned = u.abandoned[1:] })
	}
}

// startWriter replaces the writer by one of the segment at serial, which drops any later segments.
func (u *uploader) startWriter(serial uint32) {
	u.writer = nil
	base, settings, now := u.base, u.Registry.State().Roster.Settings(), u.Loop.Now()
	upload := archive.Upload{Serial: serial, ID: u.drawUploadID()}
	if u.blockedSince.IsZero() || u.IsCatchingUp() {
		u.blockedSince = now
	}
	mayRewind := now.Sub(u.blockedSince) > rewindDelay
	var writer *blockstore.ArchiveWriter
	u.runJob(&u.jobs, func() (err error) {
		writer, err = u.Store.NewArchiveWriter(base, upload, settings)
		if mayRewind && (errors.Is(err, blockstore.ErrNotFound) || errors.Is(err, archive.ErrDamaged)) {
			upload.Serial = u.findRewindSerial(base)
			u.Logger.Warn("the archive is written again", "from_segment", upload.Serial, "cause", err)
			writer, err = u.Store.NewArchiveWriter(base, upload, settings)
		}
		if errors.Is(err, blockstore.ErrNotFound) {
			return nil // The node has yet to receive the last segment's blocks.
		}
		return err
	}, func() {
		if u.writer = writer; writer != nil {
			u.blockedSince = time.Time{}
			u.advance()
		}
	})
}

// findRewindSerial returns a segment of base that this node cannot continue, and that follows one that it can. It runs
// off the loop.
func (u *uploader) findRewindSerial(base archive.Checkpoint) uint32 {
	return 1 + uint32(sort.Search(int(base.SegmentCount), func(index int) bool {
		state, err := u.Archive.NewReader(base).LoadState(uint32(index) + 1)
		if err != nil {
			return errors.Is(err, archive.ErrDamaged)
		}
		isHeld, err := u.Store.Durable().ContainsAll(state.ListHeads())
		return !isHeld && err == nil
	}))
}

func (u *uploader) advanceWriter() {
	writer := u.writer
	if !writer.IsFull() {
		u.writer = nil // An error discards it.
	}
	var segment *archive.Segment
	var isAtEnd bool
	u.runJob(&u.jobs, func() (err error) {
		segment, err = writer.Advance()
		if isAtEnd = errors.Is(err, io.EOF); isAtEnd {
			return nil
		}
		return err
	}, func() {
		if segment != nil {
			u.writer, u.candidate = nil, &candidate{Segment: segment}
		} else {
			u.writer = writer
		}
		if !isAtEnd {
			u.advance()
		}
	})
}

// buildRepair discards the writer, whose base the repair replaces.
func (u *uploader) buildRepair() {
	repair, base, id := u.scrubber.takeFilled(), u.base, u.drawUploadID()
	u.writer = nil
	var segment *archive.Segment
	u.runJob(&u.jobs, func() (err error) {
		segment, err = repair.BuildSegment(base, id)
		return err
	}, func() {
		u.candidate = &candidate{Segment: segment}
		u.advance()
	})
}

func (u *uploader) offer(next *candidate) {
	siblings, _ := u.ListNeighbors()
	now := u.Loop.Now()
	if next.firstOfferedAt.IsZero() {
		next.firstOfferedAt = now
	}
	if len(siblings) == 0 || next.verifier != nil && !next.verifier.IsClosed() && now.Sub(next.offeredAt) < offerTimeout {
		return
	}
	// The siblings take turns, which shares the work and exercises both their settings.
	u.siblingIndex++
	next.verifier, next.offeredAt = siblings[u.siblingIndex%len(siblings)], now
	next.verifier.SendNow(&wire.ArchiveOffer{Previous: []byte(u.base.Encode()), Next: []byte(next.Checkpoint.Encode())})
}

func (u *uploader) handleVerdict(verdict *wire.ArchiveVerdict) {
	next := u.candidate
	if next == nil || next.isVerified || next.isRefused || string(verdict.Next) != next.Checkpoint.Encode() {
		return
	}
	next.isVerified, next.isRefused = verdict.Result == wire.ArchiveVerified, verdict.Result == wire.ArchiveRefused
	if next.verifier = nil; next.isVerified {
		u.refusal = nil
		u.advance()
	}
}

// isRepairing reports whether a repaired segment is on its way to a commit.
func (u *uploader) isRepairing() bool {
	return u.candidate != nil && u.candidate.Checkpoint.RewriteCount != u.base.RewriteCount
}

func (u *uploader) propose(next *candidate) {
	next.wasProposed, next.isProposing = true, true
	next.Release()
	u.log.CommitArchiveCheckpoint(u.base.Encode(), next.Checkpoint.Encode(), func(error) {
		// The log shows the outcome. Without a commit, the next heartbeat proposes again.
		u.Loop.PostAfter(archiveJobPause, func() {
			if u.refreshCheckpoint(); u.committed != u.base {
				u.advance()
			}
			next.isProposing = false
		})
	})
}

func (u *uploader) getProblem() (err error) {
	now := u.Loop.Now()
	if next := u.candidate; next != nil && !next.isVerified && !next.firstOfferedAt.IsZero() &&
		now.Sub(next.firstOfferedAt) > maxUnverifiedDuration {
		err = fmt.Errorf("no sibling has verified %s; see their logs", describeSegment(next.Checkpoint))
	} else if !u.blockedSince.IsZero() && now.Sub(u.blockedSince) > maxUnverifiedDuration {
		err = errors.New("the leader lacks blocks of the archive's last segment")
	}
	return cmp.Or(u.jobs.err, u.refusal, err)
}
