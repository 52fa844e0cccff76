//go:build amd64 || arm64

package vfs

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"unsafe"
)

func TestSyncsOfOnePWaitInThePoller(t *testing.T) {
	if sizes := [2]uintptr{unsafe.Sizeof(controlBlock{}), unsafe.Sizeof(completionEvent{})}; sizes != [2]uintptr{64, 32} {
		t.Fatalf("struct iocb and struct io_event have %v bytes, expected 64 and 32", sizes)
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	contextCount := len(getIdleContexts())
	if contextCount == 0 {
		t.Skip("the kernel refuses AIO")
	}
	file, err := Default.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if isSubmitted, err := file.(hostFile).trySyncAsynchronously(true); !isSubmitted || err != nil {
		t.Errorf("the sync was submitted: %t, with the error %v", isSubmitted, err)
	}
	var group sync.WaitGroup
	for index := range 4 * maxSyncContextCount {
		group.Go(func() {
			for _, sync := range []func() error{file.Sync, file.SyncData, file.Sync} {
				_, _ = file.WriteAt([]byte{1}, int64(index)<<12)
				if err := sync(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if count := len(getIdleContexts()); count != contextCount {
		t.Errorf("%d contexts are idle, expected %d", count, contextCount)
	}
}

func TestSyncOfOnePReportsErrors(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	device, err := Default.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	if device.SyncData() == nil {
		t.Error("SyncData of a device without fsync succeeded")
	}
	if device.Close(); device.Sync() == nil {
		t.Error("Sync of a closed file succeeded")
	}
}

func TestDirectReadOfOnePLetsOtherGoroutinesRun(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const blockBytes = 4 << 10
	path, expected := filepath.Join(t.TempDir(), "log"), make([]byte, 2*blockBytes+100)
	rand.Read(expected)
	if err := os.WriteFile(path, expected, 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := Default.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	if BypassPageCache(file); len(getIdleContexts()) == 0 || !file.(hostFile).isDirect() {
		t.Skip("the kernel refuses AIO, or the file system O_DIRECT")
	}
	buffer, hasRun := NewAlignedBuffer(2*blockBytes), make(chan struct{})
	go close(hasRun)
	if count, err := file.ReadAt(buffer, 0); err != nil || !bytes.Equal(buffer[:count], expected[:len(buffer)]) {
		t.Errorf("a read of two blocks returns %d bytes and %v, or other bytes", count, err)
	}
	select {
	case <-hasRun:
	default:
		t.Error("no other goroutine has run during the read")
	}
	if count, err := file.ReadAt(buffer, blockBytes); err == nil || !bytes.Equal(buffer[:count], expected[blockBytes:]) {
		t.Errorf("a read past the end returns %d bytes and %v, or other bytes", count, err)
	}
	if file.Close(); directCount.Load() != 0 {
		t.Errorf("%d files count as direct after the close", directCount.Load())
	}
}
