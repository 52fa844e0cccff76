package endtoend

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/bench/decisionbench"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func TestDecisionsKeepTheirStatesWhileNodesFail(t *testing.T) {
	result, err := decisionbench.Run(t.Context(), decisionbench.Options{
		LacePath:      executable,
		Directory:     t.TempDir(),
		Duration:      5 * time.Second,
		BlockRate:     60,
		FaultInterval: 2 * time.Second,
	})
	requireNoError(t, err)
	if len(result.States) != 5 || result.FaultCount == 0 {
		t.Errorf("result is %+v, expected five states and a fault", result)
	}
}

// decisionTest is a proposer and a party.
type decisionTest struct {
	*testing.T
	proposer, party *organization
}

func (d decisionTest) run(member *organization, arguments ...string) string {
	d.Helper()
	return strings.TrimSpace(runLace(d.T, append([]string{"--profile", member.Profile}, arguments...)...))
}

func (d decisionTest) propose(flags ...string) (id, disclosurePath string) {
	disclosurePath = filepath.Join(d.TempDir(), "disclosure.json")
	arguments := []string{
		"propose",
		writeTemporaryFile(d.T, "terms", "100"),
		"--kind=offer",
		"--disclosure",
		disclosurePath,
	}
	return d.run(d.proposer, append(arguments, flags...)...), disclosurePath
}

func (d decisionTest) expectText(output string, expected ...string) {
	d.Helper()
	for _, text := range expected {
		if !strings.Contains(strings.Join(strings.Fields(output), " "), text) {
			d.Errorf("output lacks %q:\n%s", text, output)
		}
	}
}

func TestDecisionCommands(t *testing.T) {
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	for name, check := range map[string]func(decisionTest){
		"a disclosure opens the terms alone":         decisionTest.checkDisclosure,
		"a rejection ends a wait":                    decisionTest.checkRejection,
		"headers have one shape":                     decisionTest.checkHeaders,
		"a period verifies offline":                  decisionTest.checkPeriod,
		"an interval opens only terms of its period": decisionTest.checkSubjects,
		"tokens are separate":                        decisionTest.checkTokens,
	} {
		t.Run(name, func(t *testing.T) { check(decisionTest{t, organizations[0], organizations[1]}) })
	}
}

func TestDecisionWatchFromNowPrintsItsFirstCursor(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	d := decisionTest{t, organizations[0], organizations[1]}
	readFirstLine := func(flag string) []byte {
		arguments := []string{"--profile", d.proposer.Profile, "--json", "decisions", "watch", flag}
		watch := exec.CommandContext(newContext(t), executable, arguments...)
		output, err := watch.StdoutPipe()
		requireNoError(t, err)
		requireNoError(t, watch.Start())
		line, err := bufio.NewReader(output).ReadBytes('\n')
		requireNoError(t, err)
		requireNoError(t, watch.Process.Kill())
		_ = watch.Wait() // reports the signal
		return line
	}
	var first struct{ Cursor string }
	requireNoError(t, json.Unmarshal(readFirstLine("--from-now"), &first))
	id, _ := d.propose("--parties", d.party.Name)
	d.expectText(string(readFirstLine("--cursor="+first.Cursor)), id)
}

func (d decisionTest) checkDisclosure() {
	_, path := d.propose()
	review := d.run(d.party, "review", path)
	if strings.Contains(review, "offer") || strings.Contains(review, "recorded") {
		d.Errorf("disclosure opens the metadata:\n%s", review)
	}
	id, path := d.propose("--parts=metadata", "--parties", d.party.Name, "--deadline=2020-01-01")
	review = d.run(d.party, "review", path)
	d.expectText(review, `kind "offer"`, "rule 1 of "+d.party.Name, `terms "100"`)
	d.expectText(d.run(d.party, "decisions", "import", path), "pending (overdue)")
	d.expectText(d.run(d.party, "decisions", "--state=pending", "--party", d.proposer.Name), id)
	if strings.Contains(review, "erased") {
		d.Errorf("review shows an erasure before there is one:\n%s", review)
	}
	requireLaceFails(d.T, "commit or cancel it before erasing", "--profile", d.proposer.Profile, "erase", id)
	d.run(d.proposer, "cancel", id)
	d.run(d.proposer, "erase", id)
	waitUntil(d.T, func() error {
		if !strings.Contains(d.run(d.party, "review", path), "erased") {
			return os.ErrNotExist
		}
		return nil
	})
	// The party's copy outlives the proposer's, until the party erases it.
	shown := runLaceJSON[struct {
		Decision struct {
			RecordID string `json:"record_id"`
		}
	}](d.T, "--profile", d.party.Profile, "decisions", "show", id)
	d.run(d.party, "erase", shown.Decision.RecordID)
	requireLaceFails(d.T, "does not keep the terms", "--profile", d.party.Profile, "decisions", "show", id)
	if listed := d.run(d.party, "decisions"); strings.Contains(listed, id) {
		d.Errorf("list still has the erased decision:\n%s", listed)
	}
}

func (d decisionTest) checkRejection() {
	id, path := d.propose("--parties", d.party.Name)
	requireLaceFails(d.T, "would mislabel", "--profile", d.party.Profile, "reject", path, "--kind=approve")
	d.run(d.party, "erase", d.run(d.party, "reject", path))
	requireLaceFails(d.T, "its record is erased", "--profile", d.party.Profile, "reject", path)
	requireLaceFails(d.T, "is final",
		"--profile", d.party.Profile, "reject", path, "--payload", writeTemporaryFile(d.T, "payload", "other"))
	requireLaceFails(d.T, "refused by "+d.party.Name,
		"--profile", d.proposer.Profile, "verdicts", id, "--wait-for", d.party.Name+","+d.proposer.Name, "--wait=5m")
	requireLaceFails(d.T, "is rejected: it has 0 of 1", "--profile", d.proposer.Profile, "commit", id)
}

func (d decisionTest) checkHeaders() {
	id, path := d.propose("--parties", d.party.Name)
	ids := []string{id, d.run(d.party, "approve", path), d.run(d.proposer, "commit", id)}
	for _, id := range ids {
		d.proposer.waitForBlock(d.T, id)
		response, err := d.proposer.api.GetBlock(newContext(d.T), &lacev1.GetBlockRequest{Id: id})
		requireNoError(d.T, err)
		if header := response.GetBlock(); len(header.GetTags()) != 1 || strings.Contains(header.String(), "REFERENCE") {
			d.Errorf("header is {%v}, expected one tag and no reference", header)
		}
	}
	d.run(d.proposer, "verdicts", id, "--wait-for", d.proposer.Name)
	report, _ := d.proposer.verifyExport(d.T, id, "--parts=terms")
	if commit := report.Decision.Commit; !*commit.MeetsRule || commit.Approvals[0].String() != ids[1] {
		d.Errorf("commit is reported as %+v, expected it to rest on %s", commit, ids[1])
	}
}

func (d decisionTest) checkPeriod() {
	_, imported := d.propose()
	_, answered := d.propose()
	_, importedEarlier := d.propose()
	d.run(d.party, "decisions", "import", importedEarlier)
	earlierID := d.run(
		d.party,
		"propose",
		writeTemporaryFile(d.T, "terms", "1"),
		"--disclosure",
		filepath.Join(d.TempDir(), "d"),
	)
	from := time.Now()
	unreadableIDs := []string{d.run(d.party, "reject", importedEarlier), d.run(d.party, "cancel", earlierID)}
	d.run(d.party, "decisions", "import", imported)
	d.run(d.party, "reject", imported)
	d.run(d.party, "approve", answered)
	before := time.Now()
	directory := filepath.Join(d.TempDir(), "audit")
	export := []string{"export", "--parts=terms", "-o", directory,
		"--from", from.Format(time.RFC3339Nano), "--before", before.Format(time.RFC3339Nano)}
	requireLaceFails(d.T, "append any record", append([]string{"--profile", d.party.Profile}, export...)...)
	d.party.waitForBlock(d.T, d.run(d.party, "append", writeTemporaryFile(d.T, "payload", "next day")))
	d.run(d.party, export...)

	genesis := filepath.Join(filepath.Dir(filepath.Dir(d.party.Profile)), devnet.GenesisName)
	report := runLaceJSON[bundle.AuditReport](d.T, "verify", directory, "--genesis", genesis)
	expected := map[block.Verdict]int{block.VerdictApprove: 1, block.VerdictReject: 1}
	if !reflect.DeepEqual(report.Verdicts, expected) || report.PrecedingRecord.Terms != nil {
		d.Errorf("report is %+v, expected the verdicts %v and no terms of the preceding record", report, expected)
	}
	index := slices.IndexFunc(report.Notes, func(note bundle.Note) bool { return note.Code == bundle.NoteUnreadableTag })
	if index < 0 || fmt.Sprint(report.Notes[index].Blocks) != fmt.Sprint(unreadableIDs) {
		d.Errorf(
			"notes are %+v, expected that the verdicts %v on earlier proposals are unreadable",
			report.Notes,
			unreadableIDs,
		)
	}
	d.expectSameReportFromPython(genesis, directory, report)
}

func (d decisionTest) expectSameReportFromPython(genesis, directory string, report bundle.AuditReport) {
	var second bundle.AuditReport
	python := testtool.FindProgram(d.T, "python3.11", "python3.12", "python3.13", "python3.14")
	output := runProgram(d.T, nil, python, "-B", "verifier", "--genesis", genesis, directory)
	requireNoError(d.T, json.Unmarshal([]byte(output), &second))
	if !reflect.DeepEqual(second, report) {
		d.Errorf("the Python verifier reports %+v, expected %+v", second, report)
	}
}

// checkSubjects exports two verdicts, each on a proposal that was kept before the interval.
func (d decisionTest) checkSubjects() {
	_, imported := d.propose()
	from := time.Now()
	d.run(d.party, "decisions", "import", imported)
	ownID := d.run(
		d.party,
		"propose",
		writeTemporaryFile(d.T, "terms", "1"),
		"--disclosure",
		filepath.Join(d.TempDir(), "d"),
	)
	between := time.Now()
	first, err := block.ParseID(d.run(d.party, "reject", imported))
	requireNoError(d.T, err)
	last, err := block.ParseID(d.run(d.party, "cancel", ownID))
	requireNoError(d.T, err)
	for periodFrom, expectedCount := range map[time.Time]int{{}: 0, between: 0, from: 2} {
		request := &lacev1.ExportRequest{
			FirstSequence: first.Sequence, LastSequence: last.Sequence, Parts: &lacev1.Parts{Terms: true},
		}
		if !periodFrom.IsZero() {
			request.PeriodFrom, request.PeriodBefore = timestamppb.New(periodFrom), timestamppb.Now()
		}
		file, err := d.party.api.ExportBundle(newContext(d.T), request)
		requireNoError(d.T, err)
		exported, err := bundle.Parse(file)
		requireNoError(d.T, err)
		outside := slices.DeleteFunc(exported.Disclosures, func(disclosure *block.Disclosure) bool {
			return disclosure.Block == first || disclosure.Block == last
		})
		if len(outside) != expectedCount {
			d.Errorf("period from %v opens %d blocks outside the interval, expected %d", periodFrom, len(outside), expectedCount)
		}
	}
}

func (d decisionTest) openClientWithToken(name string, flags ...string) *client.Client {
	profile, err := client.LoadProfile(d.proposer.Profile)
	requireNoError(d.T, err)
	getPath := func(index int) string {
		return filepath.Join(filepath.Dir(d.proposer.Nodes[index].Config), "tokens.toml")
	}
	path := getPath(0)
	profile.TokenFile = ""
	profile.Token = strings.TrimSpace(runLace(d.T, append([]string{"token", "create", name, "--file", path}, flags...)...))
	tokens, err := os.ReadFile(path)
	requireNoError(d.T, err)
	for index := range d.proposer.Nodes {
		requireNoError(d.T, os.WriteFile(getPath(index), tokens, 0o600))
	}
	d.run(d.proposer, "reload")
	api, err := client.New(profile, client.Options{})
	requireNoError(d.T, err)
	d.Cleanup(api.Close)
	return api
}

func (d decisionTest) checkTokens() {
	ctx := newContext(d.T)
	maker := d.openClientWithToken("maker", "--rights=append", "--key-namespace=payments")
	checker := d.openClientWithToken("checker", "--rights=decide")
	record := &lacev1.AppendRequest{Terms: []byte("100"), IdempotencyKey: "1"}
	_, err := d.proposer.api.Append(ctx, &lacev1.AppendRequest{Terms: []byte("other"), IdempotencyKey: "1"})
	requireNoError(d.T, err)
	proposal, err := maker.Propose(ctx, record)
	requireNoError(d.T, err)
	again, err := maker.Propose(ctx, record)
	if err != nil || !reflect.DeepEqual(again.GetDisclosure(), proposal.GetDisclosure()) {
		d.Errorf("retry returns {%v} and %v, expected the first disclosure", again, err)
	}
	_, err = maker.Commit(ctx, proposal.GetId(), nil)
	requireCode(d.T, err, connect.CodePermissionDenied)
	commit, err := checker.Commit(ctx, proposal.GetId(), nil)
	requireNoError(d.T, err)
	log := d.run(d.proposer, "access-log", "--id", proposal.GetId())
	d.expectText(log, `"maker"`, "propose "+proposal.GetId())
	d.expectText(d.run(d.proposer, "access-log", "--id", commit.GetId()), `"checker"`, "verdict "+commit.GetId())
}
