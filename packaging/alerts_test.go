// Package packaging holds no Go code except the tests of the alert rules and of the container.
package packaging

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testdevnet"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func TestMain(m *testing.M) { testdevnet.RunMain(m) }

func readFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestAlertsFireOnFailuresOnly(t *testing.T) {
	promtool := testtool.FindProgram(t, "promtool")
	rules, cases := readFile(t, "alerts.yml"), readFile(t, "alerts_test.yml")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
		if !regexp.MustCompile(`alertname="` + match[1] + `"`).MatchString(cases) {
			t.Errorf("alerts_test.yml has no case for %s", match[1])
		}
	}
	output, err := exec.CommandContext(t.Context(), promtool, "test", "rules", "alerts_test.yml").CombinedOutput()
	if err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

func TestAlertsUseMetricsThatANodeExports(t *testing.T) {
	network := testdevnet.Start(t, devnet.ListOrganizations(1))
	response, err := http.Get(network.Organizations[0].Nodes[0].MonitoringURL + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}

	// The labels that the rules select on or print.
	expectedPatterns := []string{
		`lace_links\{kind="sibling"`,
		`lace_peer_lag_blocks\{peer=`,
		`lace_certificate_\w+\{certificate=`,
	}
	for _, match := range regexp.MustCompile(`[^:](lace_\w+)`).FindAllStringSubmatch(readFile(t, "alerts.yml"), -1) {
		expectedPatterns = append(expectedPatterns, match[1]+"[ {]")
	}
	for _, pattern := range expectedPatterns {
		if !regexp.MustCompile("(?m)^" + pattern).Match(metrics) {
			t.Errorf("no exported metric matches %s", pattern)
		}
	}
}
