package endtoend

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/cli/importer"
)

func TestRecordsAndDecisions(t *testing.T) {
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	own, other := organizations[0], organizations[1]
	t.Run("import, filter, erase and export", func(t *testing.T) { checkRecordLifecycle(t, own, other) })
	t.Run("verdicts", func(t *testing.T) { checkVerdictRules(t, own, other) })
	t.Run("conflicting files", func(t *testing.T) { checkFileConflicts(t, own) })
}

func checkFileConflicts(t *testing.T, own *organization) {
	profile, termsPath, outputPath := "--profile="+own.Profile, writeTemporaryFile(
		t,
		"terms",
		"100",
	), writeTemporaryFile(
		t,
		"output",
		"",
	)
	requireLaceFails(t, "refusing to replace", profile, "propose", termsPath, "--disclosure", termsPath)
	requireLaceFails(t, "refusing to replace", profile, "backup", termsPath)
	requireLaceFails(t, "standard input", profile, "approve", "-", "--payload", "-")
	recordsPath, receiptsPath := writeTemporaryFile(
		t,
		"conflicts.jsonl",
		`{"payload": "1"}`+"\n"+`{"payload": "2"}`,
	), filepath.Join(
		t.TempDir(),
		"receipts",
	)
	requireLaceFails(t, "refusing to replace", profile, "import", recordsPath, "--receipts", termsPath)
	runLace(t, profile, "import", recordsPath, "--receipts", os.DevNull)
	for range 2 {
		runLace(t, profile, "propose", termsPath, "--disclosure", outputPath)
		runLace(t, profile, "import", recordsPath, "--receipts", receiptsPath)
	}
	backupPath := filepath.Join(t.TempDir(), "backup.tar")
	for range 2 {
		runLace(t, profile, "backup", backupPath)
	}
}

func writeTemporaryFile(t *testing.T, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func requireCode(t *testing.T, err error, expected connect.Code) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != expected {
		t.Fatalf("error is %v, expected code %v", err, expected)
	}
}

func (o *organization) listIDs(t *testing.T, filter *lacev1.Filter) (ids []string) {
	t.Helper()
	for listed, err := range o.api.List(newContext(t), &lacev1.ListBlocksRequest{Filter: filter, Limit: 700}) {
		requireNoError(t, err)
		ids = append(ids, listed.GetId())
	}
	return ids
}

func (o *organization) waitForBlock(t *testing.T, id string) {
	t.Helper()
	for _, node := range o.nodeAPIs {
		request := &lacev1.GetBlockRequest{Id: id, Wait: durationpb.New(testTimeout)}
		_, err := node.GetBlock(newContext(t), request)
		requireNoError(t, err)
	}
}

func (o *organization) verifyExport(t *testing.T, arguments ...string) (bundle.Report, string) {
	t.Helper()
	exported := runLace(t, append([]string{"--profile", o.Profile, "export"}, arguments...)...)
	genesis := filepath.Join(filepath.Dir(o.Profile), "..", devnet.GenesisName)
	return runLaceJSON[bundle.Report](
		t,
		"verify",
		writeTemporaryFile(t, "bundle.json", exported),
		"--genesis",
		genesis,
	), exported
}

func checkRecordLifecycle(t *testing.T, own, other *organization) {
	const recordCount = 2500
	var lines strings.Builder
	for i := range recordCount {
		fmt.Fprintf(&lines, "{\"kind\": \"kind-%d\", \"payload\": \"payload %d\"}\n", i%10, i)
	}
	profile := "--profile=" + own.Profile
	requireLaceFails(
		t,
		"records.jsonl:2501: ",
		profile,
		"import",
		writeTemporaryFile(t, "records.jsonl", lines.String()+"{"),
	)
	path := writeTemporaryFile(t, "records.jsonl", lines.String())
	requireLaceFails(t, "refusing to replace", profile, "import", path, "--receipts", path)
	first, second := runLaceJSON[importer.Summary](
		t,
		profile,
		"import",
		path,
	), runLaceJSON[importer.Summary](
		t,
		profile,
		"import",
		path,
	)
	if first.AppendedCount != recordCount || second.DuplicateCount != recordCount || first.LastID != second.LastID {
		t.Fatalf("imports = %+v and %+v, expected %d new and then %[3]d duplicate records", first, second, recordCount)
	}
	requireLaceFails(t, "--name", profile, "import", writeTemporaryFile(t, "records.jsonl", `{"payload": "other"}`))
	own.waitForBlock(t, first.LastID)
	other.waitForBlock(t, first.LastID)

	selected := own.listIDs(t, &lacev1.Filter{Kind: "kind-3"})
	if len(selected) != recordCount/10 || runLace(t, profile, "content", selected[1]) != "payload 13" {
		t.Fatalf("kind-3 selects %d blocks, expected %d with payload 13 second", len(selected), recordCount/10)
	}
	now := timestamppb.New(time.Now())
	before, after := own.listIDs(t, &lacev1.Filter{RecordedBefore: now}), own.listIDs(t, &lacev1.Filter{RecordedFrom: now})
	if len(before) != recordCount || len(after) != 0 {
		t.Errorf("%d records are before now and %d after, expected %d and 0", len(before), len(after), recordCount)
	}
	cursorPath := filepath.Join(t.TempDir(), "cursor")
	listed := runLace(t, profile, "list", "--kind=kind-3", "--limit=7", "--cursor-file", cursorPath)
	listed += runLace(t, profile, "list", "--kind=kind-3", "--cursor-file", cursorPath)
	if strings.Count(listed, "\n") != len(selected) || strings.Count(listed, selected[7]) != 1 {
		t.Errorf("two lists with a cursor file printed %d lines, expected %d", strings.Count(listed, "\n"), len(selected))
	}

	for _, command := range []string{"disclose", "export"} {
		if output := runLace(t, profile, "--json", command, selected[1]); strings.Count(output, "\n") != 1 {
			t.Errorf("--json %s prints %q, expected one line", command, output)
		}
	}
	runLace(t, profile, "content", selected[len(selected)-1])
	listPath := writeTemporaryFile(t, "ids", "\ufeff"+strings.Join(selected, "\r\n\r\n"))
	runLace(t, profile, "erase", "--from-file", listPath)
	entries := runLace(t, profile, "access-log", "--from-file", listPath)
	if strings.Count(entries, " erase ") != 1 || !strings.Contains(entries, " read "+selected[len(selected)-1]) {
		t.Errorf("the access log is %.1000q, expected one erasure and the read of the last ID", entries)
	}
	requireLaceFails(t, "is erased", profile, "content", selected[1])
	requireLaceFails(t, "are erased", profile, "disclose", selected[1])
	requireLaceFails(t, "held by another organization", "--profile", other.Profile, "content", selected[1])
	accesses := runLace(t, profile, "access-log", "--id", selected[1])
	if !strings.Contains(accesses, " read ") || !strings.Contains(accesses, " erase ") {
		t.Errorf("access log lacks the read or the erasure:\n%.1000s", accesses)
	}

	_, err := own.api.Append(
		newContext(t),
		&lacev1.AppendRequest{Kind: "kind-3", Payload: []byte("payload 99"), IdempotencyKey: "import/records.jsonl/14"},
	)
	requireCode(t, err, connect.CodeFailedPrecondition)
	if erased, isErased := errors.AsType[*lacev1.ErasedKeyError](err); !isErased || erased.ID != selected[1] {
		t.Errorf("append with an erased record's key failed with %v, expected an ErasedKeyError with %s", err, selected[1])
	}
	conflicting := &lacev1.AppendRequest{Kind: "other", IdempotencyKey: "import/records.jsonl/14"}
	_, err = own.api.Append(newContext(t), conflicting)
	requireCode(t, err, connect.CodeAlreadyExists)
	if erased, isErased := errors.AsType[*lacev1.ErasedKeyError](err); !isErased || erased.ID != selected[1] {
		t.Errorf("a conflicting append failed with %v, expected an ErasedKeyError with %s", err, selected[1])
	}
	waitUntil(t, func() error {
		if _, err = own.api.Node(0).Append(newContext(t), conflicting); connect.CodeOf(err) == connect.CodeUnavailable {
			return err
		}
		return nil
	})
	if failure, ok := errors.AsType[*connect.Error](err); !ok || len(failure.Details()) != 1 ||
		!strings.Contains(fmt.Sprint(connectproto.UnmarshalErrorDetail(failure.Details()[0])), `erased_id:"`+selected[1]) {
		t.Errorf("the unary Append failed with %v, expected a detail with erased_id %s", err, selected[1])
	}
	if head, err := own.api.BatchAppend(newContext(t), nil); head.GetHeadId() == "" {
		t.Errorf("a batch without records returns %v and %v, expected head_id", head, err)
	}
	receiptsPath := filepath.Join(t.TempDir(), "receipts")
	extendedPath := writeTemporaryFile(t, "records.jsonl", lines.String()+`{"payload": "new"}`)
	requireLaceFails(t, "--name", profile, "import", extendedPath)
	resumed := runLaceJSON[importer.Summary](
		t,
		profile,
		"import",
		extendedPath,
		"--name=records.jsonl",
		"--receipts",
		receiptsPath,
	)
	if resumed.ErasedCount != len(selected) || resumed.DuplicateCount != recordCount-len(selected) ||
		resumed.AppendedCount != 1 {
		t.Errorf("import after the erasure = %+v, expected %d erased records and 1 new one", resumed, len(selected))
	}
	receipts, err := os.ReadFile(receiptsPath)
	requireNoError(t, err)
	expected := fmt.Sprintf(
		`{"line":14,"id":%q,"erased":true}`,
		selected[1],
	)
	if !strings.Contains(string(receipts), expected) {
		t.Errorf("receipts lack %s", expected)
	}

	last, err := block.ParseID(first.LastID)
	requireNoError(t, err)
	for parts, status := range map[string]bundle.Status{
		"": bundle.StatusWithheld, "metadata": bundle.StatusDisclosed, "terms,payload": bundle.StatusDisclosed,
	} {
		report, exported := own.verifyExport(t, "--first=1", fmt.Sprint("--last=", last.Sequence), "--parts="+parts)
		if counts := report.Interval.Counts; counts[bundle.StatusErased] != len(selected) ||
			counts[status] != recordCount-len(selected) {
			t.Errorf("export with parts %q has the counts %v", parts, counts)
		}
		for _, part := range []string{"metadata", "terms", "payload"} {
			if strings.Contains(exported, `"`+part+`"`) != strings.Contains(parts, part) {
				t.Errorf("export with parts %q is wrong about the part %s", parts, part)
			}
		}
	}
}

func checkVerdictRules(t *testing.T, proposer, counterparty *organization) {
	ctx := newContext(t)
	original, err := proposer.api.Propose(ctx, &lacev1.AppendRequest{Terms: []byte("100")})
	requireNoError(t, err)
	_, err = proposer.api.Approve(ctx, original.GetDisclosure(), nil)
	requireCode(t, err, connect.CodeFailedPrecondition)
	rejection, err := counterparty.api.Reject(ctx, original.GetDisclosure(), nil)
	requireNoError(t, err)
	again, err := counterparty.api.Reject(ctx, original.GetDisclosure(), nil)
	if err != nil || again.GetId() != rejection.GetId() {
		t.Fatalf("repeated rejection = %v, %v, expected block %s", again, err, rejection.GetId())
	}
	// The same kind leaves only the tag to tell the two verdicts apart.
	_, err = counterparty.api.Approve(ctx, original.GetDisclosure(), &lacev1.AppendRequest{Kind: "reject"})
	requireCode(t, err, connect.CodeAlreadyExists)

	runLace(t, "--profile", counterparty.Profile, "erase", rejection.GetId())
	_, err = counterparty.api.Reject(ctx, original.GetDisclosure(), nil)
	requireCode(t, err, connect.CodeFailedPrecondition)
	_, err = counterparty.api.Approve(ctx, original.GetDisclosure(), &lacev1.AppendRequest{Kind: "reject"})
	requireCode(t, err, connect.CodeAlreadyExists)

	revisedPath := filepath.Join(t.TempDir(), "revised.json")
	revisedID := strings.TrimSpace(
		runLace(
			t,
			"--profile",
			proposer.Profile,
			"supersede",
			original.GetId(),
			writeTemporaryFile(t, "terms", "90"),
			"--disclosure",
			revisedPath,
		),
	)
	_, err = proposer.api.Commit(ctx, original.GetId(), nil)
	requireCode(t, err, connect.CodeAlreadyExists)
	requireLaceFails(
		t,
		"no verdict of "+counterparty.Name,
		"--profile",
		proposer.Profile,
		"verdicts",
		revisedID,
		"--wait-for",
		counterparty.Name,
		"--wait=0",
	)
	approvalID := strings.TrimSpace(runLace(t, "--profile", counterparty.Profile, "approve", revisedPath))
	cancellation, err := proposer.api.Cancel(ctx, revisedID, nil)
	requireNoError(t, err)
	proposer.waitForBlock(t, approvalID)
	proposer.waitForBlock(t, cancellation.GetId())

	for id, expected := range map[string]map[string]block.Verdict{
		original.GetId(): {counterparty.Name: block.VerdictReject, proposer.Name: block.VerdictSupersede},
		revisedID:        {counterparty.Name: block.VerdictApprove, proposer.Name: block.VerdictCancel},
	} {
		verdicts, err := proposer.api.WaitForVerdicts(ctx, &lacev1.Proposal{Id: id}, proposer.Name, counterparty.Name)
		if !errors.Is(err, client.ErrRefused) {
			t.Fatalf("wait for %s returns the error %v, expected a refusal", id, err)
		}
		listed, proved := map[string]block.Verdict{}, map[string]block.Verdict{}
		for _, verdict := range verdicts {
			listed[verdict.GetMemberName()], err = block.ParseVerdict(
				strings.TrimPrefix(verdict.GetVerdict().String(), "VERDICT_"),
			)
			requireNoError(t, err)
		}
		report, _ := proposer.verifyExport(t, id, "--parts=terms")
		for _, answer := range report.Decision.Answers {
			proved[answer.CreatorName] = answer.Verdict
		}
		if !maps.Equal(listed, expected) || !maps.Equal(proved, expected) {
			t.Errorf("verdicts on %s are listed as %v and proved as %v, expected %v", id, listed, proved, expected)
		}
	}
	ids := proposer.listIDs(t, &lacev1.Filter{References: original.GetId(), Creators: []string{counterparty.Name}})
	if len(ids) > 0 {
		t.Errorf("references to the proposal = %v, expected none", ids)
	}
	requireLaceFails(t, "only 1 members", "--profile", proposer.Profile, "witnesses", revisedID, "--min-count=2")
	runLace(t, "--profile", proposer.Profile, "witnesses", revisedID, "--min-count=1")
}
