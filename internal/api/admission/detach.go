package admission

import (
	"context"
	"fmt"
	"runtime/debug"
	"time"

	"connectrpc.com/connect/v2"
)

// detachDelay is the time for which a call that has ended waits for its handler's own error.
const detachDelay = 250 * time.Millisecond

// ErrDetached ends a call whose handler continues, so that its outcome is unknown.
var ErrDetached = connect.NewError(connect.CodeUnavailable, "the call has ended while the node was still serving it")

// RunDetachable returns the result of handler, which it runs on another goroutine, since nothing interrupts a read of
// a disk. Once ctx or stall has ended, it returns ErrDetached in place of a result that is late. The handler then keeps
// the call's memory and its slot, and Controller.Close waits for it. The cause of stall becomes the call's refusal.
func (c *Call) RunDetachable(ctx, stall context.Context, handler func() error) error {
	var result error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer func() {
			if value := recover(); value != nil { // as net/http does on its own goroutine
				result = fmt.Errorf("the handler has panicked: %v\n%s", value, debug.Stack())
			}
		}()
		growStack(0)
		result = handler()
	}()
	select {
	case <-done:
		return result
	case <-ctx.Done():
	case <-stall.Done():
		c.cancel(connect.NewError(connect.CodeUnavailable, context.Cause(stall).Error()))
	}
	select {
	case <-done:
		return result
	case <-time.After(detachDelay):
	}
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	c.detachedHandler = done
	return ErrDetached
}

// growStack grows a new goroutine's stack at once, while it has few frames. A handler would otherwise copy it two or three
// times, which takes a twentieth of a small call's time.
//
//go:noinline
func growStack(index int) byte {
	var frame [12 << 10]byte
	return frame[index]
}

// UseConnection runs use, which reads the request or writes the response, unless the handler is detached.
func (c *Call) UseConnection(use func() error) error {
	c.connectionMutex.RLock()
	defer c.connectionMutex.RUnlock()
	if c.detachedHandler != nil {
		return ErrDetached
	}
	return use()
}
