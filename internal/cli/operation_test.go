package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/auth"
)

func runCommandLine(t *testing.T, arguments ...string) (stdout, stderr string, exitCode int) {
	var output, diagnostics bytes.Buffer
	exitCode = Run(t.Context(), arguments, strings.NewReader(""), &output, &diagnostics)
	return output.String(), diagnostics.String(), exitCode
}

func TestManualListsEveryCommand(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range newRootCommand(&environment{}).Commands() {
		for _, listed := range append([]*cobra.Command{command}, command.Commands()...) {
			if !bytes.Contains(manual, []byte("`"+listed.CommandPath())) {
				t.Errorf("docs/cli.md lacks %q", listed.CommandPath())
			}
		}
	}
}

func TestMistakesExitWithAJSONErrorThatNamesTheCause(t *testing.T) {
	t.Setenv(profileVariable, "")
	directory := t.TempDir()
	for commandLine, expected := range map[string]string{
		"nodes":                       `unknown command "nodes"`,
		"token delete":                `unknown command "delete"`,
		"node":                        `"config" not set`,
		"node --config missing.toml":  "missing.toml",
		"status":                      "no client profile",
		"status --wait soon":          `invalid argument "soon"`,
		"verdicts id --wait-for=":     "--wait-for is empty",
		"append - --idempotency-key=": "--idempotency-key is empty",
		"api-certificate host --days 0 --authority " + directory + "/ca --output " + directory + "/api": "--days is 0",
		"api-certificate https://host:7401 --authority " + directory + "/ca --output " +
			directory + "/api": "neither an IP address nor a DNS name",
		"devnet --organizations 0":                                         "--organizations is 0",
		"devnet --first-port 65530 --directory " + directory:               "do not fit",
		"token create name --rights write --file " + directory + "/t.toml": `right "write"`,
	} {
		stdout, stderr, exitCode := runCommandLine(t, strings.Fields("--json "+commandLine)...)
		var report struct{ Error string }
		err := json.Unmarshal([]byte(stderr), &report)
		if err != nil || exitCode != 1 || stdout != "" || !strings.Contains(report.Error, expected) {
			t.Errorf(
				"lace %s: exit code %d, output %q, diagnostics %q; expected an error with %q",
				commandLine,
				exitCode,
				stdout,
				stderr,
				expected,
			)
		}
	}
}

func TestKeyIsNotGeneratedBesideAnotherPublicKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "root.key")
	if err := os.WriteFile(path+".pub", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	_, stderr, exitCode := runCommandLine(t, "key", "generate", path)
	if _, err := os.Stat(path); exitCode != 1 || err == nil {
		t.Errorf("exit code %d, diagnostics %q, private key created: %t; expected a refusal", exitCode, stderr, err == nil)
	}
}

func TestConcurrentTokenCommandsAllTakeEffect(t *testing.T) {
	const count = 16
	directory := t.TempDir()
	path := filepath.Join(directory, "tokens.toml")
	var commands sync.WaitGroup
	for index := range count {
		runCommandLine(t, "token", "create", fmt.Sprint("old-", index), "--rights", "all", "--file", path)
	}
	for index := range count {
		commands.Go(func() { runCommandLine(t, "token", "revoke", fmt.Sprint("old-", index), "--file", path) })
		commands.Go(func() { runCommandLine(t, "token", "create", "new", "--rights", "all", "--file", path) })
	}
	commands.Wait()
	listing, _, _ := runCommandLine(t, "token", "list", "--file", path)
	if entries, _ := os.ReadDir(
		directory,
	); strings.Count(listing, "new") != count || strings.Contains(listing, "old") ||
		len(entries) != 1 {
		t.Errorf("the files are %v, expected one with %d new tokens:\n%s", entries, count, listing)
	}
}

func TestCursorFileMustBeRegular(t *testing.T) {
	if _, err := (&feedFlags{cursorPath: os.DevNull}).loadCursor(); err == nil {
		t.Errorf("%s is accepted as a cursor file", os.DevNull)
	}
}

func TestTokensOfOneNameAreRevokedByID(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	var created [2]struct{ ID, Secret string }
	for i := range created {
		stdout, stderr, _ := runCommandLine(
			t,
			"token",
			"create",
			"ledger",
			"--rights",
			"Append,read-headers",
			"--days",
			"30",
			"--file",
			path,
			"--json",
		)
		if err := json.Unmarshal([]byte(stdout), &created[i]); err != nil {
			t.Fatal(err, stderr)
		}
	}
	stdout, _, _ := runCommandLine(t, "token", "list", "--file", path)
	if !strings.Contains(stdout, created[1].ID) || strings.Contains(stdout, created[1].Secret) {
		t.Errorf("list is %q, expected IDs and no secret", stdout)
	}
	_, stderr, _ := runCommandLine(t, "token", "revoke", "ledger", "--file", path)
	if !strings.Contains(stderr, "2 tokens") {
		t.Errorf("revoking an ambiguous name printed %q", stderr)
	}
	runCommandLine(t, "token", "revoke", created[0].ID, "--file", path)
	tokens, err := auth.LoadFile(path)
	if err != nil || len(tokens) != 1 {
		t.Fatalf("tokens are %v, %v; expected one", tokens, err)
	}
	if token := tokens[0]; token.SHA256 != auth.DescribeToken(created[1].Secret, "").SHA256 ||
		!token.Has(auth.ReadHeaders) || token.Has(auth.Erase) || token.Expires.IsZero() {
		t.Errorf("remaining token is %+v", token)
	}
}

func TestStatusShowsCatchUpProgressAndTimeLeft(t *testing.T) {
	status := &clusterStatus{Nodes: []nodeStatus{{Status: &protoJSON[*lacev1.GetStatusResponse]{&lacev1.GetStatusResponse{
		Ready:      true,
		BlockCount: 1_000_000,
		CatchUp:    &lacev1.CatchUpStatus{Active: true, RemainingBlocks: 3_000_000, BlocksPerSecond: 40_100},
	}}}}}
	status.Nodes[0].Status.message.CatchUp.TailedNodeIndex = new(uint32(0))
	const expected = "node 0: ready; catching up: 25% held, 3000000 blocks left, about 1m15s at 40100 blocks/s; " +
		"short of CPU time, tailing node 0"
	if err := status.checkReadiness(); err == nil || err.Error() != expected {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestStatusWaitsUntilANewSigningKeyIsPublished(t *testing.T) {
	for exposedSequence, isPending := range map[uint64]bool{9: true, 10: false} {
		status := &clusterStatus{Nodes: []nodeStatus{{Status: &protoJSON[*lacev1.GetStatusResponse]{&lacev1.GetStatusResponse{
			Ready:   true,
			Cluster: &lacev1.ClusterStatus{SigningKeySequence: 10, CommittedSequence: 12, ExposedSequence: exposedSequence},
		}}}}}
		if err := status.checkReadiness(); (err != nil) != isPending {
			t.Errorf("with block %d exposed, the error is %v", exposedSequence, err)
		}
	}
}
