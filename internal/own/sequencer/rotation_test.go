package sequencer_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/roster"
)

func TestThirdKeyRescuesADelayedRotationToADestroyedKey(t *testing.T) {
	// The rotation takes each position in a range of four blocks.
	for earlierCount := range 5 {
		c := startCluster(t, 1, func(genesis *roster.Genesis) { genesis.Settings.MaxBlocksPerSignature = 4 })
		keys := []signer.Key{c.watchKey(c.member.SigningKey, c.member.Credential)}
		for _, name := range []string{"destroyed", "third"} {
			key := c.consortium.DeriveKey(name)
			keys = append(keys, c.watchKey(key, c.member.Certify(key, 1)))
		}
		leader := c.findLeader()
		if earlierCount > 0 { // Otherwise the rotation is block 1.
			c.getPublishedHeader(leader.appendRecords(1)[0].Sequence)
		}
		c.installKeys(keys...)
		c.setDisksHanging(true)
		for range earlierCount {
			leader.startAppend(c.newRequest())
		}
		c.clock.RunFor(100 * time.Millisecond)
		for range 5 { // The operator retries.
			leader.RotateKey(keys[1].Credential, func(error) {})
			c.clock.RunFor(50 * time.Millisecond)
		}
		for range 10 {
			leader.startAppend(c.newRequest())
		}
		c.clock.RunFor(100 * time.Millisecond)
		c.installKeys(keys[0], keys[2])
		c.setDisksHanging(false)
		c.arePeersReachable = false // The leader then publishes all these blocks in one job.
		c.clock.RunFor(time.Second)
		c.arePeersReachable = true
		c.clock.RunFor(time.Minute)
		if key := leader.Status().SigningKey; key != keys[1].Credential.Key {
			t.Fatalf("the signing key is %s, expected the destroyed one", key)
		}
		c.checkError(leader.tryAppend(c.newRequest()).Err, sequencer.ErrUnavailable)

		c.waitUntilReady()
		c.checkError(c.waitForError(func(done func(error)) { leader.RotateKey(keys[2].Credential, done) }), nil)
		c.getPublishedHeader(leader.appendRecords(1)[0].Sequence)
		c.checkAcknowledged()
	}
}

// startClusterWithSpareKey returns a cluster with ranges of four blocks, and a key that no node has yet.
func startClusterWithSpareKey(t *testing.T) (c *cluster, current, spare signer.Key) {
	c = startCluster(t, 1, func(genesis *roster.Genesis) { genesis.Settings.MaxBlocksPerSignature = 4 })
	key := c.consortium.DeriveKey("spare")
	return c, c.watchKey(c.member.SigningKey, c.member.Credential), c.watchKey(key, c.member.Certify(key, 1))
}

func (c *cluster) installKeys(keys ...signer.Key) {
	for _, member := range c.nodes {
		member.keyring.SetKeys(keys...)
	}
}

func (c *cluster) setDisksHanging(areHanging bool) {
	for _, member := range c.nodes {
		member.loop.SetJobsHanging(areHanging)
	}
}

func (c *cluster) rotateKey(key signer.Key) error {
	c.waitUntilReady()
	return c.waitForError(func(done func(error)) { c.findLeader().RotateKey(key.Credential, done) })
}

func TestNewKeyRescuesTheChainAfterErasuresWithoutAKey(t *testing.T) {
	c, _, spare := startClusterWithSpareKey(t)
	ids := c.findLeader().appendRecords(10)
	c.getPublishedHeader(ids[9].Sequence)
	c.installKeys(spare)
	for _, id := range ids {
		c.checkError(c.waitForError(func(done func(error)) { c.nodes[0].startErase([]block.ID{id}, done) }),
			sequencer.ErrUnavailable)
	}
	c.clock.RunFor(time.Minute)
	c.checkError(c.rotateKey(spare), nil)
	c.findLeader().eraseRecords(ids...)
	c.getPublishedHeader(c.findLeader().appendRecords(1)[0].Sequence)
	c.checkAcknowledged()
}

func TestRotationIsRefusedWhileItsKeyCannotSignTheBacklog(t *testing.T) {
	for backlogCount, expected := range map[int]error{3: nil, 4: sequencer.ErrUnavailable, 9: sequencer.ErrUnavailable} {
		c, current, spare := startClusterWithSpareKey(t)
		leader := c.findLeader()
		c.getPublishedHeader(leader.appendRecords(1)[0].Sequence)
		c.clock.RunFor(time.Minute)
		requests := make([]sequencer.AppendRequest, backlogCount)
		for i := range requests {
			requests[i] = c.newRequest()
		}
		head := leader.Status().Head.Sequence
		c.setDisksHanging(true)
		leader.Append(requests, func([]sequencer.AppendResult) {})
		c.clock.RunFor(100 * time.Millisecond)
		c.installKeys(spare)
		c.setDisksHanging(false)
		c.clock.RunFor(time.Minute)
		if count := int(leader.Status().Head.Sequence - head); count != backlogCount {
			t.Fatalf("%d blocks are ordered, expected %d", count, backlogCount)
		}
		c.checkError(c.rotateKey(spare), expected)
		if expected != nil {
			c.installKeys(current, spare)
			c.checkError(c.rotateKey(spare), nil)
		}
		c.getPublishedHeader(c.findLeader().appendRecords(1)[0].Sequence)
	}
}

func TestRefusedRotationsLeaveTheQuotaToTheRescueOfUnsignedBlocks(t *testing.T) {
	c, _, spare := startClusterWithSpareKey(t)
	c.keyBytes = 1 << 39
	leader := c.findLeader()
	c.getPublishedHeader(leader.appendRecords(1)[0].Sequence)
	c.clock.RunFor(time.Minute)
	c.setDisksHanging(true)
	leader.startAppend(c.newRequest())
	c.clock.RunFor(100 * time.Millisecond)
	c.installKeys()
	c.setDisksHanging(false)
	c.clock.RunFor(time.Minute)
	rotate := func(done func(error)) { leader.RotateKey(spare.Credential, done) }
	leader.keyring.SetKeys(spare)
	for range 2 {
		c.checkError(c.waitForError(rotate), sequencer.ErrInvalid)
	}
	c.installKeys(spare)
	c.clock.RunFor(time.Minute)
	c.checkError(c.waitForError(rotate), nil)
	c.getPublishedHeader(leader.appendRecords(1)[0].Sequence)
}
