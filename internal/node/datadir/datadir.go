// Package datadir defines the layout of a node's data directory and its lock.
package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// The subdirectories of a data directory.
const (
	// Graph holds the block store.
	Graph = "graph"
	// Membership holds roster updates and equivocation proofs.
	Membership = "membership"
	// Own holds the organization's own chain and content.
	Own = "own"
	// OwnLog is the file of the own chain's entries.
	OwnLog = Own + "/log"
	// API holds the access log and the API's indexes.
	API = "api"
	// Staging holds a backup while it is being restored.
	Staging = "restoring"
)

// PeerGenerations is the file with the latest certificate generation of each peer's node.
const PeerGenerations = "peer-generations"

const lockName = "LOCK"

// ErrLocked reports that another process has locked the data directory.
var ErrLocked = errors.New("in use by another process")

// Directory is a data directory that this process has locked.
type Directory struct {
	Marks
	// Locks on both keep the directory locked after the deletion of lockName, and work where directories have none.
	directory, lock *os.File
}

// Lock creates the directory if needed, restricts it to its owner if it may, and locks
// it. The kernel releases the lock when the process ends. Lock also removes what an
// interrupted restore has left in Staging, since no erasure would reach that content.
func Lock(path string) (*Directory, error) {
	if err := createDurably(path); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	// A volume that root owns and the node's group may write keeps its mode. The files in it are private regardless.
	if err := os.Chmod(path, 0o700); err != nil && !errors.Is(err, syscall.EPERM) {
		return nil, fmt.Errorf("restrict data directory: %w", err)
	}
	locked := &Directory{Marks: Marks{FS: vfs.Default, Path: path}}
	if err := locked.takeLocks(); err != nil {
		locked.Unlock()
		return nil, fmt.Errorf("lock data directory %s: %w", path, err)
	}
	if err := removeStaging(path); err != nil {
		locked.Unlock()
		return nil, fmt.Errorf("remove the files of an interrupted restore: %w", err)
	}
	return locked, nil
}

func (d *Directory) takeLocks() (err error) {
	if d.directory, err = os.Open(d.Path); err != nil {
		return err
	}
	// NFS refuses an exclusive lock on a descriptor that is not writable.
	if err := lockFile(d.directory); errors.Is(err, ErrLocked) {
		return err
	}
	if d.lock, err = os.OpenFile(filepath.Join(d.Path, lockName), os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return err
	}
	return lockFile(d.lock)
}

func lockFile(file *os.File) error {
	err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// Relock is Lock for a directory or a lock file that was deleted or replaced, and otherwise does nothing.
func (d *Directory) Relock() error {
	held, heldErr := d.lock.Stat()
	named, namedErr := os.Stat(filepath.Join(d.Path, lockName))
	if heldErr == nil && namedErr == nil && os.SameFile(held, named) {
		return nil
	}
	d.Unlock()
	locked, err := Lock(d.Path)
	if err == nil {
		d.directory, d.lock = locked.directory, locked.lock
	}
	return err
}

func removeStaging(path string) error {
	staging := filepath.Join(path, Staging)
	if _, err := os.Lstat(staging); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.RemoveAll(staging); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, path)
}

// createDurably is os.MkdirAll with a sync of each parent. Without it, a power
// loss could drop the directory together with the synced files in it. It also
// syncs the parent of an existing path, which its creator may not have done.
func createDurably(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := createDurably(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// A parent that the node may not read was set up by an administrator.
	err := durable.SyncDirectory(vfs.Default, parent)
	if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		return err
	}
	return nil
}

// Unlock releases the lock.
func (d *Directory) Unlock() { _, _ = d.lock.Close(), d.directory.Close() }

// RequireEmpty returns an error if the directory holds a node's data.
func (d *Directory) RequireEmpty() error {
	for _, name := range []string{Own, Graph, Membership, API} {
		if _, err := os.Lstat(filepath.Join(d.Path, name)); err == nil {
			return fmt.Errorf("data directory %s is not empty: it contains %s", d.Path, name)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// RequireNoOwnChain returns an error if the directory holds an own chain, unless its bootstrap is still in progress.
// A node that waits for a bootstrap has created its directories, but its log is empty.
func (d *Directory) RequireNoOwnChain() error {
	info, err := os.Stat(filepath.Join(d.Path, OwnLog))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil && info.Size() > 0 && !d.IsBootstrap():
		return fmt.Errorf("data directory %s is not empty: it contains %s", d.Path, OwnLog)
	default:
		return err
	}
}

// MeasureSpace returns the available and total bytes of the directory's file system.
func (d *Directory) MeasureSpace() (availableBytes, totalBytes uint64, err error) {
	var stat syscall.Statfs_t
	if err := syscall.Statfs(d.Path, &stat); err != nil {
		return 0, 0, fmt.Errorf("measure space of %s: %w", d.Path, err)
	}
	return stat.Bavail * uint64(stat.Bsize), stat.Blocks * uint64(stat.Bsize), nil
}
