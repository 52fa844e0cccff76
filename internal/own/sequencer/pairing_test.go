package sequencer_test

import (
	"testing"
	"time"
)

func TestEitherPartnerCanRestartOnceOneReportsPaired(t *testing.T) {
	t.Parallel()
	for seed := range 24 {
		c := startCluster(t, uint64(seed))
		partners := []*node{c.nodes[(seed+1)%3], c.nodes[(seed+2)%3]}
		partners[0].appendRecords(1)
		c.nodes[seed%3].kill()
		c.waitUntil("the pairing", func() bool { return partners[0].Status().IsPaired || partners[1].Status().IsPaired })
		restarted := partners[seed/3%2]
		restarted.powerOff()
		restarted.start()
		c.clock.RunFor(10 * time.Second)
		restarted.appendRecords(1)
	}
}
