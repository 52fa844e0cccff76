package endtoend

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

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
	for nodeIndex := range 3 {
		watch := exec.CommandContext(newContext(t), executable, "--profile", observer.Profile, "watch", "--json",
			"--creator", creator.Name, "--cursor-file", output.Name()+".cursor")
		watch.Stdout, watch.Stderr = output, t.Output()
		requireNoError(t, watch.Start())
		appendAndWait()
		observer.killNodes(nodeIndex)
		appendAndWait()
		observer.startNodes(nodeIndex)
		observer.waitUntilReady()
		requireNoError(t, watch.Process.Signal(os.Interrupt))
		requireNoError(t, watch.Wait())
	}
	for index, match := range readSequences() {
		if match[1] != strconv.Itoa(index+1) {
			t.Fatalf("line %d has sequence %s", index+1, match[1])
		}
	}
}

func TestSiblingDeniesNoBlockThatAClientHasRead(t *testing.T) {
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	creator, observer := organizations[0], organizations[1]
	for round := range 90 {
		receipt, err := creator.api.Append(newContext(t), &lacev1.AppendRequest{})
		requireNoError(t, err)
		first, second := observer.api.Node(round%3), observer.api.Node((round+1+round/3%2)%3)
		waitUntil(t, func() error {
			_, err := first.GetBlock(
				newContext(t),
				&lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(time.Second)},
			)
			return err
		})
		waitUntil(t, func() error {
			_, err := second.GetBlock(newContext(t), &lacev1.GetBlockRequest{Id: receipt.GetId()})
			if connect.CodeOf(err) == connect.CodeNotFound {
				t.Fatalf("round %d: a sibling denies the block that the client has just read", round)
			}
			return err
		})
	}
}
