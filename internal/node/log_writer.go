package node

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// logWriteTimeout is how long a line may delay its caller, which can be an event loop.
	logWriteTimeout = 100 * time.Millisecond
	// maxQueuedLogBytes bounds the lines that wait for a blocked output. Later ones are dropped.
	maxQueuedLogBytes = 1 << 20
)

// logWriter keeps a blocked output, such as the pipe of a stalled log collector, from blocking the node. While the
// output works, Write returns only once the line is written, so that a crash loses none.
type logWriter struct {
	output io.Writer
	// formatDropNotice returns the line that reports count dropped ones.
	formatDropNotice func(count int) []byte

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	isWriting    bool
}

func (w *logWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	isBlocked := w.isWriting
	if isBlocked && len(w.queued)+len(line) > maxQueuedLogBytes {
		w.droppedCount++
	} else {
		w.queued = append(w.queued, line...)
	}
	w.isWriting = true
	w.mutex.Unlock()
	if !isBlocked {
		drained := make(chan struct{})
		go func() {
			defer close(drained)
			w.drainQueue()
		}()
		select {
		case <-drained:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(line), nil
}

func (w *logWriter) drainQueue() {
	for {
		w.mutex.Lock()
		lines, droppedCount := w.queued, w.droppedCount
		w.queued, w.droppedCount, w.isWriting = nil, 0, len(lines)+droppedCount > 0
		w.mutex.Unlock()
		if droppedCount > 0 {
			lines = append(lines, w.formatDropNotice(droppedCount)...)
		}
		if len(lines) == 0 {
			return
		}
		for line := range bytes.Lines(lines) {
			_, _ = w.output.Write(line) // There is no other output on which to report the error.
		}
	}
}
