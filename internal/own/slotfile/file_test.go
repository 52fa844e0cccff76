package slotfile

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestEveryBitFlipAndMisplacedSlotIsDetected(t *testing.T) {
	const slotBytes = 32
	table, err := OpenTable(simdisk.New(0).FS().Create, "slots", Layout{SlotBytes: slotBytes})
	if err != nil {
		t.Fatal(err)
	}
	for _, index := range []uint64{1, 2, 3, 4} {
		table.Put(index, append([]byte{byte(index)}, make([]byte, slotBytes-1)...))
	}
	if err := errors.Join(table.BeginFlush(9, 4)(), table.Verify(0, 5), table.CheckStamp(9, 9)); err != nil {
		t.Fatal(err)
	}
	table.EndFlush()
	slot, err := table.Get(4)
	if err != nil || slot[0] != 4 {
		t.Fatalf("slot 4 is %x with error %v", slot, err)
	}
	_, unusedErr := table.Get(5)
	errs := []error{unusedErr, table.CheckStamp(10, 11), table.CheckStamp(0, 8)}
	for bit := range int64(8 * 5 * slotBytes) {
		var value [1]byte
		for range 2 {
			_, readErr := table.file.ReadAt(value[:], bit/8)
			value[0] ^= 1 << (bit % 8)
			if _, err := table.file.WriteAt(value[:], bit/8); err != nil || readErr != nil {
				t.Fatal(errors.Join(readErr, err))
			}
			if err := table.Verify(0, 5); err != nil {
				errs = append(errs, err)
			}
		}
	}
	if _, err := table.file.WriteAt(slot, 3*slotBytes); err != nil {
		t.Fatal(err)
	}
	errs = append(errs, table.Verify(0, 5))
	if len(errs) != 8*5*slotBytes+4 {
		t.Fatalf("%d checks have failed, expected %d", len(errs), 8*5*slotBytes+4)
	}
	for i, err := range errs {
		if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("check %d has error %v, expected ErrCorrupt", i, err)
		}
	}
}

func TestZerosShortFileAndForeignFileAreCorrupt(t *testing.T) {
	layout := Layout{SlotBytes: 32, Seed: 1}
	for name, damage := range map[string]func(*simdisk.Disk){
		"zeros":      func(disk *simdisk.Disk) { disk.ZeroRange("first", 512, 512) },
		"short file": func(disk *simdisk.Disk) { disk.TruncateFile("first", 1024) },
		"other file": func(disk *simdisk.Disk) { disk.SwapFiles("first", "second") },
	} {
		disk := simdisk.New(0)
		for path, layout := range map[string]Layout{"first": layout, "second": {SlotBytes: 32, Seed: 2}} {
			file, err := Open(disk.FS().Create, path, layout)
			if err != nil {
				t.Fatal(err)
			}
			if err := errors.Join(file.Fill(1, 64, make([]byte, 32)), file.Sync(1), file.Verify(0, 64)); err != nil {
				t.Fatal(err)
			}
		}
		damage(disk)
		file, err := Open(disk.FS().Open, "first", layout)
		if err == nil {
			err = file.Verify(0, 64)
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Errorf("%s: error is %v, expected ErrCorrupt", name, err)
		}
	}
}
