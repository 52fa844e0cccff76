// Package simdisk is a deterministic in-memory disk with injectable faults.
//
// File contents become durable through a sync of the file, and directory
// entries through a sync of the directory.
package simdisk

import (
	"bytes"
	"math/rand/v2"
	"sync"

	"github.com/salvora/blocklace/internal/base/vfs"
)

// Disk is one node's disk across restarts. It is safe for concurrent use.
//
// Kill, PowerLoss, Wipe and Restore end the current process: the file system
// that FS returned earlier keeps working, so that its user can be closed, but
// no longer affects the disk. Call FS again for the next process.
type Disk struct {
	mutex   sync.Mutex
	random  *rand.Rand
	current *fileSystem
	faults  faults
}

type faults struct {
	isFull        bool
	failsNextSync bool
	beforeSync    func()
}

// Snapshot is a copy of a disk's contents.
type Snapshot struct{ root *inode }

// New returns an empty Disk whose random choices derive from seed.
func New(seed uint64) *Disk {
	disk := &Disk{random: rand.New(rand.NewPCG(seed, 0x6469736b))}
	disk.mount(newDirectory())
	return disk
}

// FS returns the file system of the current process.
func (d *Disk) FS() vfs.FS {
	defer d.lock()()
	return d.current
}

// Kill ends the current process. Unsynced writes stay readable and unsynced.
func (d *Disk) Kill() {
	defer d.lock()()
	d.mount(d.current.root.copyTree((*inode).clone))
}

// PowerLoss ends the current process and keeps a random share of the unsynced
// writes: for each file none, all, a prefix or scattered sectors, and for each
// directory a prefix or any subset of its changes. So a write can be torn at
// any sector boundary, and a later write can survive an earlier one.
func (d *Disk) PowerLoss() {
	defer d.lock()()
	d.mount(d.current.root.copyTree(func(original *inode) *inode { return original.crash(d.random) }))
}

// DropUnsynced is PowerLoss that keeps no unsynced write.
func (d *Disk) DropUnsynced() {
	defer d.lock()()
	d.mount(d.current.root.copyTree((*inode).cloneDurable))
}

// Wipe ends the current process and deletes everything.
func (d *Disk) Wipe() {
	defer d.lock()()
	d.mount(newDirectory())
}

// TakeSnapshot copies what is readable now, like a volume snapshot.
func (d *Disk) TakeSnapshot() *Snapshot {
	defer d.lock()()
	return &Snapshot{d.current.root.copyTree((*inode).cloneSynced)}
}

// Restore ends the current process and rolls the disk back to snapshot.
func (d *Disk) Restore(snapshot *Snapshot) {
	defer d.lock()()
	d.mount(snapshot.root.copyTree((*inode).clone))
}

// SetFull makes writes that create or grow a file fail with ENOSPC, after
// writing a random prefix, or ends that fault.
func (d *Disk) SetFull(isFull bool) {
	defer d.lock()()
	d.faults.isFull = isFull
}

// SetNextSyncFailing makes the next sync of a file with unsynced writes fail
// with EIO, or cancels that fault. As on Linux, those writes stay readable
// until the next power loss, and no later sync makes them durable unless their
// sectors are written again.
func (d *Disk) SetNextSyncFailing(isFailing bool) {
	defer d.lock()()
	d.faults.failsNextSync = isFailing
}

// SetBeforeSync makes each sync of a file or directory call hook first, which
// can end the process in the middle of a sequence of writes. nil removes it.
func (d *Disk) SetBeforeSync(hook func()) {
	defer d.lock()()
	d.faults.beforeSync = hook
}

// FindBytes returns the paths of the files that contain pattern, now or after
// a power loss. That includes files whose removal is not yet durable.
func (d *Disk) FindBytes(pattern []byte) []string {
	defer d.lock()()
	var paths []string
	for _, root := range []*inode{d.current.root, d.current.root.copyTree((*inode).viewDurable)} {
		root.walkFiles("", func(path string, file *inode) {
			if bytes.Contains(file.data, pattern) {
				paths = append(paths, path)
			}
		})
		if len(paths) > 0 {
			break
		}
	}
	return paths
}

// HoldsDurably reports whether some file is sure to contain pattern after a power loss.
func (d *Disk) HoldsDurably(pattern []byte) bool {
	defer d.lock()()
	return d.current.root.holdsDurably(pattern)
}

// GetReadBytes returns the number of bytes that the current process has read.
func (d *Disk) GetReadBytes() int64 {
	defer d.lock()()
	return d.current.readBytes
}

// GetFdCallCount returns how often the current process has asked for a descriptor, as each eviction from the page
// cache does.
func (d *Disk) GetFdCallCount() int {
	defer d.lock()()
	return d.current.fdCallCount
}

func (d *Disk) lock() (unlock func()) {
	d.mutex.Lock()
	return d.mutex.Unlock
}

func (d *Disk) mount(root *inode) {
	if d.current != nil {
		d.current.faults = &faults{}
	}
	d.current = &fileSystem{disk: d, root: root, faults: &d.faults}
}
