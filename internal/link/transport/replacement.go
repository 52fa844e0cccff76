package transport

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/link/network"
)

// detectReplacement sets isReplaced while this process has no link to a sibling, and a sibling has one to another
// process with its node index. The siblings dial only the machine that has the address, so no hello of the cluster
// channel would reach this one. The period is the timeout of a link, within which that of a predecessor closes.
func (t *Transport) detectReplacement() {
	for ctxtime.Sleep(t.ctx, timeoutTicks*t.options.KeepaliveInterval/ticksPerKeepalive) {
		isReplaced := slices.ContainsFunc(t.listSiblingsIfUnlinked(), t.queryOtherProcess)
		if !t.isReplaced.Swap(isReplaced) && isReplaced {
			t.options.Logger.Error("a sibling is linked to another process with this node's index, so this one " +
				"dials no peer; stop the machine that was replaced")
		}
	}
}

// listSiblingsIfUnlinked returns nil if a sibling has a mesh link.
func (t *Transport) listSiblingsIfUnlinked() (siblings []Target) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, existing := range t.routes {
		if key.channel == Mesh && key.peer.Member == t.options.Self.Member {
			if t.links[key] != nil {
				return nil
			}
			siblings = append(siblings, existing.Target)
		}
	}
	return siblings
}

// queryOtherProcess reports whether sibling answers a Callback with flagOtherProcess.
func (t *Transport) queryOtherProcess(sibling Target) bool {
	address := cmp.Or(sibling.Address, sibling.QueryAddress)
	if address == "" {
		return false
	}
	query := &handshake{dialed: &endpoint{Callback, sibling.Peer}}
	l, err := t.connect(t.ctx, query, address)
	if err != nil {
		return false
	}
	l.Close(nil)
	return query.callbackFlags&flagOtherProcess != 0
}

// hasOtherProcess reports whether the mesh link to sibling ends at another process than processID.
func (t *Transport) hasOtherProcess(sibling network.Peer, processID uint64) bool {
	t.mutex.Lock()
	current := t.links[endpoint{Mesh, sibling}]
	t.mutex.Unlock()
	return current != nil && current.processID != processID
}
