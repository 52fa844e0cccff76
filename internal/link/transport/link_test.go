package transport

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
)

// makeFrame returns reproducible bytes that start with the stream's index.
func makeFrame(stream byte, index, size int) []byte {
	frame := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{stream, byte(index), byte(index >> 8)}).Read(frame)
	frame[0] = stream
	return frame
}

func TestConcurrentSendersKeepFramesWholeAndOrdered(t *testing.T) {
	p := startPair(t, withoutTimer)
	boundarySizes := []int{
		1,
		maxChunkBytes - 1,
		maxChunkBytes,
		maxChunkBytes + 1,
		2 * maxChunkBytes,
		network.MaxFrameBytes,
	}
	smallSizes := make([]int, 3000)
	for i := range smallSizes {
		smallSizes[i] = 1 + i%700
	}
	streams := []struct {
		send  func([]byte)
		sizes []int
	}{
		{p.dialerLink.Send, boundarySizes},
		{p.dialerLink.Send, smallSizes},
		{p.dialerLink.Send, smallSizes},
		{p.dialerLink.SendBulk, append([]int{network.MaxBulkFrameBytes}, boundarySizes...)},
	}
	var senders sync.WaitGroup
	frameCount := 0
	for streamIndex, stream := range streams {
		frameCount += len(stream.sizes)
		senders.Go(func() {
			for index, size := range stream.sizes {
				stream.send(makeFrame(byte(streamIndex), index, size))
			}
		})
	}
	nextIndex := make([]int, len(streams))
	for range frameCount {
		frame := p.acceptor.mesh.receiveFrame(p.acceptorLink)
		stream, index := frame[0], nextIndex[frame[0]]
		if !bytes.Equal(frame, makeFrame(stream, index, streams[stream].sizes[index])) {
			t.Fatalf("frame %d of stream %d differs", index, stream)
		}
		nextIndex[stream]++
	}
	senders.Wait()
	waitUntil(t, "QueuedBytes is zero", func() bool {
		live, bulk := p.dialerLink.QueuedBytes()
		return live == 0 && bulk == 0
	})
}

func TestSmallFrameIsOneRecordWrittenByTheCaller(t *testing.T) {
	const tlsRecordOverheadBytes = 22
	p := startPair(t, withoutTimer)
	sent := &p.dialer.options.Counters.External.SentBytes
	before := sent.Load()
	p.dialerLink.Send(make([]byte, 5000))
	if actual, expected := sent.Load()-before, uint64(5000+chunkHeaderBytes+tlsRecordOverheadBytes); actual != expected {
		t.Errorf("Send wrote %d bytes before returning, expected %d", actual, expected)
	}
	p.acceptor.mesh.receiveFrame(p.acceptorLink)
	if received := p.acceptor.options.Counters.External.ReceivedBytes.Load(); received != sent.Load() {
		t.Errorf("counted %d bytes received and %d sent", received, sent.Load())
	}
}

func TestFragmentOfAPackIsWrittenByTheWriterGoroutine(t *testing.T) {
	p := startPair(t, withoutTimer)
	p.checkDelivery(t)
	returned, fragment := make(chan struct{}), make([]byte, maxChunkBytes)
	func() {
		p.dialerLink.socket.mutex.Lock() // Whoever encrypts the frame waits for it.
		defer p.dialerLink.socket.mutex.Unlock()
		go func() {
			p.dialerLink.SendBulk(fragment)
			close(returned)
		}()
		await(t, returned)
	}()
	if frame := p.acceptor.mesh.receiveFrame(p.acceptorLink); len(frame) != len(fragment) {
		t.Errorf("the frame has %d bytes, expected %d", len(frame), len(fragment))
	}
}

const backlogFrameCount = 200

// fillLink queues more bulk data than the receiver and both kernels buffer.
func fillLink(t *testing.T, p *linkedPair) {
	t.Helper()
	frame := make([]byte, 1<<20)
	for range backlogFrameCount {
		p.dialerLink.SendBulk(frame)
	}
	waitUntil(t, "the receive queue is full", p.acceptorLink.receiver.isFull)
}

func TestLiveFrameOvertakesQueuedBulkFrames(t *testing.T) {
	p := startPair(t, withoutTimer)
	fillLink(t, p)
	p.dialerLink.Send([]byte("live"))
	earlierCount := 0
	for string(p.acceptor.mesh.receiveFrame(p.acceptorLink)) != "live" {
		earlierCount++
	}
	if earlierCount > backlogFrameCount/4 {
		t.Errorf("%d of %d bulk frames arrived before the live frame", earlierCount, backlogFrameCount)
	}
}

func TestQueuedFrameDoesNotAliasTheCallersBuffer(t *testing.T) {
	p := startPair(t, withoutTimer)
	fillLink(t, p)
	buffer := []byte("live")
	p.dialerLink.Send(buffer)
	clear(buffer)
	frame := p.acceptor.mesh.receiveFrame(p.acceptorLink)
	for len(frame) != len(buffer) {
		frame = p.acceptor.mesh.receiveFrame(p.acceptorLink)
	}
	if string(frame) != "live" {
		t.Errorf("received frame %q, expected %q", frame, "live")
	}
}

func TestUndrainedLinkTimesOutAtTheSenderOnly(t *testing.T) {
	p := startPair(t, withoutTimer)
	fillLink(t, p)
	for range 2 * timeoutTicks {
		if err := p.acceptorLink.checkLiveness(); err != nil {
			t.Fatalf("receiver with a full queue: %v", err)
		}
	}
	var err error
	waitUntil(t, "the sender times out", func() bool {
		p.dialerLink.socket.hasReceived.Store(true)
		err = p.dialerLink.checkLiveness()
		return err != nil
	})
	if !errors.Is(err, errWritesBlocked) {
		t.Errorf("sender's reason is %v, expected %v", err, errWritesBlocked)
	}
	queuedCount := 0
	p.acceptorLink.Close(errShutdown)
	await(t, p.acceptor.mesh.closed)
	for p.acceptorLink.Receive() != nil {
		queuedCount++
	}
	if expected := maxReceiveQueueBytes >> 20; queuedCount != expected {
		t.Errorf("receiver queued %d frames of 1 MiB, expected %d", queuedCount, expected)
	}
}

func TestSilentPeerIsClosedAndRedialed(t *testing.T) {
	dialer := startNode(t, makePeer(1, 0), func(options *Options) { options.KeepaliveInterval = 20 * time.Millisecond })
	acceptor := startNode(t, makePeer(2, 0), withoutTimer)
	acceptor.SetTargets([]Target{dialer.getTarget()})
	dialer.SetTargets([]Target{acceptor.getTarget()})
	await(t, dialer.mesh.opened)
	if err := dialer.mesh.awaitClose(); !errors.Is(err, errSilent) {
		t.Errorf("reason is %v, expected %v", err, errSilent)
	}
	await(t, dialer.mesh.opened)
}

func TestKeepalivesHoldAnIdleLinkOpen(t *testing.T) {
	p := startPair(t, withoutTimer)
	for range 3 * timeoutTicks {
		p.acceptorLink.sendKeepalive()
		waitUntil(t, "the keepalive arrives", p.dialerLink.socket.hasReceived.Load)
		if err := p.dialerLink.checkLiveness(); err != nil {
			t.Fatal(err)
		}
	}
	if frame := p.dialerLink.Receive(); frame != nil {
		t.Errorf("a keepalive was delivered as frame %x", frame)
	}
}

func TestKeepalivesMeasureRoundTripAcrossUnrelatedClocks(t *testing.T) {
	const clockOffset = 17 * time.Hour
	var near, far keepalive
	now := time.Second
	exchange := func(oneWay time.Duration) {
		far.receive(near.encode(now), now+oneWay+clockOffset)
		now += 700 * time.Millisecond
		near.receive(far.encode(now+clockOffset), now+oneWay)
		now += 300 * time.Millisecond
	}
	exchange(20 * time.Millisecond)
	for index := range roundTripSampleCount {
		if actual := time.Duration(near.lowestRoundTrip.Load()); actual != 40*time.Millisecond {
			t.Fatalf("round trip is %s after %d slower samples, expected 40ms", actual, index)
		}
		exchange(50 * time.Millisecond)
	}
	if actual := time.Duration(near.lowestRoundTrip.Load()); actual != 100*time.Millisecond {
		t.Errorf("round trip is %s, expected 100ms", actual)
	}
}

func TestOversizedFrameClosesTheSendersLink(t *testing.T) {
	p := startPair(t)
	p.dialerLink.Send(make([]byte, network.MaxFrameBytes+1))
	if err := context.Cause(p.dialerLink.ctx); err == nil || !strings.Contains(err.Error(), "1048577 bytes") {
		t.Errorf("reason is %v, expected the frame's size", err)
	}
}

func TestMalformedChunkClosesTheReceiversLink(t *testing.T) {
	p := startPair(t, withoutTimer)
	_, writeErr := p.dialerLink.tls.Write([]byte{0x7f, 0, 1, 0})
	_, flushErr := p.dialerLink.socket.flush(true)
	if err := errors.Join(writeErr, flushErr); err != nil {
		t.Fatal(err)
	}
	if err := p.acceptor.mesh.awaitClose(); !errors.Is(err, errMalformedChunk) {
		t.Errorf("reason is %v, expected %v", err, errMalformedChunk)
	}
}

func BenchmarkBulkLane(b *testing.B) {
	p := startPair(b)
	frame := make([]byte, 4<<20)
	b.SetBytes(int64(len(frame)))
	p.dialerLink.SendBulk(frame)
	for b.Loop() {
		p.dialerLink.SendBulk(frame)
		p.acceptor.mesh.receiveFrame(p.acceptorLink)
	}
}

func BenchmarkLiveFrame(b *testing.B) {
	p := startPair(b)
	frame := make([]byte, 1000)
	b.ReportAllocs()
	for b.Loop() {
		p.dialerLink.Send(frame)
		for p.acceptorLink.Receive() == nil {
			<-p.acceptor.mesh.readable
		}
	}
}
