package metrics

import (
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
)

// InstrumentFS returns a file system that records the duration of each fsync
// of a file under dataDirectory.
func (r *Registry) InstrumentFS(fs vfs.FS, dataDirectory string) vfs.FS {
	return &timedFS{FS: fs, dataDirectory: dataDirectory, durations: r.syncDurations}
}

type timedFS struct {
	vfs.FS
	dataDirectory string
	durations     *prometheus.HistogramVec
}

func (t *timedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := t.FS.Create(name, category)
	return t.wrapFile(name, file, err)
}

func (t *timedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := t.FS.OpenReadWrite(name, category, options...)
	return t.wrapFile(name, file, err)
}

func (t *timedFS) Unwrap() vfs.FS { return t.FS }

func (t *timedFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	subdirectory, _, _ := strings.Cut(strings.TrimPrefix(name, filepath.Clean(t.dataDirectory)+"/"), "/")
	return &timedFile{File: file, durations: t.durations.WithLabelValues(subdirectory)}, nil
}

type timedFile struct {
	vfs.File
	durations prometheus.Observer
}

func (f *timedFile) Sync() error {
	defer prometheus.NewTimer(f.durations).ObserveDuration()
	return f.File.Sync()
}

func (f *timedFile) SyncData() error {
	defer prometheus.NewTimer(f.durations).ObserveDuration()
	return f.File.SyncData()
}
