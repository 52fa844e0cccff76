package verifier

import (
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// Each block of a released interval is stated to be erased in turn, whatever its status.
func TestVerifiersAgreeOnUnprovedErasures(t *testing.T) {
	t.Parallel()
	genesisPath, path := filepath.Join(vectorDirectory, "genesis.json"), filepath.Join(t.TempDir(), "bundle.json")
	members := testnetwork.Must(roster.New(testnetwork.Must(roster.ParseGenesis(readFile(t, genesisPath)))))
	parsed := testnetwork.Must(bundle.Parse(readFile(t, vectorDirectory, "bundles", "interval.json")))
	outcomes := map[bool]int{}
	for index, entry := range testnetwork.Must(parsed.Verify(members)).Interval.Blocks {
		parsed.UnprovedErasures = []block.ID{entry.ID}
		file := testnetwork.Must(parsed.Encode())
		requireNoError(t, os.WriteFile(path, file, 0o600))
		var pythonReport map[string]any
		if output, err := newPythonCommand(t, ".", "--genesis", genesisPath, path).Output(); err == nil {
			requireNoError(t, json.Unmarshal(output, &pythonReport))
		}
		if goReport := verifyInGo(t, members, file); !reflect.DeepEqual(goReport, pythonReport) {
			t.Errorf("block %s:\nGo:     %v\nPython: %v", entry.ID, goReport, pythonReport)
		}
		isValid := entry.Terms == nil && entry.Payload == nil && entry.Status != bundle.StatusEmpty &&
			entry.Status != bundle.StatusLost
		report, err := parsed.Verify(members)
		if outcomes[isValid]++; (err == nil) != isValid {
			t.Fatalf("block %s with the status %s: error is %v, expected validity %t", entry.ID, entry.Status, err, isValid)
		}
		if isValid && entry.Status != bundle.StatusErased &&
			report.Interval.Blocks[index].Status != bundle.StatusErasedUnproved {
			t.Errorf("block %s has the status %s", entry.ID, report.Interval.Blocks[index].Status)
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("counts by validity are %v, expected some of each", outcomes)
	}
}
