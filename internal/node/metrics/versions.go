package metrics

import "github.com/salvora/blocklace/internal/base/protocol"

func (e emitter) collectVersions(s *Snapshot) {
	e.emitGauge("protocol_version", "The highest protocol version that the node speaks.", float64(protocol.Current))
	e.emitGauge("finalized_version", "The version below which no node of the organization can run.",
		float64(s.Core.Finalized.Get()))
	for _, link := range s.Core.Replica.Status().Links {
		e.emitGauge("peer_protocol_version", "The protocol version of the link to a neighbor.", float64(link.Version),
			"peer", link.Peer.String())
	}
	e.emitCounter("version_mismatches", "Handshakes that found no shared protocol version.",
		s.Traffic.VersionMismatches.Load())
	e.emitCounter("unreadable_messages", "Ranges and roster updates that were dropped for their unknown version.",
		s.Core.Replica.CountUnreadable())
}
