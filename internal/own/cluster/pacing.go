package cluster

import "time"

const (
	// FullEntryBytes is the size from which an entry is not worth filling further.
	FullEntryBytes = 512 << 10
	// maxUncommittedEntries lets proposals accumulate while the disks are busy,
	// so that a batch costs one packet. See journal/own-chain-log.md.
	maxUncommittedEntries = 4
	// maxUncommittedFullEntries is the limit for entries of FullEntryBytes.
	maxUncommittedFullEntries = 16
	// maxUnsyncedBytes stops a leader whose own disk lags behind its followers'.
	maxUnsyncedBytes = 32 << 20

	// roundSpacingFactor keeps rounds to half of the time, which leaves a small
	// machine's core to the rest of the node. See journal/one-core-machines.md.
	roundSpacingFactor = 2
	maxRoundSpacing    = 25 * time.Millisecond
	// unpacedItemCount is the size from which an entry amortizes its round.
	unpacedItemCount = 32
)

// EntrySize describes an entry before it is encoded.
type EntrySize struct{ RequestCount, ItemCount, ByteCount int }

// AdmitEntry reports whether the leader should propose an entry now. If not,
// Application.ProposeEntries runs again when it may.
func (n *Node) AdmitEntry(size EntrySize) bool {
	lastIndex := n.options.Log.Last().Index
	uncommittedCount := lastIndex - n.consensus.commit
	if n.options.Log.UnsyncedBytes() > maxUnsyncedBytes || n.consensus.getTransferee() != nil {
		return false
	}
	if size.ByteCount >= FullEntryBytes {
		return uncommittedCount < maxUncommittedFullEntries
	}
	if uncommittedCount >= maxUncommittedEntries {
		return false
	}
	isOverlapping := size.RequestCount > 1 || uncommittedCount > 0
	return size.ItemCount >= unpacedItemCount || n.pacer.admitRound(lastIndex+1, isOverlapping)
}

// Propose appends an entry to the leader's log, and reports false if Raft has dropped it.
func (n *Node) Propose(data []byte) bool { return n.consensus.raft.Propose(data) == nil }

// pacer spaces the leader's entries while requests overlap. A round costs three
// fsyncs and four packets whatever it carries, so small rounds back to back
// can saturate a machine that fewer, larger ones would leave half idle. A
// request that overlaps no other is never delayed.
type pacer struct {
	executor *Executor
	// commitLatency is the smoothed time from proposing an entry to its commit.
	commitLatency     time.Duration
	timedIndex        uint64 // the entry being timed, or 0
	timedAt           time.Time
	nextRoundAt       time.Time
	isWakeupScheduled bool
}

func (p *pacer) recordCommit(commitIndex uint64) {
	if p.timedIndex == 0 || commitIndex < p.timedIndex {
		return
	}
	const smoothing = 8
	latency := min(p.executor.Now().Sub(p.timedAt), maxRoundSpacing)
	p.commitLatency += (latency - p.commitLatency) / smoothing
	p.timedIndex = 0
}

// admitRound reports whether the entry at index may be proposed now. If not, it schedules the next attempt.
func (p *pacer) admitRound(index uint64, isOverlapping bool) bool {
	now := p.executor.Now()
	if delay := p.nextRoundAt.Sub(now); delay > 0 {
		p.scheduleWakeup(delay)
		return false
	}
	if isOverlapping {
		// One round's worth of credit lets an occasional overlap pass undelayed.
		spacing := min(roundSpacingFactor*p.commitLatency, maxRoundSpacing)
		p.nextRoundAt = now.Add(max(p.nextRoundAt.Sub(now), -spacing) + spacing)
	}
	if p.timedIndex == 0 {
		p.timedIndex, p.timedAt = index, now
	}
	return true
}

func (p *pacer) scheduleWakeup(delay time.Duration) {
	if p.isWakeupScheduled {
		return
	}
	p.isWakeupScheduled = true
	p.executor.Schedule(delay, func() error {
		p.isWakeupScheduled = false
		return nil
	})
}
