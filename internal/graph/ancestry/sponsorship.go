package ancestry

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
)

// Each waiting range keeps its sponsorship, so its lists must not grow with the depth of the search.
const (
	// maxSponsorCount keeps the nearest sponsors and the farthest.
	maxSponsorCount = 32
	// maxUnverifiedCount members always include one that is neither a range's creator nor its payer.
	maxUnverifiedCount = 3
)

// deriveSponsorship returns the sponsorship of the dependencies of a range that is needed for the given reason.
func (s *search) deriveSponsorship(dependent *entry, derived quota.Sponsorship) quota.Sponsorship {
	creator := dependent.Creator
	if len(derived.Sponsors) > 0 && derived.Sponsors[0] == creator {
		return derived
	}
	if !s.isChargeable(dependent) {
		if len(derived.Unverified) < maxUnverifiedCount && !slices.Contains(derived.Unverified, creator) {
			derived.Unverified = append(slices.Clip(derived.Unverified), creator)
		}
		return derived
	}
	sponsors := append(make([]block.MemberID, 0, len(derived.Sponsors)+1), creator)
	for _, sponsor := range derived.Sponsors {
		if sponsor != creator {
			sponsors = append(sponsors, sponsor)
		}
	}
	if len(sponsors) > maxSponsorCount {
		sponsors = slices.Delete(sponsors, maxSponsorCount-1, maxSponsorCount)
	}
	derived.Sponsors = sponsors
	return derived
}

// isChargeable reports whether the creator of a range may pay for its past. That past is stored before the range
// passes the checks of a pack, so a forged range could otherwise spend the allowance of a member in good standing.
func (s *search) isChargeable(current *entry) bool {
	if current.isSigned || s.plan.IsBarred(current.Creator) {
		return true
	}
	if !current.isSignatureChecked && s.verificationCount < maxBatchRangeCount {
		s.verificationCount++
		current.isSignatureChecked, current.isSigned = true, s.options.VerifySignature(current.HashedRange)
	}
	return current.isSigned
}
