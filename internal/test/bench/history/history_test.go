package history_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/bench/history"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var network = testnetwork.New(1, 6)

func newOptions(segments ...history.Segment) history.Options {
	organizations := history.ListTestOrganizations(network)
	organizations[0].HasContent = true
	return history.Options{
		Seed: 7, Roster: network.Roster, Organizations: organizations, Segments: segments,
		End: time.Unix(1_800_000_000, 0), SegmentBytes: 64 << 10,
	}
}

func writeHistory(t *testing.T, options history.Options, nodes ...history.Node) (*history.History, vfs.FS) {
	t.Helper()
	fileSystem, generated := simdisk.New(0).FS(), testnetwork.Must(history.New(options))
	if err := generated.Write(t.Context(), fileSystem, nodes); err != nil {
		t.Fatal(err)
	}
	return generated, fileSystem
}

// openChecked opens a generated store and verifies all of it.
func openChecked(t *testing.T, fileSystem vfs.FS, directory string, expectedBlockCount uint64) blockstore.View {
	t.Helper()
	options := blockstore.Options{FS: fileSystem, Directory: directory, NetworkID: network.ID}
	checked := testnetwork.Must(blockstore.Check(t.Context(), options, network.Roster, nil))
	store := testnetwork.Must(blockstore.Open(options))
	t.Cleanup(func() { store.Close() })
	if len(checked.Problems) > 0 || checked.BlockCount != expectedBlockCount {
		t.Fatalf(
			"%s has %d blocks and problems %v, expected %d blocks",
			directory,
			checked.BlockCount,
			checked.Problems,
			expectedBlockCount,
		)
	}
	return store.Durable()
}

func listGroups(t *testing.T, view blockstore.View) (groups []blockstore.Group) {
	t.Helper()
	for scanner := testnetwork.Must(view.Scan(nil)); ; {
		group, err := scanner.Next()
		if errors.Is(err, io.EOF) {
			return groups
		} else if err != nil {
			t.Fatal(err)
		}
		groups = append(groups, group)
	}
}

func TestEachNodeHoldsAValidGraphOfItsSegments(t *testing.T) {
	options := newOptions(
		history.Segment{
			Creators:   []int{0, 1, 2, 3},
			Weights:    []float64{4, 3, 2, 1},
			BlockCount: 1000,
			Span:       10 * time.Second,
		},
		history.Segment{Creators: []int{4}, BlockCount: 700, Span: time.Hour, MissingAt: []int{0}},
		history.Segment{Creators: []int{1, 5}, BlockCount: 5000, Span: time.Minute, HasFullRanges: true},
	)
	generated, fileSystem := writeHistory(t, options,
		history.Node{Organization: 0, GraphDirectory: "a"}, history.Node{Organization: 1, GraphDirectory: "b"},
		history.Node{Organization: 0, GraphDirectory: "c"}, history.Node{Organization: 2, GraphDirectory: "d"})
	expectedHeads := [][]uint64{{400, 300, 200, 100, 0, 0}, {400, 300, 200, 100, 700, 0}, {400, 2800, 200, 100, 700, 2500}}
	if heads := generated.GetSegmentHeads(); !slices.EqualFunc(heads, expectedHeads, slices.Equal) {
		t.Fatalf("heads are %v, expected %v", heads, expectedHeads)
	}
	openChecked(t, fileSystem, "a", 6000)
	openChecked(t, fileSystem, "b", 6700)
	openChecked(t, fileSystem, "d", 6700)
	partial := openChecked(t, fileSystem, "c", 6000)

	// A machine that writes only other nodes generates the same blocks.
	_, other := writeHistory(t, options, history.Node{Organization: 0, GraphDirectory: "e"})
	if !slices.Equal(openChecked(t, other, "e", 6000).Frontier(), partial.Frontier()) {
		t.Error("the same seed gave another history")
	}
	options.Seed++
	_, other = writeHistory(t, options, history.Node{Organization: 0, GraphDirectory: "e"})
	if slices.Equal(openChecked(t, other, "e", 6000).Frontier(), partial.Frontier()) {
		t.Error("another seed gave the same history")
	}
}

func TestRangesFollowThePublishInterval(t *testing.T) {
	options := newOptions(history.Segment{Creators: []int{0, 1, 2, 3}, BlockCount: 12000, Span: 20 * time.Second})
	_, fileSystem := writeHistory(t, options, history.Node{GraphDirectory: "graph"})
	groups := listGroups(t, openChecked(t, fileSystem, "graph", 12000))
	if len(groups) < 780 || len(groups) > 808 {
		t.Errorf("%d ranges, expected about 4 creators x 200 publications", len(groups))
	}
	publishedAt := map[block.MemberID]time.Time{}
	for i, group := range groups {
		signed := group.Ranges[0]
		gap := group.Times[0].List(1)[0].Sub(publishedAt[signed.Creator])
		if gap < history.PublishInterval-time.Microsecond && group.Times[0].List(1)[0].Before(options.End) {
			t.Fatalf("range %d follows its predecessor after %s", i, gap)
		}
		publishedAt[signed.Creator] = group.Times[0].List(1)[0]
		for j, header := range testnetwork.Must(signed.Headers()) {
			if count := len(header.Pointers); (j > 0 && count != 0) || (j == 0 && i >= 8 && count != 2) {
				t.Fatalf("block %d of range %d has %d pointers", j, i, count)
			}
		}
	}
}

func TestBlocksCommitToTheirRecords(t *testing.T) {
	options := newOptions(history.Segment{
		Creators: []int{0, 1}, BlockCount: 2000, Span: time.Minute, ErasedFraction: 0.25,
		DrawPayloadSize: func(random *rand.Rand) int { return 20 + random.IntN(30) },
	})
	generated, fileSystem := writeHistory(
		t,
		options,
		history.Node{
			GraphDirectory: "0/graph",
			OwnDirectory:   "0/own",
		},
		history.Node{GraphDirectory: "1/graph", OwnDirectory: "1/own"},
	)
	view, creator := openChecked(t, fileSystem, "1/graph", 2000), network.Members[0].ID
	ownFiles, erasedCount := readTree(t, fileSystem, "1/own"), 0
	for sequence := uint64(1); sequence <= 1000; sequence++ {
		stored := testnetwork.Must(view.ReadRangeAt(creator, sequence))
		record, isErased := generated.GetRecord(0, sequence)
		if testnetwork.Must(stored.Headers())[sequence-stored.First].Commitment != record.Commitment(creator) {
			t.Fatalf("block %d does not commit to its record", sequence)
		}
		if payload, _ := generated.GetPayload(0, sequence); bytes.Contains(ownFiles, payload) == isErased {
			t.Fatalf("block %d: isErased is %t, and so is the presence of its payload on disk", sequence, isErased)
		}
		if isErased {
			erasedCount++
		}
	}
	if erasedCount < 200 || erasedCount > 300 {
		t.Errorf("%d of 1000 records are erased, expected about 250", erasedCount)
	}
}

func readTree(t *testing.T, fileSystem vfs.FS, path string) (content []byte) {
	t.Helper()
	if !testnetwork.Must(fileSystem.Stat(path)).IsDir() {
		file := testnetwork.Must(fileSystem.Open(path))
		defer file.Close()
		return testnetwork.Must(io.ReadAll(file))
	}
	for _, name := range testnetwork.Must(fileSystem.List(path)) {
		content = append(content, readTree(t, fileSystem, filepath.Join(path, name))...)
	}
	return content
}

func TestInvalidDescriptionsAreRefused(t *testing.T) {
	for expected, segments := range map[string][]history.Segment{
		"must be missing wherever": {
			{Creators: []int{1}, BlockCount: 5, MissingAt: []int{0}}, {Creators: []int{1}, BlockCount: 5},
		},
		"creator 6 is outside":  {{Creators: []int{6}, BlockCount: 5}},
		"1 creators, 2 weights": {{Creators: []int{0}, Weights: []float64{1, 1}}},
		"sum must be positive":  {{Creators: []int{0}, Weights: []float64{0}}},
	} {
		if _, err := history.New(newOptions(segments...)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one containing %q", err, expected)
		}
	}
}

func TestWriteStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := newOptions(history.Segment{Creators: []int{1, 2}, BlockCount: 1 << 40, HasFullRanges: true})
	options.SegmentBytes, options.OnProgress = 0, func(uint64) { cancel() }
	generated := testnetwork.Must(history.New(options))
	err := generated.Write(ctx, simdisk.New(0).FS(), []history.Node{{GraphDirectory: "graph"}})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("error is %v, expected context.Canceled", err)
	}
}
