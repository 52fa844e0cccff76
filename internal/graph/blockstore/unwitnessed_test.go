package blockstore

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestCopyOmitsOnlyTheUnwitnessedEndOfAChain(t *testing.T) {
	const rangeCount = 40
	for _, witnessedCount := range []uint64{0, 1, 17, 39, 40} {
		members := testnetwork.New(1, 2)
		own, other := members.Members[0].NewChain(), members.Members[1].NewChain()
		options := Options{FS: simdisk.New(1).FS(), Directory: "source", NetworkID: members.ID, SegmentBytes: 2 << 10}
		source := must(Open(options))
		for count := uint64(1); count <= rangeCount; count++ {
			group := []*block.HashedRange{own.Extend(2)}
			if count <= witnessedCount {
				group = append(group, other.Extend(1, own.Head()))
			} else {
				group = append(group, other.Extend(1))
			}
			if err := errors.Join(source.Append(group, time.Unix(int64(count), 0)), source.Flush(), source.Sync()); err != nil {
				t.Fatal(err)
			}
		}
		creator := own.Head().Creator
		omittedCount, err := CopyWithoutUnwitnessed(options, "target", creator, func(*block.Range) {})
		if expected := 2 * (rangeCount - witnessedCount); err != nil || omittedCount != expected {
			t.Fatalf("%d blocks are omitted with error %v, expected %d", omittedCount, err, expected)
		}
		if omittedCount == 0 {
			continue
		}
		options.Directory = "target"
		report := must(Check(t.Context(), options, members.Roster, nil))
		if expected := 2*witnessedCount + rangeCount; len(report.Problems) > 0 || report.BlockCount != expected {
			t.Errorf("the copy has the report %+v, expected %d intact blocks", report, expected)
		}
	}
}

// The range has one signature, on its last block, so it cannot be cut after the witnessed one.
func TestCopyOmitsTheUnwitnessedEndOfAMergedRange(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	members := testnetwork.New(1, 2)
	own, other := members.Members[0].NewChain(), members.Members[1].NewChain()
	options := Options{FS: simdisk.New(1).FS(), Directory: "source", NetworkID: members.ID}
	source, merged := must(Open(options)), own.Extend(2)
	witnessed := block.ID{Creator: merged.Creator, Sequence: 1, Hash: merged.Hashes[0]}
	group := []*block.HashedRange{merged, other.Extend(1, witnessed)}
	if err := errors.Join(source.Append(group, time.Unix(1, 0)), source.Flush(), source.Sync()); err != nil {
		t.Fatal(err)
	}
	if must(CopyWithoutUnwitnessed(options, "target", merged.Creator, func(*block.Range) {})) == 0 {
		t.Error("the copy keeps the signature of a block that no other member points to")
	}
}
