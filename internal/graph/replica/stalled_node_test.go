package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// unreadLink is a link whose goroutine has not run, so that only Poll finds the frame in its socket.
type unreadLink struct {
	scriptedLink
	socket, queue []byte
}

func (*unreadLink) SetPolled(bool) {}
func (l *unreadLink) Poll()        { l.socket, l.queue = nil, append(l.queue, l.socket...) }

func (l *unreadLink) Receive() (frame []byte) {
	frame, l.queue = l.queue, nil
	return frame
}

func TestTickReadsWhatAStallHasLeftInASiblingsSocket(t *testing.T) {
	consortium := testnetwork.New(1, 2)
	node, loop, view := startManualReplica(t, consortium, 0)
	sibling := &unreadLink{scriptedLink: scriptedLink{peer: network.Peer{Member: consortium.Members[0].ID, NodeIndex: 1}}}
	node.HandleOpen(sibling)
	loop.runFor(500)
	foreign := consortium.Members[1].NewChain().Extend(1)
	sibling.socket = wire.Append(nil, protocol.Current, &wire.Range{Range: foreign.Range})
	node.Publish(consortium.Members[0].NewChain().Extend(1).Range)
	loop.runFor(2)
	if head := view.Head(foreign.Creator); head != foreign.LastID() {
		t.Errorf("the head is %s after the tick, expected %s", head, foreign.LastID())
	}
}

func TestSlowNodeFollowsItsSiblingsTick(t *testing.T) {
	consortium := testnetwork.New(1, 2)
	node, loop, view := startManualReplica(t, consortium, 0)
	chain := consortium.Members[1].NewChain()
	sibling, send := openScriptedLink(node, network.Peer{Member: consortium.Members[0].ID, NodeIndex: 1})
	receive := sibling.receive
	sibling.receive = func() []byte {
		loop.workDuration += 40 * time.Millisecond
		return receive()
	}
	for range 30 {
		send(&wire.Range{Range: chain.Extend(1).Range})
		loop.runFor(100)
	}
	if delay := node.GetProcessingDelay(); delay < replica.DefaultFlushInterval {
		t.Fatalf("the processing delay is %v, expected at least a tick", delay)
	}
	for number := uint64(1 << 40); number < 5<<40; number += 1 << 40 {
		send(&wire.Range{Range: chain.Extend(1).Range}, &wire.Tick{Number: number})
		loop.runFor(10)
		if head := view.Head(chain.Head().Creator); head != chain.Head() {
			t.Fatalf("the head is %s after the sibling's tick, expected %s", head, chain.Head())
		}
	}
}

func TestSecondCopyCostsNoSignatureButReplacesAForgedFirst(t *testing.T) {
	consortium := testnetwork.New(1, 4)
	node, loop, view := startManualReplica(t, consortium, 0)
	chain := consortium.Members[3].NewChain()
	_, sendFirst := openScriptedLink(node, network.Peer{Member: consortium.Members[0].ID, NodeIndex: 1})
	_, sendSecond := openScriptedLink(node, network.Peer{Member: consortium.Members[0].ID, NodeIndex: 2})
	for count := uint64(1); count <= 3; count++ {
		message := &wire.Range{Range: chain.Extend(2).Range}
		sendFirst(message)
		sendSecond(message)
		loop.runFor(200)
		sendSecond(message)
		loop.runFor(200)
		if actual := node.Status().Counters.Signatures; actual != count {
			t.Fatalf("three copies of %d ranges took %d signatures", count, actual)
		}
	}

	genuine := chain.Extend(2).Range
	forged := genuine
	forged.Bodies = slices.Clone(genuine.Bodies)
	forged.Bodies[1] ^= 1
	forger, sendForged := openScriptedLink(node, network.Peer{Member: consortium.Members[1].ID})
	_, sendGenuine := openScriptedLink(node, network.Peer{Member: consortium.Members[2].ID})
	forger.Link = closableLink{}
	sendForged(&wire.Range{Range: forged}, &wire.Range{Range: genuine})
	sendGenuine(&wire.Range{Range: genuine})
	loop.runFor(200)
	if head := view.Head(genuine.Creator); head != chain.Head() || node.Status().Counters.InvalidFrames != 1 {
		t.Errorf("the head is %s and the counters are %+v, expected %s and one closed link",
			head, node.Status().Counters, chain.Head())
	}
}

type closableLink struct{ network.Link }

func (closableLink) Close(error) {}

// startOverloadedReplica returns a node whose every step takes stepDuration, and the count of those steps.
func startOverloadedReplica(t *testing.T, consortium *testnetwork.Network) (*replica.Replica, *manualLoop, *int) {
	const stepDuration = 80 * time.Millisecond
	node, loop, _ := startManualReplica(t, consortium, 0)
	stepCount := new(0)
	node.HandleOpen(&scriptedLink{peer: network.Peer{Member: consortium.Members[1].ID}, receive: func() []byte {
		*stepCount++
		loop.workDuration += stepDuration
		return nil
	}})
	if loop.runFor(20_000); !node.IsOverloaded() {
		t.Fatalf("the processing delay is %v, expected an overloaded node", node.GetProcessingDelay())
	}
	return node, loop, stepCount
}

func TestQueuedPublicationsShareOneTick(t *testing.T) {
	consortium := testnetwork.New(1, 2)
	node, loop, stepCount := startOverloadedReplica(t, consortium)
	chain, earlierCount := consortium.Members[0].NewChain(), *stepCount
	for range 10 {
		node.Publish(chain.Extend(1).Range)
	}
	if loop.runFor(14); *stepCount-earlierCount > 2 {
		t.Errorf("10 publications took %d steps, expected at most 2", *stepCount-earlierCount)
	}
}

func TestOverloadedNodeEndsItsFsyncBeforeItsNextStep(t *testing.T) {
	consortium := testnetwork.New(1, 2)
	node, loop, stepCount := startOverloadedReplica(t, consortium)
	chain := consortium.Members[0].NewChain()
	for _, fsyncDuration := range []time.Duration{60 * time.Millisecond, time.Hour} {
		loop.jobDelay = fsyncDuration
		node.Publish(chain.Extend(1).Range)
		loop.runFor(5)
		earlierCount := *stepCount
		node.Publish(chain.Extend(1).Range)
		if loop.runFor(50); *stepCount > earlierCount {
			t.Errorf("a step ran during an fsync of %v", fsyncDuration)
		}
		if loop.runFor(55); *stepCount == earlierCount {
			t.Errorf("no step has followed an fsync of %v", fsyncDuration)
		}
		loop.runFor(500)
	}
}
