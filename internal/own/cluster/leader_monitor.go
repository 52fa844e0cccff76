package cluster

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	// keepaliveInterval is how often a leader sends a frame to a follower that has had none for half as long.
	keepaliveInterval = 50 * time.Millisecond
	// maxHealthyGap is the longest time between two frames of a leader that does not stall.
	maxHealthyGap = keepaliveInterval * 3 / 2
	// minLeaderTimeout is the silence after which a follower suspects a leader that has never stalled.
	minLeaderTimeout = 250 * time.Millisecond
	// maxLeaderTimeout is the ordinary election timeout. A longer silence is an outage, which predicts no further one.
	maxLeaderTimeout = campaignTicks * TickInterval
	// stallFactor is the ratio of the timeout to the longest recent stall. The stalls of a VM have a heavy tail.
	stallFactor = 6
	// stallDecayTicks is the time constant with which a stall is forgotten.
	stallDecayTicks = 2 * time.Minute / TickInterval
	// A new leader keeps the ordinary timeout for observationTicks. Its stalls count after takeoverTicks.
	takeoverTicks, observationTicks = 7, 40
)

// leaderMonitor starts an election well before the ordinary timeout if the leader's silence is out of character: far
// longer than any recent stall of the leader, the link or this node. The election needs both followers to find that.
// See journal/leader-failover.md.
type leaderMonitor struct {
	*Options
	siblings  siblings
	consensus *consensus
	election  *election
	isLeader  func() bool

	// leader is the latest that this node has followed, and suspect one that has sent nothing since its timeout.
	leader, suspect *sibling
	// observedTicks count from when this node began to follow leader.
	observedTicks int
	// silence is the time since the leader's last frame, without the time for which this node did not run.
	silence      time.Duration
	longestStall time.Duration

	isKeepaliveScheduled bool
}

func (m *leaderMonitor) handleLeaderChange(isNewTerm bool) {
	if isNewTerm {
		m.leader = nil
	}
	if m.isLeader() && !m.isKeepaliveScheduled {
		m.isKeepaliveScheduled = true
		m.Executor.Schedule(keepaliveInterval, m.sendKeepalives)
	}
	if leader := m.siblings.get(getNodeIndex(m.consensus.leader)); m.consensus.leader != raft.None && leader != m.leader {
		m.leader, m.observedTicks, m.silence = leader, 0, 0
	}
}

// sendKeepalives bypasses the deferred messages, which would cost the follower an fsync.
func (m *leaderMonitor) sendKeepalives() error {
	if m.isKeepaliveScheduled = m.isLeader(); !m.isKeepaliveScheduled {
		return nil
	}
	m.Executor.Schedule(keepaliveInterval, m.sendKeepalives)
	for _, peer := range m.siblings {
		isDue := m.Executor.Now().Sub(peer.flushedAt).Abs() >= maxHealthyGap-keepaliveInterval
		if isDue && peer.isAdmitted && !m.consensus.record.excludes(peer) {
			writer := clusterwire.FrameWriter{Version: peer.outgoing.Version}
			writer.Add(&clusterwire.FrameReceipt{})
			writer.Flush(peer.link.Send)
		}
	}
	return nil
}

// recordData follows each frame from a sibling, and the progress of an incomplete one.
func (m *leaderMonitor) recordData(peer *sibling) {
	now := m.Executor.Now()
	gap := now.Sub(peer.heardAt)
	peer.heardAt = now
	if (peer == m.suspect || peer == m.leader && m.hasFollowedFor(takeoverTicks)) && gap < maxLeaderTimeout {
		m.longestStall = max(m.longestStall, gap-maxHealthyGap)
	}
	if peer == m.suspect {
		m.suspect = nil
	}
	if peer == m.leader {
		m.silence = 0
	}
}

func (m *leaderMonitor) hasFollowedFor(tickCount int) bool {
	return m.leader != nil && m.consensus.leader == m.leader.getRaftID() && m.observedTicks >= tickCount
}

func (m *leaderMonitor) tick() {
	m.longestStall -= m.longestStall / stallDecayTicks
	m.observedTicks++
	if !m.hasFollowedFor(observationTicks) {
		return
	}
	m.silence = min(m.Executor.Now().Sub(m.leader.heardAt), m.silence+TickInterval)
	remaining := max(minLeaderTimeout, stallFactor*m.longestStall) - m.silence
	// On a link that a large message fills, the recovery of a lost packet takes several times its queue's delay.
	if remaining >= TickInterval || m.leader.isReceivingMessage() {
		return
	}
	leader, heardAt := m.leader, m.leader.heardAt
	m.Executor.Schedule(max(remaining, 0), func() error {
		if m.hasFollowedFor(observationTicks) && m.leader == leader && leader.heardAt.Equal(heardAt) {
			m.suspect = leader
			m.election.suspectLeader()
		}
		return nil
	})
}
