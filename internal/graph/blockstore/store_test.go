package blockstore

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func TestViewsMatchTheModelAcrossFlushSyncAndReopen(t *testing.T) {
	t.Parallel()
	for seed, segmentBytes := range []int64{1, 700, 3000, 9000, 0} {
		t.Run(fmt.Sprint("SegmentBytes=", segmentBytes), func(t *testing.T) {
			t.Parallel()
			m := newModel(uint64(seed), testtool.SelectCaseCount(120))
			random, fileSystem := rand.New(rand.NewPCG(uint64(seed), 1)), simdisk.New(0).FS()
			store := openStore(t, fileSystem, segmentBytes)
			tail, tailCount, durableCount := must(store.Durable().Scan(nil)), 0, 0
			for count := 0; count < len(m.groups); {
				end := min(count+1+random.IntN(5), len(m.groups))
				requireNoError(t, m.appendGroups(store, count, end))
				count = end
				switch random.IntN(5) {
				case 0:
					requireNoError(t, store.Flush())
				case 1, 2:
					requireNoError(t, flushAndSync(store))
					durableCount = count
				case 3:
					requireNoError(t, store.Close())
					store, durableCount = openStore(t, fileSystem, segmentBytes), count
					tail = must(store.Durable().Scan(m.getFrontier(tailCount)))
				}
				if (store.UnsyncedBytes() == 0) != (durableCount == count) {
					t.Fatalf("UnsyncedBytes is %d with %d of %d groups durable", store.UnsyncedBytes(), durableCount, count)
				}
				m.requireView(t, store.Committed(), count)
				m.requireView(t, store.Durable(), durableCount)
				m.requireScan(t, tail, nil, tailCount, durableCount)
				tailCount = durableCount
			}
		})
	}
}

func TestScansStartAtAnyBlockOfAnyBranch(t *testing.T) {
	t.Parallel()
	m, random, fileSystem := newModel(9, 150), rand.New(rand.NewPCG(9, 1)), simdisk.New(0).FS()
	m.writeStore(t, fileSystem, 2500)
	view := openStore(t, fileSystem, 2500).Durable()
	drawID := func() block.ID {
		hashed := m.groups[random.IntN(len(m.groups))][0]
		index := random.IntN(hashed.Count)
		return block.ID{Creator: hashed.Creator, Sequence: hashed.First + uint64(index), Hash: hashed.Hashes[index]}
	}
	for range 200 {
		held := m.getFrontier(random.IntN(len(m.groups) + 1))
		held = slices.DeleteFunc(held, func(block.ID) bool { return random.IntN(10) == 0 })
		for range random.IntN(4) {
			held = append(held, drawID())
		}
		unknown := block.ID{Creator: network.Members[1].ID, Sequence: random.Uint64N(500) + 1}
		m.requireScan(t, must(view.Scan(block.NewFrontier(append(slices.Clone(held), unknown)))), held, 0, len(m.groups))

		first, second := drawID(), drawID()
		m.requireScan(t, must(view.ScanFrom(first)), nil, m.blocks[first].groupIndex, len(m.groups))
		if actual := must(view.IsChainAncestor(first, second)); actual != m.isAncestor(first, second) {
			t.Fatalf("IsChainAncestor(%s, %s) is %t", first, second, actual)
		}
	}
}

func TestEmptyStoreHoldsOnlyTheStartOfEachChain(t *testing.T) {
	view, creator := openStore(t, simdisk.New(0).FS(), 0).Durable(), network.Members[0].ID
	start := block.ID{Creator: creator, Hash: network.ID}
	if view.Head(creator) != start || !must(view.Contains(start)) || len(view.Frontier()) != 0 {
		t.Errorf("head is %s and frontier %v, expected %s and none", view.Head(creator), view.Frontier(), start)
	}
	_, hashErr := view.HashAt(creator, 1)
	_, readErr := view.ReadRange(start)
	_, credentialErr := view.CredentialAt(start)
	for _, err := range []error{hashErr, readErr, credentialErr} {
		if !errors.Is(err, ErrNotFound) {
			t.Errorf("error is %v, expected ErrNotFound", err)
		}
	}
}

func TestRefusedGroupChangesNothing(t *testing.T) {
	store, chain, other := openStore(
		t,
		simdisk.New(0).FS(),
		0,
	), network.Members[0].NewChain(), network.Members[1].NewChain()
	held, valid := chain.Extend(5), other.Extend(1)
	appendRanges(t, store, held)
	orphan := chain.Fork(3)
	orphan.Extend(1)
	fork := chain.Fork(2).Extend(2)
	chain.Extend(2)
	for name, invalid := range map[string][]*block.HashedRange{
		"gap": {chain.Extend(2)}, "held": {held}, "unknown parent": {orphan.Extend(1)}, "repeated": {fork, fork},
		"no hashes": {{Range: fork.Range}},
	} {
		if err := store.Append(append([]*block.HashedRange{valid}, invalid...), time.Unix(1, 0)); err == nil {
			t.Errorf("%s: Append succeeded", name)
		}
		if frontier := store.Committed().Frontier(); !slices.Equal(frontier, block.Frontier{held.LastID()}) {
			t.Fatalf("%s: frontier is %v", name, frontier)
		}
	}
	appendRanges(t, store, valid, fork)
}

func TestChangedHeadsFollowTheDurableView(t *testing.T) {
	store, first, second := openStore(
		t,
		simdisk.New(0).FS(),
		0,
	), network.Members[0].NewChain(), network.Members[1].NewChain()
	appendRanges(t, store, first.Extend(1), second.Extend(1))
	requireNoError(t, flushAndSync(store))
	_, version := store.Durable().AppendChangedHeads(nil, 0)
	changed := store.Changed()
	appendRanges(t, store, second.Extend(3))
	requireNoError(t, store.Flush())
	if heads, _ := store.Durable().AppendChangedHeads(nil, version); len(heads) != 0 || store.Changed() != changed {
		t.Fatalf("heads %v changed before Sync", heads)
	}
	requireNoError(t, store.Sync())
	<-changed
	if heads, _ := store.Durable().AppendChangedHeads(nil, version); !slices.Equal(heads, block.Frontier{second.Head()}) {
		t.Fatalf("changed heads are %v, expected %s", heads, second.Head())
	}
}

func TestReadersSyncAndScrubRunBesideTheWriter(t *testing.T) {
	m, fileSystem := newModel(3, 400), &observedFS{FS: simdisk.New(0).FS()}
	store := openStore(t, fileSystem, 1500)
	var workers sync.WaitGroup
	runUntilDurable := func(step func() error) {
		workers.Go(func() {
			for expected := m.getFrontier(len(m.groups)); !slices.Equal(store.Durable().ListAllHeads(), expected); {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	runUntilDurable(store.Sync)
	runUntilDurable(store.SyncMetadata)
	runUntilDurable(func() error { return store.Scrub(5000) })
	for _, view := range []View{store.Committed(), store.Durable()} {
		scanner, index := must(view.Scan(nil)), 0
		runUntilDurable(func() error {
			group, err := scanner.Next()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil || len(group.Ranges) != len(m.groups[index]) ||
				group.Times[0].last != getGroupTime(index).UnixNano() {
				return errors.Join(fmt.Errorf("group %d is %v", index, group), err)
			}
			_, err = view.ReadRange(m.groups[index][0].LastID())
			index++
			return err
		})
	}
	for i := range m.groups {
		requireNoError(t, m.appendGroups(store, i, i+1))
		if i%3 == 0 {
			requireNoError(t, store.Flush())
		}
	}
	requireNoError(t, flushAndSync(store))
	workers.Wait()
	m.requireView(t, store.Durable(), len(m.groups))
	if count := fileSystem.openFileCount.Load(); count > maxOpenFiles+2 {
		t.Errorf("%d files are open, expected at most %d", count, maxOpenFiles+2)
	}
	requireNoError(t, store.Close())
	_, err := store.Durable().ReadRangeAt(network.Members[0].ID, 1)
	if !errors.Is(err, ErrClosed) || fileSystem.openFileCount.Load() != 0 {
		t.Errorf("after Close, a read gave %v and %d files are open", err, fileSystem.openFileCount.Load())
	}
}
