package sequencer

import (
	"io"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

const (
	// checkpointTicks is the longest time for which an applied entry stays outside a checkpoint.
	checkpointTicks = uint64(time.Minute / tickInterval)
	// overwriteTicks lets erasures accumulate: each round can cost one extra fsync.
	overwriteTicks = 4
	// The scrub takes a step per scrubStepTicks and rests for scrubRestTicks between passes.
	scrubStepTicks = 2
	scrubRestTicks = uint64(10 * time.Minute / tickInterval)
)

// maintenance runs checkpoints, the overwrites of erasure, and the scrub.
type maintenance struct {
	checkpoint          *ownchain.Checkpoint
	isCheckpointRunning bool
	checkpointTick      uint64

	scrub         *ownchain.Scrub
	isScrubbing   bool
	nextScrubTick uint64

	backups []pendingBackup
}

func (s *Sequencer) tickMaintenance() {
	state := &s.maintenance
	if s.tickCount%overwriteTicks == 0 {
		s.log.ReleaseOverwrites()
	}
	if s.tickCount-state.checkpointTick >= checkpointTicks && s.chain.GetCheckpointLoad() > 0 {
		s.beginCheckpoint()
	}
	if !state.isScrubbing && s.tickCount >= state.nextScrubTick {
		s.stepScrub()
	}
}

func (s *Sequencer) advanceMaintenance() {
	state := &s.maintenance
	if s.consensus.node == nil {
		return
	}
	if s.chain.GetCheckpointLoad() >= 1 {
		s.beginCheckpoint()
	}
	if state.checkpoint != nil && !state.isCheckpointRunning && state.checkpoint.IsRunnable() {
		state.isCheckpointRunning = true
		s.offload(state.checkpoint.Run, func() {
			state.checkpoint.End()
			state.checkpoint, state.isCheckpointRunning = nil, false
		})
	}
	for len(state.backups) > 0 && state.backups[0].index <= s.log.Durable().Index {
		if next := state.backups[0]; next.operation.finish() {
			next.done(next.backup, nil)
		}
		state.backups = state.backups[1:]
	}
}

func (s *Sequencer) beginCheckpoint() {
	if state := &s.maintenance; state.checkpoint == nil {
		state.checkpoint, state.checkpointTick = s.chain.BeginCheckpoint(), s.tickCount
		s.wakeup.Fire() // The checkpoint has released overwrites for the next write.
	}
}

func (s *Sequencer) stepScrub() {
	state := &s.maintenance
	if state.scrub == nil {
		state.scrub = s.chain.NewScrub()
	}
	scrub := state.scrub
	state.isScrubbing, scrub.IsThrottled = true, s.options.Graph.GetProcessingDelay() >= busyDelay ||
		s.options.Graph.IsCatchingUp()
	s.offload(scrub.PrepareStep(), func() {
		for _, damage := range scrub.Damages {
			s.requestRepair(damage, nil)
		}
		for _, remnant := range scrub.Remnants {
			s.log.Erase(remnant.Offset, remnant.Length)
		}
		if state.isScrubbing, state.nextScrubTick = false, s.tickCount+scrubStepTicks; scrub.IsComplete {
			state.scrub, state.nextScrubTick = nil, s.tickCount+scrubRestTicks
		}
	})
}

// Backup is a consistent state of the own chain that can be copied while the node runs.
type Backup struct {
	// Head is the last block in the backup.
	Head      block.ID
	log       *raftlog.Log
	endOffset int64
}

type pendingBackup struct {
	operation *operation
	index     uint64
	backup    *Backup
	done      func(*Backup, error)
}

// Backup returns a Backup with every append and erasure that was acknowledged before the call.
func (s *Sequencer) Backup(done func(*Backup, error)) {
	s.startOperation(0, func(err error) { done(nil, err) }, func(request *operation) {
		s.awaitBarrier(request, func() {
			backup := &Backup{Head: s.chain.Head(), log: s.log, endOffset: s.chain.AppliedOffset()}
			s.maintenance.backups = append(s.maintenance.backups, pendingBackup{request, s.chain.AppliedIndex(), backup, done})
		})
	})
}

// WriteFiles writes each file of the backup to the writer that create returns
// for it. It runs on the caller's goroutine, and fails if the Sequencer is
// closed meanwhile. A directory with only these files restores the own chain.
func (b *Backup) WriteFiles(create func(name string, size int64) (io.Writer, error)) error {
	return b.log.WriteBackup(b.endOffset, create)
}
