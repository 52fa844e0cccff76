package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

func TestWatchPrintsEachBlockOnceAcrossNodeFailuresAndItsOwnRestart(t *testing.T) {
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	creator, observer := organizations[0], organizations[1]
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer output.Close()
	readSequences := func() [][]string {
		data, err := os.ReadFile(output.Name())
		requireNoError(t, err)
		return regexp.MustCompile(`"sequence":"(\d+)"`).FindAllStringSubmatch(string(data), -1)
	}
	appendAndWait := func() {
		records := make([]*lacev1.AppendRequest, 300)
		response, err := creator.api.BatchAppend(newContext(t), &lacev1.BatchAppendRequest{Records: records})
		requireNoError(t, err)
		last, err := block.ParseID(response.GetResults()[len(records)-1].GetReceipt().GetId())
		requireNoError(t, err)
		waitUntil(t, func() error {
			if count := len(readSequences()); count < int(last.Sequence) {
				return fmt.Errorf("watch printed %d of %d blocks", count, last.Sequence)
			}
			return nil
		})
	}
	for nodeIndex := range 2 {
		watch := exec.CommandContext(newContext(t), executable, "--profile", observer.Profile, "watch", "--json",
			"--creator", creator.Name, "--cursor-file", output.Name()+".cursor")
		watch.Stdout, watch.Stderr = output, t.Output()
		requireNoError(t, watch.Start())
		appendAndWait()
		// The watch is on the first node that runs.
		observer.killNodes(nodeIndex)
		appendAndWait()
		requireNoError(t, watch.Process.Signal(os.Interrupt))
		requireNoError(t, watch.Wait())
	}
	for index, match := range readSequences() {
		if match[1] != strconv.Itoa(index+1) {
			t.Fatalf("line %d has sequence %s", index+1, match[1])
		}
	}
}
