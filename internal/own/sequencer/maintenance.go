package sequencer

import (
	"log/slog"
	"time"

	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

const (
	// checkpointTicks is the longest time for which an applied entry stays outside a checkpoint.
	checkpointTicks = uint64(time.Minute / cluster.TickInterval)
	// overwriteTicks lets erasures accumulate: each round can cost one extra fsync.
	overwriteTicks = 4
	// erasureCheckTicks leaves time to repeat a lost overwrite twice within the 60 s in which content must be gone.
	erasureCheckTicks = uint64(20 * time.Second / cluster.TickInterval)
	// pathCheckTicks is how soon a node notices that its log was moved or deleted. A write notices a deletion at once.
	pathCheckTicks = uint64(time.Second / cluster.TickInterval)
	// The scrub takes a step per scrubStepTicks and rests for scrubRestTicks between passes. An erasure check
	// shortens the rest if only the scrub covers some erased regions.
	scrubStepTicks = 2
	scrubRestTicks = uint64(10 * time.Minute / cluster.TickInterval)
	// scrubThrottleDelay is the processing delay from which a full step, of up to 25 ms, would delay the replica's ticks.
	scrubThrottleDelay = 2 * time.Millisecond
)

// maintainer runs checkpoints, the overwrites of erasure with their checks, and the scrub.
type maintainer struct {
	executor *cluster.Executor
	chain    *ownchain.Chain
	graph    Graph
	counters *Counters
	logger   *slog.Logger
	repairer *repairer

	checkpoint          *ownchain.Checkpoint
	isCheckpointRunning bool
	checkpointTick      uint64

	isCheckingErasures bool
	erasureCheckTick   uint64

	scrub         *ownchain.Scrub
	isScrubbing   bool
	nextScrubTick uint64
	// passStartTick is when the last pass started, and earlyPassTick when the rest after it has lasted as long.
	passStartTick, earlyPassTick uint64
	// devicePassTick is when a pass reads the whole log from the device again. Early ones read only its erased regions there.
	devicePassTick uint64
	// passRepairCount is the number of repairs when the last pass of the scrub started, and followsRepair
	// reports that it had grown since the pass before.
	passRepairCount uint64
	followsRepair   bool
	// isPassRequested is set when a backup or an erasure check has found damage that the scrub has not.
	isPassRequested bool

	backups []pendingBackup
}

func (m *maintainer) tick() error {
	tickCount := m.executor.TickCount()
	if tickCount%overwriteTicks == 0 {
		m.chain.Log().ReleaseOverwrites()
	}
	if tickCount-m.checkpointTick >= checkpointTicks && m.chain.GetCheckpointLoad() > 0 {
		m.beginCheckpoint()
	}
	if !m.isScrubbing && tickCount >= m.nextScrubTick {
		m.startScrubStep()
	}
	if tickCount%pathCheckTicks == 0 {
		return m.chain.Log().CheckPaths()
	}
	return nil
}

func (m *maintainer) advance() {
	if m.chain.GetCheckpointLoad() >= 1 {
		m.beginCheckpoint()
	}
	if m.checkpoint != nil && !m.isCheckpointRunning && m.checkpoint.IsRunnable() {
		m.isCheckpointRunning = true
		m.executor.Offload(m.checkpoint.Run, m.endCheckpoint)
	}
	if !m.isScrubbing && m.checkpoint == nil && m.isScrubUrgent() && m.repairer.hasCapacity() && !m.mustYieldCPU() {
		m.startScrubStep()
	}
	m.checkErasures()
	for len(m.backups) > 0 && m.backups[0].index <= m.chain.Log().Durable().Index {
		next := m.backups[0]
		m.backups = m.backups[1:]
		if next.operation.finish() {
			next.done(next.backup, nil)
		}
	}
}

func (m *maintainer) beginCheckpoint() {
	if m.checkpoint == nil {
		m.checkpoint = m.chain.BeginCheckpoint()
		m.checkpointTick = m.executor.TickCount()
		m.executor.Wake() // The checkpoint has released overwrites for the next write.
	}
}

func (m *maintainer) endCheckpoint() error {
	m.checkpoint.End()
	m.checkpoint = nil
	m.isCheckpointRunning = false
	return nil
}

func (m *maintainer) checkErasures() {
	log, tickCount := m.chain.Log(), m.executor.TickCount()
	if m.isCheckingErasures || tickCount-m.erasureCheckTick < erasureCheckTicks && !log.IsErasureCheckUrgent() {
		return
	}
	m.erasureCheckTick = tickCount
	check := log.BeginErasureCheck()
	if check == nil {
		return
	}
	m.isCheckingErasures = true
	m.executor.Offload(check.Run, func() error {
		m.isCheckingErasures = false
		staleCount := check.End()
		if log.HasUncheckedErasures() && m.scrub == nil {
			m.nextScrubTick = min(m.nextScrubTick, m.earlyPassTick)
		}
		if staleCount == 0 {
			return nil
		}
		m.logger.Warn("the disk has lost overwrites of erased content; the node repeats them", "region_count", staleCount)
		return m.requestPass()
	})
}

// isScrubUrgent holds from a repair until a whole pass has needed none. Damage is rarely confined to one record,
// and at the usual rate of the scrub a large region would take far longer to heal than a wiped disk.
func (m *maintainer) isScrubUrgent() bool {
	return m.isPassRequested || m.counters.Repairs != m.passRepairCount || m.scrub != nil && m.followsRepair
}

func (m *maintainer) mustYieldCPU() bool {
	return m.graph.IsCatchingUp() || m.graph.GetProcessingDelay() >= cluster.SaturatedDelay
}

func (m *maintainer) startScrubStep() {
	if m.scrub == nil {
		m.scrub, m.passStartTick = m.chain.NewScrub(), m.executor.TickCount()
		if m.scrub.ReadsDevice = m.passStartTick >= m.devicePassTick; m.scrub.ReadsDevice {
			m.devicePassTick = m.passStartTick + scrubRestTicks
		}
		m.followsRepair = m.isPassRequested || m.counters.Repairs != m.passRepairCount
		m.isPassRequested = false
		m.passRepairCount = m.counters.Repairs
	}
	m.isScrubbing = true
	m.scrub.IsThrottled = m.graph.IsCatchingUp() || m.graph.GetProcessingDelay() >= scrubThrottleDelay
	m.executor.Offload(m.scrub.PrepareStep(), m.endScrubStep)
}

func (m *maintainer) endScrubStep() error {
	if err := m.repairer.repairAll(m.scrub.Damages); err != nil {
		return err
	}
	for _, extent := range m.scrub.IncompleteErasures {
		m.chain.Log().Erase(extent.Offset, extent.Length)
	}
	m.isScrubbing = false
	m.nextScrubTick = m.executor.TickCount() + scrubStepTicks
	if m.scrub.IsComplete {
		m.scrub, m.earlyPassTick = nil, 2*m.executor.TickCount()-m.passStartTick
		m.nextScrubTick = m.executor.TickCount() + scrubRestTicks
	}
	return nil
}

// requestPass checkpoints first, because the scrub covers only what a checkpoint does.
func (m *maintainer) requestPass() error {
	if m.chain.GetCheckpointLoad() > 0 {
		m.beginCheckpoint()
	}
	m.isPassRequested = true
	return nil
}
