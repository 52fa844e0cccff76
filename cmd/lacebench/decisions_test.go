package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/verdict"
)

func TestRunningAndSimulatedMembersDecideBesideWatchers(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "workload.json")
	text := `{"name": "test", "seed": 1, "duration_s": 4, "organization_count": 4, "running": "0-1",
	 "network": {"topology": "ring", "degree": 2, "sites": ["0-3"], "rtt_ms": [[10]], "internal_rtt_ms": 0},
	 "history": [{"creators": "2-3", "block_count": 600, "span_s": 60, "payload_bytes": [[1, 20, 40]], "tag_count": 2}],
	 "synthetic_tag_count": 200000,
	 "streams": [
	  {"operation": "append", "organizations": "2-3", "rate": [[0, 50], [4, 50]], "payload_bytes": [[1, 1, 1]],
	   "tag_count": 1},
	  {"operation": "decide", "organizations": "0-3", "rate": [[0, 20], [4, 20]], "payload_bytes": [[1, 50, 500]]},
	  {"operation": "erase", "organizations": "0-1", "rate": [[0, 5], [4, 5]]}],
	 "watchers": [{"feed": "decisions", "organizations": "0-1", "count": 2},
	  {"feed": "blocks", "organizations": "1", "nodes": [2]}],
	 "limits": [` + completionLimits + `, {"metric": "decision_ms", "at_most": 1e6},
	  {"metric": "watch_ms", "at_most": 1e6}]}`
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	output, _ := newCommand(t, "run", path, "--json").Output()
	report := verdict.Report{Findings: &result.Findings{}}
	err := json.Unmarshal(output, &report)
	// Only the speed of the machine decides whether the simulated members keep their schedule.
	isUnexpected := func(reason string) bool { return !strings.Contains(reason, "behind their schedule") }
	isExceeded := func(limit verdict.LimitOutcome) bool { return !limit.Holds }
	if err != nil || len(report.Violations) > 0 || slices.ContainsFunc(report.Invalid, isUnexpected) ||
		len(report.Limits) != 4 || slices.ContainsFunc(report.Limits, isExceeded) {
		t.Fatalf("expected no violation and four limits that hold; decoding error %v; report:\n%s", err, output)
	}
	// Each decision has one to three blocks of running organizations.
	decisionCount, checks := report.Limits[2].Samples.Count, report.Checks
	if decisionCount < 50 || checks.VerifiedReceipts != checks.Acknowledged || checks.Acknowledged < decisionCount*3/2 {
		t.Errorf("the checks of %d decisions cover %+v, expected about 80, and two receipts for each", decisionCount, checks)
	}
}
