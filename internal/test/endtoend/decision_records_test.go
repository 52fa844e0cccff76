package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// startDecisionTest returns an approved proposal, its disclosure's path and the approval. prepare runs before them.
func startDecisionTest(t *testing.T, prepare func(decisionTest)) (d decisionTest, id, path, approvalID string) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	if d = (decisionTest{t, organizations[0], organizations[1]}); prepare != nil {
		prepare(d)
	}
	id, path = d.propose("--parties", d.party.Name)
	approvalID = d.run(d.party, "approve", path)
	d.run(d.proposer, "verdicts", id, "--wait-for", d.party.Name)
	return d, id, path, approvalID
}

func TestOwnProposalThatIsImportedAfterARestoreExportsItsVerdicts(t *testing.T) {
	backupPath := filepath.Join(t.TempDir(), "backup.tar")
	d, id, path, _ := startDecisionTest(t, func(d decisionTest) { d.run(d.proposer, "backup", backupPath) })
	d.proposer.stopAll()
	for _, node := range d.proposer.Nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
		runLace(t, "restore", backupPath, "--config", node.Config)
	}
	startAll(d.proposer)
	d.run(d.proposer, "decisions", "import", path)
	d.party.waitForBlock(t, d.run(d.proposer, "commit", id))
	bundlePath := writeTemporaryFile(t, "bundle.json", d.run(d.proposer, "export", id, "--parts", "terms"))
	genesis := filepath.Join(filepath.Dir(filepath.Dir(d.proposer.Profile)), devnet.GenesisName)
	report := runLaceJSON[bundle.Report](t, "verify", bundlePath, "--genesis", genesis).Decision
	if report.State != "committed" || !*report.Commit.MeetsRule {
		t.Errorf("report is %+v, expected a commit that meets the rule", report)
	}
}

func TestAccessLogLinksNoCommitToItsProposal(t *testing.T) {
	d, id, _, _ := startDecisionTest(t, nil)
	commitID := d.run(d.proposer, "commit", id)
	d.run(d.proposer, "verdicts", id, "--wait-for", d.proposer.Name)
	d.expectText(d.run(d.proposer, "export", id, "--parts", "terms"), commitID)
	d.expectText(d.run(d.proposer, "access-log", "--id", id), "export")
	if entries := d.run(d.proposer, "access-log", "--id", commitID); strings.Contains(entries, id) {
		t.Errorf("the commit's entries name its proposal %s:\n%s", id, entries)
	}
}

func TestVerdictIsNotTakenForAProposal(t *testing.T) {
	d, _, _, approvalID := startDecisionTest(t, nil)
	requireLaceFails(t, "not a proposal", "--profile", d.party.Profile, "cancel", approvalID)
	requireLaceFails(t, "not a proposal", "--profile", d.party.Profile, "decisions", "show", approvalID)
}

func TestDecisionByDisclosureNamesItsRecord(t *testing.T) {
	d, id, path, approvalID := startDecisionTest(t, nil)
	request := &lacev1.GetDecisionRequest{Proposal: &lacev1.Proposal{Disclosure: testnetwork.Must(os.ReadFile(path))}}
	checkRecord := func(member *organization, expected string) {
		t.Helper()
		response, err := member.api.GetDecision(newContext(t), request)
		if recordID := response.GetDecision().GetRecordId(); err != nil || recordID != expected {
			t.Errorf("record_id at %s is %q, expected %q: %v", member.Name, recordID, expected, err)
		}
	}
	checkRecord(d.proposer, id)
	checkRecord(d.party, approvalID)
	d.run(d.party, "erase", "--abandon", approvalID)
	checkRecord(d.party, "")
}

func TestListOfVerdictsByIDIsLogged(t *testing.T) {
	d, id, _, _ := startDecisionTest(t, nil)
	d.expectText(d.run(d.proposer, "access-log", "--id", id), "terms of a proposal")
}

func TestPeriodFromTheZeroTimeStartsWithTheChain(t *testing.T) {
	d, _, _, _ := startDecisionTest(t, nil)
	if ids := d.proposer.listIDs(t, &lacev1.Filter{RecordedBefore: timestamppb.New(time.Time{})}); len(ids) > 0 {
		t.Fatalf("records before the zero time are %v, expected none", ids)
	}
	before, directory := time.Now().Format(time.RFC3339Nano), filepath.Join(t.TempDir(), "audit")
	d.party.waitForBlock(t, d.proposer.appendRecord().String())
	d.run(d.proposer, "export", "--from", "0001-01-01", "--before", before, "-o", directory)
	genesis := filepath.Join(filepath.Dir(filepath.Dir(d.proposer.Profile)), devnet.GenesisName)
	report := runLaceJSON[bundle.AuditReport](t, "verify", directory, "--genesis", genesis)
	if report.PrecedingRecord != nil || report.Counts[bundle.StatusWithheld] != 1 {
		t.Errorf("report is %+v, expected the proposal and no preceding record", report)
	}
}

func TestPeriodOfUnreplicatedBlocksIsExportedOnRequest(t *testing.T) {
	d, _, _, _ := startDecisionTest(t, nil)
	d.party.stopAll()
	before, directory := time.Now().Format(time.RFC3339Nano), filepath.Join(t.TempDir(), "audit")
	d.proposer.waitForBlock(t, d.proposer.appendRecord().String())
	d.run(d.proposer, "export", "--from", "0001-01-01", "--before", before, "-o", directory, "--allow-unreplicated")
	genesis := filepath.Join(filepath.Dir(filepath.Dir(d.proposer.Profile)), devnet.GenesisName)
	report := runLaceJSON[bundle.AuditReport](t, "verify", directory, "--genesis", genesis)
	if report.Counts[bundle.StatusWithheld] != 1 {
		t.Errorf("report is %+v, expected the proposal", report)
	}
}

func TestPeriodNamesTheLostRecordsBeyondItsAdjacentRecords(t *testing.T) {
	backupPath := filepath.Join(t.TempDir(), "backup.tar")
	var times []string
	endPeriod := func(d decisionTest) {
		times = append(times, time.Now().Format(time.RFC3339Nano))
		d.party.waitForBlock(t, d.proposer.appendRecord().String())
	}
	// A clock that was ahead would give the record before the backup the same time, and put the proposal into the period.
	d, lostID, path, _ := startDecisionTest(t, func(d decisionTest) {
		endPeriod(d)
		endPeriod(d)
		d.run(d.proposer, "backup", backupPath)
	})
	d.proposer.restoreAll(backupPath)
	endPeriod(d)
	endPeriod(d)
	// The later period discloses the lost block, as the subject of this commit.
	d.run(d.proposer, "decisions", "import", path)
	d.run(d.proposer, "commit", lostID)
	endPeriod(d)

	genesis := filepath.Join(filepath.Dir(filepath.Dir(d.proposer.Profile)), devnet.GenesisName)
	for _, period := range [][]string{times[:2], times[3:]} {
		directory := filepath.Join(t.TempDir(), "audit")
		d.run(d.proposer, "export", "--from", period[0], "--before", period[1], "--parts=terms", "-o", directory)
		report := runLaceJSON[bundle.AuditReport](t, "verify", directory, "--genesis", genesis)
		index := slices.IndexFunc(report.Notes, func(note bundle.Note) bool { return note.Code == "lost_outside" })
		if index < 0 || fmt.Sprint(report.Notes[index].Blocks) != "["+lostID+"]" {
			t.Errorf("the period %v has the notes %+v, expected lost_outside for %s", period, report.Notes, lostID)
		}
		d.expectSameReportFromPython(genesis, directory, report)
	}
}
