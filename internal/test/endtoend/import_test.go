package endtoend

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/cli/importer"
)

func TestSecondFileWithTheSameNameIsNotTakenForARetry(t *testing.T) {
	t.Parallel()
	own := createOrganizations(t, 1)[0]
	startAll(own)
	profile := "--profile=" + own.Profile
	const rent, fee = `{"payload": "rent"}` + "\n", `{"payload": "fee"}` + "\n"
	checkImport := func(appendedCount, duplicateCount int, arguments ...string) {
		t.Helper()
		summary := runLaceJSON[importer.Summary](t, append([]string{profile, "import"}, arguments...)...)
		if summary.AppendedCount != appendedCount || summary.DuplicateCount != duplicateCount {
			t.Fatalf("import %v = %+v, expected %d new records and %d duplicates",
				arguments, summary, appendedCount, duplicateCount)
		}
	}
	monday := writeTemporaryFile(t, "payments.jsonl", rent)
	checkImport(1, 0, monday)
	checkImport(0, 1, monday)

	tuesday := writeTemporaryFile(t, "payments.jsonl", rent+fee)
	requireLaceFails(t, "a new --name", profile, "import", tuesday)
	checkImport(2, 0, tuesday, "--name", "tuesday")

	// A later day's file replaces the first, with the same bytes.
	requireNoError(t, os.Chtimes(monday, time.Time{}, time.Now().Add(time.Hour)))
	requireLaceFails(t, "a new --name", profile, "import", monday)
	// The refusals have appended nothing, and the name confirms that a file continues the import.
	checkImport(1, 1, tuesday, "--name", "payments.jsonl")

	// The first record without a key claims the name at any position.
	checkImport(2, 0, writeTemporaryFile(t, "mixed.jsonl", `{"payload": "x", "idempotency_key": "x"}`+"\n"+fee))
	mixed := writeTemporaryFile(t, "mixed.jsonl", rent+fee)
	requireLaceFails(t, "mixed.jsonl:1: ", profile, "import", mixed)
	requireLaceFails(t, "mixed.jsonl:1: ", profile, "import", mixed, "--name", "mixed.jsonl")
	checkImport(2, 0, mixed, "--name", "mixed-2")
	// So it is if the user has chosen the name.
	checkImport(
		1,
		1,
		writeTemporaryFile(t, "other", `{"payload": "x", "idempotency_key": "x"}`+"\n"+fee),
		"--name",
		"named",
	)
	requireLaceFails(t, "named:1: ", profile, "import", writeTemporaryFile(t, "named", rent+fee))
}

func TestImportsOfSeveralMachinesExcludeEachOther(t *testing.T) {
	t.Parallel()
	own := createOrganizations(t, 1)[0]
	startAll(own)
	const keyed, rent, fee = `{"payload": "x", "idempotency_key": "x"}` + "\n", `{"payload": "rent"}` + "\n", `{"payload": "fee"}` + "\n"
	getHead := func() block.ID {
		response, err := own.api.BatchAppend(newContext(t), &lacev1.BatchAppendRequest{})
		requireNoError(t, err)
		head, err := block.ParseID(response.GetHeadId())
		requireNoError(t, err)
		return head
	}
	// Every machine has begun before the first append.
	initialHead := getHead()
	checkImport := func(name, machine, text string, storedCount uint64, failureCount int) *importer.Summary {
		t.Helper()
		options, head := importer.Options{Name: name, InitialHead: &initialHead}, getHead()
		if machine != "" {
			options.KeyOwner = []byte(machine)
		}
		summary, err := importer.Import(newContext(t), own.api, strings.NewReader(text), options)
		requireNoError(t, err)
		if count := getHead().Sequence - head.Sequence; count != storedCount || len(summary.Failures) != failureCount {
			t.Fatalf("import of %s = %+v with %d blocks, expected %d blocks and %d failures",
				name, summary, count, storedCount, failureCount)
		}
		return summary
	}
	first := checkImport("equal", "a", rent, 1, 0)
	checkImport("equal", "b", rent+fee, 0, 1)
	_, err := own.api.Erase(newContext(t), &lacev1.EraseRequest{Ids: []string{first.FirstID}})
	requireNoError(t, err)
	checkImport("equal", "a", rent, 0, 0)
	checkImport("equal", "b", rent+fee, 0, 1)

	checkImport("shifted", "a", keyed+fee+fee, 3, 0)
	checkImport("shifted", "b", strings.Repeat(rent, 5), 0, 1)
	checkImport("shifted", "a", keyed+fee+fee, 0, 0)
	checkImport("shifted", "", keyed+fee+fee+rent, 1, 0)

	// An earlier release gave the first record without a key that of its position.
	_, err = own.api.Append(
		newContext(t),
		&lacev1.AppendRequest{Payload: []byte("fee"), IdempotencyKey: "import/earlier/2"},
	)
	requireNoError(t, err)
	checkImport("earlier", "a", keyed+fee+rent, 0, 1)
	checkImport("earlier", "", keyed+fee+rent, 1, 0)
}
