package metrics

import (
	"path/filepath"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/salvora/blocklace/internal/base/vfs"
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

func (t *timedFS) Create(name string) (vfs.File, error) {
	file, err := t.FS.Create(name)
	return t.wrapFile(name, file, err)
}

func (t *timedFS) OpenReadWrite(name string) (vfs.File, error) {
	file, err := t.FS.OpenReadWrite(name)
	return t.wrapFile(name, file, err)
}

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
