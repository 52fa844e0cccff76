package metrics

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
)

func (e emitter) collectStanding(s *Snapshot) {
	graph := s.Core.Replica
	e.emitFlag("barred", "Whether the organization is convicted or revoked.", graph.IsBarred(s.Self.Member))
	voidCount := len(graph.Roster().ListVoidAmendments())
	e.emitGauge("void_amendments", "Amendments that a change of governors has omitted or outvoted.", float64(voidCount))
	e.emitCounter("lost_amendments", "Amendments that have lost their effect at this node.", graph.CountLostAmendments())
	revokedCount := len(graph.Roster().ListRevokedGovernors())
	e.emitGauge("revoked_governors", "Governors whose key is a revoked member's root key.", float64(revokedCount))
	removableCount := 0
	for _, key := range s.Core.ListRetiredKeys() {
		if key.IsRemovable {
			removableCount++
		}
	}
	e.emitGauge("removable_signing_keys", "Retired signing keys that nothing needs.", float64(removableCount))
	status := graph.Status()
	const help = "Barred members' heads that the own allowance cannot bring to other members."
	e.emitGauge("withheld_heads", help, float64(status.WithheldHeadCount))
	e.collectQuotas(s.Self.Member, status.Quotas)
}

func (e emitter) collectQuotas(self block.MemberID, usages []quota.Usage) {
	for _, usage := range usages {
		member, ratio := usage.Member.String(), float64(usage.UsedBytes)/float64(usage.Quota.BaseBytes)
		if usage.Member == self {
			e.emitGauge("own_quota_used_ratio", "The spent part of the own base quota. Appends are refused at 0.5.", ratio)
		}
		if !usage.IsBarred {
			e.emitGauge("quota_used_ratio", "The spent part of a member's base quota.", ratio, "creator", member)
		}
		if !usage.IsBarred && (usage.AllowanceUsedShare > 0 || usage.Member == self) {
			const help = "The spent part of the bytes or branches that a member may sponsor."
			e.emitGauge("allowance_used_ratio", help, usage.AllowanceUsedShare, "sponsor", member)
		}
		// The own member's series makes the metric exist before any import.
		if usage.SponsoredBytes > 0 || usage.Member == self {
			const help = "Allowance that a member has paid for forks and other members' blocks."
			e.emitCounter("sponsored_bytes", help, usage.SponsoredBytes, "sponsor", member)
		}
	}
}
