package endtoend

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestUpgradeIsShownAndBackupsFollowItsFinalization(t *testing.T) {
	t.Parallel()
	releases := listReleases(t)
	release := buildRelease(t, releases[len(releases)-1])
	organizations := startReleasedNetwork(t, release, 2)
	o := organizations[0]
	o.appendRecord()
	archiveDirectory := t.TempDir()
	for nodeIndex := range o.Nodes {
		requireLaceFails(t, "release", "--profile", o.Profile, "finalize-upgrade")
		o.processes[nodeIndex].Stop()
		settings := o.loadConfig(nodeIndex)
		if nodeIndex < 2 { // The previous release, which returns below, does not know this setting.
			settings.Archive.Directory = archiveDirectory
		}
		requireNoError(t, settings.Write(o.Nodes[nodeIndex].Config))
		o.startNodes(nodeIndex)
		o.waitUntilReady()
		if nodeIndex == 0 {
			o.waitForStatusLine(`^0 +\w+ +5 .*\n1 +\w+ +4 `)
		}
	}
	o.waitForStatusLine(`^0 .*ready; PROBLEM: \[archive\] has no effect until`)
	o.waitForStatusLine(`^Version 5 is not finalized`)
	o.waitForStatusLine(`^Peers with a node below version 5: org-1$`)
	o.waitForMonitoring(0, "/metrics", http.StatusOK, "lace_peer_protocol_version{peer=\""+o.ID+"/1\"} 5\n")
	o.waitForMonitoring(0, "/metrics", http.StatusOK, "lace_finalized_version 4\n")

	activation := filepath.Join(t.TempDir(), "amendment.json")
	genesis := "--genesis=" + filepath.Join(filepath.Dir(o.Profile), "..", devnet.GenesisName)
	runLace(t, "amendment", "propose", "activate-format", "2", genesis, "-o", activation)
	for _, governor := range organizations {
		runLace(t, "amendment", "sign", activation, "--key", governor.getRootKeyPath(), genesis)
	}
	requireLaceFails(t, "has protocol version 4", "--profile", o.Profile, "amendment", "submit", activation)

	before, after := filepath.Join(t.TempDir(), "before.tar"), filepath.Join(t.TempDir(), "after.tar")
	runLace(t, "--profile", o.Profile, "backup", before)
	for range 2 {
		runLace(t, "--profile", o.Profile, "finalize-upgrade")
	}
	o.waitForMonitoring(2, "/metrics", http.StatusOK, "lace_finalized_version 5\n")
	o.waitForStatusLine(`^0 .*  ready$`)
	runLace(t, "--profile", o.Profile, "backup", after)

	// The previous release cannot return on an empty disk either.
	node := o.Nodes[2]
	o.processes[2].Stop()
	requireNoError(t, os.RemoveAll(node.DataDirectory))
	var err error
	o.processes[2], err = devnet.StartProcess(release, node)
	requireNoError(t, err)
	o.waitForStatusLine(`^0 .*PROBLEM: node 2 has protocol version 4, below the finalized version 5`)
	o.appendRecord()
	o.processes[2].Stop()

	for path, isReadable := range map[string]bool{before: true, after: false} {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		output, err := exec.CommandContext(t.Context(), release, "restore", path, "--config", node.Config).CombinedOutput()
		if err == nil {
			output, err = exec.CommandContext(t.Context(), release, "check", "--config", node.Config).CombinedOutput()
		}
		if (err == nil) != isReadable || err != nil && !strings.Contains(string(output), "format") {
			t.Errorf("the previous release reads %s with error %v: %s", path, err, output)
		}
	}
}

func TestNodeBelowTheActivatedFormatIsNotReady(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	path := filepath.Join(t.TempDir(), "amendment.json")
	genesis := "--genesis=" + filepath.Join(filepath.Dir(o.Profile), "..", devnet.GenesisName)
	runLace(t, "amendment", "propose", "activate-format", "3", genesis, "-o", path)
	runLace(t, "amendment", "sign", path, "--key", o.getRootKeyPath(), genesis)
	requireLaceFails(t, "upgrade all members first", "--profile", o.Profile, "amendment", "submit", path)

	// Node 0 stands for a member of a later release, from which the amendment spreads.
	o.killNodes(0)
	settings := o.loadConfig(0)
	settings.Amendments = []string{path}
	requireNoError(t, settings.Write(o.Nodes[0].Config))
	o.startNodes(0)
	o.waitForMonitoring(
		1,
		"/readyz",
		http.StatusServiceUnavailable,
		"failed format: the governors have activated format 3",
	)
	o.waitForStatusLine(`^1 .*  PROBLEM: the governors have activated format 3`)
}

// Two nodes of the previous release could elect each other, and end the restore without a cluster ID.
func TestRestoreWaitsUntilAllThreeNodesAreUpgraded(t *testing.T) {
	t.Parallel()
	releases := listReleases(t)
	release := buildRelease(t, releases[len(releases)-1])
	organizations := startReleasedNetwork(t, release, 2)
	o, path := organizations[0], filepath.Join(t.TempDir(), "backup.tar")
	first := o.appendRecord().String()
	organizations[1].waitForBlock(t, first)
	requireNoError(t, exec.CommandContext(t.Context(), release, "--profile", o.Profile, "backup", path).Run())
	o.stopAll()
	for nodeIndex, program := range []string{release, release, executable} {
		node := o.Nodes[nodeIndex]
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		requireNoError(t, exec.CommandContext(t.Context(), program, "restore", path, "--config", node.Config).Run())
		o.processes[nodeIndex] = testnetwork.Must(devnet.StartProcess(program, node))
	}
	o.waitForMonitoring(2, "/readyz", http.StatusServiceUnavailable, "a restore needs this release on all three")
	for nodeIndex := range 2 {
		o.waitForMonitoring(nodeIndex, "/readyz", http.StatusServiceUnavailable, "node 2")
	}
	for nodeIndex := range 2 {
		o.processes[nodeIndex].Stop()
		o.startNodes(nodeIndex)
	}
	o.waitUntilReady()
	o.checkContent(map[string]string{first: "record"})
	o.waitForMonitoring(0, "/metrics", http.StatusOK, "lace_finalized_version 5\n")
}
