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
		FS: f.env.FS, Directory: "local", ArchiveDirectory: "archive", NetworkID: f.consortium.ID, SegmentBytes: 1000,
	}
	f.env.Store = testnetwork.Must(blockstore.Open(options))
	chain := f.consortium.Members[1].NewChain()
	for range 100 {
		f.storeRange(chain.Extend(3))
	}
	for testnetwork.Must(f.env.Store.Archive()) {
	}
	f.requireNoError(errors.Join(f.env.Store.Close(), f.env.FS.RemoveAll(options.ArchiveDirectory)))
	f.env.Store = testnetwork.Must(blockstore.Open(options))

	p := newPointerChecker(f.env)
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
