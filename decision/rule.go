// Package decision defines joint decisions: the rule of a proposal, the envelope that carries it
// inside the committed terms, and the state that follows from a set of verdicts. Nodes and offline
// verifiers share it, so whoever holds the same blocks derives the same state.
package decision

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
)

// MaxParties limits the parties of a rule, and the approvals that a commit names.
const MaxParties = 1024

// MaxNotaries limits the notaries of a rule.
const MaxNotaries = 7

// Rule says whose approvals a proposal needs.
type Rule struct {
	// Parties are the members that may answer, in ascending order. The proposer is not one of them.
	Parties []block.MemberID `json:"parties"`
	// RequiredApprovals is 1 to len(Parties).
	RequiredApprovals int `json:"required_approvals"`
	// Deadline is the zero time if there is none. Members share no clock, so only notaries let it affect the state.
	Deadline time.Time `json:"deadline,omitzero"`
	// Notaries, unless it is empty, is an odd number of other members in ascending order. Their votes close the decision.
	Notaries []block.MemberID `json:"notaries,omitempty"`
}

// GetDeadlineMinute returns the first minute whose stamps are late.
func (r *Rule) GetDeadlineMinute() block.Minute { return block.GetMinute(r.Deadline) }

// HasParty reports whether member is one of the parties.
func (r *Rule) HasParty(member block.MemberID) bool {
	_, isFound := slices.BinarySearchFunc(r.Parties, member, block.MemberID.Compare)
	return isFound
}

// Validate checks the rule of a proposal by proposer.
func (r *Rule) Validate(proposer block.MemberID) error {
	if len(r.Parties) < 1 || len(r.Parties) > MaxParties {
		return fmt.Errorf("rule has %d parties, expected 1 to %d", len(r.Parties), MaxParties)
	}
	for i := 1; i < len(r.Parties); i++ {
		if r.Parties[i-1].Compare(r.Parties[i]) >= 0 {
			return fmt.Errorf("party %s is repeated or not in ascending order", r.Parties[i])
		}
	}
	if r.HasParty(proposer) {
		return fmt.Errorf("proposer %s is one of the parties, expected only the members that answer", proposer)
	}
	if r.RequiredApprovals < 1 || r.RequiredApprovals > len(r.Parties) {
		return fmt.Errorf("required_approvals is %d, expected 1 to %d", r.RequiredApprovals, len(r.Parties))
	}
	if year := r.Deadline.UTC().Year(); year < 1 || year > 9999 {
		return fmt.Errorf("deadline has year %d, expected 1 to 9999", year)
	}
	if len(r.Notaries) > 0 {
		return r.validateNotaries(proposer)
	}
	return nil
}

func (r *Rule) validateNotaries(proposer block.MemberID) error {
	if len(r.Notaries)%2 == 0 || len(r.Notaries) > MaxNotaries {
		return fmt.Errorf("rule has %d notaries, expected an odd number up to %d", len(r.Notaries), MaxNotaries)
	}
	for i, notary := range r.Notaries {
		if i > 0 && r.Notaries[i-1].Compare(notary) >= 0 {
			return fmt.Errorf("notary %s is repeated or not in ascending order", notary)
		}
		if notary == proposer || r.HasParty(notary) {
			return fmt.Errorf("notary %s is the proposer or a party, expected another member", notary)
		}
	}
	if r.Deadline.IsZero() {
		return errors.New("a rule with notaries needs a deadline")
	}
	if !r.GetDeadlineMinute().GetStart().Equal(r.Deadline) {
		return fmt.Errorf(
			"deadline is %s, but notaries need a whole minute from 1970 on",
			r.Deadline.Format(time.RFC3339Nano),
		)
	}
	return nil
}
