package sequencer

import "time"

const (
	// roundSpacingFactor keeps rounds to half of the time, which leaves a small
	// machine's core to the rest of the node. See journal/one-core-machines.md.
	roundSpacingFactor = 2
	maxRoundSpacing    = 25 * time.Millisecond
	// unpacedItemCount is the size from which an entry amortizes its round.
	unpacedItemCount = 32
)

// pacing spaces the leader's entries while requests overlap. A round costs three
// fsyncs and four packets whatever it carries, so small rounds back to back
// can saturate a machine that fewer, larger ones would leave half idle. A
// request that overlaps no other is never delayed.
type pacing struct {
	// commitLatency is the smoothed time from proposing an entry to its commit.
	commitLatency time.Duration
	timedIndex    uint64 // the entry being timed, or 0
	timedAt       time.Time
	nextRoundAt   time.Time
	isWakeupSet   bool
}

func (s *Sequencer) measureCommitLatency() {
	if state := &s.pacing; state.timedIndex != 0 && s.consensus.commit >= state.timedIndex {
		const smoothing = 8
		state.commitLatency += (min(s.options.Loop.Now().Sub(state.timedAt), maxRoundSpacing) - state.commitLatency) / smoothing
		state.timedIndex = 0
	}
}

// admitRound reports whether an entry of itemCount items may be proposed now.
// If not, it schedules the next attempt.
func (s *Sequencer) admitRound(itemCount int, isOverlapping bool) bool {
	state, now := &s.pacing, s.options.Loop.Now()
	if itemCount >= unpacedItemCount {
		return true
	}
	if delay := state.nextRoundAt.Sub(now); delay > 0 {
		if !state.isWakeupSet {
			state.isWakeupSet = true
			s.options.Loop.PostAfter(delay, s.bind(func() { state.isWakeupSet = false }))
		}
		return false
	}
	if isOverlapping {
		// One round's worth of credit lets an occasional overlap pass undelayed.
		spacing := min(roundSpacingFactor*state.commitLatency, maxRoundSpacing)
		state.nextRoundAt = now.Add(max(state.nextRoundAt.Sub(now), -spacing) + spacing)
	}
	if state.timedIndex == 0 {
		state.timedIndex, state.timedAt = s.log.Last().Index+1, now
	}
	return true
}
