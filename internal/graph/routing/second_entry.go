package routing

import "time"

// A node takes one copy of each range for some time after a backlog, whose end the subscriptions replay, and when its
// line may carry only one: from the first sign of that, and for long after a congestion.
const (
	singleEntryAfterBacklog    = 3 * time.Second
	singleEntryAfterLateLinks  = 10 * time.Second
	singleEntryAfterCongestion = 10 * time.Minute
)

// lineFillPeriod is the time in which the second copies fill a line that cannot carry them.
const lineFillPeriod = 3 * time.Second

// computeSingleEntryPeriod takes the period that followed the previous late links, and their age. It doubles while
// each return of the second entry makes the links late again.
func computeSingleEntryPeriod(previous, age time.Duration) time.Duration {
	switch {
	case age < previous:
		return previous
	case age-previous < lineFillPeriod:
		return min(max(2*previous, singleEntryAfterLateLinks), singleEntryAfterCongestion)
	default:
		return singleEntryAfterLateLinks
	}
}

// singleCopyDelay, in milliseconds, is the own delay from which a second copy costs a node more time than it saves.
const singleCopyDelay = 40

func (t *Table) canCarryTwoCopies(now time.Time) bool {
	return !t.OwnDelay.isLagging && t.OwnDelay.getSustained() < singleCopyDelay &&
		now.Sub(t.Backlog.backlogSeenAt).Abs() >= singleEntryAfterBacklog &&
		now.Sub(t.Congestion.lateLinksAt).Abs() >= t.Congestion.singleEntryPeriod &&
		now.Sub(t.Congestion.congestedAt).Abs() >= singleEntryAfterCongestion
}
