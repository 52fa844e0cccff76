package quota_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const oldSequence = 1_000_000

// pacerFixture has a pacer of member 0. Member 1 has the old blocks, and is no longer active.
type pacerFixture struct {
	*testing.T
	pacer  *quota.OldPointerPacer
	chains []*testnetwork.Chain
	now    time.Time
	// targetCount old blocks have been referenced.
	targetCount uint64
}

func newPacerFixture(t *testing.T, memberCount int) *pacerFixture {
	f := &pacerFixture{T: t, now: time.Unix(1_800_000_000, 0)}
	for _, member := range testnetwork.New(1, memberCount).Members {
		f.chains = append(f.chains, member.NewChain())
	}
	f.pacer = quota.NewOldPointerPacer(f.chains[0].Head().Creator, f, f.now)
	return f
}

func (f *pacerFixture) HasOldBlocks() bool { return true }

func (f *pacerFixture) IsOld(id block.ID) bool {
	return id.Creator == f.chains[1].Head().Creator && id.Sequence <= oldSequence
}

func (f *pacerFixture) ListActiveCreators() (creators []block.MemberID) {
	for index, chain := range f.chains {
		if index != 1 {
			creators = append(creators, chain.Head().Creator)
		}
	}
	return creators
}

// appendReferences stores a range of count blocks, which reference member 1's from first on.
func (f *pacerFixture) appendReferences(member int, first, count uint64) {
	for sequence := range count {
		target := block.ID{Creator: f.chains[1].Head().Creator, Sequence: first + sequence, Hash: block.Hash{1}}
		f.chains[member].AppendHeader(block.Header{
			Commitment: block.Hash{1}, Pointers: []block.Pointer{{ID: target, Kind: block.PointerReference}},
		})
	}
	f.pacer.RecordRange(f.chains[member].Publish())
}

func (f *pacerFixture) appendFlood(member int, count uint64) {
	f.appendReferences(member, 1000+f.targetCount, count)
	f.targetCount += count
}

func (f *pacerFixture) expectLimits(elapsed time.Duration, member int, expectedReleased, expectedAwaited uint64) {
	f.Helper()
	f.now = f.now.Add(elapsed)
	f.pacer.Advance(f.now)
	released, awaited := f.pacer.GetLimits(f.chains[member].Head().Creator)
	if released != expectedReleased || awaited != expectedAwaited {
		f.Errorf("the limits of member %d are %d and %d, expected %d and %d",
			member, released, awaited, expectedReleased, expectedAwaited)
	}
}

func TestOwnPointersFollowOldPointersAtTheirRate(t *testing.T) {
	f := newPacerFixture(t, 5)
	f.appendReferences(2, oldSequence+1, 72)
	f.appendReferences(2, 1, 64)
	f.appendReferences(2, 1, 64)
	f.expectLimits(0, 2, quota.Unlimited, quota.Unlimited)

	f.appendFlood(2, 160)
	f.appendFlood(2, 160)
	f.expectLimits(400*time.Millisecond, 2, 200, 200)
	f.expectLimits(500*time.Millisecond, 2, 200, 360)
	f.expectLimits(200*time.Millisecond, 2, 360, 360)
	f.expectLimits(-time.Hour, 2, 360, 360)
	f.expectLimits(time.Second, 2, quota.Unlimited, quota.Unlimited)

	// An idle creator saves no more than the burst.
	f.expectLimits(time.Minute, 2, quota.Unlimited, quota.Unlimited)
	f.appendFlood(2, 65)
	f.expectLimits(0, 2, 520, quota.Unlimited)
	f.expectLimits(0, 1, quota.Unlimited, quota.Unlimited)
}

func TestBlocksThatPointToAFloodAreHeldUntilMostMembersHaveIt(t *testing.T) {
	f := newPacerFixture(t, 9)
	f.pacer.RecordRange(f.chains[2].Extend(1))
	for range 100 {
		f.appendFlood(2, 160)
	}
	f.pacer.RecordRange(f.chains[3].Extend(5, f.chains[2].IDAt(1)))
	f.expectLimits(0, 3, quota.Unlimited, quota.Unlimited)
	// Three of the seven other members are held, one of them through another.
	f.pacer.RecordRange(f.chains[3].Extend(1, f.chains[2].Head()))
	f.pacer.RecordRange(f.chains[4].Extend(1, f.chains[3].Head()))
	f.expectLimits(2*time.Second, 3, 5, 5)
	f.expectLimits(0, 4, 0, 0)
	f.expectLimits(0, 2, 321, 321)

	f.pacer.RecordRange(f.chains[5].Extend(1, f.chains[2].IDAt(1+50*160)))
	f.expectLimits(time.Second, 5, quota.Unlimited, quota.Unlimited)
	f.expectLimits(0, 2, 1+50*160, 1+50*160)
	f.expectLimits(0, 4, 0, 0)
}

func TestRestartedPacerAdoptsASiblingsHolds(t *testing.T) {
	f := newPacerFixture(t, 5)
	f.pacer.RecordRange(f.chains[2].Extend(7))
	f.appendFlood(2, 64+3*160)
	holds := f.pacer.ListHolds()
	f.pacer = quota.NewOldPointerPacer(f.chains[0].Head().Creator, f, f.now)
	f.pacer.AdoptHolds(holds)
	f.appendFlood(2, 160)
	f.expectLimits(2*time.Second, 2, 7, 7)
	f.expectLimits(1200*time.Millisecond, 2, 551, 551)
	f.expectLimits(time.Second, 2, quota.Unlimited, quota.Unlimited)
}
