package sequencer

import (
	"errors"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/seconddirectory"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestReferenceToABlockInAnUnavailableArchiveIsNotUnknown(t *testing.T) {
	f := newFixture(t)
	options := blockstore.Options{
		FS: f.options.FS, Directory: "local", ArchiveDirectory: "archive", NetworkID: f.consortium.ID, SegmentBytes: 1000,
	}
	f.options.Store = testnetwork.Must(blockstore.Open(options))
	chain := f.consortium.Members[1].NewChain()
	for range 100 {
		f.storeRange(chain.Extend(3))
	}
	f.requireNoError(f.options.Store.Close())
	seconddirectory.MoveSealedLogs(f.options.FS, options.Directory, options.ArchiveDirectory)
	f.requireNoError(f.options.FS.RemoveAll(options.ArchiveDirectory))
	f.options.Store = testnetwork.Must(blockstore.Open(options))

	p := f.createComponents().pointers
	var results []error
	f.requireNoError(p.checkReferences([]block.ID{chain.IDAt(2)}, func(errs []error) error {
		results = errs
		return nil
	}))
	f.clock.RunFor(minPointerDelay) // The lookup is a job.
	// The siblings share the archive.
	denial := &clusterwire.PointerAnswer{
		Serial:     f.sent[0].(*clusterwire.PointerQuery).Serial,
		AreDurable: []bool{false},
		AreBarred:  []bool{false},
	}
	f.requireNoError(errors.Join(p.handleAnswer(1, denial), p.handleAnswer(2, denial)))
	f.clock.RunFor(2 * maxPointerWait)
	if len(results) != 1 || !errors.Is(results[0], ErrUnavailable) {
		t.Errorf("results are %v, expected ErrUnavailable", results)
	}
}

func TestReferencesToArchivedBlocksReadTheArchiveOffTheLoop(t *testing.T) {
	f, isOpen, loopStacks := newFixture(t), false, []string(nil)
	options := blockstore.Options{
		Directory: "local", ArchiveDirectory: "archive", NetworkID: f.consortium.ID, SegmentBytes: 1000,
		RunArchiveLookup: func(func()) bool { return false },
		FS: hookfs.Wrap(f.options.FS, func(_ hookfs.Operation, path string) error {
			stack := string(debug.Stack())
			if isOpen && strings.HasPrefix(path, "archive") && !strings.Contains(stack, "(*Loop).Offload") {
				loopStacks = append(loopStacks, stack)
			}
			return nil
		}),
	}
	f.options.Store = testnetwork.Must(blockstore.Open(options))
	chain, ids := f.consortium.Members[1].NewChain(), []block.ID(nil)
	for range 64 {
		stored := chain.Extend(3)
		f.storeRange(stored)
		ids = append(ids, chain.IDAt(stored.First))
	}
	f.requireNoError(f.options.Store.Close())
	seconddirectory.MoveSealedLogs(f.options.FS, options.Directory, options.ArchiveDirectory)
	f.options.Store, isOpen = testnetwork.Must(blockstore.Open(options)), true

	p := f.createComponents().pointers
	var results []error
	f.requireNoError(p.checkReferences(ids, func(errs []error) error {
		results = errs
		return nil
	}))
	f.clock.RunFor(maxPointerWait / 2)
	f.requireNoError(p.handleAnswer(1, &clusterwire.PointerAnswer{
		Serial: f.sent[0].(*clusterwire.PointerQuery).Serial, AreDurable: slices.Repeat([]bool{true}, len(ids)),
		AreBarred: make([]bool, len(ids)),
	}))
	if len(results) != len(ids) || errors.Join(results...) != nil || len(loopStacks) > 0 {
		t.Errorf("the results are %v, expected %d without an error; on the loop ran: %v", results, len(ids), loopStacks)
	}
}
