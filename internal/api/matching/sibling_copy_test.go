package matching

import (
	"context"
	"io"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/statecopy"
)

func (f *fixture) exportSnapshot() []byte {
	var exported statecopy.Buffer
	f.check(f.ExportSnapshot(&exported))
	return exported.Data
}

// replaceDisk restarts the inbox without its snapshot, and without the background work.
func (f *fixture) replaceDisk(fetch statecopy.Fetcher) {
	options := f.options
	options.Directory, options.FetchState = f.TempDir(), fetch
	f.Close()
	f.Service = Start(options)
	f.stop()
	f.workers.Wait()
}

func TestReplacedNodeContinuesFromASiblingsSnapshot(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	proposer := f.peers[0]
	searched := f.proposeAs(proposer, newTrade("searched by the sibling"))
	for range minCopiedBacklog {
		proposer.AppendHeader(block.Header{})
	}
	f.receiveAll()
	f.expectEntries(map[block.ID]EntryState{searched.Block: Unmatched})
	snapshot := f.exportSnapshot()
	later := f.proposeAs(proposer, newTrade("after the copy"))
	f.receiveAll()
	f.replaceDisk(func(_ context.Context, _ statecopy.Name, destination io.WriterAt) error {
		_, err := destination.WriteAt(snapshot, 0)
		return err
	})
	f.check(f.keyring.requireKeys(t.Context()))
	f.check(f.copyIfBehind(t.Context(), new(statecopy.Schedule)))
	f.expectEntries(map[block.ID]EntryState{searched.Block: Unmatched, later.Block: Unmatched})
	if addedCount := f.getAddedCount(); addedCount != 1 {
		t.Errorf("the node's own search has found %d proposals, expected only the later one", addedCount)
	}
}

func TestCopyIsCheckedAgainstTheNodesBlocksAndKeys(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 2)
	proposal := f.proposeAs(f.peers[0], newTrade("terms"))
	f.receiveAll()
	f.expectEntries(map[block.ID]EntryState{proposal.Block: Unmatched})
	snapshot := f.exportSnapshot()
	encodeChanged := func(change func(*searchState)) []byte {
		state := f.follower.newState(chainHistory{})
		f.check(state.decode(must(stripChecksum(snapshot))))
		change(&state)
		return state.encode()
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	f.replaceDisk(nil)
	for name, err := range map[string]error{
		"damaged":         f.installCopy(t.Context(), snapshot[1:]),
		"another history": f.installCopy(t.Context(), encodeChanged(func(s *searchState) { s.history.clusterTime++ })),
		"missing block":   f.installCopy(canceled, encodeChanged(func(s *searchState) { s.searched[f.peers[0].id]++ })),
	} {
		if err == nil {
			t.Errorf("%s: the copy was installed", name)
		}
	}
	f.check(f.installCopy(t.Context(), encodeChanged(func(s *searchState) { s.table.listAll()[0].tags = [2]block.Tag{} })))
	f.expectEntries(nil)
}
