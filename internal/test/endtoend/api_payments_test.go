package endtoend

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// countReleases returns how often the complete lines of the example's ledger release each payment.
func countReleases(t *testing.T, ledgerPath string) map[string]int {
	data, _ := os.ReadFile(ledgerPath) // absent until the application has started
	counts := map[string]int{}
	for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
		var transaction struct{ Released []struct{ Reference string } }
		requireNoError(t, json.Unmarshal(line, &transaction))
		for _, payment := range transaction.Released {
			counts[payment.Reference]++
		}
	}
	return counts
}

func TestExampleReleasesEachPaymentOnceAcrossRestartsAndFailovers(t *testing.T) {
	const orderCount = 24
	directory := t.TempDir()
	program, ledgerPath := filepath.Join(directory, "payments"), filepath.Join(directory, "ledger")
	if output, err := exec.CommandContext(
		t.Context(),
		"go",
		"build",
		"-o",
		program,
		"../../../examples/payments",
	).CombinedOutput(); err != nil {
		t.Fatalf("build the example: %v\n%s", err, output)
	}
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	payer, payee := organizations[0], organizations[1]
	var orders []map[string]string
	for i := range orderCount {
		orders = append(
			orders,
			map[string]string{
				"reference": fmt.Sprint(i),
				"payee":     []string{payee.Name, strings.ToUpper(payee.Name)}[i%3%2],
				"amount":    "1.00",
			},
		)
	}
	encoding, err := json.Marshal(orders)
	requireNoError(t, err)
	ordersPath := writeTemporaryFile(t, "orders.json", string(encoding))

	var application *exec.Cmd
	kill := func() {
		_ = application.Process.Kill()
		if _ = application.Wait(); application.ProcessState.Exited() {
			t.Errorf("the application exited by itself: %v", application.ProcessState)
		}
	}
	start := func() {
		application = exec.Command(
			program,
			"-profile",
			payer.Profile,
			"-orders",
			ordersPath,
			"-outbox",
			directory,
			"-ledger",
			ledgerPath,
		)
		application.Stderr = t.Output()
		requireNoError(t, application.Start())
	}
	start()
	defer kill()

	expected := map[string]int{}
	waitForReleases := func() {
		waitUntil(t, func() error {
			if counts := countReleases(t, ledgerPath); len(counts) < len(expected) {
				return fmt.Errorf("ledger releases %v, expected %v", counts, expected)
			}
			return nil
		})
	}
	for i := range orderCount {
		var disclosure []byte
		waitUntil(t, func() (err error) {
			disclosure, err = os.ReadFile(filepath.Join(directory, fmt.Sprint(i, ".json")))
			return err
		})
		if i%5 == 2 {
			_, err = payee.api.Reject(newContext(t), disclosure, nil)
		} else {
			_, err = payee.api.Approve(newContext(t), disclosure, nil)
			expected[fmt.Sprint(i)] = 1
		}
		requireNoError(t, err)
		switch i % 12 {
		case 3, 8: // with approvals in flight, and with every release done
			if i%12 == 8 {
				waitForReleases()
			}
			kill()
			start()
		case 5:
			leaderIndex := payer.findLeader()
			payer.killNodes(leaderIndex)
			waitForReleases()
			payer.startNodes(leaderIndex)
			payer.waitUntilReady()
		}
	}
	// The last payment follows every restart, so any repeated release would precede it.
	waitForReleases()
	if counts := countReleases(t, ledgerPath); !maps.Equal(counts, expected) {
		t.Errorf("ledger releases %v, expected %v", counts, expected)
	}
}
