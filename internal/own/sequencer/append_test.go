package sequencer_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func (c *cluster) checkSignature(key block.PublicKey, id block.ID, signature block.Signature) {
	c.Helper()
	if !c.consortium.Roster.Verifier().Verify([]block.SignatureCheck{{Key: key, ID: id, Signature: signature}})[0] {
		c.Fatalf("signature on %s does not verify with key %s", id, key)
	}
}

func (c *cluster) checkError(err, expected error) {
	c.Helper()
	if !errors.Is(err, expected) {
		c.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestEveryNodeAppendsWithReceiptAndCommitment(t *testing.T) {
	c := startCluster(t, 1)
	for index, member := range c.nodes {
		result := member.tryAppend(c.newRequest())
		if result.Err != nil || result.ID.Sequence != uint64(index+1) {
			t.Fatalf("result at node %d is %+v, expected sequence %d", index, result, index+1)
		}
		c.checkSignature(c.member.Credential.Key, result.ID, result.Signature)
		content, err := c.nodes[(index+1)%3].readContent(result.ID)
		c.checkError(err, nil)
		header := c.getPublishedHeader(result.ID.Sequence)
		if header.ID() != result.ID || header.Commitment != content.Record.Commitment(c.member.ID) {
			t.Fatalf("published header %+v does not commit to the record of %s", header, result.ID)
		}
	}
	c.checkAcknowledged()
}

func TestOnlyTheReceiptsThatAskForOneHaveASignature(t *testing.T) {
	c := startCluster(t, 1)
	requests := []sequencer.AppendRequest{c.newRequest(), c.newRequest(), c.newRequest()}
	requests[0].OmitsSignature, requests[1].OmitsSignature = true, true
	results := c.waitForResults(c.nodes[0].startAppend(requests...))
	for index, result := range results[:2] {
		if result.Err != nil || result.ID.Sequence != uint64(index+1) || result.Signature != (block.Signature{}) {
			t.Errorf("result %d is %+v, expected a block without a signature", index, result)
		}
	}
	c.checkSignature(c.member.Credential.Key, results[2].ID, results[2].Signature)
	requests[0].OmitsSignature = false
	c.checkSignature(c.member.Credential.Key, results[0].ID, c.nodes[1].tryAppend(requests[0]).Signature)
}

func TestLargestRecordIsReplicated(t *testing.T) {
	c := startCluster(t, 1)
	_, follower, _ := c.getRoles()
	request := sequencer.AppendRequest{Payload: bytes.Repeat([]byte("0123456789abcdef"), sequencer.MaxRecordBytes/16)}
	c.checkError(follower.tryAppend(request).Err, nil)
	c.checkAcknowledged()
}

func TestInvalidRequestsFailAlone(t *testing.T) {
	c := startCluster(t, 1)
	results := c.waitForResults(c.nodes[0].startAppend(
		sequencer.AppendRequest{Payload: make([]byte, sequencer.MaxRecordBytes+1)},
		sequencer.AppendRequest{Kind: "\xff"},
		sequencer.AppendRequest{Tags: make([]block.Tag, block.MaxTags+1)},
		sequencer.AppendRequest{References: []block.ID{{}}},
		c.newRequest(),
	))
	for _, result := range results[:4] {
		c.checkError(result.Err, sequencer.ErrInvalid)
	}
	if valid := results[4]; valid.Err != nil || valid.ID.Sequence != 1 {
		t.Fatalf("valid request has result %+v, expected sequence 1", valid)
	}
	_, err := c.nodes[1].readContent(block.ID{Creator: c.member.ID, Sequence: 1})
	c.checkError(err, sequencer.ErrNotFound)
}

func TestConcurrentUsesOfOneKeyCreateOneBlock(t *testing.T) {
	c := startCluster(t, 1)
	request := c.newRequest()
	conflicting := request
	conflicting.Payload = []byte("a conflicting payload")
	leader, first, second := c.getRoles()
	pending := []*[]sequencer.AppendResult{
		leader.startAppend(request),
		first.startAppend(request),
		second.startAppend(conflicting),
	}
	original, retry := c.waitForResults(pending[0])[0], c.waitForResults(pending[1])[0]
	conflict := c.waitForResults(pending[2])[0]
	if original.Err != nil || original.IsDuplicate || !retry.IsDuplicate || retry.ID != original.ID ||
		retry.Signature != original.Signature {
		t.Fatalf("results are %+v and %+v, expected one block and its duplicate", original, retry)
	}
	c.checkError(conflict.Err, sequencer.ErrKeyConflict)
	if conflict.ID != original.ID {
		t.Fatalf("conflict names %s, expected %s", conflict.ID, original.ID)
	}
	otherVerdict := request
	otherVerdict.Tags = []block.Tag{{1}}
	c.checkError(first.tryAppend(otherVerdict).Err, sequencer.ErrKeyConflict)
	c.clock.RunFor(time.Second)
	c.checkAbsent(conflicting.Payload)
	if head := leader.Status().Head; head != original.ID {
		t.Fatalf("head is %s, expected %s", head, original.ID)
	}
}

func TestRetryAfterLostResponseAndFailoverReturnsOriginal(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, _ := c.getRoles()
	request := c.newRequest()
	original := leader.tryAppend(request)
	leader.appendRecords(600) // The key moves from memory to the key table.
	leader.kill()
	if retry := follower.tryAppend(request); retry.Err != nil || !retry.IsDuplicate || retry.ID != original.ID {
		t.Fatalf("retry has result %+v, expected a duplicate of %s", retry, original.ID)
	}
	leader.start()
	c.waitUntilReady()
	retry := leader.tryAppend(request)
	if !retry.IsDuplicate || retry.ID != original.ID || leader.Status().Head.Sequence != 601 {
		t.Fatalf("retry after a restart has result %+v, expected a duplicate of %s", retry, original.ID)
	}
}

func TestForwardedRequestWithoutKeySurvivesFaultsExactlyOnce(t *testing.T) {
	faults := map[string]func(c *cluster, leader, follower *node){
		"leader dies":   func(_ *cluster, leader, _ *node) { leader.kill() },
		"leader pauses": func(_ *cluster, leader, _ *node) { leader.setPaused(true) },
		"links reset": func(c *cluster, _, follower *node) {
			for _, link := range c.links.ListLinks(follower.peer) {
				c.links.ResetLink(link)
			}
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			for step := range 25 {
				c := startCluster(t, uint64(step))
				leader, follower, _ := c.getRoles()
				pending := follower.startAppend(sequencer.AppendRequest{Payload: []byte("once")})
				c.clock.RunFor(time.Duration(step) * 100 * time.Microsecond)
				start := c.clock.Elapsed()
				inject(c, leader, follower)
				c.checkError(c.waitForResults(pending)[0].Err, nil)
				if elapsed := c.clock.Elapsed() - start; elapsed > 1500*time.Millisecond {
					t.Fatalf("step %d: the append resumed after %s of simulated time", step, elapsed)
				}
				if next := follower.appendRecords(1)[0]; next.Sequence != 2 {
					t.Fatalf("step %d: next sequence is %d, expected 2", step, next.Sequence)
				}
			}
		})
	}
}

func TestReferenceWaitsUntilDurableOnTwoNodes(t *testing.T) {
	c := startCluster(t, 1)
	leader, first, second := c.getRoles()
	foreign := c.consortium.Members[1].NewChain().Extend(1)
	request := c.newRequest()
	request.References = []block.ID{foreign.LastID()}
	c.checkError(first.tryAppend(request).Err, sequencer.ErrUnknownReference)

	second.storeRange(foreign)
	c.checkError(first.tryAppend(request).Err, sequencer.ErrUnavailable)
	pending := first.startAppend(request)
	own := first.appendRecords(1)[0]
	c.clock.RunFor(300 * time.Millisecond)
	if *pending != nil {
		t.Fatalf("a block that one node holds was referenced: %+v", *pending)
	}
	leader.storeRange(foreign)
	result := c.waitForResults(pending)[0]
	c.checkError(result.Err, nil)
	pointers := c.getPublishedHeader(result.ID.Sequence).Pointers
	if !slices.Equal(pointers, []block.Pointer{{ID: foreign.LastID(), Kind: block.PointerReference}}) {
		t.Fatalf("pointers are %v, expected the reference", pointers)
	}

	c.checkError(second.tryAppend(sequencer.AppendRequest{References: []block.ID{own}}).Err, nil)
	own.Hash[0] ^= 1
	c.checkError(second.tryAppend(sequencer.AppendRequest{References: []block.ID{own}}).Err, sequencer.ErrUnknownReference)
	c.barredMember = foreign.Creator
	c.checkError(
		second.tryAppend(sequencer.AppendRequest{References: request.References}).Err,
		sequencer.ErrBarredReference,
	)
	if retry := second.tryAppend(request); !retry.IsDuplicate {
		t.Fatalf("retry after the conviction has result %+v, expected a duplicate", retry)
	}
}

func TestRetryAtLaggingNodeIgnoresLaterConviction(t *testing.T) {
	c := startCluster(t, 1)
	leader, lagging, _ := c.getRoles()
	foreign := c.consortium.Members[1].NewChain().Extend(1)
	for _, member := range c.nodes {
		member.storeRange(foreign)
	}
	request := c.newRequest()
	request.References = []block.ID{foreign.LastID()}
	c.isolate(lagging)
	original := leader.tryAppend(request)
	c.checkError(original.Err, nil)
	c.barredMember = foreign.Creator
	pending := lagging.startAppend(request)
	c.clock.RunFor(10 * time.Millisecond)
	c.links.Heal()
	if retry := c.waitForResults(pending)[0]; retry.Err != nil || !retry.IsDuplicate || retry.ID != original.ID {
		t.Fatalf("retry has result %+v, expected a duplicate of %s", retry, original.ID)
	}
}

func TestRecordPointsToTheSelectedTips(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, _ := c.getRoles()
	replicated := c.consortium.Members[1].NewChain().Extend(1)
	leader.storeRange(replicated)
	follower.storeRange(replicated)
	leader.tips = []block.ID{replicated.LastID()}
	follower.appendRecords(1)
	c.clock.RunFor(2 * time.Second)
	id := follower.appendRecords(1)[0]
	pointers := c.getPublishedHeader(id.Sequence).Pointers
	if !slices.Equal(pointers, []block.Pointer{{ID: replicated.LastID()}}) {
		t.Fatalf("pointers are %v, expected only the tip %s", pointers, replicated.LastID())
	}
}

func TestIdleChainWitnessesOnceAndStops(t *testing.T) {
	c := startCluster(t, 1)
	foreign := c.consortium.Members[1].NewChain().Extend(3)
	for _, member := range c.nodes {
		member.storeRange(foreign)
		member.tips = []block.ID{foreign.LastID()}
	}
	c.clock.RunFor(time.Minute)
	if header := c.getPublishedHeader(1); !header.Empty || len(header.Pointers) != 1 || c.getPublishedSequence() != 1 {
		t.Fatalf(
			"%d blocks are published and the first is %+v, expected one empty block with one tip",
			c.getPublishedSequence(),
			header,
		)
	}
}

func TestPublicationFollowsIntervalAndRangeLimit(t *testing.T) {
	c := startCluster(t, 1)
	for range 200 {
		c.findLeader().startAppend(c.newRequest())
		c.clock.RunFor(5 * time.Millisecond)
	}
	c.checkAcknowledged()
	if len(c.published) > 12 {
		t.Fatalf("one second of appends was published in %d ranges, expected at most 12", len(c.published))
	}

	c = startCluster(t, 1, func(genesis *roster.Genesis) { genesis.Settings.MaxBlocksPerSignature = 1 })
	c.nodes[0].appendRecords(30)
	c.checkAcknowledged()
	for _, signed := range c.published {
		c.checkSignature(c.member.Credential.Key, signed.LastID(), signed.Signature)
	}
	if len(c.published) != 30 {
		t.Fatalf("30 blocks were published in %d ranges, expected 30", len(c.published))
	}
}

func TestLeaderWithClosedGateYieldsAndSuccessorPublishes(t *testing.T) {
	c := startCluster(t, 1)
	leader := c.findLeader()
	leader.isGateClosed = true
	leader.appendRecords(5)
	c.waitUntil("publication by a new leader", func() bool { return c.getPublishedSequence() == 5 })
	if c.findLeader() == leader {
		t.Fatal("the leader with the closed gate still leads")
	}
}

func TestFullQueueRefusesAndRecovers(t *testing.T) {
	c := startCluster(t, 1)
	request := sequencer.AppendRequest{Payload: make([]byte, sequencer.MaxRecordBytes)}
	leader := c.findLeader()
	c.isolate(leader)
	var pending *[]sequencer.AppendResult
	for range 7 {
		pending = leader.startAppend(request)
	}
	c.checkError(c.waitForResults(pending)[0].Err, sequencer.ErrOverloaded)
	c.waitUntil("an empty queue", func() bool { return leader.Status().QueuedBytes == 0 })
	c.links.Heal()
	c.clock.RunFor(2 * time.Second)
	c.waitUntilReady()
	leader.appendRecords(1)
}

func TestKeyRotationNeedsTheKeyOnAllNodes(t *testing.T) {
	c := startCluster(t, 1)
	request := c.newRequest()
	before := c.nodes[0].tryAppend(request)
	key := c.consortium.DeriveKey("next")
	credential := c.member.Certify(key, 1)
	keys := []signer.Key{c.watchKey(key, credential), c.watchKey(c.member.SigningKey, c.member.Credential)}
	rotate := func(done func(error)) { c.nodes[0].RotateKey(credential, done) }
	for _, member := range c.nodes {
		c.checkError(c.waitForError(rotate), sequencer.ErrInvalid)
		member.keyring.SetKeys(keys...)
	}
	c.checkError(c.waitForError(rotate), nil)
	c.checkError(c.waitForError(rotate), nil)
	if header := c.getPublishedHeader(2); header.Credential == nil || *header.Credential != credential {
		t.Fatalf("block 2 has credential %v, expected %v", header.Credential, credential)
	}
	for _, member := range c.nodes {
		member.keyring.SetKeys(keys[0])
	}
	after := c.nodes[1].tryAppend(c.newRequest())
	c.checkSignature(testnetwork.PublicKey(key), after.ID, after.Signature)
	retry := c.nodes[2].tryAppend(request)
	if after.ID.Sequence != 3 || retry.ID != before.ID || retry.Err != nil || retry.Signature != (block.Signature{}) {
		t.Fatalf("results are %+v and %+v, expected block 3 and an unsigned duplicate of block 1", after, retry)
	}
}

// classifyFrame returns "progress" or "applied state" for a frame of one such message, and otherwise "replication".
func classifyFrame(frame []byte) string {
	reader := clusterwire.FrameReader{Version: protocol.Current}
	if messages := testnetwork.Must(reader.Read(frame)); len(messages) == 1 {
		switch messages[0].(type) {
		case *clusterwire.Progress:
			return "progress"
		case *clusterwire.AppliedState:
			return "applied state"
		}
	}
	return "replication"
}

func TestForwardedAppendCostsOneSyncPerNodeAndFewFrames(t *testing.T) {
	// One run takes 7 to 10 frames per append, by which follower the leader happens to batch.
	const appendCount, seedCount = 100, 64
	// Each kind may take half a frame per append more than its messages, for heartbeats and the leader's own entries.
	maxFrameCounts := map[string]int{
		"replication":   5*appendCount + appendCount/2, // the proposal, two appends and two acknowledgements
		"progress":      2*appendCount + appendCount/2, // one to each follower
		"applied state": 2*appendCount + appendCount/2, // the comparison that precedes the signature
	}
	frameCount, comparisonFrameCount := 0, 0
	for seed := range uint64(seedCount) {
		c := newCluster(t, seed)
		c.configure = func(options *sequencer.Options) { options.CheckpointBytes = 0 }
		c.startAll()
		c.waitUntilReady()
		_, follower, other := c.getRoles()
		earlierFrameCount, earlierSyncCount := c.frameCount, other.Status().Counters.SyncCount
		frameCounts := map[string]int{}
		c.onFrame = func(frame []byte) { frameCounts[classifyFrame(frame)]++ }
		for range appendCount {
			follower.appendRecords(1)
			c.clock.RunFor(5 * time.Millisecond)
		}
		for kind, count := range frameCounts {
			if count > maxFrameCounts[kind] {
				t.Fatalf("seed %d: %d appends took %d %s frames, expected at most %d",
					seed, appendCount, count, kind, maxFrameCounts[kind])
			}
		}
		comparisonFrameCount += frameCounts["applied state"]
		runFrameCount := c.frameCount - earlierFrameCount
		if frameCount += runFrameCount; runFrameCount > 10*appendCount {
			t.Fatalf("seed %d: %d appends took %d frames", seed, appendCount, runFrameCount)
		}
		if syncCount := other.Status().Counters.SyncCount - earlierSyncCount; syncCount > appendCount {
			t.Fatalf("seed %d: %d appends took %d syncs", seed, appendCount, syncCount)
		}
	}
	// The proposal, two appends, two acknowledgements, at most two progress messages, heartbeats, and
	// the exchange of applied states, which often shares their frames.
	if frameCount > 9*appendCount*seedCount {
		t.Fatalf("%d appends took %d frames", appendCount*seedCount, frameCount)
	}
	if count := frameCount - comparisonFrameCount; count > 7*appendCount*seedCount {
		t.Fatalf("%d appends took %d frames besides those of applied states, expected at most 7 each",
			appendCount*seedCount, count)
	}
}

func TestIsolatedNodeFailsItsRequestsPromptly(t *testing.T) {
	for index := range 3 {
		c := startCluster(t, 1)
		c.isolate(c.nodes[index])
		start := c.clock.Elapsed()
		c.checkError(c.nodes[index].tryAppend(c.newRequest()).Err, sequencer.ErrUnavailable)
		if c.clock.Elapsed()-start > 1400*time.Millisecond {
			t.Fatalf("node %d held an append for %s of simulated time", index, c.clock.Elapsed()-start)
		}
	}
}

func TestChainWhoseRecordsHaveNoRoomForTipsStillWitnesses(t *testing.T) {
	c := startCluster(t, 1)
	leader, _, _ := c.getRoles()
	references := leader.appendRecords(block.MaxPointers)
	foreign := c.consortium.Members[1].NewChain().Extend(1)
	for _, member := range c.nodes {
		member.storeRange(foreign)
	}
	leader.tips = []block.ID{foreign.LastID()}
	for range 10 {
		c.clock.RunFor(time.Second)
		request := c.newRequest()
		request.References = references
		c.checkError(leader.tryAppend(request).Err, nil)
	}
	for sequence := range leader.Status().Head.Sequence {
		if slices.Contains(c.getPublishedHeader(sequence+1).Pointers, block.Pointer{ID: foreign.LastID()}) {
			return
		}
	}
	t.Fatal("no block points to the other member's")
}

func TestAppendsOfOneNodeKeepTheirOrderAcrossAChangeOfLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		c := startCluster(t, seed)
		leader, follower, _ := c.getRoles()
		var pending []*[]sequencer.AppendResult
		for tick := range 3000 {
			if tick == 100 {
				leader.kill()
			}
			pending = append(pending, follower.startAppend(c.newRequest()))
			c.clock.RunFor(time.Millisecond)
		}
		var last uint64
		for index, results := range pending {
			result := c.waitForResults(results)[0]
			if result.Err != nil || result.ID.Sequence <= last {
				t.Fatalf("seed %d: append %d has sequence %d and error %v, expected one above %d",
					seed, index, result.ID.Sequence, result.Err, last)
			}
			last = result.ID.Sequence
		}
	}
}

func TestFirstRecordGetsItsCredentialBehindAnItemWithoutABlock(t *testing.T) {
	c := startCluster(t, 1)
	leader := c.findLeader()
	// The later requests share an entry while the first ones are in flight.
	for range 8 {
		leader.CommitArchiveCheckpoint("", "checkpoint", func(error) {})
	}
	if result := leader.tryAppend(c.newRequest()); result.Err != nil || result.ID.Sequence != 1 {
		t.Errorf("the first append returns %s and %v, expected block 1", result.ID, result.Err)
	}
}
