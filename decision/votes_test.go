package decision

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

// An element of votes is 0 for no vote.
func newTally(votes []State) (tally Tally) {
	for index, state := range votes {
		if state != 0 {
			tally.Votes = append(tally.Votes, Vote{block.ID{Creator: block.MemberID{byte(index)}}, state})
		}
	}
	return tally
}

func TestNoFurtherVoteChangesAStateAndAllVotesGiveOne(t *testing.T) {
	choices := []State{0, Committed, Cancelled, Superseded, Expired}
	var visit func(votes []State, count int)
	visit = func(votes []State, count int) {
		for i := 0; i < len(choices) && len(votes) < count; i++ {
			visit(append(slices.Clip(votes), choices[i]), count)
		}
		if len(votes) < count {
			return
		}
		state := newTally(votes).findState(count)
		if state == 0 && !slices.Contains(votes, 0) {
			t.Errorf("the votes %v give no state", votes)
		}
		for index := range votes {
			fewer := slices.Clone(votes)
			fewer[index] = 0
			if earlier := newTally(fewer).findState(count); earlier != 0 && earlier != state {
				t.Errorf("the votes %v give %v, but %v give %v", fewer, earlier, votes, state)
			}
			barred := newTally(fewer)
			barred.BarredCount = 1
			if later := barred.findState(count); state != 0 && (later == 0 || later != Disputed &&
				(later == Committed) != (state == Committed)) {
				t.Errorf("the votes %v give %v, but %v once notary %d is barred", votes, state, later, index)
			}
		}
	}
	for _, count := range []int{1, 3, 5} {
		visit(nil, count)
	}
}

func TestRuleWithNotariesIsValidated(t *testing.T) {
	minute := time.Unix(60, 0)
	for expected, rule := range map[string]Rule{
		"odd number":          {Deadline: minute, Notaries: []block.MemberID{{3}, {4}}},
		"up to 7":             {Deadline: minute, Notaries: make([]block.MemberID, 9)},
		"repeated":            {Deadline: minute, Notaries: []block.MemberID{{3}, {3}, {4}}},
		"is the proposer":     {Deadline: minute, Notaries: []block.MemberID{{1}}},
		"or a party":          {Deadline: minute, Notaries: []block.MemberID{{2}}},
		"needs a deadline":    {Notaries: []block.MemberID{{3}}},
		"need a whole minute": {Deadline: minute.Add(time.Second), Notaries: []block.MemberID{{3}}},
		"from 1970 on":        {Deadline: time.Unix(-60, 0), Notaries: []block.MemberID{{3}}},
	} {
		rule.Parties, rule.RequiredApprovals = []block.MemberID{{2}}, 1
		if err := rule.Validate(block.MemberID{1}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
		if _, err := DecodeEnvelope(block.MemberID{1}, (&Envelope{Rule: &rule}).Encode()); err == nil {
			t.Errorf("%s: the envelope decodes", expected)
		}
	}
}
