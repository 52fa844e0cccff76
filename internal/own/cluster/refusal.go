package cluster

import (
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// refusalHandler sends a hello and nothing else, and reads nothing.
type refusalHandler struct{ fence *fence }

// GetRefusalHandler returns the handler for the links of a process that has a sibling's key but not its address. From
// the hello, a replaced process learns of its successor, and then stops displacing that one's links.
func (n *Node) GetRefusalHandler() network.Handler { return refusalHandler{n.fence} }

func (h refusalHandler) HandleOpen(link network.Link) {
	h.fence.Executor.Post(func() error {
		if h.fence.announced != (clusterwire.Hello{}) {
			writer := clusterwire.FrameWriter{Version: link.Version()}
			writer.Add(h.createHello())
			writer.Flush(link.Send)
		}
		return nil
	})
}

// createHello omits this node's own incarnation, so that the dialer does not admit it on a link that it never reads.
func (h refusalHandler) createHello() *clusterwire.Hello {
	hello, selfIndex := h.fence.addAges(h.fence.announced), h.fence.Self.NodeIndex
	hello.Incarnations[selfIndex], hello.Ages[selfIndex], hello.IsStarted = clusterwire.Incarnation{}, 0, false
	return hello
}

func (refusalHandler) HandleReadable(network.Link) {}

func (refusalHandler) HandleClose(network.Link) {}
