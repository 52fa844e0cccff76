//go:build amd64 || arm64

package vfs

import (
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Values of linux/aio_abi.h.
const (
	commandRead     = 0
	commandSync     = 2
	commandSyncData = 3
	flagEventFd     = 1
)

// maxSyncContextCount bounds the descriptors and AIO contexts. Further concurrent fsyncs block their threads.
const maxSyncContextCount = 8

// controlBlock is struct iocb of a little-endian machine.
type controlBlock struct {
	_               [16]byte
	command         uint16
	_               int16
	descriptor      uint32
	buffer, length  uint64
	offset          int64
	_               [8]byte
	flags, resultFd uint32
}

// completionEvent is struct io_event.
type completionEvent struct {
	_      [16]byte
	result int64
	_      int64
}

// syncContext runs one fsync or read at a time through Linux AIO, and waits for it in the network poller.
type syncContext struct {
	id       uintptr
	notifier syscall.RawConn // of the eventfd request.resultFd
	request  controlBlock
	requests [1]*controlBlock
	event    completionEvent
}

// getIdleContexts returns fewer than maxSyncContextCount if the kernel refuses some.
var getIdleContexts = sync.OnceValue(func() chan *syncContext {
	contexts := make(chan *syncContext, maxSyncContextCount)
	for range maxSyncContextCount {
		if created := newSyncContext(); created != nil {
			contexts <- created
		}
	}
	return contexts
})

func newSyncContext() *syncContext {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	c, file := &syncContext{}, os.NewFile(uintptr(descriptor), "eventfd")
	c.request.resultFd, c.requests[0] = uint32(descriptor), &c.request
	if c.notifier, err = file.SyscallConn(); err == nil {
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&c.id)), 0); errno == 0 {
			return c
		}
	}
	_ = file.Close() // Nothing was written.
	return nil
}

// trySyncAsynchronously syncs the file of a process with one P, which a blocking call would hold until the runtime's
// monitor thread takes it away. If isSubmitted is false, the caller must make the blocking call.
func (f hostFile) trySyncAsynchronously(isDataOnly bool) (isSubmitted bool, err error) {
	request := controlBlock{command: commandSync}
	if isDataOnly {
		request.command = commandSyncData
	}
	_, isSubmitted, err = f.tryRequest(request)
	return isSubmitted, err
}

// tryReadAsynchronously is trySyncAsynchronously for one read after BypassPageCache. dst must not be empty.
func (f hostFile) tryReadAsynchronously(dst []byte, offset int64) (count int, isSubmitted bool, err error) {
	var pinner runtime.Pinner
	pinner.Pin(&dst[0])
	defer pinner.Unpin()
	address := uint64(uintptr(unsafe.Pointer(&dst[0])))
	return f.tryRequest(controlBlock{command: commandRead, buffer: address, length: uint64(len(dst)), offset: offset})
}

func (f hostFile) tryRequest(request controlBlock) (result int, isSubmitted bool, err error) {
	if runtime.GOMAXPROCS(0) > 1 {
		return 0, false, nil
	}
	select {
	case c := <-getIdleContexts():
		request.descriptor, request.flags, request.resultFd = uint32(f.Fd()), flagEventFd, c.request.resultFd
		c.request = request
		if isSubmitted, err = c.run(); err != nil {
			return 0, isSubmitted, err // The context is dropped, because its completion could be taken for a later one's.
		}
		runtime.KeepAlive(f.File)
		if result = int(c.event.result); isSubmitted && result < 0 {
			result, err = 0, syscall.Errno(-result)
		}
		getIdleContexts() <- c
		return result, isSubmitted, err
	default:
		return 0, false, nil
	}
}

// run submits the request and waits for its event.
func (c *syncContext) run() (isSubmitted bool, err error) {
	var errno syscall.Errno
	var noTimeout unix.Timespec
	// The poller is edge-triggered and reports each increment of the eventfd, so the counter need not be read.
	err = c.notifier.Read(func(uintptr) (isDone bool) {
		if !isSubmitted {
			isSubmitted = c.submit() == 1
			return !isSubmitted
		}
		var count uintptr
		for errno = unix.EINTR; errno == unix.EINTR; {
			count, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, c.id, 0, 1,
				uintptr(unsafe.Pointer(&c.event)), uintptr(unsafe.Pointer(&noTimeout)), 0)
		}
		return errno != 0 || count == 1
	})
	if err == nil && errno != 0 {
		err = os.NewSyscallError("io_getevents", errno)
	}
	return isSubmitted, err
}

// submit returns the number of submitted requests. Only that of a read can block, as for the file's dirty pages.
func (c *syncContext) submit() (count uintptr) {
	if c.request.command == commandRead {
		count, _, _ = unix.Syscall(unix.SYS_IO_SUBMIT, c.id, 1, uintptr(unsafe.Pointer(&c.requests)))
	} else {
		count, _, _ = unix.RawSyscall(unix.SYS_IO_SUBMIT, c.id, 1, uintptr(unsafe.Pointer(&c.requests)))
	}
	return count
}
