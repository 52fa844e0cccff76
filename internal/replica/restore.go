package replica

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/blockstore"
	"github.com/salvora/blocklace/internal/equivocation"
	"github.com/salvora/blocklace/internal/network"
	"github.com/salvora/blocklace/internal/wire"
)

const (
	// The scrub reads 70 GB, two billion blocks, in about two days.
	scrubBytes    = 4 << 20
	scrubInterval = 10 * time.Second

	// maxRestoreRequestCount limits the requests per heartbeat, and those queued for a link.
	maxRestoreRequestCount = 512
)

// restorer is the state of scrubbing and of restoring corrupted ranges from neighbors.
type restorer struct {
	nextScrub   time.Time
	isScrubbing bool
	// requested maps each open request to the neighbor that was asked.
	requested    map[wire.RestoreRequest]*connection
	attemptCount int
}

func (r *Replica) scrub() {
	now := r.options.Loop.Now()
	if r.restorer.isScrubbing || now.Before(r.restorer.nextScrub) {
		return
	}
	r.restorer.isScrubbing, r.restorer.nextScrub = true, now.Add(scrubInterval)
	var err error
	r.options.Loop.Offload(func() { err = r.options.Store.Scrub(scrubBytes) }, func() {
		if r.restorer.isScrubbing = false; err != nil {
			r.options.Logger.Error("the scrub failed", "error", err)
		}
	})
}

// restoreDamage asks one neighbor for the damaged ranges: siblings first, and
// the next neighbor at each call while damage remains.
func (r *Replica) restoreDamage() {
	damages := r.options.Store.Damage()
	if len(damages) == 0 || len(r.connections) == 0 {
		r.restorer.requested, r.restorer.attemptCount = nil, 0
		return
	}
	var siblings, peers []*connection
	for _, open := range r.connections {
		if open.neighbor.IsSibling() {
			siblings = append(siblings, open)
		} else {
			peers = append(peers, open)
		}
	}
	source := slices.Concat(siblings, peers)[r.restorer.attemptCount%len(r.connections)]
	r.restorer.attemptCount++
	r.options.Logger.Error("restoring corrupted ranges", "range_count", len(damages), "peer", source.link.Peer())
	r.restorer.requested = map[wire.RestoreRequest]*connection{}
	for _, damage := range damages[:min(len(damages), maxRestoreRequestCount)] {
		request := wire.RestoreRequest(damage)
		r.restorer.requested[request] = source
		source.Send(&request)
	}
}

// serveRestore answers a link's requests one at a time, off the loop.
func (r *Replica) serveRestore(requester *connection, request *wire.RestoreRequest) {
	if len(requester.restoreRequests) < maxRestoreRequestCount {
		if requester.restoreRequests = append(requester.restoreRequests, *request); len(requester.restoreRequests) == 1 {
			r.serveNextRestore(requester)
		}
	}
}

func (r *Replica) serveNextRestore(requester *connection) {
	request := requester.restoreRequests[0]
	var frame []byte
	r.options.Loop.Offload(func() {
		if _, queued := requester.link.QueuedBytes(); queued < network.MaxBulkFrameBytes {
			frame = buildRestoreReply(r.view, request)
		}
	}, func() {
		if frame != nil {
			requester.link.SendBulk(frame)
		}
		if requester.restoreRequests = requester.restoreRequests[1:]; len(requester.restoreRequests) > 0 {
			r.serveNextRestore(requester)
		}
	})
}

// buildRestoreReply returns nil if the blocks are not held or do not fit in a frame.
func buildRestoreReply(view blockstore.View, request wire.RestoreRequest) []byte {
	const attestationOverheadBytes = 256
	reply, size := &wire.RestoreReply{Request: request}, 0
	for sequence := request.First; sequence <= request.Last; {
		attestation, err := equivocation.AttestMainBranch(view, request.Creator, sequence)
		size += attestation.Range.EncodedSize() + attestationOverheadBytes
		if err != nil || size > network.MaxBulkFrameBytes || len(reply.Attestations) == wire.MaxAttestationCount {
			return nil
		}
		reply.Attestations, sequence = append(reply.Attestations, attestation), attestation.Range.Last()+1
	}
	return wire.Append(nil, reply)
}

func (r *Replica) handleRestoreReply(sender *connection, reply *wire.RestoreReply) {
	if r.restorer.requested[reply.Request] != sender {
		return
	}
	delete(r.restorer.requested, reply.Request)
	members := r.Roster()
	var err error
	r.options.Loop.Offload(func() {
		ranges := make([]*block.HashedRange, len(reply.Attestations))
		for index := range ranges {
			if ranges[index], err = members.VerifyAttestation(&reply.Attestations[index]); err != nil {
				return
			}
		}
		err = r.options.Store.Repair(blockstore.Damage(reply.Request), ranges)
	}, func() {
		if err != nil {
			r.options.Logger.Error("cannot restore a corrupted range", "peer", sender.link.Peer(), "error", err)
			return
		}
		r.counters.RestoredRanges++
		// Pending ranges may point into what was restored.
		r.post(func() { r.drainGate(r.options.Loop.Now()) })
	})
}
