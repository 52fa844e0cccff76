package checker

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// rangeView exposes ranges, each of which ends in a head or continues in the next.
type rangeView []*block.HashedRange

func (v rangeView) Frontier() (heads block.Frontier) {
	for _, signed := range v {
		heads = append(heads, signed.LastID())
	}
	return heads
}

func (v rangeView) ReadSignedRange(id block.ID) (block.Range, error) {
	for _, signed := range v {
		if signed.LastID() == id {
			return signed.Range, nil
		}
	}
	return block.Range{}, errors.New("not found")
}

// newChecker returns a checker in which only member 1 is honest.
func newChecker(keys *testnetwork.Network) *Checker {
	checker := New(keys.ID)
	for index, member := range keys.Members {
		checker.AddMember(member.ID, testnetwork.PublicKey(member.RootKey), index == 1)
	}
	return checker
}

func expectError(t *testing.T, name string, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: the error is %v, expected %q", name, err, expected)
	}
}

func TestInspectAcceptsOnlyVerifiedAndClosedGraphs(t *testing.T) {
	keys := testnetwork.New(1, 2)
	honest, dishonest := keys.Members[1].NewChain(), keys.Members[0].NewChain()
	first := honest.Extend(3)
	honest.RotateKey()
	rotated, fork := honest.Extend(2), honest.Fork(3).Extend(1)
	pointing := dishonest.Extend(1, first.LastID())
	honestPointing := honest.Extend(1, pointing.LastID())
	unsigned := *first
	unsigned.Signature[0]++
	cases := map[string]struct {
		view     rangeView
		expected string
	}{
		"valid":               {rangeView{pointing, first, rotated}, ""},
		"invalid signature":   {rangeView{&unsigned}, "did not sign"},
		"missing previous":    {rangeView{rotated}, "cannot be read"},
		"missing target":      {rangeView{pointing}, "before its predecessor"},
		"honest fork":         {rangeView{first, rotated, fork}, "has forked"},
		"target on one node ": {rangeView{first, rotated, pointing, honestPointing}, "durable on 1"},
	}
	for name, test := range cases {
		_, err := newChecker(keys).AddNode(keys.Members[1].ID).Inspect(test.view)
		expectError(t, name, err, test.expected)
	}
}

func TestReferenceAtOneNodeNeedsMostPeers(t *testing.T) {
	keys := testnetwork.New(1, 7)
	target, referrer := keys.Members[0].NewChain().Extend(1), keys.Members[1].NewChain()
	referrer.AppendHeader(block.Header{
		Commitment: block.Hash{1}, Pointers: []block.Pointer{{ID: target.LastID(), Kind: block.PointerReference}},
	})
	referencing := referrer.Publish()
	for holderCount, expected := range map[int]string{2: "durable on 1", 3: "durable on 1", 4: ""} {
		checker, peers := newChecker(keys), []block.MemberID{keys.Members[0].ID}
		for index, peer := range keys.Members[2:] {
			if peers = append(peers, peer.ID); index < holderCount {
				testnetwork.Must(checker.AddNode(peer.ID).Inspect(rangeView{target}))
			}
		}
		checker.AddPeerSet(keys.Members[1].ID, peers)
		_, err := checker.AddNode(keys.Members[1].ID).Inspect(rangeView{target, referencing})
		expectError(t, fmt.Sprint(holderCount, " of 6 peers"), err, expected)
	}
}

func TestCheckProofAcceptsOnlyConflictsOfDishonestMembers(t *testing.T) {
	keys := testnetwork.New(1, 2)
	prove := func(member int, forkSequence uint64) *block.EquivocationProof {
		chain := keys.Members[member].NewChain()
		chain.Extend(4)
		fork := chain.Fork(forkSequence)
		fork.Extend(5)
		return &block.EquivocationProof{First: chain.Attest(1, 4), Second: fork.Attest(5, 6)}
	}
	checker := newChecker(keys)
	expectError(t, "fork", checker.CheckProof(prove(0, 2)), "")
	expectError(t, "one chain", checker.CheckProof(prove(0, 4)), "do not conflict")
	expectError(t, "honest member", checker.CheckProof(prove(1, 2)), "is accused")
}
