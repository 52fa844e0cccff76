// Package verifier holds no Go code except these tests, which compare the Python verifier in this directory with
// package bundle.
package verifier

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/test/testtool"
	"github.com/salvora/blocklace/roster"
)

const vectorDirectory = "../testdata/vectors"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readFile(t *testing.T, elements ...string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(elements...))
	requireNoError(t, err)
	return data
}

// newPythonCommand runs without bytecode files. It reads the scripts so that a change invalidates the test cache.
func newPythonCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	python := testtool.FindProgram(t, "python3.11", "python3.12", "python3.13", "python3.14")
	scripts, err := filepath.Glob("*.py")
	requireNoError(t, err)
	for _, script := range scripts {
		readFile(t, script)
	}
	return exec.CommandContext(t.Context(), python, append([]string{"-B"}, arguments...)...)
}

// outcome is one mutant with each verifier's report, which is nil for a rejection.
type outcome struct {
	description            string
	goReport, pythonReport map[string]any
}

// verifyMutants gives every mutant of every valid bundle in the test vectors to both verifiers.
func verifyMutants(t *testing.T, mutate mutator) []outcome {
	genesisPath, err := filepath.Abs(filepath.Join(vectorDirectory, "genesis.json"))
	requireNoError(t, err)
	verifierPath, err := filepath.Abs(".")
	requireNoError(t, err)
	command := newPythonCommand(t, verifierPath, "--genesis", genesisPath)
	command.Dir, command.Stderr = t.TempDir(), t.Output()

	genesis, err := roster.ParseGenesis(readFile(t, genesisPath))
	requireNoError(t, err)
	members, err := roster.New(genesis)
	requireNoError(t, err)
	type vector struct {
		File  string
		Valid bool
	}
	var vectors []vector
	requireNoError(t, json.Unmarshal(readFile(t, vectorDirectory, "bundles.json"), &vectors))

	vectors = append(vectors, vector{"dates/two-notaries.json", true})

	var outcomes []outcome
	for _, vector := range vectors {
		// The other vectors with a rule have the structure of rule-met, and each bundle takes seconds.
		isRedundant := strings.HasPrefix(vector.File, "bundles/rule-") && vector.File != "bundles/rule-met.json"
		if !vector.Valid || isRedundant {
			continue
		}
		var root any
		requireNoError(t, json.Unmarshal(readFile(t, vectorDirectory, vector.File), &root))
		for description, mutant := range mutateTree(root, mutate) {
			name := strconv.Itoa(len(outcomes))
			requireNoError(t, os.WriteFile(filepath.Join(command.Dir, name), mutant, 0o600))
			command.Args = append(command.Args, name)
			outcomes = append(
				outcomes,
				outcome{description: vector.File + description, goReport: verifyInGo(t, members, mutant)},
			)
		}
	}

	output, err := command.Output()
	if _, isExitError := errors.AsType[*exec.ExitError](err); !isExitError {
		t.Fatalf("the Python verifier returned %v, expected a failure status for the invalid bundles", err)
	}
	lines := slices.Collect(bytes.Lines(output))
	if len(lines) != len(outcomes) {
		t.Fatalf("the Python verifier printed %d lines for %d bundles", len(lines), len(outcomes))
	}
	for index, line := range lines {
		var report map[string]any
		requireNoError(t, json.Unmarshal(line, &report))
		if report["error"] == nil {
			outcomes[index].pythonReport = report
		}
	}
	t.Logf("%d mutants", len(outcomes))
	return outcomes
}

func verifyInGo(t *testing.T, members *roster.Roster, data []byte) (fields map[string]any) {
	parsed, err := bundle.Parse(data)
	if err != nil {
		return nil
	}
	report, err := parsed.Verify(members)
	if err != nil {
		return nil
	}
	encoding, err := json.Marshal(report)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(encoding, &fields))
	return fields
}

func TestPythonVerifierPassesVectors(t *testing.T) {
	if output, err := newPythonCommand(t, "-m", "unittest", "test_vectors").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestBothVerifiersRejectEveryChangedValue(t *testing.T) {
	t.Parallel()
	for _, result := range verifyMutants(t, newValueMutator()) {
		if result.goReport != nil || result.pythonReport != nil {
			t.Errorf(
				"%s: accepted by Go: %t, by Python: %t",
				result.description,
				result.goReport != nil,
				result.pythonReport != nil,
			)
		}
	}
}

func TestVerifiersAgreeOnChangedStructure(t *testing.T) {
	t.Parallel()
	acceptedCount := 0
	for _, result := range verifyMutants(t, mutateStructure) {
		if !reflect.DeepEqual(result.goReport, result.pythonReport) {
			t.Errorf("%s:\nGo:     %v\nPython: %v", result.description, result.goReport, result.pythonReport)
		}
		if result.goReport != nil {
			acceptedCount++
		}
	}
	if acceptedCount == 0 {
		t.Error("every mutant was rejected, so no reports were compared")
	}
}
