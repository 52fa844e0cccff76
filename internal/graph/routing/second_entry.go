package routing

import "time"

// A node takes one copy of each range for some time after a backlog, whose end the subscriptions replay, and when its
// line may carry only one: from the first sign of that, and for long after a congestion.
const (
	singleEntryAfterBacklog    = 3 * time.Second
	singleEntryAfterLateLinks  = 10 * time.Second
	singleEntryAfterCongestion = 10 * time.Minute
)

// singleCopyDelay, in milliseconds, is the own delay from which a second copy costs a node more time than it saves.
const singleCopyDelay = 40

func (t *Table) canCarryTwoCopies(now time.Time) bool {
	return !t.OwnDelay.isLagging && t.OwnDelay.milliseconds < singleCopyDelay &&
		now.Sub(t.Backlog.backlogSeenAt).Abs() >= singleEntryAfterBacklog &&
		now.Sub(t.Congestion.lateLinksAt).Abs() >= singleEntryAfterLateLinks &&
		now.Sub(t.Congestion.congestedAt).Abs() >= singleEntryAfterCongestion
}
