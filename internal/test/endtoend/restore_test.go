package endtoend

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/node/core"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (o *organization) stopAll() {
	for _, process := range o.processes {
		process.Stop()
	}
}

func TestContentOfAnInterruptedRestoreIsReportedAndRemoved(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	o.stopAll()
	node := o.Nodes[0]
	staging := filepath.Join(node.DataDirectory, datadir.Staging)
	requireNoError(t, os.CopyFS(staging, os.DirFS(filepath.Join(node.DataDirectory, datadir.Own))))
	requireLaceFails(t, "1 problems", "check", "--config", node.Config)
	startAll(o)
	if _, err := os.Stat(staging); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a ready node keeps %s; error: %v", staging, err)
	}
}

func (o *organization) appendRecord() block.ID {
	receipt, err := o.api.Append(newContext(o.t), &lacev1.AppendRequest{Payload: []byte("record")})
	requireNoError(o.t, err)
	return testnetwork.Must(block.ParseID(receipt.GetId()))
}

func TestMarkedNodesWaitForTheOnlyPeerWithTheirLastBlock(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"snapshots", "bootstrap"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			organizations := createOrganizations(t, 3)
			o, holder, other := organizations[0], organizations[1], organizations[2]
			startAll(organizations...)
			if source == "snapshots" {
				other.waitForBlock(t, o.appendRecord().String())
			}
			o.stopAll()
			other.stopAll()
			for _, node := range o.Nodes {
				requireNoError(t, os.CopyFS(node.DataDirectory+".snapshot", os.DirFS(node.DataDirectory)))
			}
			startAll(o)
			last := o.appendRecord()
			holder.waitForBlock(t, last.String())
			o.stopAll()
			holder.stopAll()

			for _, node := range o.Nodes {
				requireNoError(t, os.RemoveAll(node.DataDirectory))
				if source == "snapshots" {
					requireNoError(t, os.Rename(node.DataDirectory+".snapshot", node.DataDirectory))
				} else {
					runLace(t, "bootstrap", "--config", node.Config)
				}
				runLace(t, "mark-restored", "--config", node.Config)
			}
			o.startNodes(0, 1, 2)
			startAll(other)
			// Half of the peers have reported, which would end the wait after a restart.
			for index := range o.Nodes {
				o.waitForMonitoring(index, "/readyz", http.StatusServiceUnavailable, "restored: "+strconv.Quote(holder.Name)+"\n")
			}
			if receipt, err := o.api.Node(0).Append(newContext(t), &lacev1.AppendRequest{}); err == nil {
				t.Fatalf("block %s is signed while the holder of block %s is down", receipt.GetId(), last)
			}
			startAll(holder)
			o.waitUntilReady()
			next := o.appendRecord()
			if next.Sequence <= last.Sequence {
				t.Fatalf("block %s follows block %s", next, last)
			}
			holder.waitForBlock(t, next.String())
		})
	}
}

func TestBootstrapRefusesADirectoryWithAnOwnChain(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	o.stopAll()
	requireLaceFails(t, "not empty", "bootstrap", "--config", o.Nodes[0].Config)
	if (datadir.Marks{FS: vfs.Default, Path: o.Nodes[0].DataDirectory}).IsBootstrap() {
		t.Error("the refused command has left its mark")
	}
}

func TestRestoredDirectoryPassesTheCheck(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	o.appendRecord()
	paths := []string{filepath.Join(t.TempDir(), "full.tar"), filepath.Join(t.TempDir(), "without-graph.tar")}
	runLace(t, "--profile", o.Profile, "backup", paths[0])
	runLace(t, "--profile", o.Profile, "backup", paths[1], "--without-graph")
	o.stopAll()
	for index, path := range paths {
		node := o.Nodes[index]
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		runLace(t, "restore", path, "--config", node.Config)
		if report := runLaceJSON[core.CheckReport](t, "check", "--config", node.Config); report.RecordCount != 1 {
			t.Errorf("the report on %s is %+v, expected one record", path, report)
		}
	}
}

func TestRestoredNodesWaitForAPeerAdmittedAfterTheBackup(t *testing.T) {
	t.Parallel()
	g := loadGuide(t)
	restored, founder := createSite(g, "alder"), createSite(g, "birch")
	createNetwork(g, restored, founder)
	g.run("Back up", 0, restored.workstation)
	founder.stopAll()
	later := admitMember(g, "cedar", restored, []*site{restored, founder})
	last := restored.appendRecord()
	later.waitForBlock(t, last.String())

	restored.restoreBackup()
	restored.startNodes(0, 1, 2)
	startAll(founder.organization)
	restored.waitUntilReady()
	if next := restored.appendRecord(); next.Sequence <= last.Sequence {
		t.Fatalf("block %s follows block %s", next, last)
	}
}

func TestBackupOfADiscardedHistoryRaisesTheAlarmAndConvictsNobody(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	o, peer := organizations[0], organizations[1]
	startAll(organizations...)
	peer.waitForBlock(t, o.appendRecord().String())
	older, discarded := filepath.Join(t.TempDir(), "older.tar"), filepath.Join(t.TempDir(), "discarded.tar")
	runLace(t, "--profile", o.Profile, "backup", older)
	peer.stopAll()
	o.waitForBlock(t, o.appendRecord().String())
	runLace(t, "--profile", o.Profile, "backup", discarded)
	restore := func(path string) {
		o.stopAll()
		for _, node := range o.Nodes {
			requireNoError(t, os.RemoveAll(node.DataDirectory))
			runLace(t, "restore", path, "--config", node.Config)
		}
	}
	restore(older)
	startAll(organizations...)
	peer.waitForBlock(t, o.appendRecord().String())
	peer.stopAll()
	o.switchSigningKey()
	startAll(peer)
	peer.waitForBlock(t, o.appendRecord().String())

	restore(discarded)
	o.startNodes(0, 1, 2)
	waitUntil(t, func() error {
		status, _, err := tryLace(t, "--profile", o.Profile, "status")
		if !strings.Contains(status, "ALARM") || !strings.Contains(status, ", 0 convicted") {
			return fmt.Errorf("the status is %q with error %w, expected the alarm and no conviction", status, err)
		}
		return nil
	})
	restore(older)
	startAll(o)
	peer.waitForBlock(t, o.appendRecord().String())
}

// restoreBeforeProposal returns a restored organization, and a proposal whose record it has lost.
func restoreBeforeProposal(t *testing.T) (o *organization, proposalID string) {
	organizations := createOrganizations(t, 2)
	o, peer := organizations[0], organizations[1]
	startAll(organizations...)
	path := filepath.Join(t.TempDir(), "backup.tar")
	runLace(t, "--profile", o.Profile, "backup", path)
	proposal, err := o.api.RecordProposal(newContext(t), &lacev1.RecordProposalRequest{
		Record: &lacev1.AppendRequest{Terms: []byte("terms")}, Rule: &lacev1.Rule{Parties: []string{peer.Name}},
	})
	requireNoError(t, err)
	peer.waitForBlock(t, proposal.GetReceipt().GetId())
	if _, stderr, err := tryLace(t, "--profile", o.Profile, "decisions", "list"); stderr != "" || err != nil {
		t.Fatalf("before the restore, the list prints %q with error %v", stderr, err)
	}
	o.restoreAll(path)
	return o, proposal.GetReceipt().GetId()
}

// restoreAll restores the running nodes from the backup at path, and starts them.
func (o *organization) restoreAll(path string) {
	o.t.Helper()
	o.stopAll()
	for _, node := range o.Nodes {
		requireNoError(o.t, os.RemoveAll(node.DataDirectory))
		runLace(o.t, "restore", path, "--config", node.Config)
	}
	startAll(o)
}

func TestListsAndWatchesCountTheRecordsThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	o, _ := restoreBeforeProposal(t)
	_, stderr, err := tryLace(t, "--profile", o.Profile, "decisions", "list")
	if err != nil || !strings.Contains(stderr, "has lost 1 records") {
		t.Errorf("the list prints %q with error %v, expected a warning", stderr, err)
	}
	for response, err := range o.api.FollowDecisions(newContext(t), &lacev1.WatchDecisionsRequest{}) {
		if err != nil || response.GetLostRecordCount() != 1 {
			t.Errorf("the watch starts with {%v} and error %v, expected one lost record", response, err)
		}
		break
	}
}

func TestListCursorIsRefusedAfterARestoreHasLostItsBlock(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	o := organizations[0]
	startAll(organizations...)
	proposeAndList := func() (cursor string) {
		_, err := o.api.RecordProposal(
			newContext(t),
			&lacev1.RecordProposalRequest{Record: &lacev1.AppendRequest{Terms: []byte("terms")}},
		)
		requireNoError(t, err)
		page, err := o.api.ListDecisions(newContext(t), &lacev1.ListDecisionsRequest{})
		requireNoError(t, err)
		return page.GetCursor()
	}
	keptCursor, path := proposeAndList(), filepath.Join(t.TempDir(), "backup.tar")
	runLace(t, "--profile", o.Profile, "backup", path)
	organizations[1].stopAll()
	lostCursor := proposeAndList()
	o.stopAll()
	for _, node := range o.Nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		runLace(t, "restore", path, "--config", node.Config)
	}
	startAll(organizations...)
	for newCount := range 2 { // The chain ends before the cursor, and then has another block there.
		page, err := o.api.ListDecisions(newContext(t), &lacev1.ListDecisionsRequest{Cursor: keptCursor})
		if err != nil || len(page.GetDecisions()) != newCount {
			t.Errorf("the kept cursor returns {%v} and error %v, expected %d decisions", page, err, newCount)
		}
		_, err = o.api.ListDecisions(newContext(t), &lacev1.ListDecisionsRequest{Cursor: lostCursor})
		if connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("the lost cursor returns the error %v, expected failed_precondition", err)
		}
		proposeAndList()
	}
}

func TestErasureNamesTheRecordsThatARestoreHasLost(t *testing.T) {
	t.Parallel()
	o, lostID := restoreBeforeProposal(t)
	availableID := o.appendRecord().String()
	requireLaceFails(t, "can undo their erasure: "+lostID+"\n", "--profile", o.Profile, "erase", lostID, availableID)
	requireLaceFails(t, "is erased", "--profile", o.Profile, "content", availableID)
	runLace(t, "--profile", o.Profile, "erase", availableID)
}

func TestRestoredNodesShowNoStandingUntilAPeerReports(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 3)
	o := organizations[0]
	startAll(o, organizations[1])
	id := o.appendRecord().String()
	o.waitForBlock(t, id)
	o.stopAll()
	organizations[1].stopAll()
	for _, node := range o.Nodes {
		runLace(t, "mark-restored", "--config", node.Config)
	}
	o.startNodes(0, 1, 2)
	o.waitForMonitoring(0, "/readyz", http.StatusServiceUnavailable, "because the own chain was restored")
	readStanding := func() (blockErr, evidenceErr error) {
		_, blockErr = o.api.Node(0).GetBlock(newContext(t), &lacev1.GetBlockRequest{Id: id})
		_, evidenceErr = o.api.Node(0).ListEvidence(newContext(t), &lacev1.ListEvidenceRequest{})
		return blockErr, evidenceErr
	}
	blockErr, evidenceErr := readStanding()
	if text := fmt.Sprint(blockErr, evidenceErr); strings.Count(text, "until a peer reports") != 2 {
		t.Fatalf("the errors are %s, expected two that name the restore", text)
	}
	organizations[1].startNodes(0, 1, 2) // The third member stays down, so the chain stays unconfirmed.
	waitUntil(t, func() error { return errors.Join(readStanding()) })
}

func TestBackupOfASoleMemberAlwaysHasItsGraph(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	o.waitForBlock(t, o.appendRecord().String())
	path := filepath.Join(t.TempDir(), "backup.tar")
	runLace(t, "--profile", o.Profile, "backup", path, "--without-graph")
	o.stopAll()
	node := o.Nodes[0]
	requireNoError(t, os.RemoveAll(node.DataDirectory))
	runLace(t, "restore", path, "--config", node.Config)
	if report := runLace(t, "check", "--config", node.Config); !strings.Contains(report, "1 blocks under 1 signatures") {
		t.Errorf("the restored directory has the report %q, expected one signed block", report)
	}
}

func TestBackupThroughAPipeUsesAnotherNodeIfTheFirstIsDown(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	o.appendRecord()
	o.killNodes(0)
	o.appendRecord()
	requireLaceFails(t, "node 0", "--profile", o.Profile, "backup", "-", "--node", "0")
	archive, report, err := tryLace(t, "--profile", o.Profile, "backup", "-")
	if err != nil || !strings.Contains(report, "wrote standard output: node") {
		t.Fatalf("the backup reports %q with error %v", report, err)
	}
	node := o.Nodes[0]
	for _, input := range []string{archive[:len(archive)/2], archive} {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		restore := exec.CommandContext(newContext(t), executable, "restore", "-", "--config", node.Config)
		restore.Stdin = strings.NewReader(input)
		if output, err := restore.CombinedOutput(); (err == nil) != (input == archive) {
			t.Fatalf("the restore of %d of %d bytes prints %q with error %v", len(input), len(archive), output, err)
		}
	}
	if report := runLaceJSON[core.CheckReport](t, "check", "--config", node.Config); report.RecordCount != 2 {
		t.Errorf("the report is %+v, expected two records", report)
	}
}

// startWithoutPeers starts the nodes, and ends their wait for peers that are down.
func (o *organization) startWithoutPeers() {
	o.startNodes(0, 1, 2)
	for _, api := range o.nodeAPIs {
		request := &lacev1.OverrideRecoveryRequest{Scope: lacev1.RecoveryScope_RECOVERY_SCOPE_PEERS}
		requireNoError(o.t, getError(api.OverrideRecovery(newContext(o.t), request)))
	}
	o.waitUntilReady()
}
