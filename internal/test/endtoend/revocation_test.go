package endtoend

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func TestMemberThatWasRevokedWhileOfflineLearnsWhy(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 3)
	submitter, revoked := organizations[0], organizations[2]
	startAll(organizations...)
	revoked.killNodes(0, 1, 2)

	directory := filepath.Dir(filepath.Dir(submitter.Profile))
	genesis, amendment := "--genesis="+filepath.Join(
		directory,
		devnet.GenesisName,
	), filepath.Join(
		directory,
		"revoke.json",
	)
	runLace(t, "amendment", "propose", "revoke", revoked.Name, "--last-good-block=none", genesis, "-o", amendment)
	for _, governor := range organizations[:2] {
		runLace(t, "amendment", "sign", amendment, genesis, "--key", filepath.Join(directory, governor.Name, "root.key"))
	}
	runLace(t, "--profile", submitter.Profile, "amendment", "submit", amendment)
	list := runLaceJSON[struct {
		Governance roster.Governance `json:"governance"`
	}](t, "--profile", submitter.Profile, "member", "list", genesis)
	if governors := list.Governance.Governors; len(governors) != 2 {
		t.Errorf("the governors are %v, expected those without %s", governors, revoked.Name)
	}

	revoked.startNodes(0, 1, 2)
	waitUntil(t, func() error {
		status, _, err := tryLace(t, "--profile", revoked.Profile, "status")
		if strings.Count(status, "BARRED: the governors have revoked it after block 0") != len(revoked.Nodes) {
			return fmt.Errorf("the status is %q, with error %w", status, err)
		}
		return nil
	})
	// A load balancer must keep sending it the reads and erasures that it may still make.
	revoked.waitForMonitoring(0, "/readyz", http.StatusOK, "ok graph\nok own_chain")
	runLace(t, "--profile", revoked.Profile, "status", "--wait", "30s")
	// A replaced node becomes ready too.
	revoked.killNodes(0)
	requireNoError(t, os.RemoveAll(revoked.Nodes[0].DataDirectory))
	revoked.startNodes(0)
	runLace(t, "--profile", revoked.Profile, "status", "--wait", "60s")

	// The renewal of its certificates configures the revocation, and must pass the check.
	configPath := revoked.Nodes[0].Config
	settings := fmt.Appendf(nil, "amendments = [%q]\n%s", amendment, testnetwork.Must(os.ReadFile(configPath)))
	requireNoError(t, os.WriteFile(configPath, settings, 0o600))
	runLace(t, "config", "check", "--config", configPath)
}

func TestRestoreKeepsTheBlocksOfAMemberThatWasRevokedAfterItsBackup(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 3)
	submitter, revoked := organizations[0], organizations[2]
	startAll(organizations...)
	// No block in the backup points to the own one.
	for _, governor := range organizations[:2] {
		governor.stopAll()
	}
	id, path := revoked.appendRecord().String(), filepath.Join(t.TempDir(), "backup.tar")
	revoked.waitForBlock(t, id)
	runLace(t, "--profile", revoked.Profile, "backup", path)
	startAll(organizations[:2]...)
	submitter.waitForBlock(t, id)
	revoked.stopAll()

	submitRevocation(t, organizations[:2], revoked, id)
	for _, governor := range organizations[:2] {
		for nodeIndex := range governor.Nodes {
			waitUntil(t, func() error { return governor.checkUnlinked(nodeIndex, revoked.ID, id) })
		}
	}

	restoreBarredMember(t, revoked, path)
	revoked.waitForBlock(t, id)
}

// restoreBarredMember restores the stopped nodes, and returns once they are ready.
func restoreBarredMember(t *testing.T, revoked *organization, path string) {
	t.Helper()
	for _, node := range revoked.Nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		runLace(t, "restore", path, "--config", node.Config)
	}
	revoked.startNodes(0, 1, 2)
	for nodeIndex := range revoked.Nodes {
		revoked.waitForMonitoring(nodeIndex, "/readyz", http.StatusServiceUnavailable, "convicted of equivocation or revoked")
	}
	runLace(t, "--profile", revoked.Profile, "override", "peers", "--node", "0", "--accept-risk")
	for nodeIndex := range revoked.Nodes {
		revoked.waitForMonitoring(nodeIndex, "/readyz", http.StatusOK, "ok own_chain")
	}
}

// submitRevocation revokes a member at the first of governors, which all sign.
func submitRevocation(t *testing.T, governors []*organization, revoked *organization, lastGoodID string) {
	t.Helper()
	profile := governors[0].Profile
	directory := filepath.Dir(filepath.Dir(profile))
	genesis := "--genesis=" + filepath.Join(directory, devnet.GenesisName)
	amendment := filepath.Join(directory, "revoke.json")
	runLace(t, "--profile", profile, "amendment", "propose", "revoke", revoked.Name, "--last-good-block", lastGoodID,
		genesis, "-o", amendment)
	for _, governor := range governors {
		runLace(t, "amendment", "sign", amendment, genesis, "--key", governor.getRootKeyPath())
	}
	runLace(t, "--profile", profile, "amendment", "submit", amendment)
}

func TestBarredMemberThatIsRestoredWithoutItsGraphReportsNoState(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 3)
	startAll(organizations...)
	checkBarredRestoreWithoutGraph(t, organizations)
}

// The restored nodes take the older blocks from the archive before they learn that no peer returns the rest.
func TestBarredMemberThatIsRestoredWithOnlyItsArchiveReportsNoState(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 3)
	revoked := organizations[2]
	revoked.setArchive(config.Archive{Directory: t.TempDir(), LocalMiB: 1})
	startAll(organizations...)
	var targets []string
	for range 16 {
		targets = append(targets, revoked.appendRecord().String())
	}
	organizations[0].waitForBlock(t, targets[len(targets)-1])
	organizations[0].appendLargeBlocks(targets)
	revoked.waitUntilFirstSegmentIsDeleted()
	waitUntil(t, func() error {
		if count := revoked.countArchiveSegments(); count < 16 {
			return fmt.Errorf("the archive has %d segments, expected at least 16", count)
		}
		return nil
	})
	commitID := checkBarredRestoreWithoutGraph(t, organizations)

	// An empty node fetches so few blocks from its siblings before it can skip them.
	revoked.killNodes(1)
	requireNoError(t, os.RemoveAll(revoked.Nodes[1].DataDirectory))
	revoked.startNodes(1)
	revoked.waitForMonitoring(1, "/readyz", http.StatusOK, "ok own_chain")
	var err error
	waitUntil(t, func() error {
		_, err = revoked.nodeAPIs[1].GetBlock(newContext(t), &lacev1.GetBlockRequest{Id: commitID})
		if connect.CodeOf(err) == connect.CodeUnavailable {
			return err
		}
		return nil
	})
	if connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("GetBlock of the commit at the replaced node returns %v, expected failed_precondition", err)
	}
}

func checkBarredRestoreWithoutGraph(t *testing.T, organizations []*organization) (commitID string) {
	revoked, path := organizations[2], filepath.Join(t.TempDir(), "backup.tar")
	d := decisionTest{t, revoked, organizations[0]}
	id, _ := d.propose()
	commitID = d.run(revoked, "commit", id)
	d.party.waitForBlock(t, commitID)
	d.run(revoked, "backup", path, "--without-graph")
	revoked.stopAll()
	submitRevocation(t, organizations[:2], revoked, commitID)
	for _, governor := range organizations[:2] {
		for nodeIndex := range governor.Nodes {
			waitUntil(t, func() error { return governor.checkUnlinked(nodeIndex, revoked.ID, commitID) })
		}
	}
	restoreBarredMember(t, revoked, path)
	for _, command := range [][]string{{"decisions", "list"}, {"decisions", "show", id}, {"get", id}, {"list"}, {"watch"}} {
		requireLaceFails(t, "has no graph", append([]string{"--profile", revoked.Profile}, command...)...)
	}
	d.expectText(d.run(revoked, "content", id, "--terms"), "100")
	d.expectText(d.run(revoked, "erase", id), "erased: 1")
	d.run(revoked, "amendment", "export", t.TempDir())
	if output := d.run(revoked, "backup", path, "--without-graph"); strings.Contains(output, "includes the graph") {
		t.Errorf("the output is %q, although the node has no graph", output)
	}
	if output := d.run(revoked, "backup", path); !strings.Contains(output, "lacks the graph") {
		t.Errorf("the output is %q, expected it to say that the backup lacks the graph", output)
	}
	return commitID
}

func TestBackupOfABarredMemberAlwaysHasItsGraph(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 3)
	submitter, revoked := organizations[0], organizations[2]
	// A revocation removes only the derived peers.
	node := revoked.Nodes[0]
	settings := fmt.Appendf(testnetwork.Must(os.ReadFile(node.Config)), "\n[[mesh.peers]]\nmember = %q\n", submitter.Name)
	requireNoError(t, os.WriteFile(node.Config, settings, 0o600))
	startAll(organizations...)
	id, path := revoked.appendRecord().String(), filepath.Join(t.TempDir(), "backup.tar")
	submitter.waitForBlock(t, id)
	submitRevocation(t, organizations[:2], revoked, id)
	waitUntil(t, func() error {
		status, _, err := tryLace(t, "--profile", revoked.Profile, "status")
		if strings.Count(status, "BARRED") != len(revoked.Nodes) {
			return fmt.Errorf("the status is %q, with error %w", status, err)
		}
		return nil
	})
	output := runLace(t, "--profile", revoked.Profile, "backup", path, "--without-graph")
	if !strings.Contains(output, "includes the graph") {
		t.Errorf("the output is %q, expected it to say that the graph is included", output)
	}

	revoked.stopAll()
	restoreBarredMember(t, revoked, path)
	revoked.waitForBlock(t, id)
}
