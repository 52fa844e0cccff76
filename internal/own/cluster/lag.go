package cluster

import "time"

const (
	// maxLagTicks is how long a barrier may take at a ready node. It leaves a request 2 s for the rest.
	maxLagTicks = 20
	// lagProbeTicks is the time between the barriers of a node that is not lagging.
	lagProbeTicks = 7
)

// lagMonitor tells whether the node keeps up with the log, without which its requests time out. It measures what a
// content read would wait for: a barrier, which needs a quorum and the application of all that the leader has synced.
type lagMonitor struct {
	executor *Executor
	barriers *barriers
	election *election

	// probe is the latest barrier, or nil.
	probe *lagProbe
	// isLagging ends once a barrier passes in time.
	isLagging bool
}

type lagProbe struct {
	startTick  uint64
	startedAt  time.Time
	isFinished bool
}

// IsFinished implements Request.
func (p *lagProbe) IsFinished() bool { return p.isFinished }

func (m *lagMonitor) advance() {
	tickCount := m.executor.TickCount()
	// An answer from before a silence says nothing about what the leader has appended since.
	isSilent := m.election.silentTicks >= maxSilentTicks
	// A paused process counts no ticks, so the clock tells that its latest probe is outdated.
	if isSilent || m.probe != nil && (!m.probe.isFinished && tickCount-m.probe.startTick >= maxLagTicks ||
		m.executor.Now().Sub(m.probe.startedAt) >= maxLagTicks*TickInterval) {
		m.isLagging = true
		if m.probe != nil {
			m.probe.isFinished = true
		}
	}
	if isSilent || m.probe != nil && (!m.probe.isFinished || !m.isLagging && tickCount-m.probe.startTick < lagProbeTicks) {
		return
	}
	probe := &lagProbe{startTick: tickCount, startedAt: m.executor.Now()}
	m.probe = probe
	m.barriers.await(probe, func() error {
		probe.isFinished, m.isLagging = true, false
		return nil
	})
}
