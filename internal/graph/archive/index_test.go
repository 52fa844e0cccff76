package archive_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// taggedArchive has blocksPerSegment blocks of one creator per segment. Each has the tag of its sequence, and every
// hundredth also that of 0.
type taggedArchive struct {
	*testgraph.Archive
	handle           *archive.Archive
	chain            *testnetwork.Chain
	blocksPerSegment uint64
}

func newTaggedArchive(blocksPerSegment uint64) *taggedArchive {
	a := testgraph.NewArchive(network.Roster)
	return &taggedArchive{a, a.Open(), network.Members[0].NewChain(), blocksPerSegment}
}

func getTag(number uint64) block.Tag {
	return block.Tag{0, 0, byte(number >> 16), byte(number >> 8), byte(number)}
}

func (a *taggedArchive) addSegments(count int) {
	for range count {
		var ranges []*block.HashedRange
		for index := range a.blocksPerSegment {
			header := block.Header{Tags: []block.Tag{getTag(a.chain.Head().Sequence + 1)}}
			if a.chain.Head().Sequence%100 == 99 {
				header.Tags = append(header.Tags, getTag(0))
			}
			if a.chain.AppendHeader(header); index%250 == 249 || index+1 == a.blocksPerSegment {
				ranges = append(ranges, a.chain.Publish())
			}
		}
		upload := archive.Upload{Serial: a.Checkpoint.SegmentCount + 1, ID: a.NewUploadID()}
		segment := must(must(startSegment(a.handle.NewReader(a.Checkpoint), upload, ranges...)).Finish())
		if upload.Serial%10 == 0 {
			a.Commit(segment)
		}
		a.Checkpoint = must(segment.Checkpoint, segment.Store())
	}
}

// find returns the sequences with the tag of number in the segments from firstSerial to lastSerial.
func (a *taggedArchive) find(
	t *testing.T,
	reader archive.Reader,
	number uint64,
	firstSerial, lastSerial uint32,
) (found []uint64) {
	keys := []archive.Key{archive.GetTagKey(network.Members[0].ID, new(getTag(number)))}
	for from, hasMore := archive.GetPosition(firstSerial, 0), true; hasMore; hasMore = from != 0 {
		matches, next, err := reader.FindKeys(t.Context(), keys, from, lastSerial)
		if from = next; err != nil {
			t.Fatal(err)
		}
		for _, match := range matches {
			found = append(found, match.Sequence)
		}
	}
	return found
}

func (a *taggedArchive) expectAllFound(t *testing.T, step uint64) {
	t.Helper()
	reader, lastSerial := a.Open().NewReader(a.Checkpoint), a.Checkpoint.SegmentCount
	var repeated []uint64
	for sequence := uint64(100); sequence <= a.chain.Head().Sequence; sequence += 100 {
		repeated = append(repeated, sequence)
	}
	if found := a.find(t, reader, 0, 0, lastSerial); !slices.Equal(found, repeated) {
		t.Fatalf("the repeated tag is in blocks %v, expected %v", found, repeated)
	}
	for sequence := uint64(1); sequence <= a.chain.Head().Sequence; sequence += step {
		serial := uint32((sequence-1)/a.blocksPerSegment + 1)
		if found := a.find(t, reader, sequence, serial/2, lastSerial); !slices.Equal(found, []uint64{sequence}) {
			t.Fatalf("the tag of block %d is in blocks %v, among %d segments", sequence, found, lastSerial)
		}
		if found := slices.Concat(a.find(t, reader, sequence, serial+1, lastSerial),
			a.find(t, reader, sequence, 0, serial-1)); len(found) > 0 {
			t.Fatalf("a search beside the segment of block %d finds %v", sequence, found)
		}
	}
}

func TestSearchFindsEachKeyWithLogarithmicRequests(t *testing.T) {
	a := newTaggedArchive(2)
	// Level 3 starts at segment 585, and its first run is complete at 1,096.
	for _, count := range []int{1, 8, 11, 70, 600, 500} {
		a.addSegments(count)
		a.expectAllFound(t, 7)
	}
	const absentNumber, maxGetCount = 1 << 20, 100
	getCount := a.Objects.CountGets()
	a.find(t, a.Open().NewReader(a.Checkpoint), absentNumber, 0, a.Checkpoint.SegmentCount)
	if count := a.Objects.CountGets() - getCount; count > maxGetCount {
		t.Errorf("an absent key takes %d requests among %d segments, expected at most %d",
			count, a.Checkpoint.SegmentCount, maxGetCount)
	}
}

func TestShardsOfSeveralPagesAreMerged(t *testing.T) {
	a := newTaggedArchive(5000)
	a.addSegments(17)
	a.expectAllFound(t, 499)
}

func TestDamagedIndexCostsNoMatchAndStopsNoUpload(t *testing.T) {
	a := newTaggedArchive(20)
	a.addSegments(75)
	damaged := []uint32{3, 10, 11, 40, 70, 74}
	for index, serial := range damaged {
		names := slices.DeleteFunc(a.Objects.ListAll(), func(name string) bool {
			return !strings.HasSuffix(name, ".index") || !strings.Contains(name, fmt.Sprintf("/%08d-", serial))
		})
		if index%2 == 0 {
			a.Objects.Lose(names[0])
		} else {
			a.Objects.FlipBit(names[0], 0.99)
		}
	}
	a.expectAllFound(t, 3)
	a.addSegments(75)
	a.expectAllFound(t, 3)
	report := must(a.Open().NewReader(a.Checkpoint).Check(t.Context(), network.Roster, 2, nil))
	if len(report.Problems) != len(damaged) {
		t.Errorf("a check finds %q, expected one problem for each of the segments %v", report.Problems, damaged)
	}
}
