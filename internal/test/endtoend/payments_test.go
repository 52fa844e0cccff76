package endtoend

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
)

// paymentsNetwork runs examples/payments with the first organization as the payer.
type paymentsNetwork struct {
	t                            *testing.T
	organizations                []*organization
	program, mailbox, ordersPath string
}

// startPaymentsNetwork writes an order for each payee index, whose reference is its own index.
func startPaymentsNetwork(t *testing.T, organizationCount int, payeeIndexes ...int) *paymentsNetwork {
	n := &paymentsNetwork{t: t, program: filepath.Join(t.TempDir(), "payments"), mailbox: t.TempDir()}
	runProgram(t, nil, "go", "build", "-o", n.program, "./examples/payments")
	n.organizations = createOrganizations(t, organizationCount)
	startAll(n.organizations...)
	var orders []map[string]any
	for index, payeeIndex := range payeeIndexes {
		orders = append(
			orders,
			map[string]any{"reference": fmt.Sprint(index), "payee": n.organizations[payeeIndex].Name, "cents": 1},
		)
	}
	encoding, err := json.Marshal(orders)
	requireNoError(t, err)
	n.ordersPath = writeTemporaryFile(t, "orders.json", string(encoding))
	return n
}

func (n *paymentsNetwork) startProgram(index int) *paymentsProcess {
	arguments := []string{n.program, "receive", "-limit", "1"}
	if index == 0 {
		arguments = []string{n.program, "pay", "-orders", n.ordersPath}
	}
	return startPayments(n.t, append(arguments, "-profile", n.organizations[index].Profile, "-mailbox", n.mailbox)...)
}

// waitForDisclosures returns the IDs of the proposals in the mailbox, once it has count.
func (n *paymentsNetwork) waitForDisclosures(count int) (ids []string) {
	waitUntil(n.t, func() error {
		paths, err := filepath.Glob(filepath.Join(n.mailbox, "*.json"))
		ids = nil
		for _, path := range paths {
			ids = append(ids, strings.TrimSuffix(filepath.Base(path), ".json"))
		}
		if err == nil && len(ids) != count {
			err = fmt.Errorf("the mailbox has %d disclosures, expected %d", len(ids), count)
		}
		return err
	})
	return ids
}

// approveWhilePayerIsDown returns the killed payer, and the IDs of its approved proposals.
func (n *paymentsNetwork) approveWhilePayerIsDown(orderCount int) (*paymentsProcess, []string) {
	payer := n.startProgram(0)
	ids := n.waitForDisclosures(orderCount)
	payer.kill()
	n.startProgram(1)
	for _, id := range ids {
		_, err := n.organizations[0].api.WaitForVerdicts(newContext(n.t), &lacev1.Proposal{Id: id}, n.organizations[1].Name)
		requireNoError(n.t, err)
	}
	return payer, ids
}

func TestExampleContinuesAfterACancelledOrder(t *testing.T) {
	n := startPaymentsNetwork(t, 2, 1, 1)
	payer, ids := n.approveWhilePayerIsDown(2)
	_, err := n.organizations[0].api.Cancel(newContext(t), ids[0], nil)
	requireNoError(t, err)
	payer.start()
	if counts := payer.waitForBookings(1); len(counts) != 1 {
		t.Errorf("the payer books %v, expected one payment", counts)
	}
}

func TestExampleContinuesAfterAnErasedOrder(t *testing.T) {
	n := startPaymentsNetwork(t, 2, 1, 1)
	payer, ids := n.approveWhilePayerIsDown(2)
	_, err := n.organizations[0].api.Cancel(newContext(t), ids[0], nil)
	requireNoError(t, err)
	runLace(t, "--profile", n.organizations[0].Profile, "erase", ids[0])
	payer.start()
	if counts := payer.waitForBookings(1); len(counts) != 1 {
		t.Errorf("the payer books %v, expected one payment", counts)
	}
}

func TestExampleCommitsAnApprovalThatItsCursorHasPassed(t *testing.T) {
	n := startPaymentsNetwork(t, 2, 1)
	payer, _ := n.approveWhilePayerIsDown(1)
	var cursor string
	for response, err := range n.organizations[0].api.FollowDecisions(newContext(t), nil) {
		requireNoError(t, err)
		changes := response.GetChanges()
		if len(changes) > 0 &&
			changes[len(changes)-1].GetDecision().GetState() == lacev1.DecisionState_DECISION_STATE_APPROVED {
			cursor = response.GetCursor()
			break
		}
	}
	requireNoError(t, os.WriteFile(payer.ledgerPath, fmt.Appendf(nil, "{\"cursor\": %q}\n", cursor), 0o600))
	payer.start()
	payer.waitForBookings(1)
}

func TestExampleHandlesOnlyItsOwnOrders(t *testing.T) {
	n := startPaymentsNetwork(t, 3, 1, 2)
	own, other := n.organizations[0], n.organizations[1]
	// Two decisions of another application precede the orders: one is approved, and one committed.
	var ids []string
	for range 2 {
		record, rule := &lacev1.AppendRequest{Terms: []byte(`{"audit": 1}`)}, &lacev1.Rule{Parties: []string{other.Name}}
		proposal, err := own.api.ProposeWithRule(newContext(t), record, rule)
		requireNoError(t, err)
		_, err = other.api.Approve(newContext(t), proposal.GetDisclosure(), nil)
		requireNoError(t, err)
		_, err = own.api.WaitForVerdicts(newContext(t), proposal, other.Name)
		requireNoError(t, err)
		ids = append(ids, proposal.GetId())
	}
	_, err := own.api.Commit(newContext(t), ids[0], nil)
	requireNoError(t, err)

	payer := n.startProgram(0)
	n.waitForDisclosures(2)
	for index, reference := range []string{"0", "1"} {
		if counts := n.startProgram(1 + index).waitForBookings(1); !maps.Equal(counts, map[string]int{reference: 1}) {
			t.Fatalf("payee %d books %v, expected only order %s", index, counts, reference)
		}
	}
	if counts := payer.waitForBookings(2); !maps.Equal(counts, map[string]int{"0": 1, "1": 1}) {
		t.Errorf("the payer books %v, expected its two orders", counts)
	}
	_, err = own.api.Cancel(newContext(t), ids[1], nil) // fails if the payer has committed it
	requireNoError(t, err)
}
