package slotfile

import (
	"errors"
	"testing"

	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestEveryBitFlipAndMisplacedSlotIsDetected(t *testing.T) {
	const slotBytes = 32
	table, err := OpenTable(simdisk.New(0).FS(), "slots", slotBytes)
	if err != nil {
		t.Fatal(err)
	}
	for _, index := range []uint64{1, 2, 4} {
		table.Put(index, append([]byte{byte(index)}, make([]byte, slotBytes-1)...))
	}
	if err := errors.Join(table.BeginFlush(9)(), table.Verify(), table.CheckStamp(9, 9)); err != nil {
		t.Fatal(err)
	}
	table.EndFlush()
	slot, err := table.Get(4)
	if err != nil || slot[0] != 4 {
		t.Fatalf("slot 4 is %x with error %v", slot, err)
	}
	_, unusedErr := table.Get(3)
	errs := []error{unusedErr, table.CheckStamp(10, 11), table.CheckStamp(0, 8)}
	for bit := range int64(8 * 5 * slotBytes) {
		var value [1]byte
		for range 2 {
			_, readErr := table.file.ReadAt(value[:], bit/8)
			value[0] ^= 1 << (bit % 8)
			if _, err := table.file.WriteAt(value[:], bit/8); err != nil || readErr != nil {
				t.Fatal(errors.Join(readErr, err))
			}
			if err := table.Verify(); err != nil {
				errs = append(errs, err)
			}
		}
	}
	if _, err := table.file.WriteAt(slot, 3*slotBytes); err != nil {
		t.Fatal(err)
	}
	if errs = append(errs, table.Verify()); len(errs) != 8*5*slotBytes+4 {
		t.Fatalf("%d checks have failed, expected %d", len(errs), 8*5*slotBytes+4)
	}
	for i, err := range errs {
		if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("check %d has error %v, expected ErrCorrupt", i, err)
		}
	}
}
