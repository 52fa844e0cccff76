package verdict

import (
	"time"

	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/result"
)

// Clocks describes the correction of the machines' clocks to that of machine 0.
type Clocks struct {
	// OffsetMS is the size of the corrections.
	OffsetMS histogram.Summary `json:"offset_ms"`
	// ErrorMS bounds what remains: half the probes' round trips, plus half the
	// drift between the probes before and after the run. A time measured between
	// two machines is uncertain by the sum of their errors.
	ErrorMS histogram.Summary `json:"error_ms"`
}

type clockEstimate struct{ offset, errorBound time.Duration }

// estimateClockOffsets returns, by machine, what to add to its times.
func (m *merger) estimateClockOffsets() (map[int]time.Duration, *Clocks) {
	if m.machines[0].Run.MachineCount == 1 {
		return nil, nil
	}
	before := m.chainProbes(func(machine *result.Machine) []result.ClockProbe { return machine.ProbesBefore })
	after := m.chainProbes(func(machine *result.Machine) []result.ClockProbe { return machine.ProbesAfter })
	offsets := map[int]time.Duration{}
	var sizes, errorBounds histogram.Histogram
	for _, machine := range m.machines {
		first, hasFirst := before[machine.Index]
		last, hasLast := after[machine.Index]
		if !hasFirst || !hasLast {
			m.findings.AddInvalid("machine %d has no clock probe before or none after the run", machine.Index)
			continue
		}
		offsets[machine.Index] = (first.offset + last.offset) / 2
		sizes.Add(toMilliseconds(offsets[machine.Index].Abs()), 1)
		errorBounds.Add(toMilliseconds(max(first.errorBound, last.errorBound)+(first.offset-last.offset).Abs()/2), 1)
	}
	return offsets, &Clocks{OffsetMS: sizes.Summarize(), ErrorMS: errorBounds.Summarize()}
}

// chainProbes finds, for each machine, the chain of probes to machine 0 with the least error.
func (m *merger) chainProbes(getProbes func(*result.Machine) []result.ClockProbe) map[int]clockEstimate {
	estimates := map[int]clockEstimate{0: {}}
	for hasImproved := true; hasImproved; {
		hasImproved = false
		for _, machine := range m.machines {
			for _, probe := range getProbes(machine) {
				other, isOtherKnown := estimates[probe.Machine]
				candidate := clockEstimate{other.offset + probe.Offset, other.errorBound + probe.RoundTrip/2}
				if current, isKnown := estimates[machine.Index]; isOtherKnown &&
					(!isKnown || candidate.errorBound < current.errorBound) {
					estimates[machine.Index], hasImproved = candidate, true
				}
			}
		}
	}
	return estimates
}

func toMilliseconds(duration time.Duration) histogram.Value { return toSeconds(duration) * 1000 }

func toSeconds(duration time.Duration) histogram.Value {
	if duration == never {
		return histogram.Infinite
	}
	return histogram.Value(duration.Seconds())
}

// getElapsed returns the time from start to end, which is never negative.
func getElapsed(start, end time.Duration) time.Duration {
	if end == never {
		return never
	}
	return max(0, end-start)
}
