// Package simdisk is a deterministic in-memory disk with injectable faults.
//
// File contents become durable through a sync of the file, and directory
// entries through a sync of the directory. Pebble's MemFS has the same rule,
// but its CrashClone draws random numbers in map order, so a seed does not
// reproduce its result.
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
// directory a prefix of its changes.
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

// FlipBits inverts count random bits, each in a random non-empty file whose
// path isEligible accepts (nil accepts all), and returns the paths.
func (d *Disk) FlipBits(count int, isEligible func(path string) bool) []string {
	defer d.lock()()
	var paths, flippedPaths []string
	var files []*inode
	d.current.root.walkFiles("", func(path string, file *inode) {
		if len(file.data) > 0 && (isEligible == nil || isEligible(path)) {
			paths, files = append(paths, path), append(files, file)
		}
	})
	for ; count > 0 && len(files) > 0; count-- {
		index := d.random.IntN(len(files))
		file := files[index]
		// Preallocated zeros hold nothing to corrupt.
		usedLength := max(len(bytes.TrimRight(file.data, "\x00")), 1)
		offset, mask := d.random.IntN(usedLength), byte(1)<<d.random.IntN(8)
		file.data[offset] ^= mask
		if offset < len(file.durableData) {
			file.durableData[offset] ^= mask
		}
		flippedPaths = append(flippedPaths, paths[index])
	}
	return flippedPaths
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
