package blockstore

import (
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/test/hookfs"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestScrubPassesASegmentThatFailsEveryRead(t *testing.T) {
	m, fileSystem, isFailing := newModel(20, 120), simdisk.New(0).FS(), false
	m.writeStore(t, fileSystem, corruptionSegmentBytes)
	store := openStore(t, hookfs.Wrap(fileSystem, func(_ hookfs.Operation, path string) error {
		if isFailing && strings.HasSuffix(path, "00000001.log") {
			return syscall.EIO
		}
		return nil
	}), corruptionSegmentBytes)
	isFailing = true
	flipBit(t, fileSystem, "00000002.log", 8*(fileHeaderBytes+100))
	if err := store.Scrub(math.MaxInt64); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Scrub gives %v, expected EIO", err)
	}
	if err := store.Scrub(math.MaxInt64); err != nil || !slices.Equal(store.Damage(), []uint32{2}) {
		t.Fatalf("the next Scrub gives %v and the damage %v, expected segment 2", err, store.Damage())
	}
}

func TestScrubContinuesAtItsSavedSegmentAfterARestart(t *testing.T) {
	m, fileSystem := newModel(20, 120), simdisk.New(0).FS()
	m.writeStore(t, fileSystem, corruptionSegmentBytes)
	store := openStore(t, fileSystem, corruptionSegmentBytes)
	for store.scrubber.at.segment < 4 {
		requireNoError(t, store.Scrub(100))
	}
	requireNoError(t, errors.Join(store.SaveScrubPosition(), store.Close()))
	store = openStore(t, fileSystem, corruptionSegmentBytes)
	for _, name := range []string{"00000002.log", "00000004.log"} {
		flipBit(t, fileSystem, name, 8*(fileHeaderBytes+100))
	}
	for _, expected := range [][]uint32{{4}, {2, 4}} {
		if err := store.Scrub(math.MaxInt64); err != nil || !slices.Equal(store.Damage(), expected) {
			t.Fatalf("a pass gives %v and the damage %v, expected %v", err, store.Damage(), expected)
		}
	}
}
