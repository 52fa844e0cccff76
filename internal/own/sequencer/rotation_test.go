package sequencer_test

import (
	"testing"
	"time"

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
		installKeys := func(keys ...signer.Key) {
			for _, member := range c.nodes {
				member.keyring.SetKeys(keys...)
			}
		}
		setDisksHanging := func(areHanging bool) {
			for _, member := range c.nodes {
				member.loop.SetJobsHanging(areHanging)
			}
		}
		leader := c.findLeader()
		if earlierCount > 0 { // Otherwise the rotation is block 1.
			c.getPublishedHeader(leader.appendRecords(1)[0].Sequence)
		}
		installKeys(keys...)
		setDisksHanging(true)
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
		installKeys(keys[0], keys[2])
		setDisksHanging(false)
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
