package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

// appendStream multiplexes append calls over one StreamAppend call. Calls share a batch while sendPacer holds it.
type appendStream struct {
	cancel  context.CancelFunc
	workers sync.WaitGroup
	wake    chan struct{}
	// isLarge is set on the stream for large calls, which have no order.
	isLarge bool

	mutex       sync.Mutex
	unsent      []*batch
	unanswered  map[uint64]*batch
	lastBatchID uint64
	// overlappingCount is the number of batches that are sent and have had no response.
	overlappingCount int
	// unansweredBytes is the size of the batches that have had no response.
	unansweredBytes int
	pacer           sendPacer
	timer           *responseTimer
	err             error
}

// getAppendStream returns the node's stream for large calls or for all others, and opens one if there is none or it has
// failed.
func (c *Client) getAppendStream(n *node, isLarge bool) *appendStream {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	current, timer := &n.appends, &n.appendTimer
	if isLarge {
		current, timer = &n.largeAppends, new(responseTimer) // Their times say nothing about the node.
	}
	if *current == nil || (*current).hasFailed() {
		ctx, cancel := context.WithCancel(c.lifetime)
		s := &appendStream{cancel: cancel, wake: make(chan struct{}, 1), unanswered: map[uint64]*batch{}}
		s.timer, s.isLarge = timer, isLarge
		s.workers.Go(func() { s.fail(s.run(ctx, n, c.followLeaderHint)) })
		s.workers.Go(func() {
			if err := c.waitUntilUnready(
				ctx,
				n,
				func() bool { return s.hasOverdueBatch(c.options.FailoverTimeout) },
			); err != nil {
				s.fail(err)
			}
		})
		*current = s
	}
	return *current
}

// enqueue adds records, whose encoded size is size, to an unsent batch. It returns their part, the offset
// of the first record in it, and unansweredBytes.
func (s *appendStream) enqueue(records []*lacev1.AppendRequest, size int) (_ *batchPart, offset, queuedBytes int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		failed := newBatchPart()
		failed.complete(nil, s.err)
		return failed, 0, 0
	}
	var b *batch
	if len(s.unsent) > 0 {
		b = s.unsent[len(s.unsent)-1]
	}
	isNew := b == nil || !b.accepts(records, size)
	if isNew {
		s.lastBatchID++
		b = &batch{id: s.lastBatchID}
		s.unsent = append(s.unsent, b)
		s.unanswered[b.id] = b
	}
	part, offset := b.add(records, size, s.isLarge)
	s.unansweredBytes += size
	s.pacer.recordEnqueue(len(records), time.Now())
	if isNew || b.isLarge() || !s.isOverlapping() && s.pacer.isComplete() {
		s.wakeSender()
	}
	return part, offset, s.unansweredBytes
}

// copyUnsent replaces count records of part by copies if their batch still waits, which can outlast their call by far.
func (s *appendStream) copyUnsent(part *batchPart, offset, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if slices.ContainsFunc(s.unsent, func(b *batch) bool { return slices.Contains(b.parts, part) }) {
		for index := offset; index < offset+count; index++ {
			part.records[index] = proto.CloneOf(part.records[index])
		}
	}
}

func (s *appendStream) isOverlapping() bool { return s.overlappingCount > 0 }

func (s *appendStream) wakeSender() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// takeUnsent returns the next batch if it is due. Otherwise delay is the time until it is, or 0
// if there is no batch.
func (s *appendStream) takeUnsent() (request *lacev1.StreamAppendRequest, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) == 0 {
		return nil, 0
	}
	b, now := s.unsent[0], time.Now()
	delay = s.pacer.getDelay(s.isOverlapping(), now)
	if delay > 0 && len(s.unsent) == 1 && !b.isLarge() {
		return nil, delay
	}
	s.pacer.lastSentAt, b.sentAt = now, now
	s.overlappingCount++
	s.unsent[0] = nil
	s.unsent = s.unsent[1:]
	return b.createRequest(), 0
}

// run opens the stream and delivers responses until it fails.
func (s *appendStream) run(ctx context.Context, target *node, onLeaderHint func(uint32)) error {
	stream, err := target.service.StreamAppend(ctx)
	if err != nil {
		return err
	}
	// The end of ctx alone does not interrupt Receive while the request body is open.
	s.workers.Go(func() {
		<-ctx.Done()
		_ = stream.Close() // the stream has already failed
	})
	s.workers.Go(func() { s.sendBatches(ctx, stream) })
	for {
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		if response.GetBusy() {
			target.liveness.busyAt.Store(time.Now().UnixNano())
		}
		if response.LeaderIndex != nil {
			onLeaderHint(response.GetLeaderIndex())
		}
		if err := s.deliver(response); err != nil {
			return err
		}
	}
}

func (s *appendStream) sendBatches(ctx context.Context, stream lacev1.LaceServiceStreamAppendClientStream) {
	timer := time.AfterFunc(minInterval, s.wakeSender)
	defer timer.Stop()
	for {
		request, delay := s.takeUnsent()
		if request != nil {
			if err := stream.Send(request); err != nil {
				// After io.EOF, Receive reports the node's reason.
				if !errors.Is(err, io.EOF) {
					s.fail(err)
				}
				return
			}
			continue
		}
		if delay > 0 {
			timer.Reset(delay)
		}
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (s *appendStream) deliver(response *lacev1.StreamAppendResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := s.unanswered[response.GetBatchId()]
	if b == nil || b.sentAt.IsZero() || !b.deliver(int(response.GetFirstIndex()), response.GetResults()) {
		return fmt.Errorf("response to batch %d with %d results from index %d matches no request",
			response.GetBatchId(), len(response.GetResults()), response.GetFirstIndex())
	}
	s.pacer.recordResults(len(response.GetResults()))
	// A record that waits for a referenced block says nothing about the node's load.
	if !b.hasResponse {
		b.hasResponse = true
		s.overlappingCount--
		s.unansweredBytes -= b.size
		s.pacer.recordResponseTime(time.Since(b.sentAt))
		s.timer.record(time.Since(b.sentAt))
	}
	if b.isAnswered() {
		delete(s.unanswered, b.id)
	}
	if len(s.unsent) > 0 && !s.isOverlapping() {
		s.wakeSender()
	}
	return nil
}

func (s *appendStream) fail(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return
	}
	s.err = err
	s.cancel()
	for _, b := range s.unanswered {
		b.fail(err)
	}
	s.unanswered, s.unsent = nil, nil
}

func (s *appendStream) hasOverdueBatch(timeout time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, b := range s.unanswered {
		if !b.sentAt.IsZero() && time.Since(b.sentAt) > timeout {
			return true
		}
	}
	return false
}

func (s *appendStream) hasFailed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err != nil
}
