package routing

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
)

func TestOwnBacklogDefersRepairsForALimitedTime(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 30)
	other := f.addPeer("other", 60)
	f.advertise("other", 10)
	var repairAge, stallAge time.Duration
	for start := f.now; stallAge == 0 && f.now.Sub(start) < 2*maxDeadlineExtension; {
		f.OwnDelay.RecordUnread(f.now)
		f.advance(10 * time.Millisecond)
		if repairAge == 0 && f.RepairCount > 0 {
			repairAge = f.now.Sub(start)
		}
		if other.IsStalled(f.now) {
			stallAge = f.now.Sub(start)
		}
	}
	expectAtNextCheck := func(event string, age, expected time.Duration) {
		if age < expected || age >= expected+gapCheckInterval {
			t.Errorf("the %s began after %v, expected the first check from %v on", event, age, expected)
		}
	}
	expectAtNextCheck("repair", repairAge, maxDeadlineExtension+RepairDelay)
	expectAtNextCheck("stall", stallAge, maxDeadlineExtension+stallDelay+other.RoundTrip())
}

func TestLiveGapFollowsTheMedianAdvertisedRate(t *testing.T) {
	f := newFixture(t)
	sequences := map[string]uint64{}
	for _, name := range []string{"a", "b", "c"} {
		f.addPeer(name, 30)
	}
	for _, second := range []struct {
		increases   map[string]uint64
		sampleCount int
		expected    uint64
	}{
		{map[string]uint64{"a": 1e9, "b": 1e9, "c": 1e9}, 1, MaxLiveGap}, // the history
		{map[string]uint64{"a": 45_000, "b": 45_000, "c": 1e9}, rateSampleCount, MaxLiveGap},
		{map[string]uint64{"a": 200_000, "b": 200_000, "c": 1}, rateSampleCount - 1, MaxLiveGap}, // peers that catch up
		{map[string]uint64{"a": 200_000, "b": 200_000, "c": 1}, 1, 140_000},
		{map[string]uint64{"a": 1e9, "b": 1e9, "c": 1e9}, rateSampleCount, maxScaledLiveGap},
		{nil, 1, MaxLiveGap},
	} {
		for range second.sampleCount {
			for name, increase := range second.increases {
				sequences[name] += increase
				f.advertise(name, sequences[name])
			}
			f.now = f.now.Add(loadInterval)
			f.SelectParents(f.now)
		}
		if f.Traffic.getLiveGap() != second.expected {
			t.Errorf(
				"live gap is %d after increases of %v, expected %d",
				f.Traffic.getLiveGap(),
				second.increases,
				second.expected,
			)
		}
	}
}

func TestOnlyASiblingOrMostPeersSuspendSubscriptions(t *testing.T) {
	f := newFixture(t)
	others := []block.MemberID{{3}, {4}, {5}}
	f.AddCreators(others)
	for index, name := range []string{"parent", "b", "c"} {
		f.addPeer(name, uint64(30*index))
		f.receive(name, &wire.Members{IDs: others})
	}
	advertiseBacklog := func(name string) {
		for creator := 2; creator < f.CreatorCount(); creator++ {
			entries := []wire.ProgressEntry{{Creator: creator, Increase: MaxLiveGapPerCreator}}
			f.receive(name, &wire.Progress{Entries: entries})
		}
		f.SelectParents(f.now)
	}
	advertiseBacklog("b")
	f.expectSubscriptions("parent")
	advertiseBacklog("c")
	f.expectSubscriptions()
	for creator := 2; creator < f.CreatorCount(); creator++ {
		f.SetProgress(creator, MaxLiveGapPerCreator, MaxLiveGapPerCreator)
	}
	f.SelectParents(f.now)
	f.expectSubscriptions("parent")
}

func TestOnlyABlockedCreatorsGapIsFetchedAtOnce(t *testing.T) {
	const gapCreator, otherCreator = 1, 0
	for _, blockedCreator := range []int{gapCreator, otherCreator} {
		f := newFixture(t)
		relay := f.addPeer("relay", 30)
		f.deliver("relay", 10)
		f.SetProgress(gapCreator, 0, 10)
		f.advertise("relay", 10)
		f.SetBlockedCreators([]int{blockedCreator})
		f.advance(2 * gapCheckInterval)
		if expected := blockedCreator == gapCreator; relay.IsStalled(f.now) != expected {
			t.Errorf("IsStalled is %t while creator %d is blocked, expected %t", !expected, blockedCreator, expected)
		}
	}
}

func TestActiveCreatorCountFallsByOnePerSecond(t *testing.T) {
	f := newFixture(t)
	f.AddCreators([]block.MemberID{{3}, {4}, {5}})
	for index, second := range []struct{ publisherCount, expected int }{
		{5, 0}, // the history
		{5, 5}, {1, 4}, {1, 3}, {4, 4},
	} {
		for creator := range second.publisherCount {
			f.RecordCommit(creator, f.Committed(creator)+1)
		}
		f.now = f.now.Add(loadInterval)
		f.SelectParents(f.now)
		if count := f.Traffic.CountActiveCreators(); count != second.expected {
			t.Errorf("%d creators are active in second %d, expected %d", count, index, second.expected)
		}
	}
}

func TestSuspensionDoesNotOutlastItsCauseDuringALongChain(t *testing.T) {
	f := newFixture(t)
	f.addPeer("parent", 30)
	f.AddCreators([]block.MemberID{{3}})
	f.receive("parent", &wire.Members{IDs: []block.MemberID{{3}}})
	f.receive("parent", &wire.Progress{Entries: []wire.ProgressEntry{{Creator: 2, Increase: 5e6}}})
	f.Backlog.SetFetches(Fetches{IsSiblingFetching: true, IsSiblingReceiving: true})
	f.SelectParents(f.now)
	f.expectSubscriptions()
	f.Backlog.SetFetches(Fetches{IsSiblingFetching: true})
	f.SelectParents(f.now)
	f.expectSubscriptions("parent")
}

func TestRangesThatWaitForTheArchiveAreNotFetched(t *testing.T) {
	for _, c := range []struct {
		limit, advertised uint64
		expected          bool
	}{{0, 10, true}, {20, 10, false}, {20, 20, true}, {10, 20, false}, {10, 1 << 20, false}} {
		f := newFixture(t)
		relay := f.addPeer("relay", 30)
		f.deliver("relay", 10)
		f.SetProgress(creatorIndex, 0, 10)
		f.advertise("relay", c.advertised)
		f.SetArchiveLimit(creatorIndex, c.limit, f.now)
		if f.advance(2 * stallDelay); relay.IsStalled(f.now) != c.expected {
			t.Errorf("%+v: IsStalled is %t with 10 blocks pending", c, !c.expected)
		}
	}
}
