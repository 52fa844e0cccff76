package endtoend

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func TestShellExamplesOfTheManual(t *testing.T) {
	testtool.FindProgram(t, "curl")
	testtool.FindProgram(t, "jq")
	directory, binaries := t.TempDir(), t.TempDir()
	manifest, err := devnet.Create(directory, devnet.Options{
		Organizations: devnet.ListOrganizations(4),
		Adjust:        func(index int, settings *config.Config) { settings.Notary.Enabled = index == 3 },
	})
	requireNoError(t, err)
	running, err := devnet.Start(newContext(t), executable, manifest)
	requireNoError(t, err)
	defer running.Stop()
	requireNoError(t, os.Symlink(executable, filepath.Join(binaries, "lace")))

	for page, expected := range map[string]string{
		"README.md":         `(?s)"creator_name": "org-0".*CONTENT_STATE_HELD_ELSEWHERE\nhello$`,
		"docs/inbox.md":     `^(\S+  committed  \S+\n){2}$`,
		"docs/notaries.md":  `(?s)existed before .* clock of org-3`,
		"docs/api.md":       `(?s)^verified +decision of org-0.*\(100000 bytes\)`,
		"docs/decisions.md": `(?s)terms +"\{\\"amount.*org-1 +approve.*org-0 +commit.*records erased: 1`,
	} {
		text, err := os.ReadFile(filepath.Join("..", "..", "..", page))
		requireNoError(t, err)
		// The example is the first sh block that starts by defining a function.
		script := regexp.MustCompile("(?s)```sh\n(\\w+\\(\\) .*?)```").FindStringSubmatch(string(text))[1]
		command := exec.CommandContext(
			newContext(t),
			"bash",
			"-euo",
			"pipefail",
			"-c",
			strings.ReplaceAll(script, "/tmp/net", directory),
		)
		command.Dir, command.Env = t.TempDir(), append(os.Environ(), "PATH="+binaries+":"+os.Getenv("PATH"))
		if output, err := command.CombinedOutput(); err != nil || !regexp.MustCompile(expected).Match(output) {
			t.Errorf("example of %s: %v, expected output that matches %s:\n%s", page, err, expected, output)
		}
	}
}
