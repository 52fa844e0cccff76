package replica_test

import (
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
