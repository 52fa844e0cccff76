package simulator

import (
	"crypto"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func TestRetiredKeyCannotSignTheNextBlock(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 3, Dishonest: []int{2}})
	victim, thief := s.Organizations[0], s.Organizations[2]
	victim.appendAndWait(1)
	victim.RotateKey()
	s.WaitForClients()
	s.Clock.RunFor(5 * time.Second)
	branch := adversary.Branch{Parent: victim.getHead(), BlockCount: 1, HasCredential: true}
	ranges, forged := victim.GetIdentity().SignBranch(branch)

	thief.sendRanges(ranges, s.ListHonest()...)
	s.Clock.RunFor(2 * time.Second)
	thief.Attack(func(a *adversary.Adversary) { a.ServePack(ranges[0].AppendEncoding(nil)) })
	thief.SetBehaviors(adversary.InflateProgress)
	s.Clock.RunFor(5 * time.Second)
	for _, node := range s.ListHonestNodes() {
		if node.IsExposing(forged) {
			s.failf("P2: %v exposes the block that the retired key has signed", node)
		}
	}
	// Beside the next block, which has its sequence, the forgery would be a proof: a leaked key can convict its owner.
	thief.SetBehaviors(0)
	thief.Attack(func(a *adversary.Adversary) { a.ServePack(nil) })
	s.Clock.RunFor(time.Second)
	victim.appendAndWait(1)
	s.CheckFinalState()
}

func TestRetiredKeyIsRemovableOnceAPeerStoresTheRotation(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	o := s.Organizations[0]
	o.appendAndWait(1)
	expectRemovable := func(isExpected bool) {
		t.Helper()
		s.Clock.RunFor(5 * time.Second)
		for _, node := range o.Nodes {
			keys := node.Core().ListRetiredKeys()
			if len(keys) != 1 || keys[0].Key != o.member.Credential.Key || keys[0].IsRemovable != isExpected {
				t.Errorf("%v reports the retired keys %v, expected the first key with IsRemovable=%t", node, keys, isExpected)
			}
		}
	}
	heal := s.Isolate(o.Nodes...)
	o.RotateKey()
	expectRemovable(false)
	heal()
	expectRemovable(true)
	o.DestroyRetiredKeys()
	if keys := o.Nodes[0].Core().ListRetiredKeys(); len(keys) > 0 {
		t.Errorf("the destroyed keys %v are still reported", keys)
	}
}

// failingSigner is a key in a token that is lost.
type failingSigner struct{ crypto.Signer }

func (failingSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, errors.New("the token is not present")
}

func TestLostKeyIsRemovableWithoutItsAcceptance(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 2})
	o, rootKey := s.Organizations[0], s.keys.DeriveKey("new root")
	o.appendAndWait(1)
	state := roster.RootState{Member: o.ID, RootKey: roster.Key(testnetwork.PublicKey(rootKey))}
	replacement := s.keys.Amend(o.getRoster(), roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}})
	o.Nodes[0].Core().Replica.AddUpdate(replacement)
	s.Clock.RunFor(5 * time.Second)
	rotated := *o.member
	rotated.RootKey = rootKey
	o.member, o.keys[0].Signer = &rotated, failingSigner{o.keys[0].Signer}
	s.checker.AddRootKey(o.ID, testnetwork.PublicKey(rootKey))
	o.RotateKey()
	for _, isExpected := range []bool{false, true} {
		s.Clock.RunFor(10 * time.Second)
		if keys := o.Nodes[0].Core().ListRetiredKeys(); len(keys) != 1 || keys[0].IsRemovable != isExpected {
			t.Errorf("the retired keys are %v, expected one with IsRemovable=%t", keys, isExpected)
		}
	}
}
