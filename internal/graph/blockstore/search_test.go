package blockstore

import (
	"encoding/binary"
	"testing"

	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

// A file in another segment's place has no intact entry, so the search for one visits every offset.
func TestSearchThroughCorruptFilesChecksumsABoundedMultipleOfThem(t *testing.T) {
	m, fileSystem := newModel(5, 1000), simdisk.New(0).FS()
	store := openStore(t, fileSystem, 0)
	requireNoError(t, m.appendGroups(store, 0, len(m.groups)))
	requireNoError(t, flushAndSync(store))
	for kind, isPlausible := range map[fileKind]func([]byte) bool{
		logFile: isPlausibleRecord, journalFile: isPlausibleDescriptor,
	} {
		data, checksummedBytes := must(store.files.readAll(fileID{1, kind})), 0
		for offset := range data {
			if isPlausible(data[offset:]) {
				checksummedBytes += int(binary.LittleEndian.Uint32(data[offset:]) & (1<<24 - 1))
			}
		}
		// Without the filter the factor is in the tens of thousands.
		if checksummedBytes > 50*len(data) {
			t.Errorf("a search through %d bytes of %s checksums %d", len(data), fileID{1, kind}, checksummedBytes)
		}
	}
	log, journal := must(store.files.readAll(fileID{1, logFile})), must(store.files.readAll(fileID{1, journalFile}))
	for rest := journal[fileHeaderBytes:]; len(rest) > 0; {
		var intact descriptor
		length := intact.decode(rest, 1)
		if length == 0 || !isPlausibleDescriptor(rest) || !isPlausibleRecord(log[intact.offset:]) {
			t.Fatalf("the search misses the record at offset %d or its descriptor", intact.offset)
		}
		rest = rest[length:]
	}
}
