package transport

import (
	"bytes"
	"errors"
	"testing"
)

func TestPolledLinkDeliversFramesOfEverySize(t *testing.T) {
	p := startPair(t, withoutTimer)
	p.acceptorLink.SetPolled(true)
	for index, size := range []int{1, 700, pollThresholdBytes, 3 * maxChunkBytes, 5} {
		expected := makeFrame(0, index, size)
		p.dialerLink.Send(expected)
		var actual []byte
		waitUntil(t, "a poll has read the frame", func() bool {
			p.acceptorLink.Poll()
			actual = p.acceptorLink.Receive()
			return actual != nil
		})
		if !bytes.Equal(actual, expected) {
			t.Fatalf("frame %d of %d bytes differs", index, size)
		}
	}
}

func TestFrameThatArrivedWhilePolledIsReportedWhenPollingEnds(t *testing.T) {
	p := startPair(t, withoutTimer)
	p.acceptorLink.SetPolled(true)
	p.dialerLink.Send([]byte("frame"))
	p.acceptorLink.SetPolled(false)
	if frame := p.acceptor.mesh.receiveFrame(p.acceptorLink); string(frame) != "frame" {
		t.Errorf("received %q", frame)
	}
}

// The end of the stream wakes the reader goroutine while a poll may be reading it too.
func TestPolledLinkClosesWithItsPeer(t *testing.T) {
	for range 20 {
		p := startPair(t, withoutTimer)
		p.acceptorLink.SetPolled(true)
		go p.dialerLink.Close(errors.New("closed by the test"))
		for p.acceptorLink.ctx.Err() == nil {
			p.acceptorLink.Poll()
		}
		<-p.acceptorLink.finished
	}
}

func TestPolledLinkIsSilentOnlyOnceItsDataIsRead(t *testing.T) {
	p := startPair(t, withoutTimer)
	p.acceptorLink.SetPolled(true)
	// The mutex keeps out the reader goroutine, which may still be on its first read.
	p.acceptorLink.receiver.drainMutex.Lock()
	p.dialerLink.Send([]byte("frame"))
	waitUntil(t, "the frame is in the socket", p.acceptorLink.socket.hasUnreadBytes)
	checkRepeatedly := func() (err error) {
		for range 2 * timeoutTicks {
			err = errors.Join(err, p.acceptorLink.checkLiveness())
		}
		return err
	}
	if err := checkRepeatedly(); err != nil {
		t.Errorf("a link with an unread frame fails with %v", err)
	}
	p.acceptorLink.receiver.drainMutex.Unlock()
	waitUntil(t, "a poll has read the frame", func() bool {
		p.acceptorLink.Poll()
		return p.acceptorLink.Receive() != nil
	})
	if err := checkRepeatedly(); !errors.Is(err, errSilent) {
		t.Errorf("a drained link fails with %v, expected %v", err, errSilent)
	}
}
