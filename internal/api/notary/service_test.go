package notary

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/stamps"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const startMinute block.Minute = 30_000_000

// fixture is the organization of member 0, whose nodes share one store.
type fixture struct {
	testing.TB
	chains []*testnetwork.Chain
	store  *blockstore.Store
	now    time.Time

	isFollower, isUpgrading bool
	// appendErr fails all stamps, and refused those that reference that member.
	appendErr error
	refused   block.MemberID

	keySequence uint64
	appended    []block.Header
	ownBytes    int
}

func newFixture(t testing.TB, memberCount int) *fixture {
	network := testnetwork.New(1, memberCount)
	f := &fixture{TB: t, now: startMinute.GetStart()}
	for _, member := range network.Members {
		f.chains = append(f.chains, member.NewChain())
	}
	f.store = testnetwork.Must(
		blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: network.ID}))
	t.Cleanup(func() { f.store.Close() })
	return f
}

func (f *fixture) startNode() *Service {
	view := f.store.Durable()
	return newService(Options{
		Self: f.chains[0].Head().Creator, View: view, Stamps: stamps.NewFinder(view, nil), Replica: f, Chain: f,
		IsUpgradeFinalized: func() bool { return !f.isUpgrading }, Logger: slog.New(slog.DiscardHandler),
	}, func() time.Time { return f.now })
}

func (f *fixture) expose(ranges ...*block.HashedRange) {
	if err := testgraph.Store(f.store, [][]*block.HashedRange{ranges}, f.now); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) IsRecovered() bool { return true }

func (f *fixture) ListRecordTips() (tips []block.ID) {
	for _, chain := range f.chains[1:] {
		tips = append(tips, block.ID{Creator: chain.Head().Creator, Sequence: chain.Head().Sequence})
	}
	return tips
}

func (f *fixture) Status() sequencer.Status {
	if f.isFollower {
		return sequencer.Status{Role: sequencer.RoleFollower, Head: f.chains[0].Head()}
	}
	return sequencer.Status{Role: sequencer.RoleLeader, Head: f.chains[0].Head()}
}

func (f *fixture) ListRecords(context.Context, sequencer.RecordFilter) (page sequencer.RecordPage, _ error) {
	if f.keySequence > 0 {
		page.Records = []sequencer.Content{{ID: f.chains[0].IDAt(f.keySequence), Tags: f.appended[0].Tags}}
	}
	return page, nil
}

func (f *fixture) AppendAll(_ context.Context, requests []sequencer.AppendRequest) ([]sequencer.AppendResult, error) {
	results := make([]sequencer.AppendResult, len(requests))
	for i, request := range requests {
		header := block.Header{Commitment: block.Hash{1}, Tags: request.Tags}
		results[i].Err = f.appendErr
		for _, id := range request.References {
			header.Pointers = append(header.Pointers, block.Pointer{ID: id, Kind: block.PointerReference})
			if id.Creator == f.refused {
				results[i].Err = sequencer.ErrFloodReference
			}
		}
		if request.IdempotencyKey != "" && f.keySequence > 0 {
			results[i].Err = sequencer.ErrKeyConflict
		}
		if results[i].Err != nil {
			continue
		}
		f.appended, results[i].ID = append(f.appended, f.chains[0].AppendHeader(header)), f.chains[0].Head()
		if request.IdempotencyKey != "" {
			f.keySequence = results[i].ID.Sequence
		}
		signed := f.chains[0].Publish()
		f.ownBytes += signed.EncodedSize()
		f.expose(signed)
	}
	return results, nil
}

func (f *fixture) runFor(node *Service, duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(tickInterval) {
		node.tick(f.Context())
	}
}

// stampRecord returns the minute of the stamp that node gives a new record.
func (f *fixture) stampRecord(node *Service) block.Minute {
	f.Helper()
	f.expose(f.chains[1].Extend(1))
	f.runFor(node, tickInterval)
	last := f.appended[len(f.appended)-1]
	if !slices.Contains(last.ListReferences(), f.chains[1].Head()) {
		f.Fatalf("the last stamp references %v, expected %s", last.ListReferences(), f.chains[1].Head())
	}
	minute, _ := block.ParseStamp(last.Tags)
	return minute
}

func (f *fixture) countUntagged(last block.Minute) (count int) {
	isTagged := map[block.Tag]bool{}
	for _, header := range f.appended {
		for _, tag := range header.Tags {
			isTagged[tag] = true
		}
	}
	for minute := startMinute; minute <= last; minute++ {
		if !isTagged[minute.ComputeTag()] {
			count++
		}
	}
	return count
}

func (f *fixture) expectProblem(node *Service, expected string) {
	f.Helper()
	if problem := node.DescribeProblem(); !strings.Contains(problem, expected) || (problem == "") != (expected == "") {
		f.Errorf("the problem is %q, expected %q", problem, expected)
	}
}

func TestIdleNotaryAppendsOneStampPerMinute(t *testing.T) {
	f := newFixture(t, 3)
	node := f.startNode()
	f.stampRecord(node)
	f.runFor(node, 10*time.Minute)
	if len(f.appended) != 12 || f.countUntagged(startMinute+10) > 0 {
		t.Errorf("the notary has appended %d stamps, expected one for the record and for each of 11 minutes", len(f.appended))
	}
	f.expectProblem(node, "")
}

func TestEveryMinuteOfAnOutageIsTaggedAcrossRestarts(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"restart":                       func(*fixture) {},
		"restore that has lost the key": func(f *fixture) { f.keySequence = 0 },
		"long time as no notary": func(f *fixture) {
			for range maxUnmarkedBlockCount/256 + 1 {
				f.expose(f.chains[0].Extend(256))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			f.runFor(f.startNode(), time.Minute)
			prepare(f)
			f.now = (startMinute + 100).GetStart()
			if minute := f.stampRecord(f.startNode()); minute != startMinute+100 {
				t.Errorf("a record after the outage has minute %d, expected %d", minute, startMinute+100)
			}
			for range 8 {
				f.runFor(f.startNode(), time.Minute)
			}
			if count := f.countUntagged(startMinute + 108); count > 0 {
				t.Errorf("%d minutes have no tag", count)
			}
			if tags := f.appended[len(f.appended)-1].Tags; len(tags) != 2 {
				t.Errorf("the last stamp has %d tags, expected no missed minute", len(tags))
			}
		})
	}
}

func TestClockThatStepsBackDatesNothingEarlier(t *testing.T) {
	f := newFixture(t, 2)
	f.runFor(f.startNode(), 3*time.Minute)
	f.now = f.now.AddDate(-50, 0, 0)
	node := f.startNode()
	if minute := f.stampRecord(node); minute != startMinute+2 {
		t.Errorf("the record has minute %d, expected the last one, %d", minute, startMinute+2)
	}
	f.expectProblem(node, "clock is")
}

func TestNotaryRecoversFromAClockThatWasYearsAhead(t *testing.T) {
	f := newFixture(t, 2)
	node := f.startNode()
	f.runFor(node, time.Minute)
	f.now = f.now.AddDate(10, 0, 0)
	f.runFor(node, time.Minute)
	const firstUntagged = startMinute + maxMissedTagCount + 1
	f.now, node = (startMinute + 2).GetStart(), f.startNode()
	if minute := f.stampRecord(node); minute != firstUntagged-1 {
		t.Errorf("after the correction a record has minute %d, expected %d", minute, firstUntagged-1)
	}
	f.now = firstUntagged.GetStart()
	if minute := f.stampRecord(node); minute != firstUntagged {
		t.Errorf("later a record has minute %d, expected the clock's, %d", minute, firstUntagged)
	}
	f.runFor(node, tickInterval)
	f.expectProblem(node, "")
}

func TestNotaryRecoversFromAFirstStampThatWasYearsAhead(t *testing.T) {
	f := newFixture(t, 2)
	f.now = f.now.AddDate(10, 0, 0)
	f.runFor(f.startNode(), 2*time.Minute)
	f.now = (startMinute + 2).GetStart()
	node := f.startNode()
	f.runFor(node, 31*time.Minute)
	if minute := f.stampRecord(node); minute < startMinute+1000 {
		t.Errorf("a record has minute %d, expected no earlier one until 16 times the stamps' span has passed", minute)
	}
	f.runFor(node, 2*time.Minute)
	f.expectProblem(node, "")
	if minute := f.stampRecord(f.startNode()); minute != startMinute+35 {
		t.Errorf("later a record has minute %d, expected the clock's, %d", minute, startMinute+35)
	}

	f.now = f.now.AddDate(-50, 0, 0)
	f.runFor(node, time.Hour)
	if minute := f.stampRecord(node); minute != startMinute+35 {
		t.Errorf("after a second step back a record has minute %d, expected %d", minute, startMinute+35)
	}
}

func TestRefusedReferenceDelaysNoOtherMember(t *testing.T) {
	f := newFixture(t, 3)
	node := f.startNode()
	f.refused = f.chains[2].Head().Creator
	f.expose(f.chains[1].Extend(1), f.chains[2].Extend(1))
	f.runFor(node, tickInterval)
	for range 3 {
		f.stampRecord(node)
	}
	f.refused = block.MemberID{}
	f.runFor(node, (retryTickCount+1)*tickInterval)
	if references := f.appended[len(f.appended)-1].ListReferences(); !slices.Contains(references, f.chains[2].Head()) {
		t.Errorf("the last stamp references %v, expected the block that is no longer refused", references)
	}
}

func TestFollowerStampsOnlyWhatTheLeaderLeaves(t *testing.T) {
	f := newFixture(t, 2)
	leader, follower := f.startNode(), f.startNode()
	for range 2 * followerDelayTickCount {
		f.isFollower = false
		f.stampRecord(leader)
		f.isFollower = true
		follower.tick(t.Context())
	}
	f.runFor(follower, 10*time.Second)
	if expected := 2*followerDelayTickCount + 1; len(f.appended) != expected {
		t.Errorf("the notary has appended %d stamps, expected the leader's %d", len(f.appended), expected)
	}
	f.expose(f.chains[1].Extend(1))
	f.runFor(follower, 10*time.Second)
	if references := f.appended[len(f.appended)-1].ListReferences(); !slices.Contains(references, f.chains[1].Head()) {
		t.Errorf("the last stamp references %v, expected the record that the leader lacks", references)
	}
}

func TestStampsThatStopAreReportedWithTheirCause(t *testing.T) {
	for expected, setFault := range map[string]func(f *fixture, isSet bool){
		"finalized upgrade": func(f *fixture, isSet bool) { f.isUpgrading = isSet },
		"notary.enabled":    func(f *fixture, isSet bool) { f.isFollower = isSet },
		sequencer.ErrUnavailable.Error(): func(f *fixture, isSet bool) {
			if f.appendErr = nil; isSet {
				f.appendErr = sequencer.ErrUnavailable
			}
		},
	} {
		f := newFixture(t, 2)
		node := f.startNode()
		f.runFor(node, time.Second)
		setFault(f, true)
		f.expose(f.chains[1].Extend(1))
		f.runFor(node, 2*time.Minute)
		if f.expectProblem(node, expected); node.GetDelay() < time.Minute {
			t.Errorf("%s: the delay is %v, expected over 1m", expected, node.GetDelay())
		}
		setFault(f, false)
		f.runFor(node, (retryTickCount+1)*tickInterval)
		f.expectProblem(node, "")
		f.stampRecord(node)
	}
}

// Member 1 appends at ten times the others' rate.
func TestStampsOfThePeakAreSmallAndFrequent(t *testing.T) {
	const tickCount, blocksPerMemberTick, leastBlockBytes = 25, 60, 66
	f := newFixture(t, 300)
	node, distance, stamped := f.startNode(), uint64(0), map[block.MemberID]uint64{}
	for range tickCount {
		for range 9 {
			f.expose(f.chains[1].Extend(blocksPerMemberTick))
		}
		var ranges []*block.HashedRange
		for _, chain := range f.chains[1:] {
			ranges = append(ranges, chain.Extend(blocksPerMemberTick))
		}
		f.expose(ranges...)
		f.runFor(node, tickInterval)
		for _, id := range f.appended[len(f.appended)-1].ListReferences() {
			distance, stamped[id.Creator] = max(distance, id.Sequence-stamped[id.Creator]), id.Sequence
		}
	}
	share := 3 * float64(f.ownBytes) / (tickCount * 300 * blocksPerMemberTick * leastBlockBytes)
	t.Logf("three notaries add %.2f%%; the longest distance between two references is %d blocks", 100*share, distance)
	if share >= 0.01 || distance > 10*blocksPerMemberTick || len(stamped) != 299 {
		t.Errorf("%d members are stamped, expected 299, with under 1%% and at most 600 blocks", len(stamped))
	}
}
