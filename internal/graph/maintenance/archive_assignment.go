package maintenance

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

const (
	// assignmentTimeout spans several heartbeats, each of which repeats an assignment and its answer.
	assignmentTimeout = 5 * time.Second
	// minTakeoverDuration lets a leader that has taken the writing back meet the follower's problem itself.
	minTakeoverDuration = 2 * maxUnverifiedDuration
)

// writerAssigner decides which node writes the archive. The leader has the least CPU time to spare, so one follower
// writes and the other verifies, unless either is absent, behind, overloaded or has a problem. The leader still commits.
// Two writers would only waste an upload, since a commit names the checkpoint that it replaces.
type writerAssigner struct {
	*archiver
	// At the leader, writer is the follower that writes, or nil. availableAt has each follower's last answer.
	writer          Neighbor
	availableAt     [network.NodeCount]time.Time
	takenBackAt     time.Time
	assignmentCount int
	isCommitting    bool
	// At a follower, leader has sent the last assignment at assignedAt. isAssigned is its content.
	leader     Neighbor
	assignedAt time.Time
	isAssigned bool
}

func (w *writerAssigner) isRecent(at time.Time) bool {
	return w.Loop.Now().Sub(at).Abs() < assignmentTimeout
}

// isWriter reports whether this node writes, repairs and scrubs the archive.
func (w *writerAssigner) isWriter() bool {
	if w.isLeader {
		return w.writer == nil
	}
	return w.isAssigned && !w.leader.IsClosed() && w.isRecent(w.assignedAt)
}

func (w *writerAssigner) runHeartbeat() {
	if !w.isLeader {
		w.writer = nil
		return
	}
	siblings, _ := w.ListNeighbors()
	areAvailable := len(siblings) == network.NodeCount-1 && !slices.ContainsFunc(siblings, func(sibling Neighbor) bool {
		return !w.isRecent(w.availableAt[sibling.Peer().NodeIndex])
	})
	switch now := w.Loop.Now(); {
	case w.writer != nil && (!areAvailable || w.writer.IsClosed()):
		w.writer, w.takenBackAt = nil, now
	case w.writer == nil && areAvailable && now.Sub(w.takenBackAt).Abs() >= minTakeoverDuration &&
		len(w.uploader.candidates) == 0 && w.getProblem() == nil:
		w.assignmentCount++
		w.writer = siblings[w.assignmentCount%len(siblings)]
	}
	for _, sibling := range siblings {
		sibling.SendNow(&wire.ArchiveAssignment{IsWriter: sibling == w.writer, Checkpoint: []byte(w.committed.Encode())})
	}
}

func (w *writerAssigner) handleAssignment(sender Neighbor, message *wire.ArchiveAssignment) {
	w.leader, w.assignedAt, w.isAssigned = sender, w.Loop.Now(), message.IsWriter
	// A follower whose own log lags would continue a checkpoint that the leader has replaced.
	if w.refreshCheckpoint(); string(message.Checkpoint) == w.committed.Encode() && !w.IsOverloaded() &&
		w.getProblem() == nil {
		sender.SendNow(&wire.ArchiveReadiness{})
	}
}

// commitCheckpoint asks the log, or the leader, to replace previous by next. done runs on the loop once the outcome has
// probably been applied.
func (w *writerAssigner) commitCheckpoint(previous, next string, done func()) {
	const forwardedCommitDuration = 250 * time.Millisecond
	if w.isLeader {
		w.log.CommitArchiveCheckpoint(previous, next, func(error) { w.Loop.PostAfter(archiveJobPause, done) })
	} else {
		w.leader.SendNow(&wire.ArchiveProposal{Previous: []byte(previous), Next: []byte(next)})
		w.Loop.PostAfter(forwardedCommitDuration, done)
	}
}

// handleProposal also takes that of a former writer, whose upload would otherwise never be deleted.
func (w *writerAssigner) handleProposal(message *wire.ArchiveProposal) error {
	if _, err := archive.DecodeCheckpoint(string(message.Next)); err != nil {
		return err
	}
	if w.refreshCheckpoint(); w.isLeader && !w.isCommitting && string(message.Previous) == w.committed.Encode() {
		w.isCommitting = true
		w.commitCheckpoint(string(message.Previous), string(message.Next), func() { w.isCommitting = false })
	}
	return nil
}
