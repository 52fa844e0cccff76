package maintenance

import (
	"slices"

	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// restoreServer answers the neighbors' requests for blocks that they have lost.
type restoreServer struct {
	*Options
	// The first of pendingRequests is being served.
	pendingRequests []pendingRequest
}

type pendingRequest struct {
	requester Neighbor
	request   wire.RestoreRequest
}

// ServeRestore queues a request. One is served at a time, so a neighbor cannot make this node read more than it takes.
func (s *restoreServer) ServeRestore(requester Neighbor, request *wire.RestoreRequest) {
	queuedCount := 0
	for _, pending := range s.pendingRequests {
		if pending.requester.Peer() == requester.Peer() {
			queuedCount++
		}
	}
	if queuedCount >= maxRestoreRequestCount {
		return
	}
	// The first request is being served. A sibling's follows it and those of the other sibling.
	index := len(s.pendingRequests)
	for requester.IsSibling() && index > 1 && !s.pendingRequests[index-1].requester.IsSibling() {
		index--
	}
	s.pendingRequests = slices.Insert(s.pendingRequests, index, pendingRequest{requester, *request})
	if len(s.pendingRequests) == 1 {
		s.serveNextRequest()
	}
}

func (s *restoreServer) serveNextRequest() {
	for len(s.pendingRequests) > 0 && (s.pendingRequests[0].requester.IsClosed() || s.pendingRequests[0].requester.IsFull()) {
		s.pendingRequests = s.pendingRequests[1:]
	}
	if len(s.pendingRequests) == 0 {
		return
	}
	next := s.pendingRequests[0]
	reply, maxBytes := &wire.RestoreReply{Request: next.request}, maxRestoreReplyBytes
	if next.requester.QueuedBytes() == 0 && len(s.pendingRequests) == 1 {
		maxBytes = maxSoleReplyBytes
	}
	s.Loop.Offload(func() {
		// Without a reply the requester asks its next neighbor.
		gap := blockstore.Gap(next.request)
		reply.Ranges, _ = s.Store.Committed().ReadChain(gap, wire.MaxRestoredRangeCount, maxBytes)
	}, func() {
		if len(reply.Ranges) > 0 && !next.requester.IsClosed() {
			next.requester.SendNow(reply)
		}
		s.pendingRequests = s.pendingRequests[1:]
		s.serveNextRequest()
	})
}
