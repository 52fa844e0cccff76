package endtoend

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// formatUnknownIDs returns count lines with IDs that differ from id in their sequences.
func formatUnknownIDs(id block.ID, count int) string {
	var lines strings.Builder
	for range count {
		id.Sequence++
		lines.WriteString(id.String() + "\n")
	}
	return lines.String()
}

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
	// The other nodes are searched for every group of IDs.
	id := o.appendRecord()
	_, err = o.nodeAPIs[0].GetContent(newContext(t), &lacev1.GetContentRequest{Id: id.String()})
	requireNoError(t, err)
	listPath := writeTemporaryFile(t, "ids", formatUnknownIDs(id, lacev1.MaxAccessLogIDs)+id.String())
	output, _, err := tryLace(t, "access-log", "--from-file", listPath, "--profile", path)
	if err == nil || !strings.Contains(output, id.String()) {
		t.Errorf("access-log prints %q with error %v, expected the read of %s and an error", output, err, id)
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

func TestSearchOfManyIDsPrintsADamagedLineOnce(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	directory := filepath.Join(o.Nodes[0].DataDirectory, datadir.API, "access")
	requireNoError(t, os.MkdirAll(directory, 0o700))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "access-00000001.jsonl"), []byte("corrupt\n"), 0o600))
	startAll(o)
	listPath := writeTemporaryFile(t, "ids", formatUnknownIDs(o.appendRecord(), lacev1.MaxAccessLogIDs+1))
	if output := runLace(
		t,
		"--profile",
		o.Profile,
		"access-log",
		"--from-file",
		listPath,
	); strings.Count(
		output,
		"damaged",
	) != 1 {
		t.Errorf("the search prints %q, expected one damaged line", output)
	}
}

// Only a single search returns the entries of several IDs in the order of the log.
func TestSearchOfManyIDsTakesOneSearchPerGroup(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	first, last := o.appendRecord(), o.appendRecord()
	for _, id := range []block.ID{last, first} {
		_, err := o.nodeAPIs[0].GetContent(newContext(t), &lacev1.GetContentRequest{Id: id.String()})
		requireNoError(t, err)
	}
	list := first.String() + "\n" + formatUnknownIDs(first, lacev1.MaxAccessLogIDs-2) + last.String()
	output := runLace(t, "--profile", o.Profile, "access-log", "--from-file", writeTemporaryFile(t, "ids", list))
	lastOffset, firstOffset := strings.Index(
		output,
		" read "+last.String(),
	), strings.Index(
		output,
		" read "+first.String(),
	)
	if lastOffset < 0 || firstOffset < lastOffset {
		t.Errorf("the search prints %q, expected the read of %s and then that of %s", output, last, first)
	}
}
