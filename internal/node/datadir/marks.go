package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
)

const (
	bootstrapName = "BOOTSTRAP"
	restoredName  = "RESTORED"
	suspendedName = "RESTORE_SUSPENDED"
)

// Unwitnessed is the file with the own ranges that a restore has left out of the graph. It goes with the marks.
const Unwitnessed = "unwitnessed"

// Marks are the empty files that tell a node how the data directory at Path was filled.
// They last until the end of the own chain is confirmed.
type Marks struct {
	FS   vfs.FS
	Path string
}

// MarkBootstrap permits the node to start a new own chain together with two
// equally empty siblings. The permission lives in the data directory and not in
// the configuration, so that a wiped disk never looks like a first start.
func MarkBootstrap(path string) error {
	if err := createDurably(path); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	return durable.ReplaceFile(vfs.Default, filepath.Join(path, bootstrapName), nil)
}

// IsBootstrap reports whether the directory has the mark of MarkBootstrap.
func (m Marks) IsBootstrap() bool {
	_, err := m.FS.Stat(filepath.Join(m.Path, bootstrapName))
	return err == nil
}

// MarkRestored durably records that the own chain may lack blocks that the organization has published.
func (m Marks) MarkRestored() error {
	return durable.ReplaceFile(m.FS, filepath.Join(m.Path, restoredName), nil)
}

// BeginRestore is MarkRestored for a stopped node, which then founds a new cluster with its siblings. nonce is random.
func (m Marks) BeginRestore(nonce uint64) error {
	if err := m.MarkRestored(); err != nil {
		return err
	}
	return clusterid.Offer(m.FS, filepath.Join(m.Path, Own), nonce)
}

// IsRestored reports whether the directory may have the mark of MarkRestored.
func (m Marks) IsRestored() bool {
	_, err := m.FS.Stat(filepath.Join(m.Path, restoredName))
	return !errors.Is(err, fs.ErrNotExist)
}

// SuspendRestore durably replaces the other marks with one of a restore that no peer could confirm.
func (m Marks) SuspendRestore() error {
	if err := durable.ReplaceFile(m.FS, filepath.Join(m.Path, suspendedName), nil); err != nil {
		return err
	}
	return m.removeFiles(Unwitnessed, bootstrapName, restoredName)
}

// IsRestoreSuspended reports whether the directory may have the mark of SuspendRestore.
func (m Marks) IsRestoreSuspended() bool {
	_, err := m.FS.Stat(filepath.Join(m.Path, suspendedName))
	return !errors.Is(err, fs.ErrNotExist)
}

// ClearMarks durably removes all marks, if there is that of MarkBootstrap or MarkRestored.
func (m Marks) ClearMarks() error {
	if !m.IsBootstrap() && !m.IsRestored() {
		return nil
	}
	return m.removeFiles(Unwitnessed, suspendedName, bootstrapName, restoredName)
}

func (m Marks) removeFiles(names ...string) error {
	for _, name := range names {
		if err := m.FS.RemoveAll(filepath.Join(m.Path, name)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(m.FS, m.Path)
}
