package quota_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestTipsPassFiftyDistinctOldPointersPerSecond(t *testing.T) {
	const floorSequence = 1_000_000
	members, now := testnetwork.New(1, 2).Members, time.Unix(1_800_000_000, 0)
	chain, creator := members[0].NewChain(), members[0].ID
	pacer := quota.NewOldPointerPacer(func(id block.ID) bool { return id.Sequence <= floorSequence }, now)
	appendReferences := func(first, count uint64) {
		for sequence := range count {
			target := block.ID{Creator: members[1].ID, Sequence: first + sequence, Hash: block.Hash{1}}
			chain.AppendHeader(block.Header{
				Commitment: block.Hash{1}, Pointers: []block.Pointer{{ID: target, Kind: block.PointerReference}},
			})
		}
		pacer.RecordRange(chain.Publish())
	}
	expectLimit := func(elapsed time.Duration, expected uint64) {
		t.Helper()
		now = now.Add(elapsed)
		pacer.Advance(now)
		if limit := pacer.GetTipLimit(creator); limit != expected {
			t.Errorf("the limit after block %d is %d, expected %d", chain.Head().Sequence, limit, expected)
		}
	}
	appendReferences(floorSequence+1, 68)
	appendReferences(1, 16)
	appendReferences(1, 16)
	expectLimit(0, quota.Unlimited)

	appendReferences(100, 100)
	appendReferences(200, 100)
	expectLimit(1900*time.Millisecond, 100)
	expectLimit(200*time.Millisecond, 200)
	expectLimit(-time.Hour, 200)
	expectLimit(2*time.Second, quota.Unlimited)

	// An idle creator saves no more than the burst.
	expectLimit(time.Minute, quota.Unlimited)
	appendReferences(300, 17)
	expectLimit(0, 300)
	if limit := pacer.GetTipLimit(members[1].ID); limit != quota.Unlimited {
		t.Errorf("the targets' creator has the limit %d", limit)
	}
}
