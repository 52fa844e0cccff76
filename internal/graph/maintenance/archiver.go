package maintenance

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
)

const (
	// archiveJobPause follows each job of up to 15 ms, so that live ranges get the core. overloadedJobPause still
	// allows three times the peak's groups. drainingJobPause replaces both while the log exceeds its window.
	archiveJobPause    = 15 * time.Millisecond
	overloadedJobPause = 100 * time.Millisecond
	drainingJobPause   = 4 * time.Millisecond
	// archiveRetryDelay follows a failed job.
	archiveRetryDelay = 2 * time.Second
	// probeInterval bounds how long a store that nothing reads can fail unnoticed.
	probeInterval = time.Minute
	// minWindowBytes stay local on a disk that is nearly full.
	minWindowBytes = 1 << 30
)

// CheckpointLog is where the organization commits the archive's checkpoints. Its methods are safe for concurrent use.
type CheckpointLog interface {
	// GetArchiveCheckpoint returns the last checkpoint that this node has applied, and whether it can commit
	// the next.
	GetArchiveCheckpoint() (encoding string, isLeader bool)
	// CommitArchiveCheckpoint replaces previous by next, unless another has replaced it. done runs on any goroutine.
	// After an error the checkpoint can still be committed.
	CommitArchiveCheckpoint(previous, next string, done func(error))
}

// ArchiveStatus describes a node's use of the archive.
type ArchiveStatus struct {
	// SegmentCount is that of the last checkpoint, and FloorSegmentCount the part of it that is no longer local.
	SegmentCount, FloorSegmentCount uint32
	// Problem is empty while the archive works.
	Problem string
}

// archiver keeps the organization's history in its archive. One node writes each segment, a sibling reads it back
// and verifies it, and the leader commits it. Only then does any node raise its floor. See journal/archive.md.
type archiver struct {
	*Options
	log CheckpointLog
	// committed and isLeader are log's at the last refresh, and isWriter is the assigner's.
	committed          archive.Checkpoint
	isLeader, isWriter bool

	assigner writerAssigner
	uploader uploader
	verifier uploadVerifier
	scrubber archiveScrubber
	skipper  skipper
	// raising and probing have the errors of their last jobs.
	raising, probing jobQueue
	nextProbe        time.Time
}

// jobQueue runs one job at a time, with pauses.
type jobQueue struct {
	isBusy bool
	err    error
}

// runJob calls next after the job's pause, unless the job has failed. The queue stays busy until then, and after a
// failure for archiveRetryDelay.
func (a *archiver) runJob(queue *jobQueue, job func() error, next func()) {
	var err error
	queue.isBusy = true
	a.Loop.Offload(func() { err = job() }, func() {
		pause := archiveJobPause
		if err != nil {
			pause = archiveRetryDelay
			if queue.err == nil {
				a.Logger.Error("using the archive failed and will be retried", "error", err)
			}
		} else if a.Store.ExceedsWindow() {
			pause = drainingJobPause
		} else if a.IsOverloaded() {
			pause = overloadedJobPause
		}
		queue.err = err
		a.Loop.PostAfter(pause, func() {
			if queue.isBusy = false; err == nil {
				next()
			}
		})
	})
}

func newArchiver(options *Options, log CheckpointLog) *archiver {
	a := &archiver{Options: options, log: log}
	a.uploader.archiver, a.verifier.archiver, a.scrubber.archiver, a.skipper.archiver = a, a, a, a
	a.assigner.archiver = a
	a.scrubber.filler = gapFiller{Options: options, onFilled: a.scrubber.handleFilled}
	if len(a.Store.Committed().MainHeads()) == 0 {
		a.skipper.emptyAt = a.Loop.Now()
	}
	return a
}

func (a *archiver) refreshCheckpoint() {
	encoding, isLeader := a.log.GetArchiveCheckpoint()
	committed, err := archive.DecodeCheckpoint(encoding)
	if err != nil { // Only a later release writes such a checkpoint, and then this one does not start.
		a.isLeader, a.isWriter = false, false
		return
	}
	a.committed, a.isLeader = committed, isLeader
	a.isWriter = a.assigner.isWriter()
}

func (a *archiver) runHeartbeat() {
	a.refreshCheckpoint()
	a.assigner.runHeartbeat()
	a.uploader.advance()
	a.verifier.advance()
	a.scrubber.runHeartbeat()
	a.skipper.runHeartbeat()
	a.raiseFloor()
	if now := a.Loop.Now(); !a.probing.isBusy && (a.probing.err != nil || !now.Before(a.nextProbe)) {
		a.nextProbe = now.Add(probeInterval)
		a.runJob(&a.probing, a.Archive.NewReader(a.committed).Probe, func() {})
	}
}

func (a *archiver) raiseFloor() {
	if a.raising.isBusy || a.committed.SegmentCount == 0 {
		return
	}
	committed, windowBytes := a.committed, a.WindowBytes
	mayPin := !a.IsLowOnSpace()
	if a.mustFreeSpace() {
		windowBytes = min(windowBytes, minWindowBytes)
	}
	var hasChanged bool
	a.runJob(&a.raising, func() (err error) {
		if hasChanged, err = a.Store.RaiseFloor(committed, windowBytes); errors.Is(err, blockstore.ErrCorrupt) {
			return nil // The store has reported it, and the repair comes first.
		}
		if err == nil && !hasChanged && mayPin {
			hasChanged, err = a.Store.PinHeads(a.WindowBytes)
		}
		return err
	}, func() {
		if hasChanged {
			a.OnRestored()
			a.raiseFloor()
		}
	})
}

func (a *archiver) handleMessage(sender Neighbor, message wire.Message) error {
	switch message := message.(type) {
	case *wire.ArchiveOffer:
		return a.verifier.handleOffer(sender, message)
	case *wire.ArchiveVerdict:
		a.uploader.handleVerdict(message)
	case *wire.ArchiveQuery:
		a.skipper.handleQuery(sender)
	case *wire.ArchiveAnswer:
		return a.skipper.handleAnswer(message)
	case *wire.ArchiveDamage:
		// Any other node would report it again.
		if a.refreshCheckpoint(); a.isWriter {
			a.Archive.ReportDamage(message.Serial)
		}
	case *wire.ArchiveAssignment:
		a.assigner.handleAssignment(sender, message)
	case *wire.ArchiveReadiness:
		a.assigner.availableAt[sender.Peer().NodeIndex] = a.Loop.Now()
	case *wire.ArchiveProposal:
		return a.assigner.handleProposal(message)
	}
	return nil
}

func (a *archiver) getStatus() ArchiveStatus {
	status := ArchiveStatus{SegmentCount: a.committed.SegmentCount}
	_, status.FloorSegmentCount = a.Store.GetFloor()
	if err := a.getProblem(); err != nil {
		status.Problem = err.Error()
	}
	return status
}

func (a *archiver) getProblem() error {
	return cmp.Or(a.probing.err, a.uploader.getProblem(), a.scrubber.getProblem(), a.raising.err)
}

func (a *archiver) drawUploadID() (id archive.UploadID) {
	for i := range id {
		id[i] = byte(a.Random.Uint32())
	}
	return id
}

func describeSegment(checkpoint archive.Checkpoint) string {
	return fmt.Sprintf("archive segment %d", checkpoint.GetUpload().Serial)
}
