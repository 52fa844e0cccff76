package sequencer_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

func TestLeaderReadWaitsForWhatFollowerCommittedByItself(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, other := c.getRoles()
	ids := leader.appendRecords(1)
	c.checkAcknowledged()
	other.loop.SetJobsHanging(true)
	c.checkError(c.waitForError(func(done func(error)) {
		follower.startErase(ids, done)
		// The proposal arrives, and the follower's acknowledgement does not.
		c.clock.Schedule(400*time.Microsecond, func() {
			c.links.Partition(func(from, to network.Peer) bool { return from == follower.peer && to == leader.peer })
		})
	}), nil)
	c.clock.Schedule(100*time.Millisecond, c.links.Heal)
	if content, err := leader.readContent(ids[0]); err != nil || content.State != sequencer.ContentErased {
		t.Fatalf("the leader read state %d with error %v, expected the erasure", content.State, err)
	}
}

func TestErasureDestroysEveryCopy(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, stale := c.getRoles()
	request := c.newRequest()
	// The isolated leader keeps an uncommitted copy, and concurrent retries commit two.
	c.isolate(leader)
	leader.startAppend(request)
	retry := stale.startAppend(request)
	id := follower.tryAppend(request).ID
	c.waitForResults(retry)
	record := testnetwork.Must(follower.readContent(id)).Record
	others := follower.appendRecords(200)
	snapshot := stale.disk.TakeSnapshot()
	follower.eraseRecords(append(others[:100:100], id)...)
	c.links.Heal()
	c.clock.RunFor(3 * time.Second)
	secrets := [][]byte{request.Payload, request.Terms, record.Terms.Salt[:], record.Payload.Salt[:]}
	c.checkAbsent(secrets...)

	stale.kill()
	stale.disk.Restore(snapshot)
	stale.start()
	c.checkAcknowledged()
	c.clock.RunFor(time.Second)
	c.checkAbsent(secrets...)

	content := testnetwork.Must(stale.readContent(id))
	tagHeader := c.getPublishedHeader(content.ErasureSequence)
	if content.Digests != record.Digests(c.member.ID) || content.Metadata.Kind != request.Kind ||
		tagHeader.Tags[0] != block.ErasureTag(record.Metadata.Salt, id.Sequence) {
		t.Fatalf("erased content %+v lacks its metadata, its digests or its tag", content)
	}
	if result := follower.tryAppend(request); !errors.Is(result.Err, sequencer.ErrKeyErased) || result.ID != id {
		t.Fatalf("retry after the erasure has result %+v, expected ErrKeyErased with %s", result, id)
	}
	head := follower.Status().Head
	follower.eraseRecords(id)
	c.checkError(
		c.waitForError(func(done func(error)) { follower.startErase([]block.ID{others[150], {Sequence: 1}}, done) }),
		sequencer.ErrNotFound,
	)
	c.checkAbsent(secrets...)
	if follower.Status().Head != head {
		t.Fatal("a repeated or refused erasure has appended a block")
	}
}

func TestErasureCompletesAcrossPowerLoss(t *testing.T) {
	t.Parallel()
	for step := range testtool.SelectCaseCount(60) {
		c := startCluster(t, uint64(step))
		request := c.newRequest()
		request.Payload = bytes.Repeat(request.Payload, 200)
		c.nodes[0].eraseRecords(c.nodes[0].tryAppend(request).ID)
		c.waitUntil(
			"the overwrite",
			func() bool { return len(c.nodes[0].disk.FindBytes(request.Payload)) == 0 || c.random.IntN(20) == 0 },
		)
		for _, member := range c.nodes {
			member.powerOff()
		}
		c.startAll()
		c.checkAcknowledged()
		c.clock.RunFor(time.Second)
		c.checkAbsent(request.Payload[:24])
	}
}

func TestReadAtAnyNodeReflectsErasureAtFollower(t *testing.T) {
	c := startCluster(t, 1)
	for i, id := range c.nodes[0].appendRecords(90) {
		c.nodes[i%3].eraseRecords(id)
		if content, err := c.nodes[i/3%3].readContent(id); err != nil || content.State != sequencer.ContentErased {
			t.Fatalf("read after erasure %d has state %d and error %v", i, content.State, err)
		}
	}
}

func TestRetryAfterErasureGetsNoReceiptOnAnyNode(t *testing.T) {
	c := startCluster(t, 1)
	leader, lagging, _ := c.getRoles()
	request := sequencer.AppendRequest{IdempotencyKey: "key", Terms: []byte("terms"), Payload: []byte("pay 100")}
	original := lagging.tryAppend(request)
	c.isolate(lagging)
	leader.eraseRecords(original.ID)
	// A conflict for equal sizes would show that the node still compares the erased bytes.
	request.Payload = []byte("pay 999")
	pending := lagging.startAppend(request)
	c.clock.RunFor(10 * time.Millisecond)
	c.links.Heal()
	if retry := c.waitForResults(pending)[0]; !errors.Is(retry.Err, sequencer.ErrKeyErased) || retry.IsDuplicate ||
		retry.ID != original.ID {
		t.Fatalf("retry has result %+v, expected ErrKeyErased with %s", retry, original.ID)
	}
	head := leader.Status().Head
	guess := leader.tryAppend(request)
	request.Payload = []byte("pay 100")
	retry := leader.tryAppend(request)
	if retry.Err == nil || retry.Err.Error() != guess.Err.Error() || leader.Status().Head != head {
		t.Fatalf("the erased payload has result %+v and another has %+v, expected equal errors and no block", retry, guess)
	}
	request.Payload = []byte("pay 9999")
	c.checkError(leader.tryAppend(request).Err, sequencer.ErrKeyConflict)
	request.Terms = []byte("term")
	c.checkError(leader.tryAppend(request).Err, sequencer.ErrKeyConflict)
}

func TestReplacedNodeReceivesNoErasedContent(t *testing.T) {
	c := startCluster(t, 1)
	leader, replaced, _ := c.getRoles()
	id := leader.appendRecords(3)[1]
	payload := c.acknowledged[id]
	leader.eraseRecords(id)
	c.clock.RunFor(time.Second)
	replaced.kill()
	replaced.disk.Wipe()
	replaced.start()
	c.waitUntil("the replacement", func() bool {
		c.checkAbsent(payload)
		return replaced.isReady()
	})
	c.checkAcknowledged()
}
