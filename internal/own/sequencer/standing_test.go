package sequencer_test

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestRetryAtLaggingNodeIgnoresAnExhaustedQuota(t *testing.T) {
	c := startCluster(t, 1)
	leader, lagging, _ := c.getRoles()
	request := c.newRequest()
	c.isolate(lagging)
	original := leader.tryAppend(request)
	c.checkError(original.Err, nil)
	c.quotaErr = errors.New("at the limit")
	pending := lagging.startAppend(request)
	c.clock.RunFor(10 * time.Millisecond)
	c.links.Heal()
	if retry := c.waitForResults(pending)[0]; retry.Err != nil || !retry.IsDuplicate || retry.ID != original.ID {
		t.Errorf("retry has result %+v, expected a duplicate of %s", retry, original.ID)
	}
	c.checkError(lagging.tryAppend(c.newRequest()).Err, sequencer.ErrQuotaExhausted)
}

func TestOneWitnessBlockPointsToAllHeadsOfABarredMember(t *testing.T) {
	c := startCluster(t, 1)
	leader, _, _ := c.getRoles()
	var heads []block.ID
	for index := range 3 {
		branch := c.consortium.Members[1].NewChain()
		branch.AppendHeader(block.Header{Commitment: block.Hash{byte(index + 1)}})
		signed := branch.Publish()
		for _, member := range c.nodes {
			err := member.store.Append([]*block.HashedRange{signed}, c.clock.Now())
			c.checkError(errors.Join(err, member.store.Flush(), member.store.Sync()), nil)
		}
		heads = append(heads, signed.LastID())
	}
	c.barredMember, leader.tips = heads[0].Creator, heads
	c.clock.RunFor(7 * time.Second)
	if pointers := c.getPublishedHeader(1).Pointers; len(pointers) != len(heads) {
		t.Errorf("pointers are %v, expected %v", pointers, heads)
	}
}
