package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func writeData(directory string, byteCount uint64) error {
	return errors.Join(
		os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, "data"), make([]byte, byteCount), 0o600),
	)
}

func TestReserveIsReleasedOnAFullDiskAndReturnsWithTheSpace(t *testing.T) {
	const mebibyte = 1 << 20
	directory := t.TempDir()
	getReserveBytes := func() uint64 {
		info, err := os.Stat(filepath.Join(directory, ReserveName))
		if err != nil {
			return 0
		}
		return uint64(info.Size())
	}
	// freeBytes is what is available without the reserve.
	var freeBytes uint64
	reserve := NewReserve(directory, func() (availableBytes, totalBytes uint64, err error) {
		return freeBytes - getReserveBytes(), 1 << 40, nil
	})
	for i, step := range []struct {
		dataBytes, freeBytes, expectedBytes uint64
	}{
		{0, 100 * mebibyte, 8 * mebibyte},
		{0, 12 * mebibyte, 8 * mebibyte},
		{0, 8 * mebibyte, 0},
		{0, 15 * mebibyte, 0},
		{0, 16 * mebibyte, 8 * mebibyte},
		{5 * mebibyte, 31 * mebibyte, 8 * mebibyte},
		{5 * mebibyte, 32 * mebibyte, 16 * mebibyte},
	} {
		if err := writeData(filepath.Join(directory, Own), step.dataBytes); err != nil {
			t.Fatal(err)
		}
		freeBytes = step.freeBytes
		measured, err := reserve.Update()
		isLow := measured.IsLow
		if err != nil || isLow != (step.expectedBytes == 0) || getReserveBytes() != step.expectedBytes {
			t.Fatalf("step %d: the reserve has %d bytes, isLow is %t, the error is %v", i, getReserveBytes(), isLow, err)
		}
	}
}

func TestStartReserveServesSeveralStartsAndReturnsWithTheSpace(t *testing.T) {
	directory := t.TempDir()
	var availableBytes uint64
	reserve := NewReserve(directory, func() (uint64, uint64, error) { return availableBytes, 1 << 40, nil })
	for i, step := range []struct {
		availableBytes uint64
		isStart        bool
		expectedBytes  int64
	}{
		{100 << 20, true, startReserveBytes},
		{0, false, startReserveBytes},
		{0, true, startReserveBytes - startBytes},
		{startBytes, true, startReserveBytes - startBytes},
		{startBytes - 1, true, startReserveBytes - 2*startBytes},
		{minReserveBytes, false, startReserveBytes - 2*startBytes},
		{minReserveBytes + startReserveBytes, false, startReserveBytes},
	} {
		availableBytes = step.availableBytes
		_, err := reserve.Update()
		if err == nil && step.isStart {
			err = reserve.ReleaseForStart()
		}
		info, statErr := os.Stat(filepath.Join(directory, StartReserveName))
		if err != nil || statErr != nil {
			t.Fatalf("step %d: %v, %v", i, err, statErr)
		}
		if info.Size() != step.expectedBytes {
			t.Fatalf("step %d: the file has %d bytes, expected %d", i, info.Size(), step.expectedBytes)
		}
	}
}

func TestReserveGrowsWithTheDataBehindASymbolicLink(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "link")
	err := errors.Join(os.Symlink(t.TempDir(), directory), writeData(filepath.Join(directory, API, "access"), 5<<20))
	measured, updateErr := NewReserve(directory, func() (uint64, uint64, error) { return 1 << 30, 1 << 40, nil }).Update()
	if err = errors.Join(err, updateErr); err != nil || measured.ReserveBytes != 16<<20 {
		t.Errorf("the reserve has %d bytes, expected 16 MiB; the error is %v", measured.ReserveBytes, err)
	}
}

// Another directory can be the mount point of an archive that hangs.
func TestReserveIgnoresDirectoriesThatAreNotTheNodes(t *testing.T) {
	for _, name := range []string{".", "archive", Graph + "/archive"} {
		directory := t.TempDir()
		err := writeData(filepath.Join(directory, name), 5<<20)
		measured, updateErr := NewReserve(directory, func() (uint64, uint64, error) { return 1 << 30, 1 << 40, nil }).Update()
		if err = errors.Join(err, updateErr); err != nil || measured.ReserveBytes != minReserveBytes {
			t.Errorf("with a file in %q the reserve has %d bytes; the error is %v", name, measured.ReserveBytes, err)
		}
	}
}
