package endtoend

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

func TestCommandsForAllNodesFailIfTheProfileMissesOne(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	profile, err := client.LoadProfile(o.Profile)
	requireNoError(t, err)
	profile.Endpoints[2] = profile.Endpoints[1]
	path := filepath.Join(t.TempDir(), "profile.toml")
	requireNoError(t, profile.Save(path))
	for _, arguments := range [][]string{{"reload"}, {"status", "--wait", "1ms"}, {"access-log"}} {
		requireLaceFails(t, "node 2", append(arguments, "--profile", path)...)
	}
	requireLaceFails(t, "the call for node 2 reached node 1",
		"override", "siblings", "--node", "2", "--accept-risk", "--profile", path)
}

func TestWatchCommandOutlivesAnOutageOfAllNodes(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	watch := exec.CommandContext(newContext(t), executable, "watch", "--profile", o.Profile)
	output, err := watch.StdoutPipe()
	requireNoError(t, err)
	watch.Stderr = watch.Stdout
	requireNoError(t, watch.Start())
	t.Cleanup(func() { _ = watch.Wait() }) // the end of the test has killed it
	lines := bufio.NewScanner(output)
	waitForLine := func(expected string) {
		for !strings.Contains(lines.Text(), expected) {
			if !lines.Scan() {
				t.Fatalf("the watch ended before a line with %q", expected)
			}
		}
	}
	appendAndWatch := func() {
		receipt, err := o.api.Append(newContext(t), &lacev1.AppendRequest{})
		requireNoError(t, err)
		waitForLine(receipt.GetId())
	}
	appendAndWatch()
	o.killNodes(0, 1, 2)
	waitForLine("the watch is interrupted")
	startAll(o)
	appendAndWatch()
}
