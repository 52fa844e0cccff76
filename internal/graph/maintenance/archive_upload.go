package maintenance

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"

	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// offerTimeout passes before the other sibling is asked too. A late verdict still counts.
	offerTimeout = 20 * time.Second
	// refusalDelay passes before a refused segment is built again.
	refusalDelay = 3 * time.Second
	// maxUnverifiedDuration is how long a stored segment may lack a verdict before that is a problem.
	maxUnverifiedDuration = time.Minute
	// rewindDelay is how long the writer waits for the archive's last blocks, or for its metadata, before it continues
	// an earlier segment. A restore can have dropped those blocks for good.
	rewindDelay = 30 * time.Minute
	// maxCandidateCount lets each sibling verify a segment while the writer builds a third.
	maxCandidateCount = network.NodeCount
	// maxAbandonedCount bounds the uploads that await their deletion.
	maxAbandonedCount = 16
)

// uploader is the writer's part: it builds, stores, offers and commits each segment.
type uploader struct {
	*archiver
	jobs, deletions jobQueue
	// Each of candidates, and then writer, continues the one before it, starting at base. Only the last candidate can
	// be unstored, and then there is no writer.
	base       archive.Checkpoint
	candidates []*candidate
	writer     *blockstore.ArchiveWriter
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
	previous                        archive.Checkpoint
	isStored, isVerified, isRefused bool
	// wasProposed is set once the segment may be committed, even much later. Its objects are then never deleted.
	wasProposed, isProposing bool
	// verifier has been asked at offeredAt, and the first sibling at firstOfferedAt.
	// lastVerifier stays after a verdict without a result.
	verifier, lastVerifier    Neighbor
	offeredAt, firstOfferedAt time.Time
}

func (u *uploader) advance() {
	if u.refreshCheckpoint(); len(u.candidates) > 0 && u.candidates[0].Checkpoint == u.committed {
		u.base, u.candidates = u.committed, u.candidates[1:]
	}
	refusedIndex := slices.IndexFunc(u.candidates, func(next *candidate) bool { return next.isRefused })
	isValid := u.isWriter && u.base == u.committed && refusedIndex != 0
	if isValid {
		u.advanceCandidates()
	}
	if u.jobs.isBusy {
		return
	}
	if refusedIndex == 0 { // No object is ever overwritten, since another sibling may have verified it.
		u.refusal = fmt.Errorf("a sibling cannot read %s back; all three nodes need the same store",
			describeSegment(u.candidates[0].Checkpoint))
		u.notBefore = u.Loop.Now().Add(refusalDelay)
	}
	if !isValid {
		u.reset()
	}
	u.deleteAbandoned()
	if !u.isWriter {
		u.refusal = nil
	} else if !u.Loop.Now().Before(u.notBefore) {
		u.startJob()
	}
}

func (u *uploader) advanceCandidates() {
	for index, next := range u.candidates {
		switch {
		case !next.isStored || next.isRefused:
			return
		case !next.isVerified:
			u.offer(next, u.candidates[:index])
		case index == 0 && !next.isProposing:
			u.propose(next)
		}
	}
}

func (u *uploader) startJob() {
	count, lostSerial := len(u.candidates), uint32(0)
	if count == 0 {
		lostSerial = u.scrubber.takeLostSerial()
	}
	switch {
	case count > 0 && !u.candidates[count-1].isStored:
		next := u.candidates[count-1]
		u.runJob(&u.jobs, next.Store, func() {
			next.isStored = true
			next.Release()
			u.advance()
		})
	case lostSerial > 0:
		u.Logger.Warn("the archive is written again", "from_segment", lostSerial, "cause", "its metadata is lost")
		u.startWriter(lostSerial)
	case u.scrubber.filled != nil && count == 0:
		u.buildRepair()
	case u.scrubber.filled != nil || count == maxCandidateCount:
	case u.writer == nil:
		u.startWriter(u.getLastCheckpoint().SegmentCount + 1)
	default:
		u.advanceWriter()
	}
}

// getLastCheckpoint returns what the next segment continues.
func (u *uploader) getLastCheckpoint() archive.Checkpoint {
	if len(u.candidates) == 0 {
		return u.base
	}
	return u.candidates[len(u.candidates)-1].Checkpoint
}

func (u *uploader) addCandidate(segment *archive.Segment) {
	u.writer, u.candidates = nil, append(u.candidates, &candidate{Segment: segment, previous: u.getLastCheckpoint()})
}

func (u *uploader) reset() {
	for _, next := range u.candidates {
		if next.Release(); !next.wasProposed && len(u.abandoned) < maxAbandonedCount {
			u.abandoned = append(u.abandoned, next.Segment)
		}
	}
	u.base, u.writer, u.candidates, u.blockedSince, u.jobs.err = u.committed, nil, nil, time.Time{}, nil
}

func (u *uploader) deleteAbandoned() {
	if len(u.abandoned) > 0 && !u.deletions.isBusy {
		u.runJob(&u.deletions, u.abandoned[0].Delete, func() { u.abandoned = u.abandoned[1:] })
	}
}

// startWriter replaces the writer by one of the segment at serial, which drops any later segments.
func (u *uploader) startWriter(serial uint32) {
	u.writer = nil
	base, settings, now := u.getLastCheckpoint(), u.Registry.State().Roster.Settings(), u.Loop.Now()
	upload := archive.Upload{Serial: serial, ID: u.drawUploadID()}
	if u.blockedSince.IsZero() || u.IsCatchingUp() || len(u.candidates) > 0 {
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
			u.addCandidate(segment)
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
		u.addCandidate(segment)
		u.advance()
	})
}

// offer asks a sibling that verifies none of earlier. A sibling drops an offer for the next, so next displaces a later
// candidate only if no sibling is idle.
func (u *uploader) offer(next *candidate, earlier []*candidate) {
	now := u.Loop.Now()
	if next.firstOfferedAt.IsZero() {
		next.firstOfferedAt = now
	}
	if next.verifier != nil && !next.verifier.IsClosed() && now.Sub(next.offeredAt) < offerTimeout {
		return
	}
	removeVerifiers := func(siblings []Neighbor, candidates []*candidate) []Neighbor {
		return slices.DeleteFunc(slices.Clone(siblings), func(sibling Neighbor) bool {
			return slices.ContainsFunc(candidates, func(other *candidate) bool { return other.verifier == sibling })
		})
	}
	siblings, _ := u.ListNeighbors()
	if len(siblings) > 1 {
		siblings = slices.DeleteFunc(siblings, func(sibling Neighbor) bool { return sibling == next.lastVerifier })
	}
	if idle := removeVerifiers(siblings, u.candidates); len(idle) > 0 {
		siblings = idle
	} else if siblings = removeVerifiers(siblings, earlier); len(siblings) == 0 {
		return
	}
	// The siblings take turns, but the leader only beside a follower that is busy or has refused a segment.
	if len(siblings) > 1 && !u.isLeader && u.refusal == nil {
		siblings = slices.DeleteFunc(siblings, func(sibling Neighbor) bool { return sibling == u.assigner.leader })
	}
	u.siblingIndex++
	chosen := siblings[u.siblingIndex%len(siblings)]
	for _, other := range u.candidates {
		if other.verifier == chosen {
			other.verifier, other.lastVerifier = nil, nil
		}
	}
	next.verifier, next.lastVerifier, next.offeredAt = chosen, chosen, now
	chosen.SendNow(&wire.ArchiveOffer{Previous: []byte(next.previous.Encode()), Next: []byte(next.Checkpoint.Encode())})
}

func (u *uploader) handleVerdict(verdict *wire.ArchiveVerdict) {
	for _, next := range u.candidates {
		if next.isVerified || next.isRefused || string(verdict.Next) != next.Checkpoint.Encode() {
			continue
		}
		next.isVerified, next.isRefused = verdict.Result == wire.ArchiveVerified, verdict.Result == wire.ArchiveRefused
		if next.verifier = nil; next.isVerified {
			u.refusal = nil
			u.advance()
		}
		return
	}
}

// isRepairing reports whether a repaired segment is on its way to a commit.
func (u *uploader) isRepairing() bool {
	return u.getLastCheckpoint().RewriteCount != u.base.RewriteCount
}

func (u *uploader) propose(next *candidate) {
	next.wasProposed, next.isProposing = true, true
	u.assigner.commitCheckpoint(u.base.Encode(), next.Checkpoint.Encode(), func() {
		// The log shows the outcome. Without a commit, the next heartbeat proposes again.
		if u.refreshCheckpoint(); u.committed != u.base {
			u.advance()
		}
		next.isProposing = false
	})
}

func (u *uploader) getProblem() (err error) {
	now := u.Loop.Now()
	if index := slices.IndexFunc(u.candidates, func(next *candidate) bool {
		return !next.isVerified && !next.firstOfferedAt.IsZero() && now.Sub(next.firstOfferedAt) > maxUnverifiedDuration
	}); index >= 0 {
		err = fmt.Errorf("no sibling has verified %s; see their logs", describeSegment(u.candidates[index].Checkpoint))
	} else if !u.blockedSince.IsZero() && now.Sub(u.blockedSince) > maxUnverifiedDuration {
		err = errors.New("this node lacks blocks of the archive's last segment")
	}
	return cmp.Or(u.jobs.err, u.refusal, err)
}
