package sequencer_test

import (
	"bytes"
	"crypto"
	"io"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (c *cluster) restartFromBackup(backup map[string]*bytes.Buffer) {
	c.clock.RunFor(time.Second) // publishes the last blocks
	c.restoreAll(backup)
	c.startAll()
	c.waitUntilReady()
}

func (c *cluster) expectContentState(id block.ID, expected sequencer.ContentState) {
	c.Helper()
	filter := sequencer.RecordFilter{FirstSequence: id.Sequence, LastSequence: id.Sequence}
	if state := testnetwork.Must(c.nodes[0].listRecords(filter))[0].State; state != expected {
		c.Errorf("record %d has the state %d, expected %d", id.Sequence, state, expected)
	}
}

func TestErasureOfALostRecordSurvivesWithoutACommonFirstRecord(t *testing.T) {
	c := startCluster(t, 1)
	empty := c.nodes[0].takeBackup()
	earlyIDs := c.nodes[0].appendRecords(2)
	withFirstRecord := c.nodes[0].takeBackup()
	c.restartFromBackup(empty)
	lateIDs := c.nodes[0].appendRecords(2)
	c.nodes[0].countErasures(earlyIDs[1])
	withoutFirstRecord := c.nodes[0].takeBackup()

	// The nodes lacked the first record at the erasure.
	c.restartFromBackup(withFirstRecord)
	c.expectContentState(earlyIDs[0], sequencer.ContentAvailable)
	c.expectContentState(earlyIDs[1], sequencer.ContentErased)

	// They lack it at the restore.
	c.nodes[0].countErasures(lateIDs[1])
	c.restartFromBackup(withoutFirstRecord)
	c.expectContentState(lateIDs[0], sequencer.ContentAvailable)
	c.expectContentState(lateIDs[1], sequencer.ContentErased)
}

func TestRestoreRepeatsErasuresOnceTheSigningKeyWorks(t *testing.T) {
	c := startCluster(t, 1)
	empty := c.nodes[0].takeBackup()
	id := c.nodes[0].appendRecords(1)[0]
	newer := c.nodes[0].takeBackup()
	c.restartFromBackup(empty)
	c.nodes[0].countErasures(id)
	c.clock.RunFor(time.Second)
	c.restoreAll(newer)
	c.installKeys(signer.Key{Signer: failingSigner{c.member.SigningKey}, Credential: c.member.Credential})
	c.startAll()
	c.clock.RunFor(time.Minute)
	c.findLeader().checkWaiting("the repetition of the erasures")
	c.installKeys(c.watchKey(c.member.SigningKey, c.member.Credential))
	c.waitUntilReady()
	c.expectContentState(id, sequencer.ContentErased)
}

func TestOnlyNodeWithTheSigningKeyRepeatsTheErasureOfALostRecord(t *testing.T) {
	t.Parallel()
	for holderIndex := range 3 {
		c := startCluster(t, 1)
		empty := c.nodes[0].takeBackup()
		id := c.nodes[0].appendRecords(1)[0]
		newer := c.nodes[0].takeBackup()
		c.restartFromBackup(empty)
		c.nodes[0].countErasures(id)
		c.clock.RunFor(time.Second)
		c.restoreAll(newer)
		c.installKeys()
		key, holder := c.watchKey(c.member.SigningKey, c.member.Credential), c.nodes[holderIndex]
		holder.keyring.SetKeys(key)
		c.startAll()
		c.waitUntil("the confirmation", holder.isReady)
		c.installKeys(key)
		c.waitUntilReady()
		c.expectContentState(id, sequencer.ContentErased)
	}
}

func TestRestoreEndsIfNoNodeHasTheSigningKey(t *testing.T) {
	c := startCluster(t, 1)
	id := c.nodes[0].appendRecords(1)[0]
	backup := c.nodes[0].takeBackup()
	c.nodes[0].countErasures(id)
	c.clock.RunFor(time.Second)
	c.installKeys()
	c.restartFromBackup(backup)
	c.expectContentState(id, sequencer.ContentErased)
}

// failingSigner is a hardware module that is down.
type failingSigner struct{ crypto.Signer }

func (failingSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) { return nil, io.EOF }

func TestRestoredBarredMemberReadsWithoutAWorkingSigningKey(t *testing.T) {
	c := startCluster(t, 1)
	ids := c.nodes[0].appendRecords(2)
	backup := c.nodes[0].takeBackup()
	c.nodes[0].countErasures(ids[1])
	c.clock.RunFor(time.Second)
	c.barredMember = c.member.ID
	c.installKeys(signer.Key{Signer: failingSigner{c.member.SigningKey}, Credential: c.member.Credential})
	c.startRestored(backup)
	c.clock.RunFor(20 * time.Second)
	c.nodes[0].OverridePeers()
	c.clock.RunFor(20 * time.Second)
	c.expectContentState(ids[0], sequencer.ContentAvailable)
	c.expectContentState(ids[1], sequencer.ContentErased)
}

func TestRestoreEndsBesideACutLinkAtTheOnlyNodeWithTheSigningKey(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	for seed := range uint64(8) { // The first leader differs.
		checkRestoreBesideACutLink(t, seed)
	}
}

func checkRestoreBesideACutLink(t *testing.T, seed uint64) {
	c := startCluster(t, seed)
	empty := c.nodes[0].takeBackup()
	id := c.nodes[0].appendRecords(1)[0]
	newer := c.nodes[0].takeBackup()
	c.restartFromBackup(empty)
	c.nodes[0].countErasures(id)
	c.clock.RunFor(time.Second)
	c.installKeys()
	holder, distant := c.nodes[0], c.nodes[2]
	holder.keyring.SetKeys(c.watchKey(c.member.SigningKey, c.member.Credential))
	c.startRestored(newer)
	c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
	c.links.Partition(func(from, to network.Peer) bool {
		return from == holder.peer && to == distant.peer || from == distant.peer && to == holder.peer
	})
	hasEnded := c.clock.RunUntil(time.Minute, holder.isReady)
	c.links.Heal()
	c.clock.RunFor(time.Minute)
	c.waitUntil("the confirmation", holder.isReady)
	c.expectContentState(id, sequencer.ContentErased)
	if !hasEnded {
		t.Error("the restore has ended only after the link's return")
	}
}
