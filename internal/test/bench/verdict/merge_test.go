package verdict

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/histogram"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const blockCount = 100

// buildRecords returns the records of two machines with one node each. Organization 0
// appends block s at s x 100 ms, and node 1/0 exposes it getDelay(s) later; a
// negative delay means never. Machine 1's clock is ahead by skew.
func buildRecords(
	limit string,
	interval uint64,
	skew time.Duration,
	getDelay func(sequence uint64) time.Duration,
) []*result.Machine {
	run := result.Run{
		WorkloadText: fmt.Appendf(
			nil,
			`{"name":"test","seed":1,"duration_s":11,"organization_count":2,"streams":[],"limits":[%s],`+
				`"network":{"topology":"random","degree":1,"sites":["0-1"],"rtt_ms":[[0]],"internal_rtt_ms":0}}`,
			limit,
		),
		Settings:     result.Settings{RateScale: 1, TimeScale: 1},
		MachineCount: 2,
		Sampling:     result.Sampling{Interval: interval, SnapshotPeriod: time.Second},
	}
	getScheduled := func(sequence uint64) time.Duration { return time.Duration(sequence) * 100 * time.Millisecond }
	buildNode := func(organization int, getExposure func(uint64) time.Duration) *result.Node {
		record := &result.Node{
			ID: workload.NodeID{Organization: organization}, FinalHeads: []result.Head{{0, blockCount, 7}},
			ExposureMS: make([]result.Series, 2), Snapshots: []result.Series{make(result.Series, 30), make(result.Series, 30)},
			CompleteIntervals: []result.Interval{{To: time.Hour}},
		}
		exposure := time.Duration(0)
		for sequence := uint64(1); sequence <= blockCount && getExposure(sequence) >= getScheduled(sequence); sequence++ {
			exposure = max(exposure, getExposure(sequence)+time.Duration(organization)*skew)
			if _, isSampled := run.Sampling.FindSample(0, sequence); isSampled {
				record.ExposureMS[0] = append(record.ExposureMS[0], exposure.Milliseconds())
			}
			for snapshot := int(math.Ceil(exposure.Seconds())); snapshot < 30; snapshot++ {
				record.Snapshots[0][snapshot] = int64(sequence)
			}
		}
		return record
	}
	appender := &result.Client{
		ChainRecordCount: blockCount, Counts: result.Counts{Acknowledged: blockCount}, Marks: make([]uint64, 46),
		Limits: map[int]*result.LimitShare{0: {Acknowledged: blockCount, HighestSequence: 50}},
	}
	for sequence := uint64(1); sequence <= blockCount; sequence++ {
		appender.Marks[getScheduled(sequence)/result.MarkPeriod] = sequence
		if _, isSampled := run.Sampling.FindSample(0, sequence); isSampled {
			appender.Samples = append(appender.Samples, result.Sample{Sequence: sequence, Scheduled: getScheduled(sequence)})
		}
	}
	probes := []result.ClockProbe{{Machine: 0, Offset: -skew, RoundTrip: time.Millisecond}}
	remote := buildNode(1, func(sequence uint64) time.Duration { return getScheduled(sequence) + getDelay(sequence) })
	return []*result.Machine{
		{
			Run:      run,
			Findings: &result.Findings{},
			Nodes:    []*result.Node{buildNode(0, getScheduled)},
			Clients:  []*result.Client{appender},
		},
		{
			Run:          run,
			Findings:     &result.Findings{},
			Index:        1,
			Nodes:        []*result.Node{remote},
			ProbesBefore: probes,
			ProbesAfter:  probes,
		},
	}
}

func getConstantDelay(uint64) time.Duration { return 80 * time.Millisecond }

// mergeThroughFiles merges the records as separate machines would deliver them.
func mergeThroughFiles(t *testing.T, machines []*result.Machine) *Report {
	t.Helper()
	directory := t.TempDir()
	for _, machine := range machines {
		if _, err := machine.Save(directory); err != nil {
			t.Fatal(err)
		}
	}
	loaded, err := result.LoadAll([]string{directory})
	if err != nil {
		t.Fatal(err)
	}
	report, err := Merge(loaded)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestLimitValues(t *testing.T) {
	const visibility = `{"metric":"visibility_ms","at_most":100}`
	delayBlock := func(slowSequence uint64, delay time.Duration) func(uint64) time.Duration {
		return func(sequence uint64) time.Duration {
			if sequence == slowSequence {
				return delay
			}
			return getConstantDelay(sequence)
		}
	}
	for name, test := range map[string]struct {
		limit    string
		skew     time.Duration
		getDelay func(uint64) time.Duration
		modify   func(appender *result.Client, remote *result.Node)
		expected histogram.Value
		verdict  string
	}{
		"slowest node counts": {limit: visibility, getDelay: getConstantDelay, expected: 80, verdict: Passed},
		"clock skew is corrected": {
			limit: visibility, skew: 300 * time.Millisecond, getDelay: getConstantDelay, expected: 80, verdict: Passed,
		},
		"unexposed block": {
			limit: visibility, getDelay: delayBlock(100, -1), expected: histogram.Infinite, verdict: Failed,
		},
		"block outside the window": {
			limit: `{"metric":"visibility_ms","at_most":100,"to_s":9}`, getDelay: delayBlock(95, time.Second), expected: 80,
			verdict: Passed,
		},
		"unacknowledged append": {
			limit: visibility, getDelay: getConstantDelay, expected: histogram.Infinite, verdict: Failed,
			modify: func(appender *result.Client, _ *result.Node) { appender.Limits[0].Unacknowledged = 1 },
		},
		"exclusion starts after the append": {
			limit: visibility, getDelay: delayBlock(30, 2*time.Second), expected: 150, verdict: Failed,
			modify: func(_ *result.Client, remote *result.Node) {
				remote.Exclusions = []result.Interval{{From: 3150 * time.Millisecond, To: 6 * time.Second}}
			},
		},
		"duplicate": {
			limit: `{"metric":"duplicate_count","at_most":0}`, getDelay: getConstantDelay, expected: 1, verdict: Failed,
			modify: func(appender *result.Client, _ *result.Node) { appender.ChainRecordCount++ },
		},
		"catch-up waits for acknowledged blocks": {
			limit: `{"metric":"catch_up_s","at_most":3,"from_s":6}`, getDelay: delayBlock(50, 3*time.Second), expected: 2,
			verdict: Passed,
		},
		"catch-up waits for lost blocks": {
			limit: `{"metric":"catch_up_s","at_most":3,"from_s":6}`, getDelay: getConstantDelay, expected: 4, verdict: Failed,
			modify: func(_ *result.Client, remote *result.Node) {
				remote.CompleteIntervals = []result.Interval{{To: 5500 * time.Millisecond}, {From: 10 * time.Second, To: time.Hour}}
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			machines := buildRecords(test.limit, 1, test.skew, test.getDelay)
			if test.modify != nil {
				test.modify(machines[0].Clients[0], machines[1].Nodes[0])
			}
			report := mergeThroughFiles(t, machines)
			if measured := *report.Limits[0].Measured; measured.String() != test.expected.String() ||
				report.Verdict != test.verdict {
				t.Errorf(
					"measured %v with the verdict %s, expected %v and %s",
					measured,
					report.Verdict,
					test.expected,
					test.verdict,
				)
			}
		})
	}
}

func TestVisibilityScopes(t *testing.T) {
	// Organization 0 exposes a block at once. The nodes of organization 1 take 80, 200 and 900 ms, and a fault
	// excludes the first of them.
	for scope, expected := range map[string]histogram.Value{
		"last_node": 900, "last_organization": 80, "median_node": 200,
	} {
		limit := fmt.Sprintf(`{"metric":"visibility_ms","at_most":1000,"scope":%q}`, scope)
		machines := buildRecords(limit, 1, 0, getConstantDelay)
		machines[1].Nodes[0].Exclusions = []result.Interval{{To: time.Hour}}
		for index, delay := range []time.Duration{200 * time.Millisecond, 900 * time.Millisecond} {
			sibling := buildRecords(limit, 1, 0, func(uint64) time.Duration { return delay })[1].Nodes[0]
			sibling.ID.Index = index + 1
			machines[1].Nodes = append(machines[1].Nodes, sibling)
		}
		if scope == "median_node" {
			machines[0].Nodes = nil
		}
		if measured := *mergeThroughFiles(t, machines).Limits[0].Measured; measured.String() != expected.String() {
			t.Errorf("the scope %s measures %v, expected %v", scope, measured, expected)
		}
	}
}

func TestSampledMaximumCoversEveryBlock(t *testing.T) {
	for slowSequence := uint64(1); slowSequence <= blockCount; slowSequence += 7 {
		report, err := Merge(
			buildRecords(`{"metric":"visibility_ms","at_most":10000}`, 50, 0, func(sequence uint64) time.Duration {
				if sequence == slowSequence {
					return 3 * time.Second
				}
				return 0
			}),
		)
		if err != nil {
			t.Fatal(err)
		}
		// The bound may exceed the maximum by a snapshot period and a mark period.
		if measured := *report.Limits[0].Measured; measured < 3000 || measured > 4500 {
			t.Errorf("with block %d taking 3,000 ms the bound is %v, expected 3,000 to 4,500", slowSequence, measured)
		}
	}
}

func TestRecordsThatMustNotPass(t *testing.T) {
	for expected, test := range map[string]struct {
		verdict string
		modify  func(machines []*result.Machine) []*result.Machine
	}{
		"expose different blocks": {Failed, func(machines []*result.Machine) []*result.Machine {
			machines[1].Nodes[0].FinalHeads[0][2]++
			return machines
		}},
		"before its predecessor": {Failed, func(machines []*result.Machine) []*result.Machine {
			machines[0].Clients[0].Samples[3].Pointers = []result.Position{{1, 1}}
			return machines
		}},
		"no samples": {Failed, func(machines []*result.Machine) []*result.Machine {
			machines[0].Clients[0].Samples = nil
			return machines
		}},
		"machines [1] are missing": {Invalid, func(machines []*result.Machine) []*result.Machine { return machines[:1] }},
		"no clock probe": {Invalid, func(machines []*result.Machine) []*result.Machine {
			machines[1].ProbesAfter = nil
			return machines
		}},
	} {
		report := mergeThroughFiles(
			t,
			test.modify(buildRecords(`{"metric":"visibility_ms","at_most":100}`, 1, 0, getConstantDelay)),
		)
		var text strings.Builder
		if err := report.WriteText(&text, true); err != nil {
			t.Fatal(err)
		}
		if report.Verdict != test.verdict || !strings.Contains(text.String(), expected) {
			t.Errorf("expected the verdict %s and %q in the report:\n%s", test.verdict, expected, &text)
		}
	}
}

func TestFrequentMessagesHideNoOtherNodeOrKind(t *testing.T) {
	const format, nodeCount = "node %d/1 failed the checks after the run: %s", 900
	var machine, merged result.Findings
	for index := range nodeCount {
		for creator := range 20 {
			machine.AddViolation(format, index, fmt.Sprintf("the list of creator %d was refused", creator))
		}
	}
	machine.AddViolation(format, 0, "a signature is invalid")
	merged.Merge(&machine)
	if expected := 5*nodeCount + 1; len(merged.Violations) != expected {
		t.Errorf("the report has %d violations, expected %d", len(merged.Violations), expected)
	}
	var text strings.Builder
	writeMessages(&text, "violation", merged.Violations)
	if lineCount := strings.Count(text.String(), "\n"); lineCount != 12 {
		t.Errorf("the text has %d lines, expected 11 of the frequent kind and the rare one", lineCount)
	}
	for _, expected := range []string{"node 2/1", "node 899/1", "a signature is invalid"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the text lacks %q", expected)
		}
	}
}
