package transport

import "sync/atomic"

// Traffic counts socket bytes, which include TLS overhead and handshakes.
type Traffic struct {
	SentBytes     atomic.Uint64
	ReceivedBytes atomic.Uint64
}

// Counters holds a node's cumulative transport counters.
type Counters struct {
	// Cluster is the traffic of the channels Cluster and States.
	Cluster Traffic
	// Sibling is the mesh traffic inside the organization.
	Sibling Traffic
	// External is the mesh traffic with other organizations.
	External Traffic
	// FailedHandshakes counts TCP connections, in either direction, that did not become links.
	FailedHandshakes atomic.Uint64
	// VersionMismatches counts those that found no shared protocol version.
	VersionMismatches atomic.Uint64
	lastMismatch      atomic.Pointer[versionMismatch]
}

func (t *Transport) selectTraffic(key endpoint) *Traffic {
	switch {
	case key.channel == Cluster || key.channel == States:
		return &t.options.Counters.Cluster
	case key.peer.Member == t.options.Self.Member:
		return &t.options.Counters.Sibling
	default:
		return &t.options.Counters.External
	}
}
