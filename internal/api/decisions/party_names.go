package decisions

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
)

// PartyNames describes the parties of a rule that a request gives by name. A readmission changes the meaning of a name,
// so the original of a retry can have another member of that name. The zero value describes a rule of IDs.
type PartyNames struct {
	// Aliases maps each member of such a name to the party in the rule.
	Aliases map[block.MemberID]block.MemberID
	// Ambiguity, unless it is nil, is the error of any request but a retry, because a name means no single member.
	Ambiguity error
}

// adoptParties returns rule with the parties of original if the request can have resolved to those, and otherwise rule.
func (n PartyNames) adoptParties(rule *decision.Rule, original *record) *decision.Rule {
	if rule == nil || original.envelope == nil || original.envelope.Rule == nil {
		return rule
	}
	adopted := *rule
	adopted.Parties = original.envelope.Rule.Parties
	resolved := slices.Clone(adopted.Parties)
	for i, party := range resolved {
		// A member that is in both rules stands for itself.
		if alias, hasAlias := n.Aliases[party]; hasAlias && !rule.HasParty(party) {
			resolved[i] = alias
		}
	}
	if slices.SortFunc(resolved, block.MemberID.Compare); !slices.Equal(resolved, rule.Parties) {
		return rule
	}
	return &adopted
}
