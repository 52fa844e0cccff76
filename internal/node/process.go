package node

import (
	"log/slog"
	"os"
	"runtime"
	"syscall"

	"github.com/salvora/blocklace/internal/config"
)

// heapBallastBytes keeps the garbage collector from running many times a second
// on a small live heap. The ballast is never touched, so it is not resident,
// and unlike a higher GOGC it does not multiply a large heap.
const heapBallastBytes = 32 << 20

// tuneProcess applies process-wide settings. The result releases the ballast.
func tuneProcess() (release func()) {
	syscall.Umask(0o077)
	// With one P, a pack being verified delays every append by a time slice.
	if runtime.GOMAXPROCS(0) < 2 {
		runtime.GOMAXPROCS(2)
	}
	_ = slowMonitorThread() // An unprivileged node only spends more CPU.
	ballast := make([]byte, heapBallastBytes)
	return func() { runtime.KeepAlive(ballast) }
}

func newLogger(settings config.Log) *slog.Logger {
	options := &slog.HandlerOptions{Level: settings.Level}
	if settings.Format == "text" {
		return slog.New(slog.NewTextHandler(os.Stderr, options))
	}
	return slog.New(slog.NewJSONHandler(os.Stderr, options))
}
