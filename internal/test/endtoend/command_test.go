package endtoend

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/cli/demo"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/core"
)

func TestDemoVerifiesADecisionAndCleansUp(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	if report := runLaceJSON[demo.Report](t, "demo"); len(report.Verdicts) != 2 {
		t.Errorf("report is %+v, expected three verdicts", report)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 0 {
		t.Errorf("temporary directory holds %v, %v", entries, err)
	}
}

// startDevnetCommand runs `lace devnet` until the returned function interrupts it.
func startDevnetCommand(t *testing.T, directory string) (manifest devnet.Manifest, interrupt func()) {
	firstPort, err := devnet.ReservePortRange(devnet.PortsPerOrganization)
	requireNoError(t, err)
	command := exec.CommandContext(t.Context(), executable, "devnet", "--organizations", "1", "--directory", directory,
		"--first-port", strconv.Itoa(firstPort), "--json")
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	requireNoError(t, json.NewDecoder(stdout).Decode(new(devnet.Manifest)))
	data, err := os.ReadFile(filepath.Join(directory, devnet.ManifestName))
	requireNoError(t, errors.Join(err, json.Unmarshal(data, &manifest)))
	return manifest, func() {
		requireNoError(t, errors.Join(command.Process.Signal(os.Interrupt), command.Wait()))
		for _, node := range manifest.Organizations[0].Nodes {
			if err := syscall.Kill(node.PID, 0); !errors.Is(err, syscall.ESRCH) {
				t.Errorf("process %d outlives the devnet: %v", node.PID, err)
			}
		}
	}
}

func TestDevnetReusesItsDirectory(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "devnet")
	manifest, interrupt := startDevnetCommand(t, directory)
	member := manifest.Organizations[0]
	receipt := runLaceJSON[struct{ ID string }](t, "--profile", member.Profile, "append", manifest.Genesis)
	requireLaceFails(t, "another devnet runs", "devnet", "--directory", directory)
	requireLaceFails(
		t,
		"holds a devnet of 1 organizations, not 2",
		"devnet",
		"--directory",
		directory,
		"--organizations",
		"2",
	)
	for _, name := range []string{"node", "check", "bootstrap"} {
		requireLaceFails(t, "in use by another process", name, "--config", member.Nodes[0].Config)
	}
	interrupt()

	_, interrupt = startDevnetCommand(t, directory)
	expected, err := os.ReadFile(manifest.Genesis)
	requireNoError(t, err)
	if actual := runLace(t, "--profile", member.Profile, "content", receipt.ID); actual != string(expected) {
		t.Errorf("content after the restart is %q", actual)
	}
	interrupt()
}

func TestStatusAndOverrideWithAnUnreachableSibling(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	l := startLoad(o)
	l.waitForProgress()
	l.stop()
	o.killNodes(1, 2)
	o.startNodes(1)
	o.waitForMonitoring(1, "/readyz", http.StatusServiceUnavailable, "node 2")
	output := runLace(t, "--profile", o.Profile, "status", "--links")
	if !strings.Contains(output, "no answer") || !strings.Contains(output, "waiting for") {
		t.Errorf("status is:\n%s", output)
	}
	requireLaceFails(t, "not ready after", "--profile", o.Profile, "status", "--wait", "1ms")

	override := []string{"--profile", o.Profile, "override", "siblings", "--node", "1"}
	requireLaceFails(t, "convicts the organization", override...)
	runLace(t, append(override, "--accept-risk")...)
	l.resume()
	l.waitForProgress()
	l.stop()
	l.checkContent(l.listAcknowledged())
}

func TestWipedOrganizationWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	o.killNodes(0, 1, 2)
	for _, node := range o.Nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	o.startNodes(0, 1, 2)
	o.waitForMonitoring(0, "/readyz", http.StatusServiceUnavailable, "bootstrap")
	o.stopAll()
	for _, node := range o.Nodes {
		runLace(t, "bootstrap", "--config", node.Config)
	}
	startAll(o)
}

func TestCheckFindsAFlippedBit(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	l := startLoad(o)
	l.waitForProgress()
	l.stop()
	l.checkBlocks(o)
	leader := o.Nodes[o.findLeader()]
	for _, process := range o.processes {
		process.Stop()
	}
	count := uint64(len(l.listAcknowledged()))
	report := runLaceJSON[core.CheckReport](t, "check", "--config", leader.Config)
	if report.RecordCount != count || report.BlockCount < count {
		t.Fatalf("report is %+v, expected %d records", report, count)
	}
	paths, err := filepath.Glob(filepath.Join(leader.DataDirectory, "own", "*"))
	requireNoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(path, []byte(strings.Replace(string(data), "payload 1 of", "qayload 1 of", 1)), 0o600))
	}
	requireLaceFails(t, "problems", "check", "--config", leader.Config)
}

func TestNodeExportsEveryMetricThatAlertsAndTheGuideName(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	_, exported, err := fetchText(t, http.DefaultClient, http.MethodGet, o.Nodes[0].MonitoringURL+"/metrics", "")
	requireNoError(t, err)
	for _, path := range []string{"../../../packaging/alerts.yml", guidePath} {
		text, err := os.ReadFile(path)
		requireNoError(t, err)
		metricPattern := regexp.MustCompile(`[^:](lace_[a-z_]+?)(_bucket|_sum|_count)?\b`)
		for _, match := range metricPattern.FindAllStringSubmatch(string(text), -1) {
			if !strings.Contains(exported, "# TYPE "+match[1]+" ") {
				t.Errorf("%s names %s, which the node does not export", path, match[1])
			}
		}
	}
}
