package metrics

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/salvora/blocklace/internal/base/latency"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// InstrumentFS returns a file system that records the duration of each fsync
// of a file under dataDirectory, and counts the failed writes of the API's files. Those close no data directory.
// ownSyncs also gets the fsyncs of the own chain.
func (r *Registry) InstrumentFS(fs vfs.FS, dataDirectory string, ownSyncs *latency.Timer) vfs.FS {
	return &timedFS{FS: fs, dataDirectory: dataDirectory, registry: r, ownSyncs: ownSyncs}
}

type timedFS struct {
	vfs.FS
	dataDirectory string
	registry      *Registry
	ownSyncs      *latency.Timer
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
	subdirectory, _, _ := strings.Cut(strings.TrimPrefix(name, filepath.Clean(t.dataDirectory)+"/"), "/")
	countFailure := func(err error) error {
		// A full disk has a metric of its own, and the API then leaves its files behind on purpose.
		if err != nil && subdirectory == datadir.API && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, os.ErrClosed) {
			t.registry.CountStorageFailure()
		}
		return err
	}
	if err != nil {
		return nil, countFailure(err)
	}
	timed := &timedFile{
		File:         file,
		durations:    t.registry.syncDurations.WithLabelValues(subdirectory),
		countFailure: countFailure,
	}
	if subdirectory == datadir.Own {
		timed.timer = t.ownSyncs
	}
	return timed, nil
}

type timedFile struct {
	vfs.File
	durations prometheus.Observer
	// timer may be nil.
	timer *latency.Timer
	// countFailure returns its argument.
	countFailure func(error) error
}

func (f *timedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	return count, f.countFailure(err)
}

func (f *timedFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	return count, f.countFailure(err)
}

func (f *timedFile) Sync() error     { return f.timeSync(vfs.File.Sync) }
func (f *timedFile) SyncData() error { return f.timeSync(vfs.File.SyncData) }

func (f *timedFile) timeSync(sync func(vfs.File) error) error {
	if f.timer != nil {
		defer f.timer.Stop(f.timer.Start())
	}
	defer prometheus.NewTimer(f.durations).ObserveDuration()
	return f.countFailure(sync(f.File))
}
