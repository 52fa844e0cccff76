package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestSiblingsHeadConfirmsOnlyItsAncestors(t *testing.T) {
	c := startCluster(t, 1)
	leader, first, second := c.getRoles()
	chain := c.consortium.Members[1].NewChain()
	shared, unshared := chain.Extend(3), chain.Extend(1)
	for _, member := range []*node{leader, first, second} {
		member.storeRange(shared)
	}
	leader.storeRange(unshared)
	appendReference := func(id block.ID) error {
		request := c.newRequest()
		request.References = []block.ID{id}
		return leader.tryAppend(request).Err
	}
	ancestor := shared.LastID()
	ancestor.Sequence--
	ancestor.Hash, _ = shared.HashAt(ancestor.Sequence)
	c.checkError(appendReference(ancestor), nil)
	c.clock.RunFor(time.Second)

	c.checkError(appendReference(ancestor), nil)
	ancestor.Hash[0] ^= 1
	c.checkError(appendReference(ancestor), sequencer.ErrUnknownReference)
	c.checkError(appendReference(unshared.LastID()), sequencer.ErrUnavailable)
	c.barredMember = shared.Creator
	c.checkError(appendReference(shared.LastID()), sequencer.ErrBarredReference)
}

func TestLaggingNodeRefusesAReferenceToAMemberThatItsSiblingsHaveBarred(t *testing.T) {
	c := startCluster(t, 1)
	leader, first, second := c.getRoles()
	foreign := c.consortium.Members[1].NewChain().Extend(1)
	for _, member := range []*node{leader, first, second} {
		member.storeRange(foreign)
	}
	for _, lagging := range []*node{leader, first} {
		appendReference := func() error {
			request := c.newRequest()
			request.References = []block.ID{foreign.LastID()}
			return lagging.tryAppend(request).Err
		}
		c.barredMember = block.MemberID{}
		c.checkError(appendReference(), nil)
		c.clock.RunFor(time.Second)
		c.barredMember, c.unbarringNodes = foreign.Creator, []*node{lagging}
		c.checkError(appendReference(), sequencer.ErrUnavailable)
		c.unbarringNodes = nil
		c.checkError(appendReference(), sequencer.ErrBarredReference)
	}
}

// A node whose amendments are outvoted lacks an admission for good.
func TestOneSiblingsBarRefusesNoReference(t *testing.T) {
	c := startCluster(t, 1)
	leader, first, second := c.getRoles()
	foreign := c.consortium.Members[1].NewChain().Extend(1)
	for _, member := range []*node{leader, first, second} {
		member.storeRange(foreign)
	}
	for _, sibling := range []*node{first, second} {
		c.barredMember, c.unbarringNodes = foreign.Creator, []*node{leader, sibling}
		request := c.newRequest()
		request.References = []block.ID{foreign.LastID()}
		c.checkError(leader.tryAppend(request).Err, nil)
	}
}

func TestReferenceIsUnknownOnlyIfAllThreeNodesLackIt(t *testing.T) {
	for name, cutOff := range map[string]func(*cluster, *node){
		"paused": func(_ *cluster, holder *node) { holder.setPaused(true) },
		"killed": func(_ *cluster, holder *node) { holder.kill() },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			leader, holder, _ := c.getRoles()
			foreign := c.consortium.Members[1].NewChain().Extend(1)
			request := c.newRequest()
			request.References = []block.ID{foreign.LastID()}
			c.checkError(leader.tryAppend(request).Err, sequencer.ErrUnknownReference)
			holder.storeRange(foreign)
			cutOff(c, holder)
			c.checkError(leader.tryAppend(request).Err, sequencer.ErrUnavailable)
		})
	}
}

func TestOnlyRecordsThatKeepOrderFailWithAnUnavailableReference(t *testing.T) {
	c := startCluster(t, 1)
	leader := c.findLeader()
	unshared := c.consortium.Members[1].NewChain().Extend(1)
	leader.storeRange(unshared)
	requests := []sequencer.AppendRequest{c.newRequest(), c.newRequest(), c.newRequest(), c.newRequest()}
	requests[0].KeepsOrder, requests[2].KeepsOrder = true, true
	requests[1].References = []block.ID{unshared.LastID()}
	results := c.waitForResults(leader.startAppend(requests...))
	for i, expected := range []error{nil, sequencer.ErrUnavailable, sequencer.ErrUnavailable, nil} {
		c.checkError(results[i].Err, expected)
	}
}
