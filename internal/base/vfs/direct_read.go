package vfs

import (
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/salvora/blocklace/internal/base/yield"
)

// directDescriptors has the open files of BypassPageCache, which gets them behind any wrappers, and directCount their number.
var (
	directDescriptors sync.Map
	directCount       atomic.Int32
)

func (f hostFile) isDirect() (isDirect bool) {
	if directCount.Load() > 0 {
		_, isDirect = directDescriptors.Load(f.descriptor)
	}
	return isDirect
}

// ReadAt frees a process's only P while a read waits for the device. Each such read is too short for the runtime to hand
// the P over, and a check makes thousands in a row.
func (f hostFile) ReadAt(dst []byte, offset int64) (int, error) {
	if len(dst) == 0 || !f.isDirect() {
		return f.File.ReadAt(dst, offset)
	}
	count, isSubmitted, err := f.tryReadAsynchronously(dst, offset)
	if !isSubmitted {
		yield.BeforeBlockingCall()
		return f.File.ReadAt(dst, offset)
	}
	if err != nil {
		return 0, &fs.PathError{Op: "read", Path: f.Name(), Err: err}
	}
	restCount, err := f.File.ReadAt(dst[count:], offset+int64(count))
	return count + restCount, err
}

func (f hostFile) Close() error {
	if f.isDirect() {
		if _, wasRecorded := directDescriptors.LoadAndDelete(f.descriptor); wasRecorded {
			directCount.Add(-1)
		}
	}
	return f.File.Close()
}
