package sequencer_test

import (
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// A store of the first release can hold such a block, which the graph no longer admits.
func TestBlockThatReusesARetiredKeyIsNotAdopted(t *testing.T) {
	c := newCluster(t, 1)
	chain := c.member.NewChain()
	c.published = append(c.published, chain.Extend(1))
	chain.RotateKey()
	c.published = append(c.published, chain.Extend(1))
	chain.AppendHeader(block.Header{Commitment: block.Hash{1}, Credential: &c.member.Credential})
	c.published = append(c.published, chain.Publish())
	c.startAll()
	for _, member := range c.nodes {
		member.fetchPublished()
	}
	var alarmed *node
	c.waitUntil("the alarm", func() bool {
		for _, member := range c.nodes {
			if strings.Contains(member.Status().Alarm, "own block 3 in the graph is signed by the retired key") {
				alarmed = member
			}
		}
		return alarmed != nil
	})
	c.checkError(alarmed.tryAppend(c.newRequest()).Err, sequencer.ErrSigningStopped)
}
