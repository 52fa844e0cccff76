package quota

import "time"

// A node cannot tell an honest member whose past a coalition has filled with branches from an importer. So no limit on
// branches is final: while a member's block waits for one, each of its limits grows by its own size per creditPeriod.
// A refill up to the limit would not do, since one block can need more than that at once.
const (
	creditPeriod = 24 * time.Hour
	// A member waits for waitingPeriod after each refusal. A node repeats a refused fetch every few seconds.
	waitingPeriod = time.Minute
)

// branchCredit lets a member exceed its limits on branches. It is kept in memory only.
type branchCredit struct {
	// share is the part of a limit by which the member may exceed it.
	share float64
	// remainingWait is what is left of the waitingPeriod after the last refusal.
	remainingWait time.Duration
}

func (c *branchCredit) isWaiting() bool { return c.remainingWait > 0 }

func (c *branchCredit) recordRefusal() { c.remainingWait = waitingPeriod }

func (c *branchCredit) accrue(elapsed time.Duration) {
	waited := min(elapsed, c.remainingWait)
	c.share += waited.Seconds() / creditPeriod.Seconds()
	c.remainingWait -= waited
}

// hasBranch reports whether one more branch may follow storedCount and plannedCount under limit.
func (c *branchCredit) hasBranch(storedCount, plannedCount, limit uint64) bool {
	return storedCount+plannedCount < max(storedCount, limit)+uint64(c.share*float64(limit))
}

// debit pays for those of addedCount branches after storedCount that exceed limit.
func (c *branchCredit) debit(storedCount, addedCount, limit uint64) {
	if freeCount := max(storedCount, limit); storedCount+addedCount > freeCount {
		c.share = max(c.share-float64(storedCount+addedCount-freeCount)/float64(max(limit, 1)), 0)
	}
}
