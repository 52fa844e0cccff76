package endtoend

import (
	"encoding/hex"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
)

var (
	tradeCount       = flag.Int("trades", 600, "the number of trades in TestTwoListsSettleWhileNodesAreKilled")
	rotationInterval = flag.Duration("rotation-interval", 0, "the inbox.rotation_interval of that test")
)

// tradeLists are the books of two members, each in its own format and order.
type tradeLists struct {
	files [2]string
	// matching has the references with equal terms, and breaks the state of each other one's entry at each side.
	matching []string
	breaks   [2]map[string]lacev1.InboxState
}

// generateLists gives 1% of the trades different amounts, leaves 0.5% out of each list, and repeats 2% of the rows.
func generateLists(count int, organizations []*organization) *tradeLists {
	lists := &tradeLists{breaks: [2]map[string]lacev1.InboxState{{}, {}}}
	var rows [2][]string
	for index := range count {
		reference := decision.NewTradeReference()
		hash, thousands, cents := inbox.HashReference(reference), 1+rand.IntN(999), rand.IntN(99)
		key, otherCents := hex.EncodeToString(hash[:]), cents
		isListed := [2]bool{index%200 != 1, index%200 != 2}
		switch {
		case index%100 == 0:
			otherCents++
			lists.breaks[0][key] = lacev1.InboxState_INBOX_STATE_MISMATCHED
			lists.breaks[1][key] = lacev1.InboxState_INBOX_STATE_MISMATCHED
		case isListed != [2]bool{true, true}:
			lists.breaks[slices.Index(isListed[:], false)][key] = lacev1.InboxState_INBOX_STATE_UNMATCHED
		default:
			lists.matching = append(lists.matching, reference.String())
		}
		for side, row := range []string{
			formatListRow(reference.String(), organizations[1].Name, fmt.Sprintf("%d500.%02d", thousands, cents)),
			fmt.Sprintf("31.01.2027;%d.500,%02d €;eur;de89 3704 0044 0532 0130 00;GB29 NWBK 6016 1331 9268 19;%s;%s\r\n",
				thousands, otherCents, organizations[0].Name, strings.ToUpper(reference.String())),
		} {
			if isListed[side] {
				rows[side] = append(rows[side], slices.Repeat([]string{row}, 1+rand.IntN(50)/49)...)
			}
		}
	}
	// The first halves have one order, so that their proposals cross. In the second, one side is usually first.
	rest := rows[1][len(rows[1])/2:]
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	lists.files = [2]string{
		listHeader + strings.Join(rows[0], ""),
		"Value date;Amount;Currency;Debtor IBAN;Creditor IBAN;Counterparty;Reference\r\n" + strings.Join(rows[1], ""),
	}
	return lists
}

// countDecisions returns the number of the organization's decisions in each state.
func (o *organization) countDecisions() map[lacev1.DecisionState]int {
	counts := map[lacev1.DecisionState]int{}
	for listed, err := range o.api.Decisions(newContext(o.t), nil) {
		requireNoError(o.t, err)
		counts[listed.GetState()]++
	}
	return counts
}

func TestTwoListsSettleWhileNodesAreKilled(t *testing.T) {
	program, organizations := buildPayments(t), startInboxes(t, 2, *rotationInterval)
	lists, start := generateLists(*tradeCount, organizations), time.Now()
	enableInboxes(organizations...)
	var sides [2]*paymentsProcess
	for index, o := range organizations {
		sides[index] = o.startPayments(program, writeTemporaryFile(t, "trades.csv", lists.files[index]))
	}

	// The rounds kill a leader, any node and a leader with both applications, at alternating sides.
	killCount, bookedCount := 0, 0
	for progressAt := time.Now(); bookedCount < len(lists.matching) || killCount < 3; killCount++ {
		o := organizations[killCount%2]
		nodeIndex := o.findLeader()
		if killCount%3 == 1 {
			nodeIndex = rand.IntN(len(o.Nodes))
		} else if killCount%3 == 2 {
			for _, side := range sides {
				side.kill()
				side.start()
			}
		}
		o.killNodes(nodeIndex)
		o.startNodes(nodeIndex)
		o.waitUntilReady()
		if count := min(len(sides[0].readBookings()), len(sides[1].readBookings())); count > bookedCount {
			bookedCount, progressAt = count, time.Now()
		} else if time.Since(progressAt) > testTimeout {
			t.Fatalf("%d of %d trades are booked, and none for %v", bookedCount, len(lists.matching), testTimeout)
		}
	}
	t.Logf("%d trades are booked after %v and %d kills", bookedCount, time.Since(start), killCount)

	for index, o := range organizations {
		for nodeIndex, api := range o.nodeAPIs {
			waitUntil(t, func() error {
				entries, states := listInbox(t, api), map[string]lacev1.InboxState{}
				for _, entry := range entries {
					states[entry.GetReferenceHash()] = entry.GetState()
				}
				// With rotations, an unmatched trade is proposed again, and its cancellation is unreadable.
				if !maps.Equal(states, lists.breaks[index]) || len(entries) != len(states) && *rotationInterval == 0 {
					return fmt.Errorf("node %d of %s lists %v, expected %v", nodeIndex, o.Name, states, lists.breaks[index])
				}
				return nil
			})
		}
		counts := o.countDecisions()
		t.Logf("%s lists %d breaks, and has the decisions %v", o.Name, len(lists.breaks[index]), counts)
		if committedCount := counts[lacev1.DecisionState_DECISION_STATE_COMMITTED]; committedCount != len(lists.matching) ||
			counts[lacev1.DecisionState_DECISION_STATE_APPROVED]+counts[lacev1.DecisionState_DECISION_STATE_DISPUTED] > 0 {
			t.Errorf("%s has the decisions %v, expected %d commits and no other approval", o.Name, counts, len(lists.matching))
		}
	}
	first, second := sides[0].readBookings(), sides[1].readBookings()
	if len(first) != len(lists.matching) || len(second) != len(lists.matching) {
		t.Errorf("the ledgers have %d and %d trades, expected %d", len(first), len(second), len(lists.matching))
	}
	for _, reference := range lists.matching {
		if len(first[reference]) != 1 || !slices.Equal(first[reference], second[reference]) {
			t.Errorf("trade %s is booked as %v and %v, expected one decision", reference, first[reference], second[reference])
		}
	}
}
