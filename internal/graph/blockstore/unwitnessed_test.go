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
	for _, test := range []struct {
		witnessedCount, expectedCount uint64
		isKeyRetired                  bool
	}{{0, 0, false}, {1, 1, false}, {17, 17, false}, {39, 39, false}, {40, 40, false}, {17, 40, true}} {
		members := testnetwork.New(1, 2)
		own, other := members.Members[0].NewChain(), members.Members[1].NewChain()
		options := Options{FS: simdisk.New(1).FS(), Directory: "source", NetworkID: members.ID, SegmentBytes: 2 << 10}
		source := must(Open(options))
		for count := uint64(1); count <= rangeCount; count++ {
			group := []*block.HashedRange{own.Extend(2)}
			if count <= test.witnessedCount {
				group = append(group, other.Extend(1, own.Head()))
			} else {
				group = append(group, other.Extend(1))
			}
			if err := errors.Join(source.Append(group, time.Unix(int64(count), 0)), source.Flush(), source.Sync()); err != nil {
				t.Fatal(err)
			}
		}
		creator := own.Head().Creator
		isKeyRetired := func(block.PublicKey) bool { return test.isKeyRetired }
		omittedCount, err := CopyWithoutUnwitnessed(options, "target", creator, isKeyRetired)
		if expected := 2 * (rangeCount - test.expectedCount); err != nil || omittedCount != expected {
			t.Fatalf("%+v: %d blocks are omitted with error %v, expected %d", test, omittedCount, err, expected)
		}
		if omittedCount == 0 {
			continue
		}
		options.Directory = "target"
		report := must(Check(t.Context(), options, members.Roster, nil))
		if expected := 2*test.expectedCount + rangeCount; len(report.Problems) > 0 || report.BlockCount != expected {
			t.Errorf("%+v: the copy has the report %+v, expected %d intact blocks", test, report, expected)
		}
	}
}
