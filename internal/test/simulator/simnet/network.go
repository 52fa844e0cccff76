// Package simnet implements network.Link in simulated time. A Network is one
// channel; a system with a mesh and a cluster channel uses two.
package simnet

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
)

const (
	// SilenceTimeout is how long a link stays open without hearing its peer.
	SilenceTimeout = 3 * time.Second
	// MaxReconnectDelay bounds the random delay between connection attempts.
	MaxReconnectDelay = time.Second

	checkInterval = 100 * time.Millisecond
)

// Options configures a Network. The zero value is usable.
type Options struct {
	// Delay returns the one-way delay between two nodes. The default is 0.25 ms
	// inside an organization and 20 ms between organizations.
	Delay func(from, to network.Peer) time.Duration
	// MaxJitter bounds a random extra delay for each frame.
	MaxJitter time.Duration
	// DrawLossDelay, if set, returns how long a frame waits for retransmissions. Later frames wait behind it.
	DrawLossDelay func(from, to network.Peer, frameBytes int) time.Duration
	// BytesPerSecond is the bandwidth of each direction of a link; 0 is unlimited.
	BytesPerSecond int
	// WindowBytes bounds the bytes of one lane that are in transit or in the
	// receive queue. Further frames count as QueuedBytes. The default is 1 MiB.
	WindowBytes int
	// GetClockLead, if set, returns how far a sender is ahead of the scheduler's clock.
	GetClockLead func(sender network.Peer) time.Duration
	// GetVersion, if set, returns the highest version that a node offers on a new link. The default is protocol.Current.
	GetVersion func(node network.Peer) protocol.Version
	// Tap, if set, sees every frame when it is sent.
	Tap func(from, to network.Peer, frame []byte)
	// OnClose, if set, sees every call of Link.Close on an open link.
	OnClose func(local, remote network.Peer, reason error)
}

// Traffic counts the frames that have arrived at a node.
type Traffic struct {
	FrameCount int64
	ByteCount  int64
}

// Network connects simulated nodes. It is not safe for concurrent use.
type Network struct {
	lines     map[block.MemberID]*Line
	scheduler *scheduler.Scheduler
	options   Options
	hosts     map[network.Peer]*host
	routes    []*route
	isBlocked func(from, to network.Peer) bool
}

type host struct {
	peer network.Peer
	process
	// former, if set, is a second process with the same identity.
	former             *formerProcess
	isPaused           bool
	routes             []*route
	received, consumed Traffic
}

type process struct {
	handler    network.Handler // nil while no process runs
	generation uint64
	id         uint64
}

type formerProcess struct {
	process
	isReachedBy func(remote network.Peer) bool
}

// getProcess returns the process that a connection with remote reaches.
func (h *host) getProcess(remote *host) process {
	if h.former != nil && h.former.isReachedBy(remote.peer) {
		return h.former.process
	}
	return h.process
}

// route is a pair of nodes that keep reconnecting.
type route struct {
	hosts     [2]*host
	links     [2]*link // the ends of the latest connection; nil before the first
	isStandby bool
	retryAt   time.Duration
}

// New returns a Network without nodes.
func New(clock *scheduler.Scheduler, options Options) *Network {
	if options.Delay == nil {
		options.Delay = getDefaultDelay
	}
	if options.GetVersion == nil {
		options.GetVersion = func(network.Peer) protocol.Version { return protocol.Current }
	}
	if options.WindowBytes == 0 {
		options.WindowBytes = 1 << 20
	}
	n := &Network{scheduler: clock, options: options, hosts: map[network.Peer]*host{}}
	n.Heal()
	clock.Repeat(checkInterval, n.checkRoutes)
	return n
}

func getDefaultDelay(from, to network.Peer) time.Duration {
	if from.Member == to.Member {
		return 250 * time.Microsecond
	}
	return 20 * time.Millisecond
}

// Connect makes two nodes keep a link whenever both are attached and can
// reach each other. It does nothing if they are connected already.
func (n *Network) Connect(first, second network.Peer, isStandby bool) {
	if n.findRoute(first, second) != nil {
		return
	}
	added := &route{hosts: [2]*host{n.getHost(first), n.getHost(second)}, isStandby: isStandby}
	n.routes = append(n.routes, added)
	for _, end := range added.hosts {
		end.routes = append(end.routes, added)
	}
}

// Disconnect undoes Connect and closes the link between two nodes.
func (n *Network) Disconnect(first, second network.Peer) {
	removed := n.findRoute(first, second)
	if removed == nil {
		return
	}
	isRemoved := func(candidate *route) bool { return candidate == removed }
	n.routes = slices.DeleteFunc(slices.Clone(n.routes), isRemoved)
	for _, end := range removed.hosts {
		end.routes = slices.DeleteFunc(slices.Clone(end.routes), isRemoved)
	}
	n.ResetLink(removed.links[0])
}

// SetBandwidth replaces Options.BytesPerSecond for the frames that are not in transit yet.
func (n *Network) SetBandwidth(bytesPerSecond int) { n.options.BytesPerSecond = bytesPerSecond }

// GetConsumed counts the frames that a node has taken with Link.Receive.
func (n *Network) GetConsumed(peer network.Peer) Traffic { return n.getHost(peer).consumed }

// ResetLink closes both ends of a link of this Network, like a TCP reset.
func (n *Network) ResetLink(end network.Link) {
	if local, _ := end.(*link); local != nil {
		local.closeEnd()
		local.remote.closeEnd()
	}
}

// ListLinks returns the open links of a node.
func (n *Network) ListLinks(peer network.Peer) []network.Link {
	var links []network.Link
	for _, candidate := range n.getHost(peer).routes {
		for _, end := range candidate.links {
			if end.isOpen() && end.host.peer == peer {
				links = append(links, end)
			}
		}
	}
	return links
}

// Attach starts delivering the link events of a node to handler.
func (n *Network) Attach(peer network.Peer, handler network.Handler) {
	n.Kill(peer)
	n.getHost(peer).handler = handler
}

// SetGeneration sets the certificate generation that the node's later links present.
func (n *Network) SetGeneration(peer network.Peer, generation uint64) {
	n.getHost(peer).generation = generation
}

// SetProcessID sets the process ID that the node's later links present.
func (n *Network) SetProcessID(peer network.Peer, id uint64) { n.getHost(peer).id = id }

// Duplicate keeps the attached handler of a node running beside the next one.
// It has the links to the nodes for which isReachedBy holds at each moment, until detach is called.
func (n *Network) Duplicate(peer network.Peer, isReachedBy func(remote network.Peer) bool) (detach func()) {
	duplicated := n.getHost(peer)
	duplicated.former = &formerProcess{duplicated.process, isReachedBy}
	duplicated.handler = nil
	return func() {
		n.closeLinks(peer, duplicated.former.handler, (*link).closeEnd)
		duplicated.former = nil
	}
}

// Kill detaches a node's handler. Its peers see their links close after the
// frames that are in transit.
func (n *Network) Kill(peer network.Peer) { n.detach(peer, (*link).shutDown) }

// PowerOff detaches a node's handler. Its peers notice only silence.
func (n *Network) PowerOff(peer network.Peer) { n.detach(peer, (*link).closeEnd) }

func (n *Network) detach(peer network.Peer, closeLink func(*link)) {
	stopped := n.getHost(peer)
	n.closeLinks(peer, stopped.handler, closeLink)
	stopped.handler, stopped.isPaused = nil, false
}

func (n *Network) closeLinks(peer network.Peer, handler network.Handler, closeLink func(*link)) {
	hasOneProcess := n.getHost(peer).former == nil
	for _, open := range n.ListLinks(peer) {
		if end := open.(*link); hasOneProcess || end.handler == handler {
			end.handler = nil
			closeLink(end)
		}
	}
}

// SetPaused suspends or resumes a node, which is silent while it is paused.
func (n *Network) SetPaused(peer network.Peer, isPaused bool) {
	n.getHost(peer).isPaused = isPaused
}

// Partition silently stops the traffic for which isBlocked returns true,
// replacing the previous partition. As with TCP, frames are delayed and not
// lost if the partition ends within SilenceTimeout.
func (n *Network) Partition(isBlocked func(from, to network.Peer) bool) { n.isBlocked = isBlocked }

// Heal ends the partition.
func (n *Network) Heal() { n.Partition(func(_, _ network.Peer) bool { return false }) }

// GetReceived returns the traffic that has arrived at a node.
func (n *Network) GetReceived(peer network.Peer) Traffic { return n.getHost(peer).received }

func (n *Network) getHost(peer network.Peer) *host {
	if n.hosts[peer] == nil {
		n.hosts[peer] = &host{peer: peer}
	}
	return n.hosts[peer]
}

func (n *Network) findRoute(first, second network.Peer) *route {
	for _, candidate := range n.getHost(first).routes {
		if candidate.hosts[0].peer == second || candidate.hosts[1].peer == second {
			return candidate
		}
	}
	return nil
}

// checkRoutes retransmits, applies the silence timeout and reconnects.
func (n *Network) checkRoutes() {
	now := n.scheduler.Elapsed()
	for _, checked := range n.routes {
		for _, end := range checked.links {
			if end.isOpen() {
				end.checkSilence()
			}
			if end.isOpen() && end.host.former != nil && end.handler != end.host.getProcess(end.remote.host).handler {
				n.ResetLink(end)
			}
		}
		if checked.links[0].isOpen() && checked.links[1].isOpen() || now < checked.retryAt {
			continue
		}
		first, second := checked.hosts[0], checked.hosts[1]
		if first.getProcess(second).handler == nil || second.getProcess(first).handler == nil {
			continue
		}
		checked.retryAt = now + n.scheduler.DrawDuration(0, MaxReconnectDelay)
		if !first.isPaused && !second.isPaused && !n.isBlocked(first.peer, second.peer) &&
			!n.isBlocked(second.peer, first.peer) {
			n.openLinks(checked)
		}
	}
}

func (n *Network) openLinks(opened *route) {
	n.ResetLink(opened.links[0])
	for side, end := range opened.hosts {
		reached := end.getProcess(opened.hosts[1-side])
		opened.links[side] = &link{
			network:     n,
			host:        end,
			handler:     reached.handler,
			generation:  reached.generation,
			processID:   reached.id,
			version:     n.options.GetVersion(end.peer),
			isStandby:   opened.isStandby,
			lastHeardAt: n.scheduler.Elapsed(),
		}
	}
	for side, end := range opened.links {
		end.remote = opened.links[1-side]
		end.deliverFrames = end.deliverArrived
		end.notifyHandler(network.Handler.HandleOpen)
	}
}
