package endtoend

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/checker"
	"github.com/salvora/blocklace/internal/test/checker/faults"
	"github.com/salvora/blocklace/internal/test/checker/promises"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

var runsRollingUpgrade = flag.Bool(
	"rolling-upgrade",
	false,
	"run the upgrade whose limit of 2 s needs a machine of its own",
)

// listReleases returns the released commits, oldest first.
func listReleases(t *testing.T) []string {
	commits, err := os.ReadFile(filepath.Join(fixturesPath, "released-commits"))
	requireNoError(t, err)
	return strings.Fields(string(commits))
}

func TestRollingUpgradeKeepsEveryPromise(t *testing.T) {
	if !*runsRollingUpgrade {
		t.Skip("-rolling-upgrade is not set")
	}
	const organizationCount = 3
	releases, directory := listReleases(t), t.TempDir()
	firstPort, err := devnet.ReservePortRange(devnet.PortsPerOrganization * organizationCount)
	requireNoError(t, err)
	options := checker.Options{
		Binary: executable, TracePath: filepath.Join(directory, "trace.jsonl.zst"), Seed: 1, Rate: 40,
		RecoveryTimeout: time.Minute, MaxAppendGap: 2 * time.Second,
	}
	requireNoError(t, checker.RecordLocal(t.Context(), options, checker.Local{
		Directory: filepath.Join(directory, "devnet"), OrganizationCount: organizationCount, FirstPort: firstPort,
		Faults: []string{faults.Upgrade}, PreviousBinary: buildRelease(t, releases[len(releases)-1]),
	}))
	report, err := promises.Verify(trace.Read(options.TracePath))
	requireNoError(t, err)
	t.Logf("%d records; longest wait of an append %s, longest visibility delay %s, host stalls %v",
		report.RecordCount, report.MaxAppendWait, report.MaxVisibilityDelay, report.MaxHostStalls)
	for check, outcome := range report.Outcomes {
		if outcome.ViolationCount > 0 {
			t.Errorf("%s has %d violations:\n%s", check, outcome.ViolationCount, strings.Join(outcome.Examples, "\n"))
		}
	}
	requireNoMalformedMessage(t, filepath.Join(directory, "devnet"))
	if report.MaxAppendWait == 0 || report.Outcomes[promises.Visibility].AssertionCount == 0 {
		t.Error("the run has not timed any append or block")
	}
}

// requireNoMalformedMessage searches the logs of a devnet. Links reopen so fast that clients may not notice one.
func requireNoMalformedMessage(t *testing.T, directory string) {
	var manifest devnet.Manifest
	data, err := os.ReadFile(filepath.Join(directory, "devnet.json"))
	requireNoError(t, errors.Join(err, json.Unmarshal(data, &manifest)))
	pattern := regexp.MustCompile(`(?m)^.*"link closed".*(malformed|invalid message).*$`)
	for _, o := range manifest.Organizations {
		for _, node := range o.Nodes {
			log, err := os.ReadFile(node.Log)
			requireNoError(t, err)
			if line := pattern.Find(log); line != nil {
				t.Errorf("a node has rejected a message: %s", line)
			}
		}
	}
}
