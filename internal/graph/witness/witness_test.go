package witness

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// findFirstSequences computes the expected result block by block, in the order of creation.
func findFirstSequences(graph *testgraph.Graph, target block.ID, eligible []block.MemberID) map[block.MemberID]uint64 {
	isDescendant, first := map[block.ID]bool{target: true}, map[block.MemberID]uint64{}
	for _, header := range graph.Headers {
		if slices.Contains(eligible, header.Creator) &&
			slices.ContainsFunc(testgraph.ListPredecessors(&header), func(id block.ID) bool { return isDescendant[id] }) {
			isDescendant[header.ID()] = true
			if header.Creator != target.Creator && first[header.Creator] == 0 {
				first[header.Creator] = header.Sequence
			}
		}
	}
	return first
}

func TestTrackerMatchesTransitiveClosure(t *testing.T) {
	witnessCount := 0
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		graph := testgraph.Generate(random, 8, 1, 300)
		var eligible []block.MemberID
		for _, member := range graph.Network.Members[1:] {
			eligible = append(eligible, member.ID)
		}
		store := testnetwork.Must(
			blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: graph.Network.ID}),
		)
		trackers := map[block.ID]*Tracker{}
		for _, group := range graph.DrawLog(random, 1+random.IntN(200)) {
			if err := testgraph.Store(store, [][]*block.HashedRange{group}, time.Unix(1, 0)); err != nil {
				t.Fatal(err)
			}
			for _, stored := range group {
				target := block.ID{Creator: stored.Creator, Sequence: stored.First, Hash: stored.Hashes[0]}
				trackers[target] = testnetwork.Must(NewTracker(store.Durable(), target, eligible))
			}
			for _, tracker := range trackers {
				tracker.nextCheckBytes, tracker.isCandidateActive = 0, false // these logs are shorter than checkIntervalBytes
				if err := tracker.Advance(); err != nil {
					t.Fatal(err)
				}
			}
		}
		for target, tracker := range trackers {
			expected := findFirstSequences(graph, target, eligible)
			if tracker.CountWitnesses() != len(expected) {
				t.Fatalf("seed %d: block %s has %d witnesses, expected %d", seed, target, tracker.CountWitnesses(), len(expected))
			}
			for member, expectedSequence := range expected {
				if sequence, _ := tracker.GetFirstSequence(member); sequence != expectedSequence {
					t.Fatalf(
						"seed %d: %s witnesses %s from sequence %d, expected %d",
						seed,
						member,
						target,
						sequence,
						expectedSequence,
					)
				}
			}
			witnessCount += len(expected)
		}
		store.Close()
	}
	if witnessCount == 0 {
		t.Error("no generated block has a witness")
	}
}

func TestTrackerReadsOnlyUpToTheLastPossibleWitness(t *testing.T) {
	network := testnetwork.New(1, 3)
	creator, offline := network.Members[0].NewChain(), network.Members[1].NewChain()
	store := testnetwork.Must(
		blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: network.ID}),
	)
	defer store.Close()
	expose := func(signed *block.HashedRange) block.ID {
		if err := testgraph.Store(store, [][]*block.HashedRange{{signed}}, time.Unix(1, 0)); err != nil {
			t.Fatal(err)
		}
		return signed.LastID()
	}
	target := expose(creator.Extend(1))
	expose(offline.Extend(1))
	for range 100 {
		expose(creator.Extend(1000))
	}
	// Member 2 has no block at all.
	tracker := testnetwork.Must(
		NewTracker(
			store.Durable(),
			target,
			[]block.MemberID{network.Members[0].ID, network.Members[1].ID, network.Members[2].ID},
		),
	)
	if err := tracker.Advance(); err != nil || tracker.scannedBytes > 256<<10 {
		t.Errorf("tracker read %d bytes with error %v, expected at most 256 KiB", tracker.scannedBytes, err)
	}
	offline.AppendHeader(
		block.Header{Empty: true, Pointers: []block.Pointer{{ID: creator.Head(), Kind: block.PointerTip}}},
	)
	expose(offline.Publish())
	if err := tracker.Advance(); err != nil || tracker.CountWitnesses() != 1 {
		t.Errorf("block has %d witnesses with error %v after a member returned, expected 1", tracker.CountWitnesses(), err)
	}
}

func TestTrackerSkipsTheLogInWhichNoMemberCanBecomeAWitness(t *testing.T) {
	for _, rangeCount := range []int{30, 300} {
		network := testnetwork.New(1, 3)
		creator, returning := network.Members[0].NewChain(), network.Members[1].NewChain()
		store := testnetwork.Must(
			blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: network.ID}),
		)
		expose := func(signed *block.HashedRange) block.ID {
			testnetwork.Must(0, testgraph.Store(store, [][]*block.HashedRange{{signed}}, time.Unix(1, 0)))
			return signed.LastID()
		}
		expose(returning.Extend(700))
		target, expected := expose(creator.Extend(1)), map[block.MemberID]uint64{}
		for _, late := range []*testnetwork.Chain{returning, network.Members[2].NewChain()} {
			for range rangeCount {
				expose(creator.Extend(1000))
			}
			expose(late.Extend(5))
			first := expose(late.Extend(1, creator.Head()))
			expected[first.Creator] = first.Sequence
			expose(late.Extend(300))
		}
		eligible := append(slices.Collect(maps.Keys(expected)), target.Creator)
		tracker := testnetwork.Must(NewTracker(store.Durable(), target, eligible))
		if err := tracker.Advance(); err != nil || tracker.scannedBytes > 512<<10 {
			t.Errorf("tracker read %d bytes with error %v, expected at most 512 KiB", tracker.scannedBytes, err)
		}
		for member, expectedSequence := range expected {
			if sequence, _ := tracker.GetFirstSequence(member); sequence != expectedSequence {
				t.Errorf("%s witnesses from sequence %d, expected %d", member, sequence, expectedSequence)
			}
		}
		store.Close()
	}
}

func TestTrackerFindsItsWitnessAfterTheSegmentIsMerged(t *testing.T) {
	network := testnetwork.New(1, 2)
	creator, other := network.Members[0].NewChain(), network.Members[1].NewChain()
	store := testnetwork.Must(blockstore.Open(
		blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: network.ID, SegmentBytes: 64 << 10},
	))
	defer store.Close()
	expose := func(signed *block.HashedRange) {
		testnetwork.Must(0, testgraph.Store(store, [][]*block.HashedRange{{signed}}, time.Unix(1, 0)))
	}
	for range 300 {
		expose(creator.Extend(1))
	}
	target := creator.Head()
	expose(other.Extend(1, target))
	for range 2000 {
		expose(creator.Extend(1))
	}
	view := store.Durable()
	tracker := testnetwork.Must(NewTracker(view, target, []block.MemberID{target.Creator, other.Head().Creator}))
	before := testnetwork.Must(view.LocateGroup(target))
	for testnetwork.Must(store.Compact(network.Roster.Settings(), time.Unix(2, 0))) {
	}
	if testnetwork.Must(view.LocateGroup(other.Head())) >= before {
		t.Fatal("the merge has not moved the witness before the target's earlier position")
	}
	testnetwork.Must(0, tracker.Advance())
	if sequence, _ := tracker.GetFirstSequence(other.Head().Creator); sequence != 1 {
		t.Errorf("the member witnesses from sequence %d, expected 1", sequence)
	}
}
