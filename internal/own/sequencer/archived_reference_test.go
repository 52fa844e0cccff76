package sequencer

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/own/clusterwire"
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
	for testnetwork.Must(f.options.Store.Archive()) {
	}
	f.requireNoError(errors.Join(f.options.Store.Close(), f.options.FS.RemoveAll(options.ArchiveDirectory)))
	f.options.Store = testnetwork.Must(blockstore.Open(options))

	p := f.createComponents().pointers
	var results []error
	f.requireNoError(p.checkReferences([]block.ID{chain.IDAt(2)}, func(errs []error) error {
		results = errs
		return nil
	}))
	// The siblings share the archive.
	denial := &clusterwire.PointerAnswer{Serial: f.sent[0].(*clusterwire.PointerQuery).Serial, AreDurable: []bool{false}}
	f.requireNoError(errors.Join(p.handleAnswer(1, denial), p.handleAnswer(2, denial)))
	f.clock.RunFor(2 * maxPointerWait)
	if len(results) != 1 || !errors.Is(results[0], ErrUnavailable) {
		t.Errorf("results are %v, expected ErrUnavailable", results)
	}
}
