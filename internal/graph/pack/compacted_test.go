package pack_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// Every block is published alone, and points to the blocks before it.
func TestCatchUpFromCompactedSegmentsDerivesTheirPointers(t *testing.T) {
	const blockCount = 1500
	sender := newNode(t)
	var chains []*testnetwork.Chain
	for _, member := range network.Members {
		chains = append(chains, member.NewChain())
		sender.appendGroup(chains[len(chains)-1].Extend(1))
	}
	for i := range blockCount {
		tips := block.NewFrontier([]block.ID{chains[(i+2)%4].Head(), chains[(i+3)%4].Head()})
		added := chains[i%4].Extend(1, tips...)
		err := errors.Join(sender.Append([]*block.HashedRange{added}, time.Unix(int64(i), 0)), sender.Flush(), sender.Sync())
		if err != nil {
			t.Fatal(err)
		}
	}
	settings := network.Roster.Settings()
	originalBytes := len(slices.Concat(sender.buildPacks(nil, settings, 1<<20)...))
	for hasMore := true; hasMore; {
		hasMore = must(sender.Compact(settings, time.Now()))
	}
	if stored := must(sender.Durable().ReadRangeAt(chains[0].Head().Creator, 5)); stored.Count == 1 {
		t.Fatal("no range was merged")
	}
	for hop := range 2 {
		packs, receiver := sender.buildPacks(nil, settings, 1<<20), newNode(t)
		if size := len(slices.Concat(packs...)); size > originalBytes*11/10 {
			t.Errorf("hop %d takes %d bytes, expected about the %d of the original ranges", hop, size, originalBytes)
		}
		if err := receiver.receiveAhead(packs...); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(receiver.Durable().Frontier(), sender.Durable().Frontier()) {
			t.Fatal("the frontiers differ after the catch-up")
		}
		receiver.requireValid()
		sender = receiver
	}
}
