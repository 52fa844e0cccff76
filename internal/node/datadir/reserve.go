package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/vfs"
)

// ReserveName is the file that holds the reserve.
const ReserveName = "RESERVE"

const (
	// The reserve doubles within these bounds as the data grows. A repair copies a segment of the graph, 32 MiB,
	// and package diskspace divides the rest.
	minReserveBytes = 8 << 20
	maxReserveBytes = 128 << 20
	// maxReserveShare limits the reserve to a sixteenth of a small volume.
	maxReserveShare = 16
)

// Reserve is disk space that a file holds until the disk is nearly full, whoever has filled it. Deleting the file
// then leaves room for reads, erasures and backups, provided that the node stops growing.
type Reserve struct {
	directory    string
	measureSpace func() (availableBytes, totalBytes uint64, err error)
	// expectedBytes is the size that the file has unless the space is low.
	expectedBytes uint64
}

// NewReserve returns the reserve of a data directory. measureSpace describes its file system.
func NewReserve(directory string, measureSpace func() (availableBytes, totalBytes uint64, err error)) *Reserve {
	return &Reserve{directory: directory, measureSpace: measureSpace, expectedBytes: minReserveBytes}
}

// Update creates, grows or deletes the file, and returns the space afterwards, or the zero value if that is unknown.
// The space becomes low when less than half of the reserve's size is available beside it, and stays low until the
// reserve fits twice.
func (r *Reserve) Update() (diskspace.Measurement, error) {
	availableBytes, totalBytes, err := r.measureSpace()
	if err != nil {
		return diskspace.Measurement{}, err
	}
	path := filepath.Join(r.directory, ReserveName)
	var heldBytes uint64
	info, statErr := os.Stat(path)
	isHeld := statErr == nil
	if isHeld {
		heldBytes = uint64(info.Size())
	}
	r.growWithData()
	expectedBytes := min(r.expectedBytes, totalBytes/maxReserveShare)
	measured := diskspace.Measurement{AvailableBytes: int64(availableBytes), ReserveBytes: int64(expectedBytes)}
	switch {
	case isHeld && (availableBytes < expectedBytes/2 || availableBytes+heldBytes < expectedBytes):
		// The next call measures what this frees, which is nothing on a file system without allocation.
		measured.IsLow, err = true, os.Remove(path)
	case heldBytes >= expectedBytes:
	case availableBytes+heldBytes < 2*expectedBytes:
		measured.IsLow = !isHeld
	default:
		measured.AvailableBytes -= int64(expectedBytes - heldBytes)
		err = allocateFile(path, int64(expectedBytes))
	}
	if err == nil && measured.AvailableBytes >= measured.ReserveBytes+startReserveBytes {
		var addedBytes int64
		addedBytes, err = r.refillStartReserve()
		measured.AvailableBytes -= addedBytes
	}
	return measured, err
}

func (r *Reserve) growWithData() {
	if r.expectedBytes == maxReserveBytes {
		return
	}
	var dataBytes uint64
	// Any other directory can be the mount point of an archive that hangs.
	for _, name := range []string{Own, Graph, Membership, API} {
		// A file that disappears meanwhile only makes the estimate smaller.
		_ = fs.WalkDir(os.DirFS(r.directory), name, func(path string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
			case dataBytes >= maxReserveBytes:
				return fs.SkipAll
			case entry.IsDir() && path != name && name != API:
				return fs.SkipDir
			case entry.Type().IsRegular():
				if info, err := entry.Info(); err == nil {
					dataBytes += uint64(info.Size())
				}
			}
			return nil
		})
	}
	for r.expectedBytes < min(2*dataBytes, maxReserveBytes) {
		r.expectedBytes *= 2
	}
}

func allocateFile(path string, size int64) error {
	file, err := vfs.Default.OpenReadWrite(path)
	if err != nil {
		return fmt.Errorf("create the reserve: %w", err)
	}
	err = errors.Join(vfs.Allocate(file, size), file.Close())
	if errors.Is(err, syscall.EOPNOTSUPP) {
		// The file holds no space here. The node still stops growing before it has filled the disk itself.
		err = os.Truncate(path, size)
	}
	if err != nil {
		return fmt.Errorf("reserve %d bytes in %s: %w", size, path, err)
	}
	return nil
}
