package catchup

import (
	"slices"
	"time"
)

// A backlog that arrives too slowly has either a slow source or a slow line. A second source helps in the first case,
// and in the other takes half of the line for the same bytes. So beside a transfer it gets a short trial.
const (
	trialPeriod      = 2 * time.Second
	trialWindowBytes = 128 << 10
	// minTrialBlockCount plain blocks fill that window.
	minTrialBlockCount = 4096
	// A trial succeeds if it stores a pack, or receives trialFactor times as much as each of the node's transfers,
	// and trialMarginCount fragments more.
	trialFactor      = 2
	trialMarginCount = 2
	// The time from one trial's start to the next doubles with each failure, up to maxTrialInterval. It grows twice as
	// fast beside a sibling's transfer, since that sibling makes trials too.
	maxTrialInterval = 32 * time.Second
)

// trial is the first trialPeriod of a fetch that has started beside a transfer.
type trial struct {
	startedAt time.Time
	// fragmentCounts has Source.fragmentCount of each source at startedAt.
	fragmentCounts map[*Source]uint64
}

// IsTransferring reports that the bytes of large packs arrive from another organization.
func (f *Fetcher) IsTransferring(now time.Time) bool {
	return slices.ContainsFunc(f.sources, func(source *Source) bool {
		return source.isTransferring(now) && !source.neighbor.IsSibling()
	})
}

func (f *Fetcher) isSiblingTransferring() bool {
	return slices.ContainsFunc(f.sources, func(source *Source) bool {
		return source.isFetchingForUs() && source.State.IsTransferring
	})
}

// needsTrial reports whether a hedge to source would share the organization's line with a transfer. A small lead
// costs little, and must not wait for a source that sends fragments only to delay it.
func (f *Fetcher) needsTrial(source *Source, now time.Time) bool {
	return !source.neighbor.IsSibling() && source.neighbor.Lead() >= minTrialBlockCount &&
		(f.IsTransferring(now) || f.isSiblingTransferring())
}

func (f *Fetcher) mayStartTrial(now time.Time) bool {
	return now.Sub(f.lastTrialAt).Abs() >= f.trialInterval
}

func (f *Fetcher) startTrial(now time.Time) *trial {
	if now.Sub(f.lastTrialAt) > 2*maxTrialInterval {
		f.trialInterval = 0
	}
	f.lastTrialAt, f.trialInterval = now, max(f.trialInterval, trialPeriod)
	started := &trial{startedAt: now, fragmentCounts: map[*Source]uint64{}}
	for _, source := range f.sources {
		started.fragmentCounts[source] = source.fragmentCount
	}
	return started
}

// advanceTrial ends the trial of source's fetch when it is decided, and reports whether the fetch continues.
func (f *Fetcher) advanceTrial(source *Source, now time.Time) bool {
	current := source.fetch
	if current.trial == nil {
		return true
	}
	hasRival := f.IsTransferring(now) || f.isSiblingTransferring()
	if !current.isUseful && hasRival {
		if now.Sub(current.trial.startedAt).Abs() < trialPeriod {
			return true
		}
		if !f.isTrialFaster(source, now) {
			if !f.IsTransferring(now) {
				f.trialInterval *= 2
			}
			f.trialInterval = min(2*f.trialInterval, maxTrialInterval)
			return false
		}
	}
	current.trial, f.trialInterval = nil, 0
	return true
}

// isTrialFaster is false beside a sibling's transfer alone, whose rate is unknown.
func (f *Fetcher) isTrialFaster(source *Source, now time.Time) bool {
	countFragments := func(counted *Source) uint64 {
		return counted.fragmentCount - source.fetch.trial.fragmentCounts[counted]
	}
	return f.IsTransferring(now) && !slices.ContainsFunc(f.sources, func(rival *Source) bool {
		return rival.isTransferring(now) && countFragments(source) <= trialFactor*countFragments(rival)+trialMarginCount
	})
}
