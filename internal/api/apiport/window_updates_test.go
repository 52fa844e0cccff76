package apiport

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

type packetRecorder struct{ packets [][]byte }

func (r *packetRecorder) Write(data []byte) (int, error) {
	r.packets = append(r.packets, bytes.Clone(data))
	return len(data), nil
}

func encodeWindowUpdate(credit uint32) []byte {
	return binary.BigEndian.AppendUint32(append(slices.Clone(windowUpdatePrefix), 0, 0, 0, 1), credit)
}

func TestWindowUpdatesWaitForAnotherFrameAQuarterOfTheWindowOrTheTimeout(t *testing.T) {
	update, response := encodeWindowUpdate(4<<10), []byte("a frame of the response")
	for name, test := range map[string]struct {
		writes [][]byte
		wait   time.Duration
	}{
		"another frame": {writes: [][]byte{update, update, response}},
		"much credit":   {writes: slices.Repeat([][]byte{update}, 5)},
		"timeout":       {writes: [][]byte{update, update}, wait: maxUpdateDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			var output packetRecorder
			coalescer := newUpdateCoalescer(&output, 64<<10)
			for _, data := range test.writes {
				if count, err := coalescer.Write(data); count != len(data) || err != nil {
					t.Fatalf("%s: a write of %d bytes returns %d and %v", name, len(data), count, err)
				}
			}
			time.Sleep(test.wait)
			synctest.Wait()
			if len(output.packets) != 1 || !bytes.Equal(output.packets[0], slices.Concat(test.writes...)) {
				t.Errorf("%s: the packets are %x, expected one with all writes", name, output.packets)
			}
		})
	}
}
