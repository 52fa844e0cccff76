package replica

import "time"

// Most creators of a large mesh have no block in some intervals, so it affords a shorter one than if all were busy. Where
// that is worthwhile, a quiet creator also holds a block for its next ones, no longer than a busy creator's blocks wait
// anyway. See journal/speed.md.
const (
	// minIntervalShare bounds the ranges of the second in which quiet creators become busy.
	minIntervalShare = 0.5
	// maxHeldIntervalShare is the most that the interval with a hold may be of that without.
	maxHeldIntervalShare = 0.85
)

// rangePredictor is implemented by routing.Traffic.
type rangePredictor interface {
	CountActiveCreators() int
	PredictRangeRate(interval, hold time.Duration) float64
}

// findAffordableInterval returns the shortest publish interval at which the mesh stays within rangeRate, and whether
// that needs a hold. A hold is one tick shorter, which leaves a busy creator's publications on the grid of its ticks.
func findAffordableInterval(
	mesh rangePredictor,
	rangeRate uint64,
	tickInterval time.Duration,
) (interval time.Duration, needsHold bool) {
	busyInterval := time.Duration(mesh.CountActiveCreators()) * time.Second / time.Duration(rangeRate)
	if busyInterval == 0 {
		return 0, false
	}
	search := func(unheldDuration time.Duration) time.Duration {
		const resolution = 64
		low, high := int(minIntervalShare*resolution), resolution
		for low < high {
			middle := (low + high) / 2
			candidate := busyInterval * time.Duration(middle) / resolution
			if mesh.PredictRangeRate(candidate, max(candidate-unheldDuration, 0)) <= float64(rangeRate) {
				high = middle
			} else {
				low = middle + 1
			}
		}
		return busyInterval * time.Duration(high) / resolution
	}
	interval = search(busyInterval)
	if held := search(tickInterval); float64(held) <= maxHeldIntervalShare*float64(interval) {
		return held, true
	}
	return interval, false
}
