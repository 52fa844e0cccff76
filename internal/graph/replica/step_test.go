package replica_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/causal"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// manualLoop is an eventloop.Loop on which each callback takes a millisecond.
type manualLoop struct {
	now    time.Time
	queue  []func()
	timers map[int64][]func()
	// jobDelay passes between an offloaded job and its callback.
	jobDelay time.Duration
	// workDuration advances the clock, but no timer.
	workDuration time.Duration
	// jobWorkDuration is the part of workDuration that offloaded jobs have added.
	jobWorkDuration time.Duration
}

func (l *manualLoop) Now() time.Time       { return l.now.Add(l.workDuration) }
func (l *manualLoop) Post(callback func()) { l.queue = append(l.queue, callback) }

func (l *manualLoop) Offload(job, done func()) {
	earlierDuration := l.workDuration
	job()
	l.jobWorkDuration += l.workDuration - earlierDuration
	if l.jobDelay > 0 {
		l.PostAfter(l.jobDelay, done)
	} else {
		l.Post(done)
	}
}

func (l *manualLoop) PostAfter(delay time.Duration, callback func()) (cancel func()) {
	due := l.now.Add(delay).UnixMilli() + 1
	l.timers[due] = append(l.timers[due], callback)
	return func() {}
}

func (l *manualLoop) runFor(milliseconds int) {
	for range milliseconds {
		l.now = l.now.Add(time.Millisecond)
		l.queue = append(l.queue, l.timers[l.now.UnixMilli()]...)
		if len(l.queue) > 0 {
			callback := l.queue[0]
			l.queue = l.queue[1:]
			callback()
		}
	}
}

// scriptedLink is a link that receives whatever receive returns.
type scriptedLink struct {
	network.Link
	peer    network.Peer
	receive func() []byte
}

func (*scriptedLink) Version() protocol.Version { return protocol.Current }

func (l *scriptedLink) Peer() network.Peer            { return l.peer }
func (l *scriptedLink) ProcessID() uint64             { return 0 }
func (l *scriptedLink) IsStandby() bool               { return false }
func (l *scriptedLink) RoundTrip() time.Duration      { return 0 }
func (l *scriptedLink) Send([]byte)                   {}
func (l *scriptedLink) SendBulk([]byte)               {}
func (l *scriptedLink) QueuedBytes() (live, bulk int) { return 0, 0 }
func (l *scriptedLink) Receive() []byte               { return l.receive() }

func startManualReplica(
	t *testing.T,
	consortium *testnetwork.Network,
	flushInterval time.Duration,
) (*replica.Replica, *manualLoop, blockstore.View) {
	return startManualReplicaOn(t, simdisk.New(0).FS(), consortium, flushInterval)
}

func startManualReplicaOn(
	t *testing.T,
	fs vfs.FS,
	consortium *testnetwork.Network,
	flushInterval time.Duration,
) (*replica.Replica, *manualLoop, blockstore.View) {
	loop := &manualLoop{now: time.Unix(1e9, 0), timers: map[int64][]func(){}}
	store := testnetwork.Must(blockstore.Open(blockstore.Options{FS: fs, Directory: "graph", NetworkID: consortium.ID}))
	return testnetwork.Must(replica.New(replica.Options{
		Loop:          loop,
		FS:            fs,
		Directory:     "membership",
		Store:         store,
		Roster:        consortium.Roster,
		FlushInterval: flushInterval,
		Self: network.Peer{
			Member: consortium.Members[0].ID,
		},
		Random:    rand.New(rand.NewPCG(1, 1)),
		OnFailure: func(err error) { t.Fatal(err) },
	})), loop, store.Committed()
}

func TestEndlessBacklogDoesNotAccumulateSteps(t *testing.T) {
	consortium := testnetwork.New(1, 2)
	node, loop, _ := startManualReplica(t, consortium, 0)
	frame := wire.Append(nil, protocol.Current, &wire.Range{Range: consortium.Members[1].NewChain().Extend(1).Range})
	link := &scriptedLink{peer: network.Peer{Member: consortium.Members[1].ID}}
	link.receive = func() []byte {
		node.HandleReadable(link)
		return frame
	}
	node.HandleOpen(link)
	loop.runFor(1000)
	if len(loop.queue) > 3 {
		t.Errorf("%d callbacks are queued, expected at most 3", len(loop.queue))
	}
}

func TestStepThatEndsDuringAnFsyncDoesNotWaitForTheNextStep(t *testing.T) {
	consortium := testnetwork.New(1, 2)
	node, loop, _ := startManualReplica(t, consortium, 100*time.Millisecond)
	loop.jobDelay = 110 * time.Millisecond
	chain := consortium.Members[1].NewChain()
	var frame []byte
	link := &scriptedLink{peer: network.Peer{Member: consortium.Members[1].ID}}
	link.receive = func() (received []byte) {
		received, frame = frame, nil
		return received
	}
	node.HandleOpen(link)
	for range 2200 / 50 {
		frame = wire.Append(frame, protocol.Current, &wire.Range{Range: chain.Extend(1).Range})
		node.HandleReadable(link)
		loop.runFor(50)
	}
	// An fsync that started only at the end of a step would start at every second one.
	if count := node.Status().Counters.Syncs; count < 16 {
		t.Errorf("%d fsyncs ended in 22 steps, expected them back to back", count)
	}
}

func TestOwnRangesDoNotWaitForAStep(t *testing.T) {
	const flushMilliseconds = 100
	consortium := testnetwork.New(1, 2)
	node, loop, view := startManualReplica(t, consortium, flushMilliseconds*time.Millisecond)
	var frame []byte
	sibling := &scriptedLink{peer: network.Peer{Member: consortium.Members[0].ID, NodeIndex: 1}}
	sibling.receive = func() (received []byte) {
		received, frame = frame, nil
		return received
	}
	node.HandleOpen(sibling)
	send := func(signed block.Range) {
		frame = wire.Append(nil, protocol.Current, &wire.Range{Range: signed})
		node.HandleReadable(sibling)
	}
	own, foreign := consortium.Members[0].NewChain(), consortium.Members[1].NewChain()
	// isCommittedEarly submits a range just after a step, and reports whether it is committed before the next.
	isCommittedEarly := func(submit func(block.Range), signed *block.HashedRange) bool {
		marker := foreign.Extend(1)
		for send(marker.Range); view.Head(marker.Creator) != marker.LastID(); {
			loop.runFor(1)
		}
		submit(signed.Range)
		loop.runFor(flushMilliseconds / 10)
		return view.Head(signed.Creator) == signed.LastID()
	}
	if !isCommittedEarly(node.Publish, own.Extend(1)) {
		t.Error("a published range waited for a step")
	}
	second := own.Extend(1)
	send(second.Range)
	loop.runFor(flushMilliseconds / 10)
	if view.Head(second.Creator) == second.LastID() {
		t.Error("two ranges in a row were committed early")
	}
	loop.runFor(10 * flushMilliseconds)
	if !isCommittedEarly(send, own.Extend(1)) {
		t.Error("the leader's range waited for a step")
	}
}

func TestBacklogOfRangesIsMergedUnlessItIsForwardedOrOpen(t *testing.T) {
	const rangeCount = 20
	for name, expectedSignatures := range map[string]uint64{
		"closed": 2, "forwarded": 1 + rangeCount, "open from the eleventh": 2 + rangeCount/2,
	} {
		t.Run(name, func(t *testing.T) {
			consortium := testnetwork.New(1, 3)
			node, loop, view := startManualReplica(t, consortium, 0)
			chain, absent := consortium.Members[1].NewChain(), consortium.Members[2].NewChain().Extend(1).LastID()
			node.Publish(chain.Extend(1).Range) // The first block has the credential.
			loop.runFor(100)
			var frame []byte
			for index := range rangeCount {
				var tips []block.ID
				if index == rangeCount/2 && name == "open from the eleventh" {
					tips = append(tips, absent)
				}
				frame = wire.Append(frame, protocol.Current, &wire.Range{Range: chain.Extend(2, tips...).Range})
			}
			for creator := 0; creator < len(consortium.Members) && name == "forwarded"; creator++ {
				frame = wire.Append(frame, protocol.Current, &wire.Subscribe{Creator: creator})
			}
			link := &scriptedLink{peer: network.Peer{Member: consortium.Members[1].ID}}
			link.receive = func() (received []byte) {
				received, frame = frame, nil
				return received
			}
			node.HandleOpen(link)
			loop.runFor(500)
			expectedHead := chain.Head()
			if name == "open from the eleventh" {
				expectedHead = chain.IDAt(1 + rangeCount)
			}
			head, count := view.Head(expectedHead.Creator), node.Status().Counters.Signatures
			if head != expectedHead || count != expectedSignatures {
				t.Errorf("the head is %s after %d signatures, expected %s after %d", head, count, expectedHead, expectedSignatures)
			}
		})
	}
}

// openScriptedLink opens a link, and returns it with a function that delivers one frame of messages.
func openScriptedLink(
	node *replica.Replica,
	peer network.Peer,
) (link *scriptedLink, send func(messages ...wire.Message)) {
	var frame []byte
	link = &scriptedLink{peer: peer, receive: func() (received []byte) {
		received, frame = frame, nil
		return received
	}}
	node.HandleOpen(link)
	return link, func(messages ...wire.Message) {
		for _, message := range messages {
			frame = wire.Append(frame, protocol.Current, message)
		}
		node.HandleReadable(link)
	}
}

// The leader's link is read between steps, so it can close while its ranges are staged.
func TestClosedLinkIsNotAskedForRepairs(t *testing.T) {
	consortium := testnetwork.New(1, 2)
	node, loop, _ := startManualReplica(t, consortium, 0)
	own, foreign := consortium.Members[0], consortium.Members[1]
	link, send := openScriptedLink(node, network.Peer{Member: own.ID, NodeIndex: 1})
	send(&wire.Members{IDs: []block.MemberID{own.ID, foreign.ID}}, &wire.Range{Range: own.NewChain().Extend(1).Range})
	loop.runFor(500)
	send(&wire.Range{Range: foreign.NewChain().Extend(1).Range})
	node.HandleClose(link)
	loop.runFor(5000)
	if node.Status().Counters.Repairs != 0 {
		t.Errorf("a node without links started %d repairs", node.Status().Counters.Repairs)
	}
}

// Each drain of the gate looks up the blocked range's pointer on disk, which makes the drains countable.
func TestRangesOverTheQuotaDoNotEachDrainTheGate(t *testing.T) {
	const repeatCount = 200
	consortium, readCount := testnetwork.New(1, 3), 0
	fs := hookfs.Wrap(simdisk.New(0).FS(), func(operation hookfs.Operation, _ string) error {
		if operation == hookfs.Read {
			readCount++
		}
		return nil
	})
	store := testnetwork.Must(blockstore.Open(blockstore.Options{FS: fs, Directory: "graph", NetworkID: consortium.ID}))
	stored := consortium.Members[2].NewChain().Extend(4)
	testnetwork.Must(
		0,
		errors.Join(store.AppendAndSeal([]*block.HashedRange{stored}, time.Unix(1, 0)), store.Flush(), store.Sync()),
	)
	store.Close()

	node, loop, _ := startManualReplicaOn(t, fs, consortium, 0)
	_, send := openScriptedLink(node, network.Peer{Member: consortium.Members[1].ID})
	chain := consortium.Members[1].NewChain()
	wrongHash, absent := block.ID{
		Creator:  stored.Creator,
		Sequence: 2,
	}, block.ID{
		Creator:  stored.Creator,
		Sequence: 9,
	} // absent prevents merging
	send(&wire.Range{Range: chain.Extend(1, wrongHash, absent).Range})
	// A pending range of one block counts as more than 512 bytes.
	var ranges []wire.Message
	for range causal.MaxPendingBytesPerCreator / 512 {
		ranges = append(ranges, &wire.Range{Range: chain.Extend(1).Range})
	}
	send(ranges...)
	loop.runFor(1500)
	const rangeBytes = 512 + 33 + 32
	next := ranges[node.Status().PendingBytes/rangeBytes-1]
	readCount = 0
	send(slices.Repeat([]wire.Message{next}, repeatCount)...)
	loop.runFor(50)
	if readCount == 0 || readCount > repeatCount/4 {
		t.Errorf("%d ranges over the quota caused %d reads, expected 1 to %d", repeatCount, readCount, repeatCount/4)
	}
}

func TestOnePauseAddsLittleToTheProcessingDelay(t *testing.T) {
	node, loop, _ := startManualReplica(t, testnetwork.New(1, 2), 0)
	loop.runFor(500)
	node.HandleReadable(&scriptedLink{})
	loop.now = loop.now.Add(10 * time.Second)
	loop.runFor(1)
	if delay := node.GetProcessingDelay(); delay < 10*time.Millisecond || delay > 100*time.Millisecond {
		t.Errorf("the processing delay after a pause of 10 s is %v, expected 10 to 100 ms", delay)
	}
}

func TestKeysThatWaitInTheGateCountAgainstTheAccount(t *testing.T) {
	const paidKeyCount = 64
	consortium := testnetwork.New(1, 3, func(genesis *roster.Genesis) {
		genesis.Settings.Quota = roster.Quota{BaseBytes: roster.MinQuotaBaseBytes, BytesPerSecond: 16 << 10}
	})
	node, loop, view := startManualReplica(t, consortium, 0)
	_, send := openScriptedLink(node, network.Peer{Member: consortium.Members[1].ID})
	chain, awaited := consortium.Members[1].NewChain(), consortium.Members[2].NewChain().Extend(1)
	send(&wire.Range{Range: chain.Extend(1, awaited.LastID()).Range})
	for range 10 {
		for range paidKeyCount / 4 {
			chain.RotateKey()
			chain.Append()
		}
		send(&wire.Range{Range: chain.Publish().Range})
	}
	loop.runFor(100)
	send(&wire.Range{Range: awaited.Range})
	loop.runFor(100)
	if count := view.Head(chain.Head().Creator).Sequence; count < paidKeyCount/2 || count > paidKeyCount {
		t.Errorf("%d keys are stored, expected %d to %d", count, paidKeyCount/2, paidKeyCount)
	}
}

func TestRangesThatWaitInTheGateCountAgainstTheAccount(t *testing.T) {
	consortium := testnetwork.New(1, 3, func(genesis *roster.Genesis) {
		genesis.Settings.Quota = roster.Quota{BaseBytes: roster.MinQuotaBaseBytes, BytesPerSecond: 16 << 10}
	})
	node, loop, view := startManualReplica(t, consortium, 0)
	_, send := openScriptedLink(node, network.Peer{Member: consortium.Members[1].ID})
	chain, awaited := consortium.Members[1].NewChain(), consortium.Members[2].NewChain().Extend(1)
	send(&wire.Range{Range: chain.Extend(1, awaited.LastID()).Range})
	baseBlockCount := uint64(roster.MinQuotaBaseBytes / quota.EstimateBlockCost(0, block.MaxTags))
	for chain.Head().Sequence < 4*baseBlockCount {
		for range 8 {
			chain.AppendHeader(block.Header{Commitment: block.Hash{1}, Tags: make([]block.Tag, block.MaxTags)})
		}
		send(&wire.Range{Range: chain.Publish().Range})
	}
	loop.runFor(100)
	send(&wire.Range{Range: awaited.Range})
	loop.runFor(100)
	if count := view.Head(chain.Head().Creator).Sequence; count < baseBlockCount*3/4 || count > baseBlockCount*5/4 {
		t.Errorf("%d blocks are stored, expected about the %d that the account pays for", count, baseBlockCount)
	}
}
