package accesslog

import (
	"errors"
	"runtime"
	"sync"
	"time"
)

// stallTimeout ends a call's wait for the disk, as the own chain ends that of a request.
const stallTimeout = 5 * time.Second

// ErrStalled reports a disk that has not completed a write or an fsync in time.
var ErrStalled = errors.New("a write or an fsync of the access log has not returned")

// CheckStall returns ErrStalled from an operation's timeout until that operation returns.
func (l *Log) CheckStall() error {
	if l.stalledCount.Load() > 0 {
		return ErrStalled
	}
	return nil
}

// sharedOperation lets concurrent calls share one run of a disk operation, on a goroutine that may block.
type sharedOperation struct {
	// run gets the data of all calls of a round.
	run func(data []byte) error

	mutex sync.Mutex
	// next has the calls that wait for the following run, or is nil.
	next      *round
	isRunning bool
}

// round is the calls of one run.
type round struct {
	data    []byte
	timeout *time.Timer
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// runUnlessStalled is runWithTimeout that adds nothing to the work that the disk already blocks.
func (l *Log) runUnlessStalled(operation *sharedOperation, data []byte) error {
	if err := l.CheckStall(); err != nil {
		return err
	}
	return l.runWithTimeout(operation, data)
}

// runWithTimeout returns the result of a run that starts after the call, or ErrStalled while that continues in the background.
func (l *Log) runWithTimeout(operation *sharedOperation, data []byte) error {
	operation.mutex.Lock()
	joined := operation.next
	if joined == nil {
		joined = &round{done: make(chan struct{})}
		joined.timeout = time.AfterFunc(stallTimeout, func() {
			l.stalledCount.Add(1)
			joined.err = ErrStalled
			close(joined.done)
		})
	}
	operation.next, joined.data = joined, append(joined.data, data...)
	if !operation.isRunning {
		operation.isRunning = true
		go l.runRounds(operation)
	}
	operation.mutex.Unlock()
	<-joined.done
	return joined.err
}

func (l *Log) runRounds(operation *sharedOperation) {
	for {
		runtime.Gosched() // The calls that are runnable now join the round.
		operation.mutex.Lock()
		current := operation.next
		operation.next, operation.isRunning = nil, current != nil
		operation.mutex.Unlock()
		if current == nil {
			return
		}
		if err := operation.run(current.data); current.timeout.Stop() {
			current.err = err
			close(current.done)
		} else {
			<-current.done
			l.stalledCount.Add(-1)
		}
	}
}
