package ancestry_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/ancestry"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testquota"
)

const baseRefillDuration = testquota.BaseBytes / testquota.BytesPerSecond * time.Second

// resolveOffer returns how many of heads the node holds afterwards.
func (f *fixture) resolveOffer(heads ...block.ID) (heldCount int) {
	testnetwork.Must(f.runResolver(ancestry.NewOfferResolver(f.getOptions(), heads)))
	for _, head := range heads {
		if testnetwork.Must(f.Store.Committed().Contains(head)) {
			heldCount++
		}
	}
	return heldCount
}

func (f *fixture) signForksAtSource(count int) (heads []block.ID) {
	for index := range count {
		fork := testquota.StartFork(f.offender, 1, index)
		f.source.StorePack(fork.Publish())
		heads = append(heads, fork.Head())
	}
	return heads
}

func TestOfferedHeadsCostOnlyTheBarredCreatorsAccount(t *testing.T) {
	f := newFixture(t)
	f.ConvictMembers(testquota.Offender)
	heads := f.signForksAtSource(1200)
	if count := f.resolveOffer(heads...); count < 700 || count > 1024 {
		t.Errorf("one account pays for %d heads, expected 700 to 1024", count)
	}
	f.AdvanceTime(baseRefillDuration)
	if count := f.resolveOffer(heads...); count != len(heads) {
		t.Errorf("the node holds %d heads after a refill, expected %d", count, len(heads))
	}
	if allowances := f.GetBalances().Allowances; len(allowances) > 0 {
		t.Errorf("the used allowances are %v, expected none", allowances)
	}
}

func TestOfferedForkOfAnUnbarredCreatorIsDropped(t *testing.T) {
	f := newFixture(t)
	f.isHeldByPeers = func(block.ID) bool { return true }
	if count := f.resolveOffer(f.signForksAtSource(3)...); count > 0 {
		t.Errorf("the node holds %d heads, expected none", count)
	}
}

// A new node has spent the account on the sponsored branches.
func TestOfferedHeadsThatThePeersHoldNeedNoBalance(t *testing.T) {
	f := newFixture(t)
	f.ConvictMembers(testquota.Offender)
	for index := range 1024 {
		f.StorePack(testquota.StartFork(f.offender, 2, index).Publish())
	}
	heads := f.signForksAtSource(200)
	if count := f.resolveOffer(heads...); count > 0 || f.requestCount > 0 {
		t.Errorf("an empty account brings %d heads with %d requests, expected none", count, f.requestCount)
	}
	f.questionCount = 0
	f.isHeldByPeers = func(id block.ID) bool { return id != heads[0] }
	if count := f.resolveOffer(heads...); count != len(heads)-1 || f.questionCount != 1 {
		t.Errorf("%d questions bring %d heads, expected 1 and %d", f.questionCount, count, len(heads)-1)
	}
}

func TestOfferedBranchBeyondAnAccountIsStoredInParts(t *testing.T) {
	f := newFixture(t)
	f.ConvictMembers(testquota.Offender)
	head, refillCount := f.forkAtSource(5*rangesPerBase/2), 0
	for ; f.resolveOffer(head) == 0 && refillCount < 10; refillCount++ {
		f.AdvanceTime(baseRefillDuration)
	}
	if refillCount != 2 {
		t.Errorf("a branch of 2.5 bases takes %d refills, expected 2", refillCount)
	}
}
