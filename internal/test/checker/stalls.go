package checker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

const stallThreshold = 200 * time.Millisecond

// recordHostStalls records each short sleep, and each fsync of a file beside the trace, that exceeds stallThreshold,
// until stop is called.
func recordHostStalls(ctx context.Context, tracePath string, writer *trace.Writer) (stop func() error, err error) {
	file, err := os.CreateTemp(filepath.Dir(tracePath), "fsync-probe-")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var group errgroup.Group
	repeatProbe := func(name string, interval time.Duration, probe func() error) error {
		for load.Sleep(ctx, interval) {
			start := writer.Now()
			if err := probe(); err != nil {
				return err
			}
			if writer.Now()-start > stallThreshold {
				writer.Add(trace.Event{Method: trace.MethodHostStall, Start: start, Message: name})
			}
		}
		return nil
	}
	group.Go(func() error {
		return repeatProbe(trace.StallCPU, 0, func() error { time.Sleep(20 * time.Millisecond); return nil })
	})
	group.Go(func() error {
		return repeatProbe(trace.StallFsync, 100*time.Millisecond, func() error {
			_, err := file.WriteAt([]byte{0}, 0)
			return errors.Join(err, file.Sync())
		})
	})
	return func() error {
		cancel()
		return errors.Join(group.Wait(), file.Close(), os.Remove(file.Name()))
	}, nil
}
