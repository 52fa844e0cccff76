//go:build ignore

// This experiment measures the CPU time of the block log's writes at peak: 52 kB and an fdatasync every 20 ms.
// MODE has any of the words zeros (fill 512 KiB ahead), evict (drop the pages 4 MiB behind) and direct (O_DIRECT).
//
//	go run journal/experiments/page-recycling/main.go DIRECTORY MODE
package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	batchBytes, batchCount = 13 << 12, 1000
	stepBytes, cachedBytes = 512 << 10, 4 << 20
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

func main() {
	mode, flags := os.Args[2], os.O_RDWR|os.O_CREATE
	if strings.Contains(mode, "direct") {
		flags |= unix.O_DIRECT
	}
	log, err := os.OpenFile(filepath.Join(os.Args[1], mode), flags, 0o600)
	check(err)
	data, err := unix.Mmap(-1, 0, batchBytes+stepBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	check(err)
	clear(data)
	var fileSize, evictedSize int64
	latencies, ticker, before := make([]time.Duration, batchCount), time.NewTicker(20*time.Millisecond), getCPU()
	for i := range latencies {
		<-ticker.C
		start, offset, length := time.Now(), int64(i*batchBytes), int64(batchBytes)
		if strings.Contains(mode, "zeros") && offset+length > fileSize {
			length += stepBytes
			fileSize = offset + length
		}
		_, err = log.WriteAt(data[:length], offset)
		check(err)
		check(unix.Fdatasync(int(log.Fd())))
		latencies[i] = time.Since(start)
		if strings.Contains(mode, "evict") && offset-cachedBytes >= evictedSize+stepBytes {
			evictedSize += stepBytes
			check(unix.Fadvise(int(log.Fd()), 0, evictedSize, unix.FADV_DONTNEED))
		}
	}
	slices.Sort(latencies)
	fmt.Printf("%-13s p50=%dus p99=%dus cpu=%dus\n", mode, latencies[batchCount/2].Microseconds(),
		latencies[batchCount*99/100].Microseconds(), (getCPU()-before).Microseconds()/batchCount)
	check(os.Remove(log.Name()))
}
