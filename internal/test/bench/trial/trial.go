// Package trial holds what every part of a benchmark run on one machine shares.
package trial

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
	"github.com/salvora/blocklace/roster"
)

// Trial is one execution of a workload. Its fields do not change after the nodes start.
type Trial struct {
	Workload *workload.Workload
	Sampling result.Sampling
	Clock    Clock
	Findings result.Findings

	Roster *roster.Roster
	// MemberIDs holds each organization's ID, and Organizations is its inverse.
	MemberIDs     []block.MemberID
	Organizations map[block.MemberID]int

	// SegmentHeads[segment][creator] is the creator's last sequence after that history segment.
	SegmentHeads [][]uint64
	// GetHistoryPayload returns the payload of a history block, and whether it is erased.
	GetHistoryPayload func(creator int, sequence uint64) (payload []byte, isErased bool)
}

// SetMembers sets the roster and the IDs of the organizations, by index.
func (t *Trial) SetMembers(members *roster.Roster, ids []block.MemberID) {
	t.Roster, t.MemberIDs = members, ids
	t.Organizations = make(map[block.MemberID]int, len(ids))
	for organization, id := range ids {
		t.Organizations[id] = organization
	}
}

// GetDeadline returns the time after which nothing counts as complete.
func (t *Trial) GetDeadline() time.Duration {
	return t.Workload.Duration.Duration() + workload.CompletionTimeout
}

// BeforeStart is the reading of a Clock whose start is not set.
const BeforeStart = time.Duration(math.MinInt64 / 2)

// Clock measures the time since the start of the run. It is safe for concurrent use.
type Clock struct{ start atomic.Pointer[time.Time] }

// SetStart sets time 0. Later steps of the wall clock have no effect.
func (c *Clock) SetStart(start time.Time) {
	now := time.Now()
	monotonic := now.Add(start.Sub(now))
	c.start.Store(&monotonic)
}

// Now returns the time since the start, which is negative before it.
func (c *Clock) Now() time.Duration {
	if start := c.start.Load(); start != nil {
		return time.Since(*start)
	}
	return BeforeStart
}

// Convert returns the reading at a time of this machine's wall clock. The start must be set.
func (c *Clock) Convert(at time.Time) time.Duration { return at.Sub(*c.start.Load()) }

// SleepUntil waits until the clock reads at. It returns false if ctx ends first.
func (c *Clock) SleepUntil(ctx context.Context, at time.Duration) bool {
	return ctxtime.Sleep(ctx, at-c.Now())
}
