package storebench

import (
	"math"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// usage is the process's resource use so far.
type usage struct {
	cpu time.Duration
	// diskReadBytes counts what the kernel fetched from the device, read-ahead included.
	diskReadBytes   int64
	peakMemoryBytes int64
}

func getUsage() usage {
	var raw unix.Rusage
	// It fails only for invalid arguments.
	_ = unix.Getrusage(unix.RUSAGE_SELF, &raw)
	cpuTime := time.Duration(raw.Utime.Nano() + raw.Stime.Nano())
	//nolint:unconvert // The fields have 32 bits on some platforms.
	return usage{cpuTime, 512 * int64(raw.Inblock), 1024 * int64(raw.Maxrss)}
}

func visitFiles(directory string, visit func(path string) error) error {
	entries, err := os.ReadDir(directory)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = visit(filepath.Join(directory, entries[i].Name()))
	}
	return err
}

func linkFiles(source, target string) error {
	return visitFiles(source, func(path string) error { return os.Link(path, filepath.Join(target, filepath.Base(path))) })
}

func sumFileSizes(directory string) (totalBytes int64, err error) {
	err = visitFiles(directory, func(path string) error {
		info, err := os.Stat(path)
		if err == nil {
			totalBytes += info.Size()
		}
		return err
	})
	return totalBytes, err
}

func roundFigure(value float64) float64 { return math.Round(value*1000) / 1000 }
