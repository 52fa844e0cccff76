package membership

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

// CheckPin returns an error while the configured amendments keep the node from the other members' roster.
func (r *Registry) CheckPin() error { return *r.pinErr.Load() }

// CountLostAmendments returns how often an amendment has lost its effect since Open.
func (r *Registry) CountLostAmendments() uint64 { return r.lostAmendmentCount.Load() }

// publishState puts a durable state into effect, and reports what the operator must act on.
func (r *Registry) publishState(next *State) {
	previous, logger := r.State(), r.options.Logger
	pinErr := next.Roster.CheckPin(r.options.Self)
	if pinErr != nil && (previous == nil || r.CheckPin() == nil) {
		logger.Error("the roster differs from that of the other members", "error", pinErr)
	}
	r.pinErr.Store(&pinErr)
	r.durable.Store(next)
	if err := next.Roster.CheckFormat(); err != nil && (previous == nil || previous.Roster.CheckFormat() == nil) {
		logger.Error("the node is not ready", "error", err)
	}
	if next.Roster.HasLegacyAuthority() && (previous == nil || !previous.Roster.HasLegacyAuthority()) {
		logger.Warn("a governor key that an earlier release has removed still has weight; " +
			"the governors should pass change-governors")
	}
	if seated := next.Roster.ListRevokedGovernors(); len(seated) > 0 &&
		(previous == nil || !slices.Equal(seated, previous.Roster.ListRevokedGovernors())) {
		logger.Error("a revoked member is still a governor; the governors must revoke it again", "governor", seated[0].Name)
	}
	if previous != nil {
		r.reportLostAmendments(previous.Roster, next.Roster)
	}
}

func (r *Registry) reportLostAmendments(previous, next *roster.Roster) {
	isVoid := map[block.Hash]bool{}
	for _, update := range next.ListVoidAmendments() {
		isVoid[update.Hash] = true
	}
	for _, update := range previous.Amendments() {
		if isVoid[update.Hash] {
			r.lostAmendmentCount.Add(1)
			r.options.Logger.Warn("an amendment has lost its effect; the governors in office must sign it again",
				"amendment", update.Hash)
		}
	}
}
