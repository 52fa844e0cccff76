package apiport

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type recordingSocket struct {
	net.Conn
	packetRecorder
	failure error
}

func (s *recordingSocket) Write(data []byte) (int, error) {
	count, _ := s.packetRecorder.Write(data)
	return count, s.failure
}

// recordSplitter stands in for the TLS layer.
type recordSplitter struct{ socket *outputSocket }

func (s recordSplitter) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, 16<<10) {
		if _, err := s.socket.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestFullFramesShareAWriteAndWaitOnlyForTheTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		sizes      []int
		wait       time.Duration
		writeCount int
	}{
		"small frames":     {sizes: []int{20, 30}, writeCount: 2},
		"one response":     {sizes: []int{fullFrameBytes, fullFrameBytes, 100}, writeCount: 1},
		"large response":   {sizes: append(slices.Repeat([]int{fullFrameBytes}, 9), 100), writeCount: 3},
		"large frame":      {sizes: []int{3 * fullFrameBytes}, writeCount: 1},
		"exhausted window": {sizes: []int{fullFrameBytes}, wait: maxHoldDelay, writeCount: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var recorded recordingSocket
			socket, expected := &outputSocket{Conn: &recorded}, []byte(nil)
			for index, size := range test.sizes {
				frame := bytes.Repeat([]byte{byte(index)}, size)
				if count, err := (frameWriter{recordSplitter{socket}, socket}).Write(frame); count != size || err != nil {
					t.Fatalf("%s: a write of %d bytes returns %d and %v", name, size, count, err)
				}
				expected = append(expected, frame...)
			}
			time.Sleep(test.wait)
			synctest.Wait()
			if len(recorded.packets) != test.writeCount || !bytes.Equal(slices.Concat(recorded.packets...), expected) {
				t.Errorf("%s: %d writes, expected %d with all bytes in order", name, len(recorded.packets), test.writeCount)
			}
		})
	}
}

func TestFailedWriteOfHeldRecordsFailsTheNextWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &outputSocket{Conn: &recordingSocket{failure: net.ErrClosed}}
		writer := frameWriter{recordSplitter{socket}, socket}
		_, _ = writer.Write(make([]byte, fullFrameBytes))
		time.Sleep(2 * maxHoldDelay)
		if _, err := writer.Write(make([]byte, fullFrameBytes)); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the write returns %v, expected the socket's error", err)
		}
	})
}
