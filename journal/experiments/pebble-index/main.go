//go:build ignore

// This experiment indexes a store's ranges with one Pebble key each, and compares
// that with the store's own index: the cost of writing, the size, and the time to
// check a reference to a random old block (find, read and hash its range).
//
//	go run journal/experiments/pebble-index/main.go DIRECTORY
//
// DIRECTORY is the output of "storebench generate". Pebble runs without its
// write-ahead log, since the index could be rebuilt from the block log.
package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const batchRanges, lookupCount = 30, 3000

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

func check(err error) { must(0, err) }

func getCPU() time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// evictFiles drops the matching files from the page cache and returns their size.
func evictFiles(pattern string) (totalBytes int64) {
	for _, path := range must(filepath.Glob(pattern)) {
		file := must(os.Open(path))
		totalBytes += must(file.Stat()).Size()
		check(errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
	return totalBytes
}

func encodeKey(creator block.MemberID, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(creator[:], sequence)
}

func timeLookups(frontier block.Frontier, lookUp func(block.MemberID, uint64)) (summary string) {
	for _, state := range []string{"cold", "warm"} {
		random, latencies := rand.New(rand.NewPCG(1, 1)), make([]time.Duration, lookupCount)
		for i := range latencies {
			head := frontier[random.IntN(len(frontier))]
			sequence, start := random.Uint64N(head.Sequence)+1, time.Now()
			lookUp(head.Creator, sequence)
			latencies[i] = time.Since(start)
		}
		slices.Sort(latencies)
		summary += fmt.Sprintf(" %s=%d/%dus", state, latencies[lookupCount/2].Microseconds(), latencies[lookupCount*99/100].Microseconds())
	}
	return summary
}

func main() {
	senderPath, scratch := filepath.Join(os.Args[1], "sender"), must(os.MkdirTemp(os.Args[1], "pebble"))
	defer os.RemoveAll(scratch)
	options := blockstore.Options{FS: vfs.Default, Directory: senderPath, NetworkID: testnetwork.New(1, 300).ID}
	store := must(blockstore.Open(options))

	// Copy the ranges to a plain log, so that the Pebble values are real offsets.
	var keys, values [][]byte
	var buffer []byte
	log, offset := must(os.Create(filepath.Join(scratch, "log"))), uint64(0)
	for scanner := must(store.Durable().Scan(nil)); ; scanner.Advance() {
		group, err := scanner.Peek()
		if errors.Is(err, io.EOF) {
			break
		}
		signed := &must(group, err).Ranges[0]
		keys = append(keys, encodeKey(signed.Creator, signed.Last()))
		values = append(values, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, offset), uint32(signed.EncodedSize())))
		if buffer, offset = signed.AppendEncoding(buffer), offset+uint64(signed.EncodedSize()); len(buffer) > 1<<20 {
			must(log.Write(buffer))
			buffer = buffer[:0]
		}
	}
	must(log.Write(buffer))

	indexPath, before := filepath.Join(scratch, "index"), getCPU()
	database := must(pebble.Open(indexPath, &pebble.Options{DisableWAL: true}))
	for start := 0; start < len(keys); start += batchRanges {
		batch := database.NewBatch()
		for i := start; i < min(start+batchRanges, len(keys)); i++ {
			check(batch.Set(keys[i], values[i], nil))
		}
		check(errors.Join(batch.Commit(pebble.NoSync), batch.Close()))
	}
	check(errors.Join(database.Flush(), database.Close()))
	rangeCount, writeCPU := int64(len(keys)), getCPU()-before
	evictFiles(log.Name())
	pebbleBytes := evictFiles(filepath.Join(indexPath, "*"))
	database = must(pebble.Open(indexPath, &pebble.Options{ReadOnly: true}))
	frontier := store.Durable().Frontier()
	fmt.Printf("pebble write=%dns size=%dB%s\n", writeCPU.Nanoseconds()/rangeCount, pebbleBytes/rangeCount,
		timeLookups(frontier, func(creator block.MemberID, sequence uint64) {
			iterator := must(database.NewIter(nil))
			iterator.SeekGE(encodeKey(creator, sequence))
			data := make([]byte, binary.BigEndian.Uint32(iterator.Value()[8:]))
			must(log.ReadAt(data, int64(binary.BigEndian.Uint64(iterator.Value()))))
			signed, _, err := block.DecodeRange(data)
			must(block.HashRange(must(signed, errors.Join(err, iterator.Close()))))
		}))

	check(store.Close())
	evictFiles(filepath.Join(senderPath, "*.log"))
	indexBytes := evictFiles(filepath.Join(senderPath, "*.index"))
	view := must(blockstore.Open(options)).Durable()
	fmt.Printf("sidecar size=%dB%s\n", indexBytes/rangeCount, timeLookups(frontier, func(creator block.MemberID, sequence uint64) {
		must(view.HashAt(creator, sequence))
	}))
}
