package endtoend

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/node/core"
)

// describeFiles returns the mode, the time and the content of everything in directory, by path.
func describeFiles(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	requireNoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		content, _ := os.ReadFile(path) // empty for a directory
		descriptions[path] = fmt.Sprint(info.Mode(), info.ModTime(), string(content))
		return nil
	}))
	return descriptions
}

func TestCheckWritesNothingAndReportsAZeroedLog(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	id := strings.TrimSpace(runLace(t, "--profile", o.Profile, "append", writeTemporaryFile(t, "payload", "secret")))
	for _, expectedCount := range []int{1, 0} {
		erased := runLaceJSON[struct {
			Count      int `json:"erased"`
			OtherCount int `json:"without_content"`
		}](t, "--profile", o.Profile, "erase", id, id, strings.ToUpper(id), strings.Replace(id, ":", ":0", 1))
		if erased.Count != expectedCount || erased.OtherCount != 1-expectedCount {
			t.Errorf("erase counts %+v, expected %d of 1 record as erased", erased, expectedCount)
		}
	}
	if _, stderr, err := tryLace(t, "--profile", o.Profile, "erase", id); err != nil ||
		!strings.Contains(stderr, "it was erased earlier") {
		t.Errorf("a repeated erasure prints %q with error %v, expected a note about the earlier one", stderr, err)
	}
	o.waitForBlock(t, id)
	leaderIndex := o.findLeader()
	node := o.Nodes[leaderIndex]
	_, err := o.nodeAPIs[leaderIndex].GetContent(newContext(t), &lacev1.GetContentRequest{Id: id}) // for its access log
	requireNoError(t, err)
	waitUntil(t, func() error { // An index has no checkpoint until it covers a block.
		request := &lacev1.ListBlocksRequest{Filter: &lacev1.Filter{References: id}}
		_, err := o.api.Node(leaderIndex).ListBlocks(newContext(t), request)
		return err
	})
	waitUntil(t, func() error {
		if data, err := os.ReadFile(filepath.Join(node.DataDirectory, "own", "log")); bytes.Contains(data, []byte("secret")) {
			return errors.Join(err, errors.New("the erased payload is not overwritten"))
		}
		return nil
	})
	for _, process := range o.processes {
		process.Stop()
	}
	expectNoWrite := func(t *testing.T, check func()) {
		before := describeFiles(t, node.DataDirectory)
		check()
		if !maps.Equal(describeFiles(t, node.DataDirectory), before) {
			t.Error("check has changed the data directory")
		}
	}
	expectNoWrite(t, func() {
		if report := runLaceJSON[core.CheckReport](t, "check", "--config", node.Config); report.ErasedCount != 1 {
			t.Errorf("report is %+v, expected one erasure", report)
		}
	})
	for _, name := range []string{
		"graph/00000001.log", "own/log",
		"api/access/access-00000001.jsonl", "api/references/checkpoint", "api/decisions/states.db",
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(node.DataDirectory, name)
			original, err := os.ReadFile(path)
			requireNoError(t, err)
			t.Cleanup(func() { requireNoError(t, os.WriteFile(path, original, 0o600)) })
			requireNoError(t, os.WriteFile(path, make([]byte, len(original)), 0o600))
			expectNoWrite(t, func() { requireLaceFails(t, "problem", "check", "--config", node.Config) })
		})
	}
}

func TestCheckComparesTheOwnChainWithTheGraph(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	node := o.Nodes[0]
	ownDirectory := filepath.Join(node.DataDirectory, "own")
	saveOwnDirectory := func() string {
		o.stopAll()
		saved := filepath.Join(t.TempDir(), "own")
		requireNoError(t, os.CopyFS(saved, os.DirFS(ownDirectory)))
		return saved
	}
	startAll(o)
	empty := saveOwnDirectory()
	startAll(o)
	o.waitForBlock(t, o.appendRecord().String())
	otherHistory := saveOwnDirectory()
	for _, each := range o.Nodes {
		requireNoError(t, os.RemoveAll(each.DataDirectory))
		runLace(t, "bootstrap", "--config", each.Config)
	}
	startAll(o)
	o.waitForBlock(t, o.appendRecord().String())
	o.stopAll()
	runLace(t, "check", "--config", node.Config)
	for source, expected := range map[string]string{
		t.TempDir(): "log is missing", empty: "lacks the graph's own blocks 1 to 1", otherHistory: "has another block",
	} {
		requireNoError(t, errors.Join(os.RemoveAll(ownDirectory), os.CopyFS(ownDirectory, os.DirFS(source))))
		if output, _, err := tryLace(t, "check", "--config", node.Config); err == nil || !strings.Contains(output, expected) {
			t.Errorf("check prints %q with error %v, expected the problem %q", output, err, expected)
		}
	}
}

func TestCheckFindsCorruptGenerationsAndDeletedDocuments(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	node := organizations[0].Nodes[0]
	generationsPath := filepath.Join(node.DataDirectory, "peer-generations")
	waitUntil(t, func() error {
		_, err := os.Stat(generationsPath)
		return err
	})
	organizations[0].stopAll()
	runLace(t, "check", "--config", node.Config)
	requireNoError(t, os.WriteFile(generationsPath, []byte("damaged"), 0o600))
	requireNoError(t, os.Remove(filepath.Join(node.DataDirectory, "membership", "documents")))
	output, _, err := tryLace(t, "check", "--config", node.Config)
	if err == nil || !strings.Contains(output, "peer-generations") || !strings.Contains(output, "documents") {
		t.Errorf("check prints %q with error %v, expected a problem for each file", output, err)
	}
	// A start repairs both, also in a network without documents.
	requireNoError(t, os.WriteFile(filepath.Join(node.DataDirectory, "membership", "documents"), nil, 0o600))
	startAll(organizations[0])
	waitUntil(t, func() error { return transport.CheckGenerations(vfs.Default, generationsPath) })
	organizations[0].stopAll()
	runLace(t, "check", "--config", node.Config)
}
