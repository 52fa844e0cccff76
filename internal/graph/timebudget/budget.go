// Package timebudget limits the share of a node's time that one other member's messages take.
//
// A budget cannot interrupt the work of one message, so each handler must bound that itself.
package timebudget

import (
	"log/slog"
	"time"

	"github.com/salvora/blocklace/block"
)

// maxCharge limits one measurement, which includes any pause of the process. It is less than every Limits.Burst,
// so a pause alone overdraws no budget.
const maxCharge = 400 * time.Millisecond

// Limits describes each member's budget.
type Limits struct {
	// Name tells the log what the budget pays for.
	Name string
	// Burst is the work that a member may cause at once.
	Burst time.Duration
	// Divisor makes a budget refill at 1/Divisor of the time that passes.
	Divisor int
}

// MessageLimits applies to messages that bring nothing new. An honest neighbor uses a small part of it.
var MessageLimits = Limits{Name: "messages", Burst: 500 * time.Millisecond, Divisor: 10}

// Budget has a token bucket of time for each member, so that reconnecting clears nothing.
// It is not safe for concurrent use.
type Budget struct {
	limits  Limits
	self    block.MemberID
	getTime func() time.Time
	logger  *slog.Logger
	debts   map[block.MemberID]debt
}

// debt is the work that had not been refilled at chargedAt.
type debt struct {
	work      time.Duration
	chargedAt time.Time
	// isLogged is set from an overdraft until half of the budget has refilled.
	isLogged bool
}

// New returns full budgets. That of self, whose nodes are trusted, is unlimited.
func New(limits Limits, self block.MemberID, getTime func() time.Time, logger *slog.Logger) *Budget {
	return &Budget{limits: limits, self: self, getTime: getTime, logger: logger, debts: map[block.MemberID]debt{}}
}

func (b *Budget) getDebt(member block.MemberID, now time.Time) time.Duration {
	current := b.debts[member]
	return max(current.work-max(now.Sub(current.chargedAt), 0)/time.Duration(b.limits.Divisor), 0)
}

// Charge debits work that member has caused. A negative work is a refund.
func (b *Budget) Charge(member block.MemberID, work time.Duration) {
	if member == b.self || work == 0 {
		return
	}
	now := b.getTime()
	previous := b.getDebt(member, now)
	next := debt{max(previous+min(work, maxCharge), 0), now, b.debts[member].isLogged && previous > b.limits.Burst/2}
	if next.work > b.limits.Burst && !next.isLogged {
		next.isLogged = true
		b.logger.Warn("a member has overdrawn its budget of time, and is served more slowly",
			"member", member, "budget", b.limits.Name)
	}
	b.debts[member] = next
}

// ChargeSince debits the time from startedAt until now.
func (b *Budget) ChargeSince(member block.MemberID, startedAt time.Time) {
	b.Charge(member, b.getTime().Sub(startedAt))
}

// IsOverdrawn reports whether the work that member asks for must wait.
func (b *Budget) IsOverdrawn(member block.MemberID) bool {
	return b.debts[member].work > b.limits.Burst && b.getDebt(member, b.getTime()) > b.limits.Burst
}
