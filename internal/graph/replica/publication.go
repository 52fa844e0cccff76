package replica

import (
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
)

// expediteSpacing is the least number of flush intervals between two expedited steps.
const expediteSpacing = 5

// publication lets the organization's own ranges skip the wait for a step, at the
// leader and at its siblings. Every path of a block starts with these two hops,
// and they are rare enough to cost less than one step in ten. See journal/slow-nodes.md.
type publication struct {
	// publisher is the sibling that sent the last own range.
	publisher   atomic.Pointer[connection]
	isStaged    bool // an own range waits for a step
	expeditedAt time.Time
}

// Publish submits a signed range of the organization's own chain. It is
// verified and gated like any other and may be dropped, so the caller publishes
// it again if the store's own head does not advance.
func (r *Replica) Publish(signed block.Range) {
	r.post(func() {
		if err := r.ingester.stageRange(nil, signed); err != nil {
			r.links.reject(nil, err)
		}
		r.publication.isStaged = true
		r.expediteStep()
	})
}

// HandleReadable implements network.Handler.
func (r *Replica) HandleReadable(link network.Link) {
	if publisher := r.publication.publisher.Load(); publisher != nil && publisher.link == link {
		r.post(func() {
			if now := r.options.Loop.Now(); r.mayExpedite(now) && r.mayReceive() {
				r.receiveMessages(publisher, now)
				r.expediteStep()
			}
		})
		return
	}
	r.trigger.Fire()
}

// recordPublisher notes a range that is the organization's own, from a sibling.
func (r *Replica) recordPublisher(sender *connection, signed *block.Range) {
	if signed.Creator == r.options.Self.Member && sender.neighbor.IsSibling() {
		r.publication.publisher.Store(sender)
		r.publication.isStaged = true
	}
}

// mayExpedite is false on a saturated node, where a further step would only delay the next.
func (r *Replica) mayExpedite(now time.Time) bool {
	return r.GetProcessingDelay() < r.options.FlushInterval &&
		now.Sub(r.publication.expeditedAt) >= expediteSpacing*r.options.FlushInterval
}

func (r *Replica) expediteStep() {
	if now := r.options.Loop.Now(); r.publication.isStaged && r.mayExpedite(now) {
		r.publication.expeditedAt = now
		r.trigger.RunNow()
	}
}
