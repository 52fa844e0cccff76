package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/verdict"
)

// binaryDirectory holds lace and lacebench, built from this module.
var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	var output []byte
	if binaryDirectory, err = os.MkdirTemp("", "lacebench-test-"); err == nil {
		output, err = exec.Command("go", "build", "-o", binaryDirectory, ".", "../lace").CombinedOutput()
	}
	exitCode := 1
	if err == nil {
		exitCode = m.Run()
	} else {
		fmt.Fprintf(os.Stderr, "build the binaries: %v\n%s", err, output)
	}
	os.RemoveAll(binaryDirectory)
	os.Exit(exitCode)
}

// writeWorkload writes a three-second workload with appends and the given further fields.
func writeWorkload(t *testing.T, organizationCount int, streams, fields string) string {
	t.Helper()
	return writeWorkloadWithAppenders(t, organizationCount, organizationCount, streams, fields)
}

// writeWorkloadWithAppenders is writeWorkload in which only the first appenderCount organizations append.
func writeWorkloadWithAppenders(t *testing.T, organizationCount, appenderCount int, streams, fields string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "workload.json")
	text := fmt.Sprintf(`{"name": "test", "seed": 1, "duration_s": 3, "organization_count": %d,
	 "network": {"topology": "random", "degree": %d, "sites": ["0-%[2]d"], "rtt_ms": [[10]], "internal_rtt_ms": 0},
	 "streams": [{"operation": "append", "organizations": "0-%d", "rate": [[0, 40], [3, 40]],
	  "payload_bytes": [[1, 50, 500]], "reference_fraction": 0.2} %s], %s}`,
		organizationCount, organizationCount-1, appenderCount-1, streams, fields)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// newCommand returns a lacebench command that is interrupted when the test ends.
func newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, "lacebench"), arguments...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.Stderr = t.Output()
	return command
}

func runForReport(t *testing.T, expectedExitCode int, arguments ...string) *verdict.Report {
	t.Helper()
	command := newCommand(t, append(arguments, "--json")...)
	output, _ := command.Output()
	report := &verdict.Report{}
	if err := json.Unmarshal(output, report); err != nil || command.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf(
			"exit code is %d, expected %d; decoding error %v; report:\n%s",
			command.ProcessState.ExitCode(),
			expectedExitCode,
			err,
			output,
		)
	}
	return report
}

func generateHosts(count int) string {
	prefix, hosts := fmt.Sprintf("127.%d.%d.", 128+rand.N(127), rand.N(256)), make([]string, count)
	for i := range hosts {
		hosts[i] = prefix + strconv.Itoa(i+1)
	}
	return strings.Join(hosts, ",")
}

// The bounds only separate complete from incomplete, so that no test depends on speed.
const completionLimits = `{"metric": "visibility_ms", "at_most": 1e6}, {"metric": "duplicate_count", "at_most": 0}`

func TestRunAppliesFaultsAndMeasuresEveryMetric(t *testing.T) {
	t.Parallel()
	limits := completionLimits + `, {"metric": "residual_count", "at_most": 1e6, "from_s": 3}`
	names := "ack_ms read_ms scan_ms erase_ms catch_up_s proof_s fork_block_count " +
		"cpu_cores memory_mib received_bytes_per_s"
	for metric := range strings.FieldsSeq(names) {
		limits += fmt.Sprintf(`, {"metric": %q, "at_most": 1e9}`, metric)
	}
	streams := `, {"operation": "scan", "organizations": "0-1", "rate": [[0, 10], [3, 10]],
	 "scan_length": 20, "target_creators": "0-1"}`
	for operation := range strings.FieldsSeq("read_block read_content erase") {
		streams += fmt.Sprintf(
			`, {"operation": %q, "organizations": "0-1", "rate": [[0, 10], [3, 10]], "target_creators": "0-1"}`,
			operation,
		)
	}
	directory := t.TempDir()
	report := runForReport(t, 0, "run", "--data-directory", directory, writeWorkload(t, 3, streams, `
	 "history": [{"creators": "0-2", "block_count": 600, "span_s": 60, "payload_bytes": [[1, 20, 40]],
	  "erased_fraction": 0.1}],
	 "faults": [
	  {"at_s": 1, "duration_s": 0.5, "action": "power_loss", "organizations": "0", "nodes": "leader"},
	  {"at_s": 1, "duration_s": 0.5, "action": "rollback", "organizations": "1", "nodes": [1], "age_s": 0.5},
	  {"at_s": 2, "duration_s": 0.5, "action": "equivocate", "organizations": "2", "count": 20}],
	 "limits": [`+limits+`]`))
	if checks := report.Checks; checks.InspectedBytes == 0 || checks.VerifiedReceipts != checks.Acknowledged ||
		checks.VerifiedContents < checks.Acknowledged {
		t.Errorf("the checks cover %+v, expected the traffic and every append", checks)
	}
	if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil {
		t.Errorf("the run left %v behind, error %v", entries, err)
	}
}

// The running organizations are not peers of each other, so their blocks and the proof cross simulated members.
func TestSimulatedMembersCreateAndRelay(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "workload.json")
	text := `{"name": "test", "seed": 1, "duration_s": 3, "organization_count": 12, "running": "0,4,8",
	 "network": {"topology": "ring", "degree": 4, "sites": ["0-11"], "rtt_ms": [[10]], "internal_rtt_ms": 0},
	 "history": [{"creators": "0-11", "block_count": 600, "span_s": 60, "payload_bytes": [[1, 20, 40]],
	  "missing_at": "4"}],
	 "streams": [{"operation": "append", "organizations": "0-3,5-11", "rate": [[0, 200], [3, 200]],
	  "payload_bytes": [[1, 50, 500]], "reference_fraction": 0.3, "target_age_s": [0, 1]}],
	 "faults": [{"at_s": 1, "duration_s": 1, "action": "partition", "organizations": "0"},
	  {"at_s": 2, "duration_s": 0.5, "action": "equivocate", "organizations": "8", "count": 20}],
	 "limits": [` + completionLimits + `, {"metric": "catch_up_s", "at_most": 1e6, "from_s": 3},
	  {"metric": "proof_s", "at_most": 1e6}]}`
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
	checks := report.Checks
	if checks.Simulated < 400 || checks.Acknowledged == 0 || !checks.HasConverged {
		t.Errorf("the checks cover %+v, expected about 490 simulated appends, real ones, and equal frontiers", checks)
	}
}

func TestFloodAndImportReachAnHonestNode(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{
		"flood":  `"action": "flood"`,
		"import": `"action": "import_forks", "offender": "2", "count": 300`,
	} {
		t.Run(name, func(t *testing.T) {
			report := runForReport(t, 0, "run", "--time-scale", "2", writeWorkload(t, 3, "", `
			 "quota": {"base_mib": 8, "kib_per_s": 64},
			 "faults": [{"at_s": 0.2, "duration_s": 0.2, "action": "equivocate", "organizations": "2", "count": 2},
			  {"at_s": 1.5, "duration_s": 1, "organizations": "1", `+fault+`}],
			 "limits": [{"metric": "stored_mib", "at_most": 64},
			  {"metric": "fork_block_count", "at_most": 1e6, "from_s": 1.5}]`))
			// Without the faults, a node stores under 1 MiB and receives no fork after the conviction.
			storedMiB, forkCount := *report.Limits[0].Measured, *report.Limits[1].Measured
			if name == "flood" && storedMiB < 2 || name == "import" && forkCount == 0 {
				t.Errorf("a node stored %v MiB and received %v forks, expected the fault to show", storedMiB, forkCount)
			}
			t.Logf("a node stored %v MiB and received %v forks", storedMiB, forkCount)
		})
	}
}

func TestExceededLimitFailsAndInapplicableFieldInvalidates(t *testing.T) {
	t.Parallel()
	report := runForReport(
		t,
		exitFailed,
		"run",
		"--time-scale",
		"0.3",
		writeWorkload(t, 1, "", `"limits": [{"metric": "ack_ms", "at_most": 0}]`),
	)
	if report.Verdict != verdict.Failed || report.Limits[0].Holds {
		t.Errorf("the verdict is %s with the limit %+v, expected a failure", report.Verdict, report.Limits[0])
	}
	report = runForReport(t, exitError, "run", "--time-scale", "0.3",
		writeWorkload(t, 1, "", `"node_resources": {"cores": 5000, "memory_gib": 1}, "limits": [`+completionLimits+`]`))
	if report.Verdict != verdict.Invalid || !strings.Contains(report.Invalid[0], "node_resources") {
		t.Errorf(
			"the verdict is %s because of %q, expected node_resources to make it invalid",
			report.Verdict,
			report.Invalid,
		)
	}
}

func TestOtherNodeBinaryNeedsItsOwnTestNode(t *testing.T) {
	t.Parallel()
	path := writeWorkload(t, 1, "",
		`"limits": [], "faults": [{"at_s": 1, "duration_s": 1, "action": "power_loss", "organizations": "0"}]`)
	run := newCommand(t, "run", path, "--lace", "/bin/true")
	run.Stderr = nil
	if output, err := run.CombinedOutput(); err == nil || !bytes.Contains(output, []byte("--test-node")) {
		t.Errorf("the run ended with %v and printed %q, expected an error that names --test-node", err, output)
	}
}

var errLateStart = errors.New("the nodes were not ready at the start time")

// runMachines runs each machine's share of a workload, starting after leadTime.
func runMachines(t *testing.T, path string, machineCount int, leadTime time.Duration, outputDirectory string) error {
	hosts, startTime := generateHosts(machineCount), time.Now().Add(leadTime).Format(time.RFC3339Nano)
	var group errgroup.Group
	for index := range machineCount {
		group.Go(newCommand(t, "machine", path, "--hosts", hosts, "--index", strconv.Itoa(index), "--start-time", startTime,
			"--data-directory", t.TempDir(), "--output-directory", outputDirectory, "--sample-interval", "5",
			"--audit-timeout", (leadTime * 3 / 4).String()).Run)
	}
	if err := group.Wait(); err != nil {
		return err
	}
	// The test checks the exit code of the final merge.
	if report, _ := newCommand(t, "merge", outputDirectory).Output(); bytes.Contains(report, []byte("at the start time")) {
		return errLateStart
	}
	return nil
}

func TestMachinesProduceMergeableResults(t *testing.T) {
	t.Parallel()
	const machineCount = 6
	path := writeWorkload(t, 2, "", `"limits": [`+completionLimits+`],
	 "faults": [{"at_s": 1, "duration_s": 1, "action": "kill", "organizations": "1", "nodes": "leader"}]`)
	// The machines agree on a start time in advance, so a slow computer needs a later one.
	var output string
	for leadTime := 8 * time.Second; ; leadTime *= 2 {
		output = t.TempDir()
		err := runMachines(t, path, machineCount, leadTime, output)
		if err == nil {
			break
		}
		if !errors.Is(err, errLateStart) || leadTime > time.Minute {
			t.Fatal(err)
		}
		t.Logf("with a lead time of %v: %v", leadTime, err)
	}
	report := runForReport(t, 0, "merge", output)
	if stages := report.Stages; stages == nil || stages.PublishedMS.Count == 0 {
		t.Errorf("the table of stages is %+v, expected blocks that are traced from their publication", stages)
	}
	killCount := strings.Count(strings.Join(report.Notes, "\n"), "hit the leader")
	if killCount != 1 || report.Checks.ComparedHeads == 0 {
		t.Errorf("%d nodes were killed and %d heads compared, expected 1 and some", killCount, report.Checks.ComparedHeads)
	}
}

func TestServedNodesSurviveRestartUnderLoad(t *testing.T) {
	t.Parallel()
	path, hosts, directory := writeWorkload(t, 1, "", `"limits": [`+completionLimits+`]`), generateHosts(1), t.TempDir()
	serve := func() *exec.Cmd {
		command := newCommand(t, "serve", path, "--hosts", hosts, "--index", "0", "--data-directory", directory)
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = command.Wait() })
		return command
	}
	first := serve()
	run := newCommand(t, "run", path, "--hosts", hosts)
	progress, report := newTrigger("msg=running"), &bytes.Buffer{}
	run.Stderr, run.Stdout = io.MultiWriter(progress, run.Stderr), report
	if err := run.Start(); err != nil {
		t.Fatal(err)
	}
	progress.wait(t)
	time.Sleep(2 * time.Second)
	_ = first.Process.Kill()
	_ = first.Wait()
	serve()
	if err := run.Wait(); err != nil {
		t.Errorf("the run ended with %v:\n%s", err, report)
	}
}

func TestInterruptionRemovesProcessesAndData(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	run := newCommand(
		t,
		"run",
		"--time-scale",
		"100",
		"--data-directory",
		directory,
		writeWorkload(t, 1, "", `"limits": []`),
	)
	progress := newTrigger("msg=running")
	run.Stderr = progress
	if err := run.Start(); err != nil {
		t.Fatal(err)
	}
	progress.wait(t)
	_ = run.Process.Signal(os.Interrupt)
	_ = run.Wait()
	if entries, err := os.ReadDir(directory); run.ProcessState.ExitCode() != exitError || len(entries) > 0 || err != nil {
		t.Errorf(
			"exit code is %d and %v is left, error %v; expected %d and nothing",
			run.ProcessState.ExitCode(),
			entries,
			err,
			exitError,
		)
	}
	paths, _ := filepath.Glob("/proc/[0-9]*/cmdline")
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); bytes.Contains(commandLine, []byte(directory)) {
			t.Errorf("the process %q is still running", commandLine)
		}
	}
}

// trigger is a writer that signals when it is given a text.
type trigger struct {
	text    string
	matched chan struct{}
}

func newTrigger(text string) *trigger { return &trigger{text, make(chan struct{}, 1)} }

func (g *trigger) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(g.text)) {
		g.matched <- struct{}{}
	}
	return len(data), nil
}

func (g *trigger) wait(t *testing.T) {
	t.Helper()
	select {
	case <-g.matched:
	case <-time.After(2 * time.Minute):
		t.Fatalf("the command did not print %q", g.text)
	}
}
