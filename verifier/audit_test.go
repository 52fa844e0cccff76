package verifier

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func TestVerifiersAcceptTheSameAuditTimes(t *testing.T) {
	t.Parallel()
	genesisPath, directory := filepath.Join(vectorDirectory, "genesis.json"), t.TempDir()
	members := testnetwork.Must(roster.New(testnetwork.Must(roster.ParseGenesis(readFile(t, genesisPath)))))
	// This directory is valid with any earlier start of its period.
	requireNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(vectorDirectory, "audits", "start-of-chain"))))
	var manifest map[string]any
	requireNoError(t, json.Unmarshal(readFile(t, directory, bundle.ManifestName), &manifest))
	for from, isValid := range map[string]bool{
		"2001-02-03T04:05:06.123456Z": true, "2001-02-03t04:05:06z": true, "2001-02-03T04:05:06-23:59": true,
		"0001-01-01T00:00:00Z": true, "2001-02-03T04:05:06.123456789Z": false, "2001-02-03T04:05:06,1Z": false,
		"2001-02-03T4:05:06Z": false, "2001-02-03T24:00:00Z": false, "2001-02-03T23:59:60Z": false,
		"2001-02-03T04:05:06+24:00": false, "2001-02-03T04:05:06+00:60": false, "2001-02-30T04:05:06Z": false,
		"0001-01-01T00:00:00+01:00": false, "0000-12-31T23:59:00-01:00": false, "2001-02-03T04:05:06Z\n": false,
	} {
		manifest["from"] = from
		file := testnetwork.Must(json.Marshal(manifest))
		requireNoError(t, os.WriteFile(filepath.Join(directory, bundle.ManifestName), file, 0o600))
		_, goError := bundle.VerifyAudit(os.DirFS(directory), members)
		output, pythonError := newPythonCommand(t, ".", "--genesis", genesisPath, directory).Output()
		if (goError == nil) != isValid || (pythonError == nil) != isValid || !json.Valid(output) {
			t.Errorf(
				"%q: Go returns %v and Python %v with %q, expected validity %t",
				from,
				goError,
				pythonError,
				output,
				isValid,
			)
		}
	}
}
