package proxy

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"
)

const (
	// windowBytes limits the data in flight in one direction of a connection,
	// like the largest TCP receive window of Linux by default. The sender
	// regains window when the data is delivered, not a round trip later.
	windowBytes = 6 << 20
	// A direction reads into a small buffer until it is busy, so that thousands
	// of quiet links take little memory.
	smallBufferBytes = 4 << 10
	largeBufferBytes = 256 << 10

	partitionPollInterval = 5 * time.Millisecond
)

var largeBuffers = sync.Pool{New: func() any { return new([largeBufferBytes]byte) }}

// chunk is data in flight. One without data marks the end of the stream.
type chunk struct {
	data      []byte
	deliverAt time.Time
}

// delayQueue passes chunks from one producer to one consumer.
type delayQueue struct {
	mutex     sync.Mutex
	changed   sync.Cond
	chunks    []chunk
	byteCount int
}

func (q *delayQueue) push(ctx context.Context, next chunk) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.chunks = append(q.chunks, next)
	q.byteCount += len(next.data)
	q.changed.Signal()
	for q.byteCount > windowBytes && ctx.Err() == nil {
		q.changed.Wait()
	}
}

func (q *delayQueue) pop() chunk {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.chunks) == 0 {
		q.changed.Wait()
	}
	first := q.chunks[0]
	q.chunks[0] = chunk{}
	q.chunks = q.chunks[1:]
	q.byteCount -= len(first.data)
	q.changed.Signal()
	return first
}

// transfer copies source to destination under the direction's conditions, and
// calls cancel once the end of source has been delivered or a write has failed.
// cancel must close source.
func (d *Direction) transfer(ctx context.Context, cancel func(), destination io.Writer, source io.Reader) {
	queue := &delayQueue{}
	queue.changed.L = &queue.mutex
	var group sync.WaitGroup
	group.Go(func() { d.readChunks(ctx, queue, source) })
	d.deliverChunks(ctx, destination, queue)
	cancel()
	queue.mutex.Lock()
	queue.changed.Signal()
	queue.mutex.Unlock()
	group.Wait()
}

func (d *Direction) readChunks(ctx context.Context, queue *delayQueue, source io.Reader) {
	var sleeper sleeper
	smallBuffer := make([]byte, smallBufferBytes)
	isBusy := false
	for ctx.Err() == nil {
		buffer := smallBuffer
		if isBusy {
			buffer = largeBuffers.Get().(*[largeBufferBytes]byte)[:]
		}
		for _, limiter := range d.GetConditions().Limiters {
			buffer = buffer[:min(len(buffer), limiter.getQuantumBytes())]
		}
		byteCount, err := source.Read(buffer)
		isBusy = byteCount >= min(len(buffer), smallBufferBytes)
		data := buffer[:byteCount]
		if byteCount < largeBufferBytes/4 {
			data = slices.Clone(data)
			releaseBuffer(buffer)
		}

		conditions := d.GetConditions()
		sentAt := conditions.transmit(time.Now(), byteCount)
		if byteCount > 0 {
			queue.push(ctx, chunk{data, sentAt.Add(conditions.Delay)})
		}
		if err != nil {
			break
		}
		sleeper.sleepUntil(ctx, sentAt)
	}
	queue.push(ctx, chunk{deliverAt: time.Now().Add(d.GetConditions().Delay)})
}

func releaseBuffer(buffer []byte) {
	if cap(buffer) == largeBufferBytes {
		largeBuffers.Put((*[largeBufferBytes]byte)(buffer[:largeBufferBytes]))
	}
}

func (d *Direction) deliverChunks(ctx context.Context, destination io.Writer, queue *delayQueue) {
	var sleeper sleeper
	for {
		next := queue.pop()
		if !d.waitForDelivery(ctx, &sleeper, next.deliverAt) || next.data == nil {
			return
		}
		if _, err := destination.Write(next.data); err != nil {
			return
		}
		d.ByteCount.Add(uint64(len(next.data)))
		releaseBuffer(next.data)
	}
}

// waitForDelivery waits until deliverAt and then until the link is not
// partitioned. It returns false if ctx is canceled first.
func (d *Direction) waitForDelivery(ctx context.Context, sleeper *sleeper, deliverAt time.Time) bool {
	for sleeper.sleepUntil(ctx, deliverAt) {
		if !d.GetConditions().IsPartitioned {
			return true
		}
		deliverAt = time.Now().Add(partitionPollInterval)
	}
	return false
}
