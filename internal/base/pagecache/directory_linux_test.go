package pagecache_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// A path above PATH_MAX fails for root too, as a volume's lost+found does for other users.
func TestEvictFilesContinuesAfterAnUnreadableDirectory(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	file, err := root.Create("log")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	data := make([]byte, 1<<20)
	_, err = file.Write(data)
	longPath := strings.Repeat(strings.Repeat("a", 250)+"/", 17)
	if err := errors.Join(err, file.Sync(), root.MkdirAll(longPath, 0o700)); err != nil {
		t.Fatal(err)
	}
	if err := pagecache.EvictFiles(root.Name()); !errors.Is(err, syscall.ENAMETOOLONG) {
		t.Errorf("EvictFiles returned %v, expected ENAMETOOLONG", err)
	}
	readBytes := testtool.CountDeviceReadBytes(t, func() { _, err = file.ReadAt(data, 0) })
	if err != nil || readBytes < int64(len(data)) {
		t.Errorf("%d of %d bytes came from the device; the error is %v", readBytes, len(data), err)
	}
}

func TestEvictFilesFollowsSymbolicLinks(t *testing.T) {
	root, linked := t.TempDir(), t.TempDir()
	file, err := os.Create(filepath.Join(linked, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	data := make([]byte, 1<<20)
	_, err = file.Write(data)
	err = errors.Join(err, file.Sync(), os.Symlink(linked, filepath.Join(root, "own")),
		os.Symlink(root, filepath.Join(linked, "cycle")), os.Symlink("missing", filepath.Join(root, "dangling")))
	if err := errors.Join(err, pagecache.EvictFiles(root)); err != nil {
		t.Fatal(err)
	}
	readBytes := testtool.CountDeviceReadBytes(t, func() { _, err = file.ReadAt(data, 0) })
	if err != nil || readBytes < int64(len(data)) {
		t.Errorf("%d of %d bytes came from the device; the error is %v", readBytes, len(data), err)
	}
}
