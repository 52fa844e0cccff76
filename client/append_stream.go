package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	// A batch takes no further calls beyond these sizes, so that the node works on several at once.
	targetBatchRecords = 64
	targetBatchBytes   = 256 << 10
	// recordFramingBytes bounds what a record adds to a batch beyond its own encoding.
	recordFramingBytes = 16
	// A batch with this many records or bytes amortizes its packet and is sent at once.
	undelayedRecordCount = 32
	undelayedBytes       = 64 << 10
)

// appendStream multiplexes append calls over one StreamAppend call. Calls share a batch while sendPacer holds it.
type appendStream struct {
	cancel  context.CancelFunc
	workers sync.WaitGroup
	wake    chan struct{}

	mutex       sync.Mutex
	unsent      []*batch
	unanswered  map[uint64]*batch
	lastBatchID uint64
	pacer       sendPacer
	err         error
}

type batch struct {
	request lacev1.StreamAppendRequest
	size    int
	sentAt  time.Time
	// Closing done publishes results and err.
	done    chan struct{}
	results []*lacev1.AppendResult
	err     error
}

// getAppendStream returns the node's stream, and opens one if there is none or it has failed.
func (c *Client) getAppendStream(n *node) *appendStream {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.appends == nil || n.appends.hasFailed() {
		ctx, cancel := context.WithCancel(c.lifetime)
		s := &appendStream{cancel: cancel, wake: make(chan struct{}, 1), unanswered: map[uint64]*batch{}}
		s.workers.Go(func() { s.fail(s.run(ctx, n.service, c.followLeaderHint)) })
		s.workers.Go(func() {
			if err := c.waitUntilUnready(
				ctx,
				n,
				func() bool { return s.hasOverdueBatch(c.options.FailoverTimeout) },
			); err != nil {
				s.fail(err)
			}
		})
		n.appends = s
	}
	return n.appends
}

func (b *batch) wait(ctx context.Context) ([]*lacev1.AppendResult, error) {
	select {
	case <-b.done:
		return b.results, b.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// enqueue adds records, whose encoded size is size, to an unsent batch. It returns the batch and
// the offset of the first record.
func (s *appendStream) enqueue(records []*lacev1.AppendRequest, size int) (*batch, int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		failed := &batch{done: make(chan struct{}), err: s.err}
		close(failed.done)
		return failed, 0
	}
	var b *batch
	if len(s.unsent) > 0 {
		b = s.unsent[len(s.unsent)-1]
	}
	if b == nil || b.size+size > targetBatchBytes || len(b.request.Records)+len(records) > targetBatchRecords {
		s.lastBatchID++
		b = &batch{done: make(chan struct{})}
		b.request.BatchId = s.lastBatchID
		s.unsent = append(s.unsent, b)
		s.unanswered[s.lastBatchID] = b
	}
	offset := len(b.request.Records)
	b.request.Records = append(b.request.Records, records...)
	b.size += size
	s.pacer.recordEnqueue(len(records), time.Now())
	if offset == 0 || b.isLarge() || !s.isOverlapping() && s.pacer.isComplete() {
		s.wakeSender()
	}
	return b, offset
}

func (b *batch) isLarge() bool {
	return len(b.request.GetRecords()) >= undelayedRecordCount || b.size >= undelayedBytes
}

// isOverlapping reports whether a batch is sent and unanswered.
func (s *appendStream) isOverlapping() bool { return len(s.unanswered) > len(s.unsent) }

func (s *appendStream) wakeSender() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// takeUnsent returns the next batch if it is due. Otherwise delay is the time until it is, or 0
// if there is no batch.
func (s *appendStream) takeUnsent() (b *batch, delay time.Duration) {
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
	s.unsent[0] = nil
	s.unsent = s.unsent[1:]
	return b, 0
}

// run opens the stream and delivers responses until it fails.
func (s *appendStream) run(ctx context.Context, service lacev1.LaceServiceClient, onLeaderHint func(uint32)) error {
	stream, err := service.StreamAppend(ctx)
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
		if response.LeaderIndex != nil {
			onLeaderHint(response.GetLeaderIndex())
		}
		if err := s.deliver(response); err != nil {
			return err
		}
	}
}

func (s *appendStream) sendBatches(ctx context.Context, stream lacev1.LaceServiceStreamAppendClientStream) {
	timer := time.AfterFunc(minOverlapInterval, s.wakeSender)
	defer timer.Stop()
	for {
		b, delay := s.takeUnsent()
		if b != nil {
			if err := stream.Send(&b.request); err != nil {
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
	if b == nil || len(response.GetResults()) != len(b.request.GetRecords()) {
		return fmt.Errorf(
			"response to batch %d with %d results matches no request",
			response.GetBatchId(),
			len(response.GetResults()),
		)
	}
	delete(s.unanswered, response.GetBatchId())
	s.pacer.recordResponse(len(b.request.GetRecords()), time.Since(b.sentAt))
	b.results = response.GetResults()
	close(b.done)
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
		b.err = err
		close(b.done)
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
