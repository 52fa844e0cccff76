//go:build ignore

// This experiment times the block log's write pattern at peak under each way of
// preallocating the file: 24 kB, fdatasync, then 4 kB to an unsynced journal.
//
//	go run journal/experiments/preallocation/main.go DIRECTORY
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	batchBytes, journalBytes = 23_500, 3_900
	batchCount               = 300
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func getCPU() time.Duration {
	var usage unix.Rusage
	check(unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureMode(mode string) {
	log, err := os.Create(filepath.Join(os.Args[1], "log"))
	check(err)
	journal, err := os.Create(filepath.Join(os.Args[1], "journal"))
	check(err)
	data, before := make([]byte, batchBytes*batchCount), getCPU()
	switch mode {
	case "keep-size":
		check(unix.Fallocate(int(log.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, int64(len(data))))
	case "extend":
		check(unix.Fallocate(int(log.Fd()), 0, 0, int64(len(data))))
	case "zero-fill":
		_, err = log.WriteAt(data, 0)
		check(err)
	}
	check(log.Sync())
	latencies, ticker := make([]time.Duration, batchCount), time.NewTicker(10*time.Millisecond)
	for i := range latencies {
		<-ticker.C
		start := time.Now()
		_, err = log.WriteAt(data[:batchBytes], int64(i*batchBytes))
		check(err)
		check(unix.Fdatasync(int(log.Fd())))
		_, err = journal.Write(data[:journalBytes])
		check(err)
		latencies[i] = time.Since(start)
	}
	slices.Sort(latencies)
	fmt.Printf("%s p50=%dus p99=%dus cpu=%dus\n", mode, latencies[batchCount/2].Microseconds(),
		latencies[batchCount*99/100].Microseconds(), (getCPU()-before).Microseconds()/batchCount)
	check(os.Remove(log.Name()))
	check(os.Remove(journal.Name()))
}

func main() {
	for _, mode := range []string{"none", "keep-size", "extend", "zero-fill"} {
		measureMode(mode)
	}
}
