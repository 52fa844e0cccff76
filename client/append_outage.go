package client

import (
	"context"
	"sync/atomic"
	"time"
)

// outageProbeCount is how many appends keep trying during an outage. One per node leaves a probe for a node that has
// returned while the others wait for silent ones.
const outageProbeCount = clusterSize

// outageGate holds back the appends that every node has refused, until some append succeeds. Thousands accumulate in
// an outage of seconds, and their retries would take the CPU time that the nodes need to recover.
// See journal/power-loss-restart.md.
type outageGate struct {
	// probes has one element per append that is retrying.
	probes chan struct{}
	// ended is closed by the next success. It is nil while no append has waited.
	ended atomic.Pointer[chan struct{}]
}

func newOutageGate() *outageGate { return &outageGate{probes: make(chan struct{}, outageProbeCount)} }

// wait returns when the caller may retry, at the latest after timeout unless that is nil. A probe must call endProbe
// after its attempt.
func (g *outageGate) wait(ctx, lifetime context.Context, timeout <-chan time.Time) (isProbe bool) {
	ended := g.ended.Load()
	for ended == nil {
		g.ended.CompareAndSwap(nil, new(make(chan struct{})))
		ended = g.ended.Load()
	}
	select {
	case g.probes <- struct{}{}:
		return true
	case <-*ended:
	case <-timeout:
	case <-ctx.Done():
	case <-lifetime.Done():
	}
	return false
}

func (g *outageGate) endProbe() { <-g.probes }

func (g *outageGate) recordSuccess() {
	if g.ended.Load() == nil {
		return
	}
	if ended := g.ended.Swap(nil); ended != nil {
		close(*ended)
	}
}
