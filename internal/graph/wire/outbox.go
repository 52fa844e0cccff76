package wire

// Outbox queues messages for one neighbor.
type Outbox interface {
	// Send encodes message for the link's next frame, unless the link's version lacks it.
	Send(message Message)
	// IsFull reports that the neighbor reads more slowly than messages are
	// queued. Whatever can be sent later instead must wait.
	IsFull() bool
}
