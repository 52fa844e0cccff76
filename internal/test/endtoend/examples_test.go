package endtoend

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
)

// paymentsProcess is one side of examples/payments.
type paymentsProcess struct {
	t          *testing.T
	arguments  []string
	ledgerPath string
	command    *exec.Cmd
	log        bytes.Buffer
}

func buildPayments(t *testing.T) (program string) {
	program = filepath.Join(t.TempDir(), "payments")
	runProgram(t, nil, "go", "build", "-o", program, "./examples/payments")
	return program
}

func (o *organization) startPayments(program, tradesPath string) *paymentsProcess {
	t := o.t
	p := &paymentsProcess{t: t, ledgerPath: filepath.Join(t.TempDir(), "ledger")}
	p.arguments = []string{program, "-profile", o.Profile, "-trades", tradesPath, "-ledger", p.ledgerPath}
	p.start()
	t.Cleanup(p.kill)
	return p
}

func (p *paymentsProcess) start() {
	p.command = exec.Command(p.arguments[0], p.arguments[1:]...)
	p.command.Stderr = &p.log
	requireNoError(p.t, p.command.Start())
}

func (p *paymentsProcess) kill() {
	_ = p.command.Process.Kill()
	_ = p.command.Wait()
	if p.command.ProcessState.Exited() {
		p.t.Errorf("the application exited by itself: %v\n%s", p.command.ProcessState, &p.log)
	}
}

// readBookings returns the decisions that the complete lines of the ledger book, by trade reference.
func (p *paymentsProcess) readBookings() map[string][]string {
	data, _ := os.ReadFile(p.ledgerPath) // absent until the application has started
	bookings := map[string][]string{}
	for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
		var transaction struct{ Booked []map[string]string }
		requireNoError(p.t, json.Unmarshal(line, &transaction))
		for _, payment := range transaction.Booked {
			bookings[payment["reference"]] = append(bookings[payment["reference"]], payment["decision_id"])
		}
	}
	return bookings
}

// waitForBookings returns the result of readBookings once it has paymentCount references.
func (p *paymentsProcess) waitForBookings(paymentCount int) (bookings map[string][]string) {
	waitUntil(p.t, func() error {
		if bookings = p.readBookings(); len(bookings) < paymentCount {
			return fmt.Errorf("ledger has %d payments, expected %d", len(bookings), paymentCount)
		}
		return nil
	})
	return bookings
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

func TestExampleBooksOnlyItsOwnTradesAndContinuesAfterAnErasure(t *testing.T) {
	program, organizations := buildPayments(t), createOrganizations(t, 3)
	startAll(organizations...)
	own, other, third := organizations[0], organizations[1], organizations[2]
	for _, o := range organizations {
		o.runInbox("enable")
	}
	// These commits precede the trade: another application's, another kind's, and one between two other members.
	record := &lacev1.AppendRequest{Kind: "settlement", Terms: []byte(`{"amount": "1"}`)}
	proposal, err := own.api.ProposeWithRule(newContext(t), record, &lacev1.Rule{Parties: []string{other.Name}})
	requireNoError(t, err)
	_, err = other.api.Approve(newContext(t), proposal.GetDisclosure(), nil)
	requireNoError(t, err)
	_, err = own.api.Commit(newContext(t), proposal.GetId(), nil)
	requireNoError(t, err)
	notice := newTestTrade()
	notice.Kind = "fraud"
	settleTrade(notice, own, other)
	observed := settleTrade(newTestTrade(), third, other)
	path := writeTemporaryFile(t, "disclosure.json", runLace(t, "--profile", third.Profile, "disclose", observed))
	runLace(t, "--profile", own.Profile, "decisions", "import", path)

	erased, cancelled, open := newTestTrade(), newTestTrade(), newTestTrade()
	for _, trade := range []*lacev1.Trade{erased, cancelled} {
		id := own.submitUntil(trade, other, lacev1.TradeState_TRADE_STATE_PROPOSED).GetDecisionId()
		if runLace(t, "--profile", own.Profile, "cancel", id); trade == erased {
			runLace(t, "--profile", own.Profile, "erase", id)
		}
	}
	var sides []*paymentsProcess
	for _, side := range [][2]*organization{{own, other}, {other, own}} {
		list := listHeader
		for _, trade := range []*lacev1.Trade{erased, cancelled, open} {
			list += formatListRow(trade.GetReference(), side[1].Name, "100")
		}
		sides = append(sides, side[0].startPayments(program, writeTemporaryFile(t, "trades.csv", list)))
	}
	if bookings := sides[0].waitForBookings(2); len(bookings) != 2 ||
		len(bookings[cancelled.GetReference()]) != 1 || len(bookings[open.GetReference()]) != 1 {
		t.Errorf("the ledger has %v, expected the trades %s and %s", bookings, cancelled.GetReference(), open.GetReference())
	}
}
