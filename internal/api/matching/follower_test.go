package matching

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/inbox"
)

func TestOnlyAProposalUnderARecentKeyOfItsCreatorIsAnEntry(t *testing.T) {
	f := startFixture(t, 3)
	proposer, copier := f.peers[0], f.peers[1]
	header, _ := newProposal(f.derivePair(proposer), proposer.id, newTrade("terms"))
	copier.AppendHeader(block.Header{Tags: inbox.NewKeyTags(proposer.key.PublicKey())})
	copier.AppendHeader(header)
	proposer.AppendHeader(block.Header{Empty: true, Tags: header.Tags})
	proposer.AppendHeader(block.Header{Tags: append(header.Tags, block.Tag{})})
	proposer.publishKey()
	overtaken := proposer.AppendHeader(header)
	proposer.publishKey()
	proposer.AppendHeader(header)
	f.receiveAll()
	f.expectEntries(map[block.ID]EntryState{overtaken.ID(): Unmatched})

	// A key of low order has a secret that everyone knows.
	copier.AppendHeader(block.Header{Tags: []block.Tag{inbox.KeyMarker, {}}})
	f.receiveAll()
	if step := f.submit(copier, newTrade("terms")); step.State != TradeUnaddressable {
		t.Errorf("the step is %+v, expected no proposal to an invalid key", step)
	}
}

func TestProposalThatOvertakesASiblingsKeyIsFound(t *testing.T) {
	f := startFixture(t, 2)
	early := f.proposeAs(f.peers[0], newTrade("terms")).Block
	f.receiveAll()
	f.expectEntries(map[block.ID]EntryState{early: Unmatched})

	// The node passes the proposal while it cannot read the key, whose block has not arrived either.
	f.check(f.keyring.updateLock.Acquire(t.Context(), 1))
	firstKey := f.keyring.getKeys()
	f.check(f.keyring.appendKey(t.Context(), firstKey))
	late := f.proposeAs(f.peers[0], newTrade("terms")).Block
	f.check(f.store.Append([]*block.HashedRange{f.peers[0].SignRange(late.Sequence, late.Sequence)}, time.Now()))
	f.check(f.store.Flush())
	f.check(f.store.Sync())
	f.expectEntries(map[block.ID]EntryState{early: Unmatched})
	f.keyring.updateLock.Release(1)
	f.receiveAll()
	f.expectEntries(map[block.ID]EntryState{early: Unmatched, late: Unmatched})

	f.check(f.own.EraseRecords(t.Context(), listRecords(firstKey.live)))
	must(f.keyring.refresh(t.Context()))
	f.expectEntries(map[block.ID]EntryState{late: Unmatched})
}

func TestKeyFloodLosesOnlyTheFloodersProposals(t *testing.T) {
	const keyCount = 8 * maxDerivationBurst
	f := startFixture(t, 3)
	flooder, honest := f.peers[0], f.peers[1]
	for range keyCount {
		flooder.publishKey()
		flooder.AppendHeader(block.Header{Tags: []block.Tag{{1}, {2}}})
	}
	expected := f.proposeAs(honest, newTrade("terms")).Block
	f.receiveAll()
	f.expectEntries(map[block.ID]EntryState{expected: Unmatched})
	f.mutex.Lock()
	defer f.mutex.Unlock()
	member := f.follower.directory.members[flooder.id]
	if last := member.keys[len(member.keys)-maxPublishedKeys/2:]; len(member.keys) != maxPublishedKeys ||
		!slices.ContainsFunc(last, func(key publishedKey) bool { return key.incoming == nil }) {
		t.Errorf("the node keeps %d keys of the flooder, or has derived all of the last", len(member.keys))
	}
}

func TestRestartContinuesFromTheSnapshot(t *testing.T) {
	f := startFixture(t, 2)
	expected := map[block.ID]EntryState{f.proposeAs(f.peers[0], newTrade("terms")).Block: Unmatched}
	f.receiveAll()
	f.expectEntries(expected)
	f.Close()
	f.Service = Start(f.options)
	expected[f.proposeAs(f.peers[0], newTrade("terms")).Block] = Unmatched
	f.receiveAll()
	f.expectEntries(expected)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if count := f.follower.addedCount; count != 1 {
		t.Errorf("the search has added %d entries since the start, expected only the new one", count)
	}
}

func TestErasureOfAKeySkipsItsUnsearchedBlocks(t *testing.T) {
	f := startFixture(t, 2)
	f.expectEntries(nil)
	f.Close()
	for range 10 {
		f.proposeAs(f.peers[0], newTrade("terms"))
	}
	f.peers[0].publishKey()
	f.receiveAll()
	erased := f.keyring.getKeys()
	f.check(f.keyring.appendKey(t.Context(), erased))
	f.check(f.own.EraseRecords(t.Context(), listRecords(erased.live)))
	expected := f.proposeAs(f.peers[0], newTrade("terms")).Block
	f.receiveAll()

	restarted := follower{options: &f.options}
	if _, err := restarted.step(must(f.keyring.refresh(t.Context()))); !errors.Is(err, errNoSeed) {
		t.Errorf("the first step returns %v, expected a search from the floor of the new key", err)
	}
	f.Service = Start(f.options)
	f.expectEntries(map[block.ID]EntryState{expected: Unmatched})
}

func TestSweepRemovesEntriesThatNoCallLists(t *testing.T) {
	const tradeCount = 4 * sweptPerSecond
	f := startFixture(t, 2)
	var trades []*inbox.Trade
	for range tradeCount {
		trades = append(trades, newTrade("terms"))
		f.proposeAs(f.peers[0], trades[len(trades)-1])
	}
	f.receiveAll()
	for _, trade := range trades[1:] {
		f.submit(f.peers[0], trade)
	}
	f.check(f.sweep(t.Context(), new(sweeper)))
	if entries := f.listAfter(nil, Position{}.getPassed, tradeCount); len(entries) != 1 {
		t.Errorf("the table has %d entries, expected the one that is open", len(entries))
	}
}
