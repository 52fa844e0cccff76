package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/own/signer"
)

func TestOnlyNodeWithARecoveredGraphConfirmsAJointRestart(t *testing.T) {
	t.Parallel()
	for recoveredIndex := range 3 {
		c := startCluster(t, 1)
		c.nodes[0].appendRecords(1)
		c.checkAcknowledged()
		c.killAll()
		for index, member := range c.nodes {
			member.isGraphRecovering = index != recoveredIndex
		}
		c.startAll()
		if !c.clock.RunUntil(10*time.Second, c.nodes[recoveredIndex].isReady) {
			t.Fatalf("node %d waits for %q", recoveredIndex, c.nodes[recoveredIndex].Status().WaitingFor)
		}
		c.nodes[recoveredIndex].appendRecords(1)
	}
}

func TestOnlyNodeWithAWorkingKeyRepeatsTheErasuresOfARestore(t *testing.T) {
	t.Parallel()
	for workingIndex := range 3 {
		c := startCluster(t, 1)
		id := c.nodes[0].appendRecords(1)[0]
		backup := c.nodes[0].takeBackup()
		c.nodes[0].countErasures(id)
		c.clock.RunFor(time.Second)
		c.restoreAll(backup)
		c.installKeys(signer.Key{Signer: failingSigner{c.member.SigningKey}, Credential: c.member.Credential})
		working := c.nodes[workingIndex]
		working.keyring.SetKeys(c.watchKey(c.member.SigningKey, c.member.Credential))
		c.startAll()
		if !c.clock.RunUntil(10*time.Second, working.isReady) {
			t.Fatalf("node %d waits for %q", workingIndex, working.Status().WaitingFor)
		}
		c.waitUntilReady()
		c.expectContentState(id, sequencer.ContentErased)
	}
}
