package simdisk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/base/vfs"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeData(t *testing.T, file vfs.File, data []byte) {
	t.Helper()
	_, err := file.Write(data)
	requireSuccess(t, err)
}

func syncRoot(t *testing.T, disk *Disk) {
	t.Helper()
	root, err := disk.FS().Open("/")
	requireSuccess(t, err)
	requireSuccess(t, root.Sync())
}

func createSynced(t *testing.T, disk *Disk, name, contents string) vfs.File {
	t.Helper()
	file, err := disk.FS().Create(name)
	requireSuccess(t, err)
	writeData(t, file, []byte(contents))
	requireSuccess(t, file.Sync())
	return file
}

func readFile(t *testing.T, disk *Disk, name string) string {
	t.Helper()
	file, err := disk.FS().Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return "absent"
	}
	requireSuccess(t, err)
	data, err := io.ReadAll(file)
	requireSuccess(t, err)
	return string(data)
}

func expectContents(t *testing.T, disk *Disk, name, expected string) {
	t.Helper()
	if actual := readFile(t, disk, name); actual != expected {
		t.Errorf("%s holds %q, expected %q", name, actual, expected)
	}
}

func crashWithUnsyncedWrites(t *testing.T, seed uint64) (contents string) {
	t.Helper()
	disk := New(seed)
	for index := range 8 {
		writeData(t, createSynced(t, disk, fmt.Sprint(index), "synced"), bytes.Repeat([]byte("x"), 4*sectorBytes))
	}
	syncRoot(t, disk)
	disk.PowerLoss()
	for index := range 8 {
		data := readFile(t, disk, fmt.Sprint(index))
		if data[:6] != "synced" {
			t.Errorf("seed %d: file %d starts with %q, expected the synced bytes", seed, index, data[:6])
		}
		contents += data
	}
	return contents
}

func TestPowerLossKeepsSyncedDataAndSeededShareOfTheRest(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(20) {
		contents := crashWithUnsyncedWrites(t, seed)
		if crashWithUnsyncedWrites(t, seed) != contents {
			t.Errorf("seed %d gave two different results", seed)
		}
		outcomes[contents] = true
	}
	if len(outcomes) < 10 {
		t.Errorf("20 seeds gave %d different results, expected at least 10", len(outcomes))
	}
}

func TestRenameIsAtomicAndNeedsDirectorySync(t *testing.T) {
	outcomes := map[string]int{}
	for seed := range uint64(50) {
		disk := New(seed)
		createSynced(t, disk, "state", "old")
		syncRoot(t, disk)
		createSynced(t, disk, "temporary", "new")
		requireSuccess(t, disk.FS().Rename("temporary", "state"))
		disk.PowerLoss()
		outcomes[readFile(t, disk, "state")]++
	}
	if len(outcomes) != 2 || outcomes["old"] == 0 || outcomes["new"] == 0 {
		t.Errorf("outcomes are %v, expected old and new", outcomes)
	}
}

func TestKillKeepsUnsyncedDataAndDetachesTheProcess(t *testing.T) {
	disk := New(1)
	file := createSynced(t, disk, "log", "a")
	syncRoot(t, disk)
	writeData(t, file, []byte("b"))
	disk.Kill()
	writeData(t, file, []byte("c"))
	requireSuccess(t, file.Sync())
	expectContents(t, disk, "log", "ab")
	disk.DropUnsynced()
	expectContents(t, disk, "log", "a")
}

func TestRestoreAndWipe(t *testing.T) {
	disk := New(1)
	file := createSynced(t, disk, "log", "a")
	snapshot := disk.TakeSnapshot()
	writeData(t, file, []byte("b"))
	disk.Wipe()
	expectContents(t, disk, "log", "absent")
	disk.Restore(snapshot)
	disk.DropUnsynced()
	expectContents(t, disk, "log", "a")
}

func TestFullDiskRefusesGrowthButNotOverwrites(t *testing.T) {
	disk := New(1)
	file := createSynced(t, disk, "log", "a")
	disk.SetFull(true)
	if count, err := file.Write([]byte("bcd")); count == 3 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("Write returned %d, %v, expected a short write and ENOSPC", count, err)
	}
	_, err := file.WriteAt([]byte("z"), 0)
	requireSuccess(t, err)
}

func TestFailedSyncLosesWritesDespiteLaterSync(t *testing.T) {
	disk := New(1)
	file := createSynced(t, disk, "log", "a")
	syncRoot(t, disk)
	writeData(t, file, []byte("b"))
	disk.SetNextSyncFailing(true)
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync returned %v, expected EIO", err)
	}
	requireSuccess(t, file.Sync())
	expectContents(t, disk, "log", "ab")
	disk.PowerLoss()
	expectContents(t, disk, "log", "a")
}

func TestFindBytesSeesFilesUntilTheirRemovalIsDurable(t *testing.T) {
	disk := New(1)
	createSynced(t, disk, "content", "secret")
	syncRoot(t, disk)
	requireSuccess(t, disk.FS().Remove("content"))
	if paths := disk.FindBytes([]byte("secret")); len(paths) != 1 {
		t.Errorf("found %v before the directory sync, expected [content]", paths)
	}
	syncRoot(t, disk)
	if paths := disk.FindBytes([]byte("secret")); len(paths) != 0 {
		t.Errorf("found %v after the directory sync, expected nothing", paths)
	}
}

func TestFlippedBitSurvivesPowerLoss(t *testing.T) {
	disk := New(1)
	createSynced(t, disk, "log", "a")
	syncRoot(t, disk)
	disk.FlipBits(1, nil)
	disk.PowerLoss()
	if contents := readFile(t, disk, "log"); len(contents) != 1 || contents == "a" {
		t.Errorf("log holds %q, expected one changed byte", contents)
	}
}
