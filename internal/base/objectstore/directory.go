package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"path/filepath"
	"strings"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/pagecache"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// temporarySuffix is that of durable.ReplaceFile.
const temporarySuffix = ".tmp"

// Directory is a Store with one file per object. It never creates Root, which may be a volume that is not mounted.
// Its operations ignore their context; see WithTimeouts.
type Directory struct {
	FS   vfs.FS
	Root string
	// Subdirectory must exist below Root if the file UsageMarker does, which tells an empty mount point from a new store.
	// Both may be empty.
	Subdirectory, UsageMarker string
}

func (d Directory) getPath(name string) string {
	return filepath.Join(d.Root, filepath.FromSlash(name))
}

func (d Directory) checkRoot() error {
	required := d.Root
	if _, err := d.FS.Stat(d.UsageMarker); err == nil && d.UsageMarker != "" {
		required = d.getPath(d.Subdirectory)
	}
	if _, err := d.FS.Stat(required); err != nil {
		return fmt.Errorf("mount or create the directory %s: %w", required, err)
	}
	return nil
}

// Put implements Store.
func (d Directory) Put(_ context.Context, name string, data []byte) error {
	err := d.checkRoot()
	if err == nil {
		err = d.FS.MkdirAll(d.getPath(path.Dir(name)), 0o750)
	}
	if err == nil {
		if err = durable.ReplaceFile(d.FS, d.getPath(name), data); err != nil {
			_ = d.FS.Remove(d.getPath(name) + temporarySuffix) // It may hold the volume's last free bytes.
		}
	}
	// Another writer may have created a parent and crashed before its sync.
	for parent := path.Dir(name); err == nil && parent != "."; {
		parent = path.Dir(parent)
		err = durable.SyncDirectory(d.FS, d.getPath(parent))
	}
	if err == nil {
		d.evictFile(name, len(data))
	}
	return wrapError("put", name, err)
}

// evictFile makes a read-back on the same machine reach the device.
func (d Directory) evictFile(name string, size int) {
	if file, err := d.FS.Open(d.getPath(name)); err == nil {
		pagecache.EvictRange(file, 0, int64(size)+pagecache.MaxFolioBytes)
		_ = file.Close() // A read-only handle has no data to lose.
	}
}

// Get implements Store.
func (d Directory) Get(_ context.Context, name string, offset, length int) ([]byte, error) {
	file, err := d.FS.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.checkRoot(); err == nil {
			err = ErrNotFound
		}
	}
	if err != nil {
		return nil, wrapError("get", name, err)
	}
	defer func() { _ = file.Close() }() // A read-only handle has no data to lose.
	vfs.DisableReadahead(file)
	data := make([]byte, length)
	count, err := file.ReadAt(data, int64(offset))
	if count == length {
		return data, nil
	}
	if errors.Is(err, io.EOF) {
		err = ErrNotFound
	}
	return nil, wrapError("get", name, err)
}

// List implements Store.
func (d Directory) List(_ context.Context, directory string) (names []string, err error) {
	entries, err := d.FS.List(d.getPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		err = d.checkRoot()
	}
	for _, entry := range entries {
		name := directory + "/" + entry
		info, statErr := d.FS.Stat(d.getPath(name))
		if statErr == nil && !info.IsDir() && !strings.HasSuffix(entry, temporarySuffix) {
			names = append(names, name)
		} else if !errors.Is(statErr, fs.ErrNotExist) {
			err = errors.Join(err, statErr)
		}
	}
	return names, wrapError("list", directory, err)
}

// Delete implements Store.
func (d Directory) Delete(_ context.Context, name string) error {
	err := d.FS.Remove(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = d.checkRoot()
	} else if err == nil {
		err = durable.SyncDirectory(d.FS, d.getPath(path.Dir(name)))
	}
	return wrapError("delete", name, err)
}
