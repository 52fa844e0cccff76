package routing

import "time"

// A block passes through a node of every organization, so its last arrival follows the rare stalls of those nodes, and
// not their mean delay. See journal/stalling-nodes.md.
const (
	// minStall exceeds a timer's slack and the wait for the siblings, and maxStall bounds the weight of one pause.
	minStall, maxStall = 8 * time.Millisecond, 200 * time.Millisecond
	// The share of stalls is averaged over all ticks so far, but over minStallWindow to maxStallWindow.
	minStallWindow, maxStallWindow = 3 * time.Second, 10 * time.Second
	// penaltyPerStallShare, in milliseconds, makes a detour of one hop worthwhile from a fifth of the time.
	penaltyPerStallShare = 200
	// The penalty is minStallPenalty times a power of two, since every change moves subscriptions.
	minStallPenalty = 5
)

// stallMeter derives a penalty from the share of the time in which the node does not tick.
type stallMeter struct {
	window  time.Duration
	share   float64
	penalty int
}

// RecordTick reports that a node under load has ticked elapsed after its previous tick, instead of interval.
func (d *OwnDelay) RecordTick(elapsed, interval time.Duration) {
	meter, stall := &d.stalls, min(elapsed-interval, maxStall)
	elapsed = interval + stall
	if stall < minStall {
		stall = 0
	}
	meter.window = min(meter.window+elapsed, maxStallWindow)
	meter.share += (stall.Seconds() - meter.share*elapsed.Seconds()) / max(meter.window, minStallWindow).Seconds()

	measured := int(meter.share * penaltyPerStallShare)
	if measured >= max(2*meter.penalty, minStallPenalty) {
		meter.penalty = max(2*meter.penalty, minStallPenalty)
	} else if measured < meter.penalty/2 {
		meter.penalty = meter.penalty / 2 / minStallPenalty * minStallPenalty
	}
}
