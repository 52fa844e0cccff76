package blockstore

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

const firstArchivedLogPath = "archive/00000001.log"

// createArchivedStore returns a closed store whose first segment is archived and not merged. Its blocks are the same in
// every call, and have the stored time storedAt.
func createArchivedStore(t *testing.T, storedAt time.Time) Options {
	options := newOptions(simdisk.New(0).FS(), 64<<10)
	options.ArchiveDirectory = "archive"
	store, chain := must(Open(options)), network.Members[0].NewChain()
	for range 1 + 3*recentSegmentCount {
		for range 50 {
			requireNoError(t, store.Append([]*block.HashedRange{chain.Extend(1)}, storedAt))
		}
		requireNoError(t, errors.Join(store.AppendAndSeal([]*block.HashedRange{chain.Extend(1)}, storedAt), store.Sync()))
	}
	archiveAll(store)
	requireNoError(t, store.Close())
	return options
}

// mergeArchivedStore merges the segments of a closed store, and returns its first archived log before and after that.
func mergeArchivedStore(t *testing.T, options Options) (unmerged, merged []byte) {
	unmerged = must(durable.ReadFile(options.FS, firstArchivedLogPath))
	store := must(Open(options))
	compactAll(t, store)
	archiveAll(store)
	requireNoError(t, store.Close())
	merged = must(durable.ReadFile(options.FS, firstArchivedLogPath))
	if len(merged) >= len(unmerged) {
		t.Fatalf("the archived log has %d bytes, expected fewer than %d after a merge", len(merged), len(unmerged))
	}
	return unmerged, merged
}

// requireNoProblems ends the test after a failed control, so that its wrapper cannot match the expected failure.
func requireNoProblems(t *testing.T, options Options) {
	t.Helper()
	if requireIntactFiles(t, options); t.Failed() {
		t.FailNow()
	}
}

// The archived log is replaced before each of Check's opens and reads of it in turn.
func TestCheckAcceptsASnapshotWhoseArchivedSegmentIsMergedDuringTheCheck(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	storedAt := time.Unix(1_700_000_000, 0)
	snapshot := createArchivedStore(t, storedAt)
	unmerged, merged := mergeArchivedStore(t, createArchivedStore(t, storedAt))
	for _, content := range [][]byte{unmerged, merged} { // The controls have no replacement during the check.
		requireNoError(t, durable.ReplaceFile(snapshot.FS, firstArchivedLogPath, content))
		requireNoProblems(t, snapshot)
	}
	for readIndex := int64(1); ; readIndex++ {
		requireNoError(t, durable.ReplaceFile(snapshot.FS, firstArchivedLogPath, unmerged))
		var readCount atomic.Int64
		hooked := snapshot
		hooked.FS = hookfs.Wrap(snapshot.FS, func(operation hookfs.Operation, path string) error {
			if operation == hookfs.Read && path == firstArchivedLogPath && readCount.Add(1) == readIndex {
				return durable.ReplaceFile(snapshot.FS, path, merged)
			}
			return nil
		})
		report := must(Check(t.Context(), hooked, network.Roster, nil))
		if len(report.Problems) > 0 {
			t.Fatalf("Check rejects an intact snapshot after a replacement at read %d: %s", readIndex, report.Problems[0])
		}
		if readCount.Load() < readIndex {
			return
		}
	}
}

func TestCheckReportsASiblingsMergedLogInTheArchive(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	storedAt := time.Unix(1_700_000_000, 0)
	own := createArchivedStore(t, storedAt)
	mergeArchivedStore(t, own)
	requireNoProblems(t, own)
	siblingUnmerged, siblingMerged := mergeArchivedStore(t, createArchivedStore(t, storedAt.Add(time.Second)))
	countProblems := func(content []byte) int {
		requireNoError(t, durable.ReplaceFile(own.FS, firstArchivedLogPath, content))
		return len(must(Check(t.Context(), own, network.Roster, nil)).Problems)
	}
	if countProblems(siblingUnmerged) == 0 {
		t.Fatal("control: Check reports no problem for a sibling's unmerged log")
	}
	if countProblems(siblingMerged) == 0 {
		t.Error("Check accepts a sibling's merged log, which does not match the merged local index")
	}
}
