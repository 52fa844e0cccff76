package proxy

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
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
	// A write runs the receiver's TCP, so one queue carries only about 50,000 packets/s.
	queues []*deviceQueue
	group  sync.WaitGroup
	closed chan struct{}

	mutex sync.RWMutex
	links []*routedLink
}

// PacketCounts describes the packets that the links have been given.
type PacketCounts struct {
	TotalCount, DroppedCount int
	// LateCount counts those that the router has delivered over MaxPunctualDelay after they were due.
	LateCount int
}

// MaxPunctualDelay is the router's own delay from which a packet counts as late.
const MaxPunctualDelay = 5 * time.Millisecond

// deviceQueue is one queue of the TUN device. It delivers the packets of some of the links.
type deviceQueue struct {
	file *os.File

	mutex    sync.Mutex
	inFlight packetHeap
	counts   PacketCounts
	// alarm fires when the first of inFlight is due.
	alarm *time.Timer
}

type routedLink struct {
	*Link
	target netip.Addr
	queue  *deviceQueue
	// lastDueAt, which queue guards, keeps jitter from reordering the packets of a direction. The forward one is first.
	lastDueAt [2]time.Time
}

// StartRouter starts a router without links. The process must have called EnterNamespace.
func StartRouter() (*Router, error) {
	const coresPerQueue = 4
	files, err := openDevice(max(runtime.NumCPU()/coresPerQueue, 2))
	if err != nil {
		return nil, fmt.Errorf("start the packet router: %w", err)
	}
	r := &Router{closed: make(chan struct{})}
	for _, file := range files {
		queue := &deviceQueue{file: file, alarm: time.NewTimer(time.Hour)}
		r.queues = append(r.queues, queue)
		r.group.Go(func() { r.readPackets(file) })
		r.group.Go(func() { queue.deliverPackets(r.closed) })
	}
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
	r.links = append(r.links, &routedLink{Link: link, target: target.Addr(), queue: r.queues[len(r.links)%len(r.queues)]})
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

// CountPackets returns the totals since the start.
func (r *Router) CountPackets() (counts PacketCounts) {
	for _, queue := range r.queues {
		queue.mutex.Lock()
		counts.TotalCount += queue.counts.TotalCount
		counts.DroppedCount += queue.counts.DroppedCount
		counts.LateCount += queue.counts.LateCount
		queue.mutex.Unlock()
	}
	return counts
}

// Close removes the device and waits for the router's goroutines.
func (r *Router) Close() {
	close(r.closed)
	for _, queue := range r.queues {
		_ = queue.file.Close()
	}
	r.group.Wait()
}

func (r *Router) readPackets(file *os.File) {
	buffer := make(packet, 1<<16)
	for {
		count, err := file.Read(buffer)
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
	r.mutex.RLock()
	defer r.mutex.RUnlock()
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
	queue := link.queue
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.counts.TotalCount++; isDropped {
		queue.counts.DroppedCount++
		return
	}
	direction.ByteCount.Add(uint64(len(data)))
	if !dueAt.After(link.lastDueAt[side]) {
		dueAt = link.lastDueAt[side].Add(1)
	}
	link.lastDueAt[side] = dueAt
	if heap.Push(&queue.inFlight, timedPacket{data, dueAt}); queue.inFlight[0].dueAt.Equal(dueAt) {
		queue.alarm.Reset(time.Until(dueAt))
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

func (q *deviceQueue) deliverPackets(closed <-chan struct{}) {
	for {
		select {
		case <-closed:
			return
		case <-q.alarm.C:
		}
		for data := q.takeDuePacket(); data != nil; data = q.takeDuePacket() {
			_, _ = q.file.Write(data) // TCP repeats a packet that the kernel refuses.
		}
	}
}

// takeDuePacket returns nil, and sets the alarm, if no packet is due.
func (q *deviceQueue) takeDuePacket() packet {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.inFlight) == 0 {
		return nil
	}
	delay := time.Until(q.inFlight[0].dueAt)
	if delay > 0 {
		q.alarm.Reset(delay)
		return nil
	}
	if -delay > MaxPunctualDelay {
		q.counts.LateCount++
	}
	return heap.Pop(&q.inFlight).(timedPacket).data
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
