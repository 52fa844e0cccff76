package accesslog

import (
	"errors"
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

// runUnlessStalled is runWithTimeout that adds no goroutine to those that the disk already blocks.
func (l *Log) runUnlessStalled(operation func() error) error {
	if err := l.CheckStall(); err != nil {
		return err
	}
	return l.runWithTimeout(operation)
}

// runWithTimeout returns the result of operation, or ErrStalled while it continues in the background.
func (l *Log) runWithTimeout(operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-time.After(stallTimeout):
		l.stalledCount.Add(1)
		go func() {
			<-result
			l.stalledCount.Add(-1)
		}()
		return ErrStalled
	}
}
