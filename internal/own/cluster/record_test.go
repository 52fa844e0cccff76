package cluster

import (
	"errors"
	"slices"
	"testing"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func TestDamagedRecordNeverReadsAsValid(t *testing.T) {
	expected := record{Promise: 2, Voucher: 3}
	expected.Incarnations[1] = clusterwire.Incarnation{Generation: 4, Counter: 5, Nonce: 6}
	expected.Generations[2] = 7
	readBack := func(data []byte) (record, error) {
		fileSystem := simdisk.New(1).FS()
		if err := durable.ReplaceFile(fileSystem, "/"+RecordFileName, slices.Clone(data)); err != nil {
			t.Fatal(err)
		}
		return readRecord(fileSystem, "/")
	}
	encoding := expected.encode()
	if actual, err := readBack(encoding); actual != expected || err != nil {
		t.Fatalf("record is %+v with error %v, expected %+v", actual, err, expected)
	}
	damaged := [][]byte{make([]byte, len(encoding)), append(slices.Clone(encoding), 0)}
	for index := range encoding {
		flipped := slices.Clone(encoding)
		flipped[index] ^= 1
		damaged = append(damaged, flipped, encoding[:index])
	}
	for _, data := range damaged {
		if actual, err := readBack(data); actual != (record{}) || !errors.Is(err, ErrCorruptRecord) {
			t.Errorf("%x reads as %+v with error %v, expected %v", data, actual, err, ErrCorruptRecord)
		}
	}
}
