package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/own/slotfile"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openLog(t *testing.T, disk *simdisk.Disk) *Log {
	t.Helper()
	requireNoError(t, disk.FS().MkdirAll("own", 0o700))
	log, err := Open(disk.FS(), "own", Identity{1}, 0)
	requireNoError(t, err)
	requireNoError(t, errors.Join(durable.SyncDirectory(disk.FS(), "own"), durable.SyncDirectory(disk.FS(), ".")))
	return log
}

func getContent(term, index uint64) []byte {
	return fmt.Appendf(nil, "content %d of term %d", index, term)
}

func appendEntries(t *testing.T, log *Log, term, first, last uint64) {
	t.Helper()
	for index := first; index <= last; index++ {
		data := EncodeData([][]byte{[]byte("command")}, [][]byte{getContent(term, index)})
		requireNoError(t, log.Append([]*raftpb.Entry{{Term: &term, Index: &index, Data: data}}))
	}
}

func writeAll(t *testing.T, log *Log) {
	t.Helper()
	log.ReleaseOverwrites()
	for write := log.BeginWrite(log.endOffset); write != nil; write = log.BeginWrite(log.endOffset) {
		requireNoError(t, write.Run())
		log.EndWrite()
	}
}

func checkLast(t *testing.T, log *Log, expected Position) {
	t.Helper()
	entry, _, err := log.ReadEntry(expected.Index)
	requireNoError(t, err)
	if log.Durable() != expected || !bytes.HasSuffix(entry.GetData(), getContent(expected.Term, expected.Index)) {
		t.Fatalf("log is durable to %+v and has data %q, expected %+v", log.Durable(), entry.GetData(), expected)
	}
}

func TestTornFinalEntryIsDiscardedAtEveryOffset(t *testing.T) {
	disk := simdisk.New(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 3)
	writeAll(t, log)
	intact, err := durable.ReadFile(disk.FS(), "own/log")
	requireNoError(t, err)
	_, start, err := log.GetOffsets(2)
	requireNoError(t, err)
	for offset, end := start, log.endOffset; offset < end; offset++ {
		for _, zeroCount := range []int64{0, end - offset} {
			torn := append(bytes.Clone(intact[:offset]), make([]byte, zeroCount)...)
			requireNoError(t, durable.ReplaceFile(disk.FS(), "own/log", torn))
			disk.SetNextSyncFailing(true) // The first repair fails too.
			_, _ = Open(disk.FS(), "own", Identity{1}, 0)
			disk.SetNextSyncFailing(false)
			disk.PowerLoss()
			log = openLog(t, disk)
			checkLast(t, log, Position{1, 2})
			if paths := disk.FindBytes([]byte("content 3")); len(paths) > 0 {
				t.Fatalf("offset %d: the torn content remains in %v", offset, paths)
			}
			appendEntries(t, log, 2, 3, 3)
			writeAll(t, log)
			disk.PowerLoss()
			checkLast(t, openLog(t, disk), Position{2, 3})
		}
	}
}

func TestReplacedEntriesAreOverwritten(t *testing.T) {
	disk := simdisk.New(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 3)
	writeAll(t, log)
	appendEntries(t, log, 1, 4, 5)
	active := log.BeginWrite(0)
	appendEntries(t, log, 1, 6, 6)
	appendEntries(t, log, 2, 2, 2)
	requireNoError(t, active.Run())
	log.EndWrite()
	checkLast(t, log, Position{1, 1})
	writeAll(t, log)
	disk.PowerLoss()
	checkLast(t, openLog(t, disk), Position{2, 2})
	for index := range uint64(5) {
		if paths := disk.FindBytes(getContent(1, index+2)); len(paths) > 0 {
			t.Fatalf("replaced entry %d remains in %v", index+2, paths)
		}
	}
}

func TestErasedFinalEntryIsNotMistakenForTorn(t *testing.T) {
	disk := simdisk.New(1)
	log := openLog(t, disk)
	appendEntries(t, log, 1, 1, 1)
	log.Erase(getCommandOffset(0)+int64(len("command")), uint32(len(getContent(1, 1))))
	writeAll(t, log)
	disk.PowerLoss()
	if last := openLog(t, disk).Last(); last != (Position{1, 1}) || len(disk.FindBytes(getContent(1, 1))) > 0 {
		t.Fatalf("log ends at %+v, expected entry 1 without its content", last)
	}
}

func TestEntryOfFailedSyncIsDurableAfterOpen(t *testing.T) {
	disk := simdisk.New(1)
	log := openLog(t, disk)
	writeAll(t, log)
	appendEntries(t, log, 1, 1, 50)
	disk.SetNextSyncFailing(true)
	if log.BeginWrite(0).Run() == nil {
		t.Fatal("the write has succeeded although its sync failed")
	}
	disk.Kill()
	checkLast(t, openLog(t, disk), Position{1, 50})
	disk.DropUnsynced()
	checkLast(t, openLog(t, disk), Position{1, 50})
}

func TestVoteSurvivesAndForeignStateIsRefused(t *testing.T) {
	disk := simdisk.New(1)
	log := openLog(t, disk)
	log.SetVote(7, 2)
	writeAll(t, log)
	disk.PowerLoss()
	log = openLog(t, disk)
	if term, vote := log.GetVote(); term != 7 || vote != 2 {
		t.Fatalf("term and vote are %d and %d, expected 7 and 2", term, vote)
	}
	if _, err := Open(disk.FS(), "own", Identity{2}, 0); err == nil || !strings.Contains(err.Error(), "another member") {
		t.Fatalf("error for another identity is %v", err)
	}
	slot := log.state.encode(log.identity)
	if slot[0] <= 2 {
		t.Fatalf("the state has version %d, which earlier releases accept", slot[0])
	}
	slot[0]++
	requireNoError(t, log.stateFile.Write(1, slot))
	_, err := Open(disk.FS(), "own", Identity{1}, 0)
	if err == nil || errors.Is(err, slotfile.ErrCorrupt) || !strings.Contains(err.Error(), "version 4") {
		t.Fatalf("error for a later format is %v", err)
	}
}

func TestBacklogOfSmallErasuresTakesFewSyncs(t *testing.T) {
	const recordBytes, recordCount, maxWriteCount = 100, 80_000, 25
	log := openLog(t, simdisk.New(0))
	data := EncodeData(nil, [][]byte{bytes.Repeat([]byte{1}, recordBytes*recordCount)})
	requireNoError(t, log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: data}}))
	writeAll(t, log)
	for i := range int64(recordCount) {
		log.Erase(getCommandOffset(0)+i*recordBytes, recordBytes)
	}
	log.ReleaseOverwrites()
	for range maxWriteCount {
		if write := log.BeginWrite(log.endOffset); write != nil {
			requireNoError(t, write.Run())
			log.EndWrite()
		}
	}
	if count := log.PendingOverwriteCount(); count > 0 {
		t.Errorf("%d overwrites remain after %d writes, expected none", count, maxWriteCount)
	}
}

// countingFile counts reads and writes.
type countingFile struct {
	vfs.File
	readCount, writeCount int
}

func (f *countingFile) ReadAt(data []byte, offset int64) (int, error) {
	f.readCount++
	return f.File.ReadAt(data, offset)
}

func (f *countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writeCount++
	return f.File.WriteAt(data, offset)
}

func TestBacklogOfSmallErasuresTakesFewSystemCalls(t *testing.T) {
	const recordBytes, recordCount, maxCallCount = 100, 20_000, 25
	for _, stride := range []int64{1, 2} {
		log := openLog(t, simdisk.New(0))
		content := bytes.Repeat([]byte{1}, recordBytes*recordCount)
		data := EncodeData(nil, [][]byte{content})
		requireNoError(t, log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Data: data}}))
		writeAll(t, log)
		file := &countingFile{File: log.file}
		log.file = file
		for i := int64(0); i < recordCount; i += stride {
			log.Erase(getCommandOffset(0)+i*recordBytes, recordBytes)
			clear(content[i*recordBytes:][:recordBytes])
		}
		writeAll(t, log)
		if file.readCount > maxCallCount || stride == 1 && file.writeCount > maxCallCount {
			t.Errorf("erasure with stride %d takes %d reads and %d writes, expected at most %d",
				stride, file.readCount, file.writeCount, maxCallCount)
		}
		stored, err := log.ReadStored(getCommandOffset(0), uint32(len(content)))
		requireNoError(t, err)
		if !bytes.Equal(stored, content) {
			t.Errorf("erasure with stride %d has not zeroed exactly its records", stride)
		}
	}
}
