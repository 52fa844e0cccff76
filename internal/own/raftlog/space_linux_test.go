package raftlog

import (
	"bytes"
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
