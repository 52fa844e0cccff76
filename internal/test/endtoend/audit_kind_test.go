package endtoend

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// readOpenedParts returns the letters of the opened parts of each record in the bundles at paths.
func readOpenedParts(t *testing.T, paths ...string) map[string]string {
	opened := map[string]string{}
	for _, path := range paths {
		parsed, err := bundle.Parse(testnetwork.Must(os.ReadFile(path)))
		requireNoError(t, err)
		for _, disclosure := range parsed.Disclosures {
			var letters []byte
			for part, opening := range disclosure.Openings() {
				if opening != nil {
					letters = append(letters, "mtp"[part])
				}
			}
			if len(letters) > len(opened[disclosure.Block.String()]) {
				opened[disclosure.Block.String()] = string(letters)
			}
		}
	}
	return opened
}

func TestAuditOfOneKindOpensNoOther(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	o := organizations[0]
	appendRecord := func(kind string) string {
		record := &lacev1.AppendRequest{Kind: kind, Terms: []byte("terms"), Payload: []byte("payload")}
		return testnetwork.Must(o.api.Append(newContext(t), record)).GetId()
	}
	preceding, precedingNotice := appendRecord("settlement"), appendRecord("fraud")
	from := time.Now()
	first, erased := appendRecord("settlement"), appendRecord("settlement")
	// The cancellation of a fraud notice is mislabelled, and must not bring that notice's terms into the audit.
	notice := testnetwork.Must(o.api.Propose(newContext(t), &lacev1.AppendRequest{Kind: "fraud", Terms: []byte("terms")}))
	runLace(t, "--profile", o.Profile, "erase", erased)
	cancellation := testnetwork.Must(
		o.api.Cancel(newContext(t), notice.GetId(), &lacev1.AppendRequest{Kind: "settlement"}),
	)
	before := time.Now()
	followingNotice := appendRecord("fraud")
	organizations[1].waitForBlock(t, followingNotice)

	export := []string{"--profile", o.Profile, "export", "--kind=settlement", "--parts=terms"}
	period := append(
		export[:len(export):len(export)],
		"--from",
		from.Format(time.RFC3339Nano),
		"--before",
		before.Format(time.RFC3339Nano),
	)
	directory := t.TempDir()
	requireLaceFails(t, `append a record of kind "settlement"`, append(period, "-o", directory+"/refused")...)
	following := appendRecord("settlement")
	runLace(t, append(period, "-o", directory+"/closed")...)
	runLace(t, append(period, "-o", directory+"/labelled", "--other-metadata")...)
	sequence := fmt.Sprint(o.readHeader(cancellation.GetId()).Sequence)
	interval := runLace(t, append(export, "--first", sequence, "--last", sequence, "--other-metadata")...)
	requireNoError(t, os.Mkdir(directory+"/interval", 0o700))
	requireNoError(t, os.WriteFile(directory+"/interval/0.json", []byte(interval), 0o600))

	for name, expected := range map[string]map[string]string{
		"closed": {preceding: "m", first: "mt", erased: "m", cancellation.GetId(): "mt", following: "m"},
		"labelled": {
			precedingNotice: "m", first: "mt", erased: "m", notice.GetId(): "m", cancellation.GetId(): "mt", followingNotice: "m",
		},
		"interval": {cancellation.GetId(): "mt"},
	} {
		paths := testnetwork.Must(filepath.Glob(filepath.Join(directory, name, "0*.json")))
		if opened := readOpenedParts(t, paths...); !maps.Equal(opened, expected) {
			t.Errorf("the %s export opens %v, expected %v", name, opened, expected)
		}
	}

	genesis := filepath.Join(filepath.Dir(o.Profile), "..", devnet.GenesisName)
	for _, c := range []struct {
		name             string
		flags            []string
		expectedExitCode int
	}{
		{"closed", nil, 0},
		{"closed", []string{"--require=terms", "--kind=settlement"}, 3},
		{"labelled", []string{"--require=metadata,terms", "--kind=settlement"}, 0},
		{"labelled", []string{"--require=terms", "--kind=fraud"}, 3},
		{"labelled", []string{"--require=terms"}, 3},
		{"labelled", []string{"--require=payload", "--kind=settlement"}, 3},
		{"labelled", []string{"--kind=settlement"}, 1},
	} {
		stdout, stderr, err := tryLace(
			t,
			append([]string{"verify", filepath.Join(directory, c.name), "--genesis", genesis}, c.flags...)...)
		exitCode := 0
		if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
			exitCode = exit.ExitCode()
		}
		if exitCode != c.expectedExitCode || strings.Contains(stdout, "WITHHELD") != (exitCode == 3) {
			t.Errorf(
				"verify %s %v exits with %d, expected %d:\n%s%s",
				c.name,
				c.flags,
				exitCode,
				c.expectedExitCode,
				stdout,
				stderr,
			)
		}
	}
}
