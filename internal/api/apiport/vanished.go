package apiport

import (
	"context"

	"github.com/salvora/blocklace/internal/base/ctxtime"
)

// closeVanishedConnections ends the calls of hosts that are gone without a FIN or a RST, until ctx ends. HTTP/1.1 has
// no ping, a watch's heartbeats suppress TCP's keepalive, and the kernel retransmits them for 15 minutes.
// TCP_USER_TIMEOUT would also end a client that is present and does not read.
func (p *Port) closeVanishedConnections(ctx context.Context) {
	const checksPerTimeout = 4
	for ctxtime.Sleep(ctx, p.limits.AckTimeout/checksPerTimeout) {
		p.mutex.Lock()
		for socket, open := range p.connections {
			if open.authorizedCount.Load() > 0 && open.raw != nil && measureAckDelay(open.raw) > p.limits.AckTimeout {
				p.closeConnection(socket)
			}
		}
		p.mutex.Unlock()
	}
}
