package raftlog

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/base/vfs"
)

func getAllocatedBytes(t *testing.T, path string) int64 {
	info, err := os.Stat(path)
	requireNoError(t, err)
	return info.Sys().(*syscall.Stat_t).Blocks * 512
}

func TestErasureFreesTheSpaceOfAdjacentRecords(t *testing.T) {
	const recordBytes, recordCount = 1000, 2000
	directory := t.TempDir()
	log, err := Open(vfs.Default, directory, Identity{1}, 0)
	requireNoError(t, err)
	defer log.Close()
	content := bytes.Repeat([]byte{1}, recordBytes*recordCount)
	data := EncodeData(nil, [][]byte{content})
	requireNoError(t, log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: data}}))
	writeAll(t, log)
	path := filepath.Join(directory, logFileName)
	allocatedBytes := getAllocatedBytes(t, path)

	// Records 0 and 1,000 remain.
	for i := range int64(recordCount) {
		if i%1000 != 0 {
			log.Erase(getCommandOffset(0)+i*recordBytes, recordBytes)
			clear(content[i*recordBytes:][:recordBytes])
		}
	}
	writeAll(t, log)
	stored, err := log.ReadStored(getCommandOffset(0), uint32(len(content)))
	requireNoError(t, err)
	if !bytes.Equal(stored, content) {
		t.Fatal("the erasure has changed other bytes than those of its records")
	}
	if freedBytes := allocatedBytes - getAllocatedBytes(t, path); freedBytes < int64(len(content))*9/10 {
		t.Fatalf("erasing %d bytes has freed %d", len(content), freedBytes)
	}
}

func TestCopyAndReplayOfErasedContentTakeLittleSpace(t *testing.T) {
	const recordBytes, recordCount = 4 << 20, 6
	directory := t.TempDir()
	log, err := Open(vfs.Default, directory, Identity{1}, 0)
	requireNoError(t, err)
	defer log.Close()
	data := EncodeData(nil, [][]byte{make([]byte, recordBytes*recordCount)})
	requireNoError(t, log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: data}}))
	writeAll(t, log)
	if allocatedBytes := getAllocatedBytes(t, filepath.Join(directory, logFileName)); allocatedBytes > 1<<20 {
		t.Errorf("an entry of zeros takes %d bytes, expected at most 1 MiB", allocatedBytes)
	}
	for i := range int64(recordCount) {
		log.Erase(getCommandOffset(0)+i*recordBytes, recordBytes)
	}
	log.ReleaseOverwrites()
	if count := len(log.BeginWrite(log.endOffset).overwrites); count*recordBytes > maxOverwriteBytes {
		t.Errorf("one write fills %d holes of %d bytes, expected at most %d bytes", count, recordBytes, maxOverwriteBytes)
	}
}

func TestErasureCheckReadsUnalignedRegionsOfARealFile(t *testing.T) {
	log, err := Open(vfs.Default, t.TempDir(), Identity{1}, 0)
	requireNoError(t, err)
	defer log.Close()
	const recordBytes = scanBufferBytes + 1001
	data := EncodeData(nil, [][]byte{bytes.Repeat([]byte{1}, 4*recordBytes)})
	requireNoError(t, log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: data}}))
	for _, index := range []int64{3, 0, 2} {
		log.Erase(getCommandOffset(0)+index*recordBytes, recordBytes)
	}
	writeAll(t, log)
	_, err = log.file.WriteAt([]byte{1}, getCommandOffset(0)+4*recordBytes-1)
	requireNoError(t, err)
	for _, expectedCount := range []int{1, 0} {
		check := log.BeginErasureCheck()
		requireNoError(t, check.Run())
		if staleCount := check.End(); staleCount != expectedCount {
			t.Fatalf("the check finds %d lost overwrites, expected %d", staleCount, expectedCount)
		}
		writeAll(t, log)
	}
}

func TestOverlappingErasuresAndRepairsTakeEffectInOrder(t *testing.T) {
	const contentBytes, unitBytes = 64 << 10, 1 << 10
	log, err := Open(vfs.Default, t.TempDir(), Identity{1}, 0)
	requireNoError(t, err)
	defer log.Close()
	content := bytes.Repeat([]byte{1}, contentBytes)
	data := EncodeData(nil, [][]byte{content})
	requireNoError(t, log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: data}}))
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 20 {
		for range 12 {
			offset := random.Int64N(48) * unitBytes
			region := content[offset:][:(1+random.IntN(15))*unitBytes]
			if random.IntN(3) == 0 {
				copy(region, bytes.Repeat([]byte{byte(round + 2)}, len(region)))
				log.Restore(getCommandOffset(0)+offset, bytes.Clone(region))
			} else {
				clear(region)
				log.Erase(getCommandOffset(0)+offset, uint32(len(region)))
			}
		}
		writeAll(t, log)
		stored, err := log.ReadStored(getCommandOffset(0), contentBytes)
		requireNoError(t, err)
		if !bytes.Equal(stored, content) {
			t.Fatalf("after round %d, the log differs from the overwrites applied in order", round)
		}
	}
}
