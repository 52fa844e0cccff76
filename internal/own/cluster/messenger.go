package cluster

import (
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// Messenger carries the application's messages to the siblings.
type Messenger struct {
	siblings siblings
	batcher  *batcher
}

// SiblingIndexes returns the node indexes of the two siblings.
func (m *Messenger) SiblingIndexes() [network.NodeCount - 1]int {
	return [...]int{m.siblings[0].nodeIndex, m.siblings[1].nodeIndex}
}

// IsLinked reports whether a sibling is admitted on an open link.
func (m *Messenger) IsLinked(nodeIndex int) bool { return m.siblings.get(nodeIndex).isAdmitted }

// GetLinkVersion returns the protocol version of the link to a sibling, or 0 without a link.
func (m *Messenger) GetLinkVersion(nodeIndex int) protocol.Version {
	return m.siblings.get(nodeIndex).outgoing.Version
}

// Send queues a message to a sibling. It is lost if the link is down, or if its version lacks the message.
func (m *Messenger) Send(nodeIndex int, message clusterwire.Message) {
	m.siblings.get(nodeIndex).send(message)
}

// Broadcast is Send to both siblings.
func (m *Messenger) Broadcast(message clusterwire.Message) {
	for _, peer := range m.siblings {
		peer.send(message)
	}
}

// SendDeferred is Send for a message that waits for the next packet to the sibling, at the latest until a heartbeat.
func (m *Messenger) SendDeferred(nodeIndex int, message clusterwire.Message) {
	if peer := m.siblings.get(nodeIndex); peer.isAdmitted {
		peer.outgoing.Add(message)
	}
}

// MaySendBulk reports whether the link to a sibling takes SendBulk for a message with byteCount bytes of data.
func (m *Messenger) MaySendBulk(nodeIndex, byteCount int) bool {
	return m.siblings.get(nodeIndex).takesBulk(byteCount)
}

// SendBulk is Send on the lane that the messages of Send pass.
func (m *Messenger) SendBulk(nodeIndex int, message clusterwire.Message) {
	m.siblings.get(nodeIndex).sendBulk(clusterwire.EncodeBulkFrame(message))
}

// SelectFastSibling returns the sibling to ask first when one answer suffices, or NoNode, and how long to wait before
// asking the other too.
func (m *Messenger) SelectFastSibling() (nodeIndex int, hedgeDelay time.Duration) {
	nodeIndex = NoNode
	if fast := m.batcher.getFastFollower(); fast != nil {
		nodeIndex = fast.nodeIndex
	}
	return nodeIndex, m.batcher.getHedgeDelay()
}
