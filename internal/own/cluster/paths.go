package cluster

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	// A path's delay is the 90th percentile of its last pathSampleCount samples, one per tick. That includes the
	// retransmissions of a lossy path, and excludes a single stall.
	pathSampleCount = 40
	// slowPathMargin is the gain in delay below which moving the leader is not worth an election.
	slowPathMargin = 15 * time.Millisecond
	// largeFlushBytes is the size of a transfer whose queue says nothing about the path.
	largeFlushBytes = 256 << 10
)

// path is what a node has measured of its link to one sibling.
type path struct {
	// floor is the lowest recent round trip of the link, while nothing is queued there.
	delay, floor time.Duration
	samples      []time.Duration
	// serial numbers the last probe, and roundTrip is its result, or 0 until it is answered.
	serial    uint64
	sentAt    time.Time
	roundTrip time.Duration
	// loadedSerial is the last probe that may wait behind a large transfer.
	loadedSerial uint64
	// queueDelay is the round trip of the last probe, also behind a large transfer, or the wait for a later one if longer.
	queueDelay time.Duration
	// thirdDelay is from the last answer.
	thirdDelay time.Duration
}

// pathMonitor measures the delay of the paths between the nodes. The leader's probes share its heartbeats' packets.
// The followers probe each other only while the leader has no fast path. See journal/half-broken-paths.md.
type pathMonitor struct {
	*Options
	siblings  siblings
	consensus *consensus
	election  *election

	// comparingTerm is the term whose leader asks for the delay between its followers, or 0.
	comparingTerm uint64
}

func isMuchSlower(delay, other time.Duration) bool { return delay >= 2*other+slowPathMargin }

// getQuorumPath returns the fastest path, which is the one that a commit waits for.
func (all siblings) getQuorumPath() *path {
	first, second := all[0], all[1]
	if !first.isAdmitted || second.isAdmitted && second.path.delay < first.path.delay {
		return &second.path
	}
	return &first.path
}

// isThirdPathMuchFaster reports that a follower could lead, and would then commit much faster than this node, as it
// has also lately: one outage stays in the percentile for seconds. Up to probeDelayFactor times its processingDelay,
// the delay of the node's paths may be its own.
func (all siblings) isThirdPathMuchFaster(processingDelay time.Duration) bool {
	const probeDelayFactor, recentSampleCount = 4, 7
	own, thirdDelay := all.getQuorumPath(), max(all[0].path.thirdDelay, all[1].path.thirdDelay)
	isSlow := func(delay time.Duration) bool {
		return isMuchSlower(delay-probeDelayFactor*processingDelay, thirdDelay)
	}
	recent := own.samples[max(len(own.samples)-recentSampleCount, 0):]
	return thirdDelay > 0 && isSlow(own.delay) && (slices.ContainsFunc(recent, isSlow) || isSlow(own.floor))
}

// getSettledDelay returns 0 until the path has enough samples to stand for its rare delays.
func (p *path) getSettledDelay() time.Duration {
	if len(p.samples) < pathSampleCount/2 {
		return 0
	}
	return p.delay
}

// recordLargeTransfer discards the samples that it can delay. Both links may share the node's interface.
func (all siblings) recordLargeTransfer() {
	for _, peer := range all {
		peer.path.loadedSerial = peer.path.serial + 1
	}
}

func (m *pathMonitor) tick() {
	isLeader := m.consensus.isLeader()
	for _, peer := range m.siblings {
		isThird := m.comparingTerm == m.consensus.term && peer.getRaftID() != m.consensus.leader
		if peer.isAdmitted && (isLeader || isThird) {
			m.measure(peer)
		} else {
			peer.path = path{serial: peer.path.serial}
		}
		// The leader's next probe can wait for seconds behind a backlog, so the comparison does not wait for it.
		if peer.isAdmitted && m.comparingTerm == m.consensus.term && peer.getRaftID() == m.consensus.leader {
			if delay := m.getOfferedDelay(peer); delay > 0 {
				peer.send(&clusterwire.PathProbe{IsAnswer: true, ThirdDelay: delay})
			}
		}
	}
}

func (m *pathMonitor) measure(peer *sibling) {
	p, now := &peer.path, m.Executor.Now()
	liveBytes, bulkBytes := peer.link.QueuedBytes()
	if bulkBytes > 0 || peer.isReceivingMessage() {
		m.siblings.recordLargeTransfer()
	}
	sample := p.roundTrip
	if sample == 0 {
		sample = now.Sub(p.sentAt)
	}
	if p.roundTrip > 0 || !p.sentAt.IsZero() && sample > p.queueDelay {
		p.queueDelay = sample
	}
	if !p.sentAt.IsZero() && p.serial > p.loadedSerial {
		p.samples = append(p.samples[max(len(p.samples)+1-pathSampleCount, 0):], sample)
	}
	if p.floor = 0; liveBytes+bulkBytes == 0 { // It covers a link whose every probe is discarded.
		p.floor = peer.link.RoundTrip()
	}
	p.delay = p.floor
	if sorted := slices.Sorted(slices.Values(p.samples)); len(sorted) > 0 {
		p.delay = max(p.floor, sorted[len(sorted)-1-len(sorted)/10])
	}
	if peer.outgoing.Version >= protocol.V5 && (p.roundTrip > 0 || p.sentAt.IsZero()) {
		p.serial, p.sentAt, p.roundTrip = p.serial+1, now, 0
		isSlow := m.consensus.isLeader() && isMuchSlower(m.siblings.getQuorumPath().delay, 0)
		ownDelay, _ := m.Application.GetLoad()
		peer.send(&clusterwire.PathProbe{
			Serial: p.serial, IsComparisonDue: isSlow, ProcessingDelay: min(max(ownDelay, 0), clusterwire.MaxDuration),
		})
	}
}

// getOfferedDelay returns the delay of the path to the sibling other than peer, or 0 unless this node could lead. Readiness
// is no condition, since a follower behind a slow path lags.
func (m *pathMonitor) getOfferedDelay(peer *sibling) time.Duration {
	if !m.election.mayCampaign() || !m.Application.HasKeyAndSpace() {
		return 0
	}
	return min(m.siblings.getOther(peer).path.getSettledDelay(), clusterwire.MaxDuration)
}

// handleProbe answers whatever the node's state, since the sender waits for that before its next probe.
func (m *pathMonitor) handleProbe(peer *sibling, probe *clusterwire.PathProbe) {
	if p := &peer.path; !probe.IsAnswer {
		peer.outgoing.Add(&clusterwire.PathProbe{Serial: probe.Serial, IsAnswer: true, ThirdDelay: m.getOfferedDelay(peer)})
		peer.isFlushDue = true
	} else if !p.sentAt.IsZero() {
		if p.thirdDelay = probe.ThirdDelay; probe.Serial == p.serial {
			p.roundTrip = max(m.Executor.Now().Sub(p.sentAt), 1)
		}
	}
	if !probe.IsAnswer && peer.getRaftID() == m.consensus.leader {
		if m.comparingTerm = 0; probe.IsComparisonDue {
			m.comparingTerm = m.consensus.term
		}
	}
}
