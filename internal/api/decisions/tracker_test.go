package decisions

import (
	"flag"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/hookfs"
)

func TestNodeIsUnreadyFromItsStartUntilTheRebuildEnds(t *testing.T) {
	n := newWorld(t, 2).startNode()
	for range 5 * maxStepRecords / 2 {
		n.propose(nil)
	}
	n.receive(n.chains...)
	n.stop()
	must(t, os.WriteFile(n.getDatabasePath(), []byte("another format"), 0o600))
	// The tracker stops at each fsync of the file, until the test has looked at it.
	synced, ended := make(chan struct{}), make(chan struct{})
	defer close(ended)
	n.statesFS = hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, _ string) error {
		for i := 0; i < 2 && operation == hookfs.Sync; i++ {
			select {
			case synced <- struct{}{}:
			case <-ended:
			}
		}
		return nil
	})
	n.start()
	for syncCount := 1; syncCount <= 7; syncCount++ { // two at the opening, and at least two for each step
		if <-synced; n.DescribeWait() == "" {
			t.Fatalf("the node is ready at fsync %d of the rebuild", syncCount)
		}
		<-synced
	}
	go func() {
		for {
			select {
			case <-synced:
			case <-ended:
				return
			}
		}
	}()
	n.waitUntil("the node is ready", func() bool { return n.DescribeWait() == "" })
}

func TestNodeIsUnreadyUntilItsIndexCanAnswer(t *testing.T) {
	n := newWorld(t, 2).startNode()
	for range 20 { // three files of the index
		for range 10_000 {
			n.chains[1].AppendHeader(block.Header{Tags: drawDecoyTag()})
		}
		n.receive(n.chains...)
	}
	n.stop()
	must(t, os.RemoveAll(filepath.Join(n.directory, "references")))
	// The first query gives up after 2 s of waiting for the first file.
	var isStarted atomic.Bool
	delay := sync.OnceFunc(func() { time.Sleep(2500 * time.Millisecond) })
	n.indexFS = hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, _ string) error {
		if operation == hookfs.Sync && isStarted.Load() {
			delay()
		}
		return nil
	})
	n.start()
	isStarted.Store(true)
	n.waitUntil("the node is ready", func() bool { return n.DescribeWait() == "" })
	if n.tracker.result.Load().position == nil {
		t.Error("the node is ready before a step has reached the end of the index")
	}
}

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

func TestListIsServedDuringARebuild(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	n := newWorld(t, 2).startNode()
	n.propose(nil)
	n.receive(n.chains...)
	n.stop()
	must(t, os.RemoveAll(n.directory+"/decisions"))
	// The rebuild lasts as long as the test.
	n.statesFS = hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, _ string) error {
		if operation == hookfs.Sync {
			<-t.Context().Done()
		}
		return nil
	})
	n.start()
	n.tracker.catchUpTimeout = maxLag
	if listed := n.list(false); len(listed) != 1 {
		t.Errorf("%d decisions are listed, expected 1", len(listed))
	}
}
