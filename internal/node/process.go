package node

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/salvora/blocklace/internal/node/config"
)

// heapBallastBytes keeps the garbage collector from running many times a second
// on a small live heap. The ballast is never touched, so it is not resident,
// and unlike a higher GOGC it does not multiply a large heap.
const heapBallastBytes = 32 << 20

// stackBallastBytes raises the mean size of the stacks, with which the runtime starts new goroutines. net/http starts one
// for each flush, and growing its stack would cost as much as the write. See journal/append-costs.md.
const stackBallastBytes = 120 << 10

// softMemoryLimit makes the collector run more often as the process nears 512 MiB. By default it
// lets the heap grow to twice its live size.
const softMemoryLimit = 416<<20 + heapBallastBytes

// tuneProcess applies process-wide settings. The result releases the ballast.
func tuneProcess() (release func()) {
	syscall.Umask(0o077)
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softMemoryLimit)
	}
	ballast := make([]byte, heapBallastBytes)
	released := make(chan int)
	go holdStackBallast(released)
	return func() {
		close(released)
		runtime.KeepAlive(ballast)
	}
}

//go:noinline
func holdStackBallast(released <-chan int) byte {
	var frame [stackBallastBytes]byte
	runtime.KeepAlive(&frame)
	return frame[<-released]
}

func newLogger(settings config.Log, output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.Level}
	newDirectLogger := func(output io.Writer) *slog.Logger {
		if settings.Format == "text" {
			return slog.New(slog.NewTextHandler(output, options))
		}
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return newDirectLogger(&logWriter{output: output, formatDropNotice: func(count int) []byte {
		var line bytes.Buffer
		newDirectLogger(&line).Error("log lines were dropped while standard error was blocked", "line_count", count)
		return line.Bytes()
	}})
}
