package verifier

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/cli"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// runBothVerifiers returns the exit code of `lace verify`, and requires the same code and report of the Python verifier.
func runBothVerifiers(t *testing.T, arguments ...string) int {
	t.Helper()
	arguments = append(arguments, "--genesis", filepath.Join(vectorDirectory, "genesis.json"))
	var goOutput, goError bytes.Buffer
	goCode := cli.Run(t.Context(), append([]string{"verify", "--json"}, arguments...), nil, &goOutput, &goError)
	command := newPythonCommand(t, append([]string{"."}, arguments...)...)
	pythonOutput, _ := command.Output() // the exit code is compared below
	var goReport, pythonReport any
	requireNoError(t, json.Unmarshal(pythonOutput, &pythonReport))
	if goCode != 1 {
		if goError.Len() > 0 {
			t.Errorf("%v: the report comes with the error %s", arguments, &goError)
		}
		requireNoError(t, json.Unmarshal(goOutput.Bytes(), &goReport))
	}
	if code := command.ProcessState.ExitCode(); code != goCode || code != 1 && !reflect.DeepEqual(goReport, pythonReport) {
		t.Errorf(
			"%v:\nGo exits with %d: %s%s\nPython with %d: %s",
			arguments,
			goCode,
			&goOutput,
			&goError,
			code,
			pythonOutput,
		)
	}
	return goCode
}

func TestExitCodeShowsAnUnestablishedClaim(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]int{
		"bundles/rule-met.json": 0, "bundles/rule-rejected.json": 0, "bundles/decision.json": 0,
		"bundles/interval.json": 0, "bundles/equivocation.json": 0, "audits/period": 0, "audits/wrong-clock": 0,
		"bundles/rule-commit-before-approval.json": 3, "notes/approval-left-out.json": 3,
		"notes/commit-terms-left-out.json": 3, "audits/cut-at-wrong-clock": 3,
		"votes/committed.json": 0, "votes/late-commit.json": 3, "votes/revoked-notary.json": 3, "votes/open.json": 0,
		"votes/omitted-cancellation.json": 3, "votes/omitted-cancellation-on-fork.json": 3, "votes/omitted-cutoff.json": 3,
	} {
		if code := runBothVerifiers(t, filepath.Join(vectorDirectory, name)); code != expected {
			t.Errorf("%s has exit code %d, expected %d", name, code, expected)
		}
	}
}

func TestVerifiersAgreeOnSuppliedAmendments(t *testing.T) {
	t.Parallel()
	var vectors []struct {
		Name    string
		Valid   bool
		Updates []string
	}
	requireNoError(t, json.Unmarshal(readFile(t, vectorDirectory, "updates.json"), &vectors))
	counts := map[int]int{}
	for _, vector := range vectors {
		if !vector.Valid {
			continue
		}
		directory := t.TempDir()
		for index, text := range vector.Updates {
			writeAmendment(t, directory, index, testnetwork.Must(hex.DecodeString(text)))
		}
		t.Run(vector.Name, func(t *testing.T) {
			counts[runBothVerifiers(t, filepath.Join(vectorDirectory, "notes/complete-decision.json"), "--amendment", directory)]++
		})
	}
	if counts[0] == 0 || counts[3] == 0 {
		t.Errorf("counts by exit code are %v, expected some amendments to revoke a signer, and some not to", counts)
	}
}

func TestSuppliedAmendmentsMayRepeatThoseOfTheBundle(t *testing.T) {
	t.Parallel()
	path, directory := filepath.Join(vectorDirectory, "bundles", "decision.json"), t.TempDir()
	amendments := testnetwork.Must(bundle.Parse(readFile(t, path))).Amendments
	for index, encoding := range amendments {
		// The file names sort against the order of the amendments.
		writeAmendment(t, directory, len(amendments)-index, encoding)
	}
	if code := runBothVerifiers(t, path, "--amendment", directory); code != 0 || len(amendments) == 0 {
		t.Errorf("exit code with %d amendments is %d, expected 0", len(amendments), code)
	}
}

func writeAmendment(t *testing.T, directory string, index int, encoding []byte) {
	file := testnetwork.Must(testnetwork.Must(roster.DecodeUpdate(encoding)).Encode())
	requireNoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprintf("%03d.json", index)), file, 0o600))
}

func TestVerifiersAgreeOnWhatIsWithheld(t *testing.T) {
	t.Parallel()
	for command, expected := range map[string]int{
		"notes/complete-decision.json --require=metadata,terms,payload":             0,
		"notes/trade-interval.json --require=metadata,terms,payload":                0,
		"notes/verdict-terms-left-out.json --require=metadata":                      0,
		"notes/verdict-terms-left-out.json --require=terms":                         3,
		"notes/verdict-terms-left-out.json --require=terms --kind=approve":          3,
		"notes/verdict-terms-left-out.json --require=terms --kind=settlement":       0,
		"bundles/rule-met.json --require=payload --kind=settlement":                 3,
		"bundles/rule-withheld-rejection-in-interval.json --require=terms --kind=x": 3,
		"bundles/interval-with-rejection-and-loss.json --require=terms":             3,
		"bundles/interval.json --require=terms":                                     3,
		"bundles/equivocation.json --require=terms":                                 1,
		"audits/period --require=terms":                                             0,
		"audits/period --require=Terms,payload":                                     3,
		"audits/period --require=payload --kind=settlement":                         0,
	} {
		arguments := strings.Fields(command)
		arguments[0] = filepath.Join(vectorDirectory, arguments[0])
		if code := runBothVerifiers(t, arguments...); code != expected {
			t.Errorf("%s has exit code %d, expected %d", command, code, expected)
		}
	}
}
