package sequencer_test

import (
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestNodesThatAPeerHasShownLaterCertificatesSignNothingMore(t *testing.T) {
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(1)
	for _, member := range c.nodes {
		member.HandleLaterCertificate(0, "the current certificate")
	}
	c.nodes[0].appendRecords(1)
	for _, member := range c.nodes {
		member.HandleLaterCertificate(1<<60, "a later certificate")
	}
	for range 2 {
		c.clock.RunFor(10 * time.Second)
		for _, member := range c.nodes {
			if alarm := member.Status().Alarm; !strings.Contains(alarm, "a later mesh certificate") {
				t.Errorf("the alarm is %q, expected it to name the certificate", alarm)
			}
			c.checkError(member.tryAppend(c.newRequest()).Err, sequencer.ErrSigningStopped)
		}
		c.killAll()
		c.startAll()
	}
}
