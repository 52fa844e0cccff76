package powerloss

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/internal/base/vfs"
)

func TestCutPowerKeepsExactlyWhatWasSynced(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory := t.TempDir()
	fs, err := New(filepath.Join(t.TempDir(), "stash"))
	check(err)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	createSynced := func(name, content string) vfs.File {
		file, err := fs.Create(getPath(name))
		check(err)
		_, err = file.Write([]byte(content))
		check(err)
		check(file.Sync())
		return file
	}
	log := createSynced("log", "durable")
	for _, name := range []string{"removed", "replaced", "recreated", "gone"} {
		createSynced(name, "old")
	}
	check(fs.Remove(getPath("gone")))
	directoryFile, err := fs.Open(directory)
	check(err)
	check(directoryFile.Sync())

	_, err = log.Write([]byte(" and unsynced"))
	check(err)
	_, err = log.WriteAt([]byte("OVERWRITTEN"), 2)
	check(err)
	check(log.Close())
	check(fs.Remove(getPath("removed")))
	createSynced("temporary", "new")
	check(fs.Rename(getPath("temporary"), getPath("replaced")))
	createSynced("recreated", "new")
	check(fs.MkdirAll(getPath("nested/directory"), 0o700))
	_, err = fs.CutPower()
	check(err)

	entries, err := os.ReadDir(directory)
	check(err)
	actual := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(getPath(entry.Name()))
		check(err)
		actual[entry.Name()] = string(content)
	}
	expected := map[string]string{"log": "durable", "removed": "old", "replaced": "old", "recreated": "old"}
	if !maps.Equal(actual, expected) {
		t.Errorf("files after the power loss are %v, expected %v", actual, expected)
	}
}
