package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/durable"
)

// Discarded holds what DiscardIfDue has moved aside. No erasure reaches it.
const Discarded = "discarded"

// DiscardIfDue empties a directory whose node has found it to be from before a restore. It deletes the graph, which the
// siblings hold too, and moves the own chain and the access log to Discarded. The next call completes an interrupted one.
func (m Marks) DiscardIfDue() (isDiscarded bool, _ error) {
	record, _, err := clusterid.Read(m.FS, filepath.Join(m.Path, Own))
	if err != nil || !record.IsDiscarded() {
		return false, nil //nolint:nilerr // The node reads the record again, and handles its errors.
	}
	target := filepath.Join(m.Path, Discarded, record.ID.String())
	for count := 2; m.exists(filepath.Join(target, Own)); count++ {
		target = filepath.Join(m.Path, Discarded, fmt.Sprintf("%s-%d", record.ID, count))
	}
	if err := m.moveAside(target, record.State == clusterid.Discarded); err != nil {
		const format = "move the data of cluster %s, which is from before a restore, to %s: %w; empty the data directory"
		return false, fmt.Errorf(format, record.ID, target, err)
	}
	return true, nil
}

func (m Marks) exists(path string) bool {
	_, err := m.FS.Stat(path)
	return err == nil
}

func (m Marks) moveAside(target string, isKept bool) error {
	if err := m.removeFiles(Graph, Membership, Unwitnessed, suspendedName, bootstrapName, restoredName); err != nil {
		return err
	}
	if !isKept { // The log goes before the record.
		own := Marks{FS: m.FS, Path: filepath.Join(m.Path, Own)}
		if err := own.removeFiles(filepath.Base(OwnLog)); err != nil {
			return err
		}
		return m.removeFiles(Own)
	}
	err := errors.Join(m.FS.MkdirAll(target, 0o700), durable.SyncDirectory(m.FS, filepath.Dir(target)))
	// Own has the record, so it goes last.
	for _, name := range []string{API, Own} {
		if err == nil {
			err = m.FS.Rename(filepath.Join(m.Path, name), filepath.Join(target, name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		err = errors.Join(durable.SyncDirectory(m.FS, target), durable.SyncDirectory(m.FS, m.Path))
	}
	return err
}

// HasDiscardedData reports whether Discarded has an entry.
func (m Marks) HasDiscardedData() bool {
	names, _ := m.FS.List(filepath.Join(m.Path, Discarded))
	return len(names) > 0
}
