package node

import (
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// hungFS blocks Stat of archive/node until recovered is closed.
type hungFS struct {
	vfs.FS
	recovered chan struct{}
}

func (f hungFS) Stat(name string) (fs.FileInfo, error) {
	if name == "archive/node" {
		<-f.recovered
	}
	return f.FS.Stat(".")
}

func TestHungArchiveCostsOneTimeoutAndRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := hungFS{vfs.Default, make(chan struct{})}
		guarded, start := newArchiveFS(hung, "archive/node"), time.Now()
		for range 100 {
			if _, err := guarded.Stat("archive/node"); err == nil {
				t.Fatal("Stat of a hung archive succeeded")
			}
		}
		if _, err := guarded.Stat("data"); err != nil || time.Since(start) != archiveReadTimeout {
			t.Errorf("a local Stat gave %v after %v, expected success after one timeout", err, time.Since(start))
		}
		close(hung.recovered)
		synctest.Wait()
		if _, err := guarded.Stat("archive/node"); err != nil {
			t.Errorf("Stat after the recovery: %v", err)
		}
	})
}
