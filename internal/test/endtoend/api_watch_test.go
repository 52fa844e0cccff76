package endtoend

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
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
		// A watch starts at the profile's first endpoint, which is the node that is killed.
		profile, err := client.LoadProfile(observer.Profile)
		requireNoError(t, err)
		profile.Endpoints = slices.Concat(profile.Endpoints[nodeIndex:], profile.Endpoints[:nodeIndex])
		profilePath := filepath.Join(t.TempDir(), "profile.toml")
		requireNoError(t, profile.Save(profilePath))
		watch := exec.CommandContext(newContext(t), executable, "--profile", profilePath, "watch", "--json",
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

func TestReadAtASiblingIncludesTheBlocksOfAWatch(t *testing.T) {
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	creator, observer := organizations[0], organizations[1]
	errDenied := connect.NewError(connect.CodeNotFound, "the complete list omits the block")
	reads := []func(context.Context, lacev1.LaceServiceClient, *lacev1.Block) error{
		func(ctx context.Context, node lacev1.LaceServiceClient, watched *lacev1.Block) error {
			_, err := node.GetBlock(ctx, &lacev1.GetBlockRequest{Id: watched.GetId()})
			return err
		},
		func(ctx context.Context, node lacev1.LaceServiceClient, watched *lacev1.Block) error {
			_, err := node.GetContent(ctx, &lacev1.GetContentRequest{Id: watched.GetId()})
			return err
		},
		func(ctx context.Context, node lacev1.LaceServiceClient, watched *lacev1.Block) error {
			filter := &lacev1.Filter{Creators: []string{creator.Name}, FirstSequence: watched.GetSequence()}
			page, err := node.ListBlocks(ctx, &lacev1.ListBlocksRequest{Filter: filter})
			if err == nil && len(page.GetBlocks()) == 0 {
				return errDenied
			}
			return err
		},
	}
	round := 0
	appendRecord := func() {
		_, err := creator.api.Append(newContext(t), &lacev1.AppendRequest{})
		requireNoError(t, err)
	}
	appendRecord()
	request := &lacev1.WatchBlocksRequest{Filter: &lacev1.Filter{Creators: []string{creator.Name}}}
	for response, err := range observer.api.Watch(newContext(t), request) {
		requireNoError(t, err)
		blocks := response.GetBlocks()
		if len(blocks) == 0 {
			continue
		}
		// The watch yields from the fastest node, so each read goes to all three at once.
		var errs [3]error
		var readers sync.WaitGroup
		for nodeIndex := range errs {
			readers.Go(func() {
				errs[nodeIndex] = reads[round%len(reads)](t.Context(), observer.api.Node(nodeIndex), blocks[len(blocks)-1])
			})
		}
		readers.Wait()
		for nodeIndex, err := range errs {
			if err != nil && connect.CodeOf(err) != connect.CodeUnavailable {
				t.Fatalf("round %d: read %d at node %d: %v", round, round%len(reads), nodeIndex, err)
			}
		}
		// Only a round in which a node has answered counts.
		if slices.Contains(errs[:], nil) {
			round++
		}
		if round == 60 {
			return
		}
		appendRecord()
	}
}
