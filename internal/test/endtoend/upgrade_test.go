package endtoend

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// buildRelease builds the lace command of a released commit from the repository's history. Without that history
// it skips the test, which .ci/run reports.
func buildRelease(t *testing.T, commit string) (path string) {
	git, repository := testtool.FindProgram(t, "git"), "../../.."
	if exec.CommandContext(t.Context(), git, "-C", repository, "cat-file", "-e", commit+"^{commit}").Run() != nil {
		t.Skipf("the Git history lacks commit %s; use a complete clone", commit)
	}
	source, err := exec.CommandContext(t.Context(), git, "-C", repository, "archive", commit).Output()
	requireNoError(t, err)
	directory := t.TempDir()
	path = filepath.Join(directory, "lace")
	extract := exec.CommandContext(t.Context(), "tar", "-x")
	extract.Stdin = bytes.NewReader(source)
	// With -trimpath, the build cache serves later runs although the directory differs.
	build := exec.CommandContext(t.Context(), "go", "build", "-trimpath", "-buildvcs=false", "-o", path, "./cmd/lace")
	for _, command := range []*exec.Cmd{extract, build} {
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	return path
}

// startReleasedNetwork lets the release create all files, and returns its running organizations.
func startReleasedNetwork(t *testing.T, release string, count int) (organizations []*organization) {
	directory := t.TempDir()
	// The ports must stay reserved after the creator has ended.
	firstPort, err := devnet.ReservePortRange(devnet.PortsPerOrganization * count)
	requireNoError(t, err)
	creator := exec.CommandContext(t.Context(), release,
		"devnet", "--organizations", fmt.Sprint(count), "--directory", directory, "--first-port", fmt.Sprint(firstPort))
	creator.Cancel = func() error { return creator.Process.Signal(os.Interrupt) }
	requireNoError(t, creator.Start())
	var manifest devnet.Manifest
	waitUntil(t, func() error {
		data, err := os.ReadFile(filepath.Join(directory, "devnet.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(data, &manifest)
	})
	requireNoError(t, creator.Cancel())
	requireNoError(t, creator.Wait())
	for _, described := range manifest.Organizations {
		o := newOrganization(t, described)
		for nodeIndex, node := range o.Nodes {
			var err error
			o.processes[nodeIndex], err = devnet.StartProcess(release, node)
			requireNoError(t, err)
		}
		organizations = append(organizations, o)
	}
	for _, o := range organizations {
		o.waitUntilReady()
	}
	return organizations
}

// upgrade follows CHANGELOG.md: it stops all three nodes, checks their configuration and starts the new program.
func (o *organization) upgrade() {
	for _, process := range o.processes {
		process.Stop()
	}
	for _, node := range o.Nodes {
		runLace(o.t, "config", "check", "--config", node.Config)
	}
	o.startNodes(0, 1, 2)
}

// waitForLog waits until the log of a node of one of the organizations contains text.
func waitForLog(t *testing.T, text string, organizations ...*organization) {
	t.Helper()
	waitUntil(t, func() error {
		for _, o := range organizations {
			for _, node := range o.Nodes {
				if log, _ := os.ReadFile(node.Log); bytes.Contains(log, []byte(text)) {
					return nil
				}
			}
		}
		return fmt.Errorf("no log contains %q", text)
	})
}

func TestOrganizationsUpgradeFromEachReleaseAtDifferentTimes(t *testing.T) {
	t.Parallel()
	releases := listReleases(t)
	for index, commit := range releases {
		mismatchMessage := "the same protocol version"
		if index == 0 {
			mismatchMessage = "application protocol" // The first release logs only the TLS error.
		}
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			release := buildRelease(t, commit)
			if index < len(releases)-1 { // TestRollingUpgradeKeepsEveryPromise has the last one.
				t.Run("under load", func(t *testing.T) { checkUpgrade(t, release, mismatchMessage) })
			}
			t.Run("stored state", func(t *testing.T) { checkReleasedState(t, release, index == 0) })
		})
	}
}

func checkUpgrade(t *testing.T, release, mismatchMessage string) {
	organizations := startReleasedNetwork(t, release, 3)
	var loads []*load
	for _, o := range organizations {
		loads = append(loads, startLoad(o))
	}
	waitForProgress := func(loads ...*load) {
		for _, l := range loads {
			l.waitForProgress()
		}
	}
	waitForProgress(loads...)

	// The first organization waits for half of its peers, and its clients retry. The others continue.
	organizations[0].upgrade()
	organizations[0].waitForMonitoring(0, "/readyz", http.StatusServiceUnavailable, "no later own block")
	waitForLog(t, "links only with the one before and the one after it", organizations[0])
	organizations[0].waitForStatusLine(`^0 .*PROBLEM: no shared protocol version: `)
	waitForLog(t, mismatchMessage, organizations[1:]...)
	waitForProgress(loads[1:]...)

	// Both sides of the version boundary append.
	organizations[1].upgrade()
	organizations[0].waitUntilReady()
	organizations[1].waitUntilReady()
	waitForProgress(loads...)

	organizations[2].upgrade()
	organizations[2].waitUntilReady()
	waitForProgress(loads...)
	for _, l := range loads {
		l.stop()
		l.checkContent(l.listAcknowledged())
		l.checkBlocks(organizations...)
	}
}
