package sequencer_test

import "testing"

func TestLeaderThatCannotSignYieldsAndSuccessorPublishes(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, _ := c.getRoles()
	follower.appendRecords(1)
	leader.keyring.SetKeys()
	follower.appendRecords(5)
	c.waitUntil("publication by a new leader", func() bool { return c.getPublishedSequence() == 6 })
}
