package blockstore

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestStoreOpensWithoutSpaceForACopyOfItsLog(t *testing.T) {
	m, fileSystem := newModel(20, 60), simdisk.New(0).FS()
	store := openStore(t, fileSystem, 0)
	requireNoError(t, m.appendGroups(store, 0, 40))
	end := int(store.active.size)
	requireNoError(t, store.Close())
	editFile(t, fileSystem, "00000001.log", end, 100, func(data []byte) { copy(data, "a torn write") })

	store = openStore(t, hookfs.Wrap(fileSystem, func(operation hookfs.Operation, path string) error {
		if operation == hookfs.Sync && strings.HasSuffix(path, temporarySuffix) {
			return syscall.ENOSPC
		}
		return nil
	}), 0)
	m.requireView(t, store.Durable(), 40)
	files := takeSnapshot(fileSystem)
	if names := files.listNames(); len(names) != 2 || slices.Max(files["00000001.log"][end:]) != 0 {
		t.Fatalf("the files are %v, expected a log without its torn end and a journal", names)
	}
	requireNoError(t, m.appendGroups(store, 40, 60))
	requireNoError(t, store.Close())
	m.requireAllBlocks(t, openStore(t, fileSystem, 0).Durable())
}
