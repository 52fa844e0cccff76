package sequencer_test

import (
	"errors"
	"testing"
	"time"
)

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

func TestSiblingWithSpaceDoesNotCountWhileItsGraphOrAPICannotServe(t *testing.T) {
	for name, setFault := range map[string]func(*node, error){
		"graph": func(other *node, fault error) { other.staleness = fault },
		"API":   func(other *node, fault error) { other.SetAPIStalled(fault != nil) },
	} {
		c := startCluster(t, 1)
		leader, full, other := c.getRoles()
		setFault(other, errors.New("fault"))
		leader.SetLowOnSpace(true)
		full.SetLowOnSpace(true)
		if c.clock.RunFor(2 * time.Second); full.Status().HasSiblingWithSpace {
			t.Errorf("the sibling counts while its %s fails", name)
		}
		setFault(other, nil)
		c.waitUntil(name+" works again", func() bool { return full.Status().HasSiblingWithSpace })
	}
}

func TestSiblingWithSpaceCountsWithoutASigningKey(t *testing.T) {
	c := startCluster(t, 1)
	leader, full, other := c.getRoles()
	other.keyring.SetKeys()
	leader.SetLowOnSpace(true)
	full.SetLowOnSpace(true)
	if c.clock.RunFor(2 * time.Second); !full.Status().HasSiblingWithSpace {
		t.Error("the sibling does not count, although it checks and forwards erasures")
	}
}
