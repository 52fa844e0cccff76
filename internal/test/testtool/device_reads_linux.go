package testtool

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/internal/base/pagecache"
)

// CountDeviceReadBytes returns how much the calling goroutine reads from a block device during work. It skips the test
// if the temporary directory has no such device.
func CountDeviceReadBytes(t *testing.T, work func()) int64 {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	countBytes := func(work func()) int64 {
		var before, after unix.Rusage
		err := unix.Getrusage(unix.RUSAGE_THREAD, &before)
		work()
		if err := errors.Join(err, unix.Getrusage(unix.RUSAGE_THREAD, &after)); err != nil {
			t.Fatal(err)
		}
		return (after.Inblock - before.Inblock) * 512
	}
	probe, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	if err != nil {
		t.Fatal(err)
	}
	data := make([]byte, 1<<16)
	_, err = probe.Write(data)
	err = errors.Join(err, probe.Sync(), pagecache.Evict(probe.Fd(), 0, 0))
	var readErr error
	probeBytes := countBytes(func() { _, readErr = probe.ReadAt(data, 0) })
	if err := errors.Join(err, readErr, probe.Close()); err != nil {
		t.Fatal(err)
	}
	if probeBytes == 0 {
		t.Skip("the kernel counts no reads of a device in the temporary directory")
	}
	return countBytes(work)
}
