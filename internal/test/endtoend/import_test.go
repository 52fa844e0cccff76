package endtoend

import (
	"os"
	"testing"
	"time"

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

	// The first default key of a file can be unused although a later one is not.
	checkImport(2, 0, writeTemporaryFile(t, "mixed.jsonl", `{"payload": "x", "idempotency_key": "x"}`+"\n"+fee))
	mixed := writeTemporaryFile(t, "mixed.jsonl", rent+fee)
	requireLaceFails(t, "mixed.jsonl:1: ", profile, "import", mixed)
	checkImport(1, 1, mixed, "--name", "mixed.jsonl")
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
