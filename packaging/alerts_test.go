// Package packaging holds no Go code except the tests of the alert rules, the dashboard and the container.
package packaging

import (
	"os"
	"os/exec"
	"regexp"
	"testing"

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
