package sequencer_test

import "testing"

func TestStatusCountsOnlyALinkedSiblingWithSpace(t *testing.T) {
	c := startCluster(t, 1)
	leader, full, other := c.getRoles()
	leader.SetLowOnSpace(true)
	full.SetLowOnSpace(true)
	c.waitUntil("only the full nodes have a sibling with space", func() bool {
		return full.Status().HasSiblingWithSpace && !other.Status().HasSiblingWithSpace
	})
	other.kill()
	c.waitUntil("no sibling has space", func() bool { return !full.Status().HasSiblingWithSpace })
}

func TestSiblingWithSpaceDoesNotCountWhileItsDiskHangs(t *testing.T) {
	c := startCluster(t, 1)
	leader, full, other := c.getRoles()
	other.loop.SetJobsHanging(true)
	leader.appendRecords(1)
	leader.SetLowOnSpace(true)
	full.SetLowOnSpace(true)
	c.waitUntil("no sibling counts", func() bool {
		return !full.Status().HasSiblingWithSpace && !leader.Status().HasSiblingWithSpace
	})
	other.loop.SetJobsHanging(false)
	c.waitUntil("the sibling counts again", func() bool { return full.Status().HasSiblingWithSpace })
}
