package proxy

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
)

// maxQueueDelay is the queue of a bandwidth cap, beyond which packets are dropped.
const maxQueueDelay = 100 * time.Millisecond

// The router's device has localAddress, of the range that RFC 2544 reserves for benchmarks. Each link has an address in
// the lower half of that range for its acceptor, and the corresponding one in the upper half for its dialer.
var localAddress = netip.MustParseAddr("198.18.0.1")

const (
	netmask        = 0xfffe0000
	maxRoutedLinks = 1<<16 - 3
)

// Router is a Proxy that applies a link's conditions to the packets of its TCP connections. So the nodes' own TCP sees
// the round trip, and recovers from Conditions.LossRate. It cannot inspect a link.
type Router struct {
	device *os.File
	group  sync.WaitGroup

	mutex                     sync.Mutex
	links                     []*routedLink
	inFlight                  packetHeap
	packetCount, droppedCount int
	// alarm fires when the first of inFlight is due.
	alarm  *time.Timer
	closed chan struct{}
}

type routedLink struct {
	*Link
	target netip.Addr
	// lastDueAt keeps jitter from reordering the packets of a direction. The forward one is first.
	lastDueAt [2]time.Time
}

// StartRouter starts a router without links. The process must have called EnterNamespace.
func StartRouter() (*Router, error) {
	device, err := openDevice()
	if err != nil {
		return nil, fmt.Errorf("start the packet router: %w", err)
	}
	r := &Router{device: device, alarm: time.NewTimer(time.Hour), closed: make(chan struct{})}
	r.group.Go(r.readPackets)
	r.group.Go(r.deliverPackets)
	return r, nil
}

// AddLink returns the address at which the dialing node reaches link.Target, which must be a loopback address.
func (r *Router) AddLink(link *Link) (string, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	target, err := netip.ParseAddrPort(link.Target)
	if err != nil || !target.Addr().IsLoopback() || !target.Addr().Is4() || len(r.links) == maxRoutedLinks {
		return "", fmt.Errorf("link %d has the target %q, expected an IPv4 loopback address and at most %d links",
			len(r.links), link.Target, maxRoutedLinks)
	}
	r.links = append(r.links, &routedLink{Link: link, target: target.Addr()})
	return netip.AddrPortFrom(getLinkAddress(len(r.links)-1, false), target.Port()).String(), nil
}

func getLinkAddress(index int, isDialer bool) netip.Addr {
	address := localAddress.As4()
	if isDialer {
		address[1]++
	}
	address[2], address[3] = byte((index+2)>>8), byte(index+2)
	return netip.AddrFrom4(address)
}

// CountPackets returns how many packets the links have been given, and how many of them they have dropped.
func (r *Router) CountPackets() (packetCount, droppedCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.packetCount, r.droppedCount
}

// Close removes the device and waits for the router's goroutines.
func (r *Router) Close() {
	close(r.closed)
	_ = r.device.Close()
	r.group.Wait()
}

func (r *Router) readPackets() {
	buffer := make(packet, 1<<16)
	for {
		count, err := r.device.Read(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		if buffer[:count].isTCP() {
			r.routePacket(slices.Clone(buffer[:count]))
		}
	}
}

// routePacket readdresses a packet to the other end of its link, and queues or drops it.
func (r *Router) routePacket(data packet) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	destination := data.getAddress(destinationOffset).As4()
	index, side := (int(destination[2])<<8|int(destination[3]))-2, int(destination[1]&1)
	if index < 0 || index >= len(r.links) {
		return
	}
	link, isForward := r.links[index], side == 0
	direction, receiver := &link.Backward, localAddress
	if isForward {
		direction, receiver = &link.Forward, link.target
	}
	data.setAddress(sourceOffset, getLinkAddress(index, isForward))
	data.setAddress(destinationOffset, receiver)
	dueAt, isDropped := schedulePacket(direction.GetConditions(), len(data))
	if r.packetCount++; isDropped {
		r.droppedCount++
		return
	}
	direction.ByteCount.Add(uint64(len(data)))
	if !dueAt.After(link.lastDueAt[side]) {
		dueAt = link.lastDueAt[side].Add(1)
	}
	link.lastDueAt[side] = dueAt
	if heap.Push(&r.inFlight, timedPacket{data, dueAt}); r.inFlight[0].dueAt.Equal(dueAt) {
		r.alarm.Reset(time.Until(dueAt))
	}
}

func schedulePacket(conditions Conditions, byteCount int) (dueAt time.Time, isDropped bool) {
	now := time.Now()
	isFull := func(limiter *Limiter) bool { return limiter.reserve(now, 0).Sub(now) > maxQueueDelay }
	if conditions.IsPartitioned || rand.Float64() < conditions.LossRate ||
		slices.ContainsFunc(conditions.Limiters, isFull) {
		return dueAt, true
	}
	return conditions.transmit(now, byteCount).Add(conditions.Delay + rand.N(conditions.Jitter+1)), false
}

func (r *Router) deliverPackets() {
	for {
		select {
		case <-r.closed:
			return
		case <-r.alarm.C:
		}
		for data := r.takeDuePacket(); data != nil; data = r.takeDuePacket() {
			_, _ = r.device.Write(data) // TCP repeats a packet that the kernel refuses.
		}
	}
}

// takeDuePacket returns nil, and sets the alarm, if no packet is due.
func (r *Router) takeDuePacket() packet {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.inFlight) == 0 {
		return nil
	}
	if delay := time.Until(r.inFlight[0].dueAt); delay > 0 {
		r.alarm.Reset(delay)
		return nil
	}
	return heap.Pop(&r.inFlight).(timedPacket).data
}

type timedPacket struct {
	data  packet
	dueAt time.Time
}

// packetHeap implements heap.Interface, with the earliest packet first.
type packetHeap []timedPacket

func (h packetHeap) Len() int           { return len(h) }
func (h packetHeap) Less(i, j int) bool { return h[i].dueAt.Before(h[j].dueAt) }
func (h packetHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(added any)    { *h = append(*h, added.(timedPacket)) }

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
