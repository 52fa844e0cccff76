package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// StartReserveName is the file whose space lets a process start after another program has taken the released reserve.
// No sibling counts a process that cannot write its record, and only a counted one may replace files in the archive.
const StartReserveName = "RESERVE-START"

const (
	startReserveBytes = 1 << 20
	// startBytes exceeds the small files that a start writes. A running node releases nothing, because a program that
	// keeps writing would take it all.
	startBytes = 256 << 10
)

// ReleaseForStart frees the space for one start of a process, if the disk lacks it.
func (r *Reserve) ReleaseForStart() error {
	availableBytes, _, err := r.measureSpace()
	if err != nil || availableBytes >= startBytes {
		return err
	}
	path := filepath.Join(r.directory, StartReserveName)
	info, err := os.Stat(path)
	if err == nil {
		err = os.Truncate(path, max(info.Size()-startBytes, 0))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("release %d bytes for the start: %w", startBytes, err)
	}
	return nil
}

// refillStartReserve restores the size of the file StartReserveName, and returns the bytes that this has taken.
func (r *Reserve) refillStartReserve() (addedBytes int64, _ error) {
	path := filepath.Join(r.directory, StartReserveName)
	addedBytes = startReserveBytes
	if info, err := os.Stat(path); err == nil {
		addedBytes -= info.Size()
	}
	if addedBytes <= 0 {
		return 0, nil
	}
	return addedBytes, allocateFile(path, startReserveBytes)
}
