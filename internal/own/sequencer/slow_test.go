package sequencer_test

import (
	"testing"
	"time"
)

func (n *node) setSyncDuration(duration time.Duration) { n.loop.MinJobDelay = duration / 2 }

func TestLeaderIsElectedWithASlowVoter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		c := startCluster(t, seed)
		leader, fast, slow := c.getRoles()
		if seed%2 == 1 {
			fast, slow = slow, fast
		}
		leader.appendRecords(1)
		c.clock.RunFor(time.Second)
		slow.setSyncDuration([]time.Duration{1200, 1900, 2400}[seed/2] * time.Millisecond)
		leader.kill()
		c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
		c.clock.RunFor(15 * time.Second)
		fast.appendRecords(1)
	}
}

func TestNodeWithASlowDiskRecoversUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	leader, slow, _ := c.getRoles()
	c.clock.Repeat(20*time.Millisecond, func() { leader.startAppend(c.newRequest()) })
	slow.kill()
	c.clock.RunFor(time.Second)
	slow.start()
	slow.setSyncDuration(200 * time.Millisecond)
	c.waitUntil("the recovery", slow.isReady)
}
