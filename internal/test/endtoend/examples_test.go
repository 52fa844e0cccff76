package endtoend

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// paymentsProcess is one side of examples/payments.
type paymentsProcess struct {
	t          *testing.T
	arguments  []string
	ledgerPath string
	command    *exec.Cmd
}

func startPayments(t *testing.T, arguments ...string) *paymentsProcess {
	p := &paymentsProcess{t: t, ledgerPath: filepath.Join(t.TempDir(), "ledger")}
	p.arguments = append(arguments, "-ledger", p.ledgerPath)
	p.start()
	t.Cleanup(p.kill)
	return p
}

func (p *paymentsProcess) start() {
	p.command = exec.Command(p.arguments[0], p.arguments[1:]...)
	p.command.Stderr = p.t.Output()
	requireNoError(p.t, p.command.Start())
}

func (p *paymentsProcess) kill() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
	if p.command.ProcessState.Exited() {
		p.t.Errorf("the application exited by itself: %v", p.command.ProcessState)
	}
}

// waitForBookings returns how often the complete lines of the ledger book each payment, once it has paymentCount.
func (p *paymentsProcess) waitForBookings(paymentCount int) (counts map[string]int) {
	waitUntil(p.t, func() error {
		data, _ := os.ReadFile(p.ledgerPath) // absent until the application has started
		counts = map[string]int{}
		for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
			var transaction struct{ Booked []struct{ Reference string } }
			requireNoError(p.t, json.Unmarshal(line, &transaction))
			for _, payment := range transaction.Booked {
				counts[payment.Reference]++
			}
		}
		if len(counts) < paymentCount {
			return fmt.Errorf("ledger has %d payments, expected %d", len(counts), paymentCount)
		}
		return nil
	})
	return counts
}

func runProgram(t *testing.T, environment []string, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir, command.Env = "../../..", append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
	return string(output)
}

func TestExampleBooksEachPaymentOnceAcrossRestartsAndFailovers(t *testing.T) {
	const roundCount, ordersPerRound = 3, 60
	mailbox := t.TempDir()
	program, ordersPath := filepath.Join(t.TempDir(), "payments"), filepath.Join(t.TempDir(), "orders.json")
	runProgram(t, nil, "go", "build", "-o", program, "./examples/payments")
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	var orders []map[string]any
	expected := map[string]int{}
	addOrders := func() {
		for i := range ordersPerRound {
			reference, cents := fmt.Sprint(len(orders)), 1+i%5*10
			orders = append(orders, map[string]any{"reference": reference, "payee": organizations[1].Name, "cents": cents})
			if cents <= 40 {
				expected[reference] = 1
			}
		}
		encoding, err := json.Marshal(orders)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(ordersPath, encoding, 0o600))
	}
	addOrders()
	payer := startPayments(
		t,
		program,
		"pay",
		"-profile",
		organizations[0].Profile,
		"-mailbox",
		mailbox,
		"-orders",
		ordersPath,
	)
	payee := startPayments(
		t,
		program,
		"receive",
		"-profile",
		organizations[1].Profile,
		"-mailbox",
		mailbox,
		"-limit",
		"40",
	)
	for round := range roundCount - 1 {
		// Both programs and a leader stop with decisions in flight.
		payer.waitForBookings(round*ordersPerRound*4/5 + 1)
		payer.kill()
		payee.kill()
		addOrders()
		payer.start()
		payee.start()
		failing := organizations[round%2]
		leaderIndex := failing.findLeader()
		failing.killNodes(leaderIndex)
		failing.startNodes(leaderIndex)
		failing.waitUntilReady()
	}
	for _, side := range []*paymentsProcess{payer, payee} {
		if counts := side.waitForBookings(len(expected)); !maps.Equal(counts, expected) {
			t.Errorf("%s books %v, expected %v", side.arguments[1], counts, expected)
		}
	}
}
