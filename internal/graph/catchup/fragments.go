package catchup

import (
	"bytes"
	"fmt"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// A pack holds whole groups, so it can take a slow line many seconds. It travels in fragments, each under credit: the
// requester sees that it arrives, and a fetch that ends has cost no more than its window.

// fragmentBytes is the size of every wire.PackFragment. With its header it fits one chunk of the transport.
const fragmentBytes = 60 << 10

// splitPack returns the frames of one pack.
func splitPack(version protocol.Version, fetchID uint64, data []byte) (frames []packFrame) {
	for ; len(data) > fragmentBytes; data = data[fragmentBytes:] {
		fragment := &wire.PackFragment{FetchID: fetchID, Data: data[:fragmentBytes]}
		frames = append(frames, packFrame{data: wire.Append(nil, version, fragment), credit: fragmentBytes})
	}
	last := wire.Append(nil, version, &wire.Pack{FetchID: fetchID, Data: data})
	return append(frames, packFrame{data: last, credit: computePackCredit(len(data)), endsPack: true})
}

// HandleFragment keeps the start of a pack. An error is the source's fault.
func (s *Source) HandleFragment(message *wire.PackFragment, now time.Time) error {
	if len(message.Data) != fragmentBytes {
		return fmt.Errorf("pack fragment has %d bytes, expected %d", len(message.Data), fragmentBytes)
	}
	current := s.fetch
	if current == nil || current.id != message.FetchID {
		// What an ended fetch had credit for occupies the line, and precedes the answer to the next request.
		if s.staleCredit > 0 {
			s.staleCredit -= fragmentBytes
			s.fragmentAt, s.fragmentCount = now, s.fragmentCount+1
		}
		return nil
	}
	if current.credit <= 0 || len(current.fragments)*fragmentBytes >= network.MaxBulkFrameBytes {
		return fmt.Errorf("fragment %d of a pack sent with a credit of %d", len(current.fragments)+1, current.credit)
	}
	current.credit, current.fragmentCredit = current.credit-fragmentBytes, current.fragmentCredit+fragmentBytes
	current.fragments, s.staleCredit = append(current.fragments, message.Data), 0
	if !current.isRepeating {
		s.fragmentAt, s.fragmentCount = now, s.fragmentCount+1
	}
	return nil
}

// completePack returns the pack that ends in data.
func (c *fetch) completePack(data []byte) *receivedPack {
	received := &receivedPack{data: data, credit: c.fragmentCredit + computePackCredit(len(data))}
	if len(c.fragments) > 0 {
		received.data = bytes.Join(append(c.fragments, data), nil)
	}
	c.fragments, c.fragmentCredit = nil, 0
	return received
}

// returnFragmentCredit lets a pack exceed the window, unless earlier packs wait for this node.
func (f *Fetcher) returnFragmentCredit(source *Source) {
	current := source.fetch
	if len(current.packs) == 0 && current.resolution == nil &&
		2*current.fragmentCredit >= current.window-current.withheldCredit {
		f.grantCredit(source, current.fragmentCredit)
		current.fragmentCredit = 0
	}
}

// getIdleTime returns for how long a fetch has received neither a new block nor a fragment that may hold one.
func (s *Source) getIdleTime(now time.Time) time.Duration {
	return min(now.Sub(s.fetch.progressAt), now.Sub(s.fragmentAt))
}

func (s *Source) isTransferring(now time.Time) bool {
	return s.fetch != nil && s.fetch.trial == nil && now.Sub(s.fragmentAt).Abs() < fetchTimeout
}
