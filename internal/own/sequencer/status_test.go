package sequencer_test

import (
	"strings"
	"testing"
)

func TestBarredNodeReportsItsWaitForAQuorum(t *testing.T) {
	c := startCluster(t, 1)
	c.barredMember = c.member.ID
	c.nodes[1].kill()
	c.nodes[2].kill()
	c.waitUntil("the node names the quorum and keeps its alarm", func() bool {
		status := c.nodes[0].Status()
		return strings.Contains(status.WaitingFor, "quorum") && status.Alarm != "" && !status.IsReadOnly
	})
	c.nodes[1].start()
	c.nodes[2].start()
	c.waitUntil("the node serves reads", func() bool { return c.nodes[0].Status().IsReadOnly })
}
