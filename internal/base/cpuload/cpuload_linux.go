package cpuload

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// newReader returns a function that reads the usage of the process's CPUs and, if its control group of version 2 has
// a quota, of that. root is the directory that holds proc and sys.
func newReader(root string) func() []usage {
	groups, _ := os.ReadFile(filepath.Join(root, "proc/self/cgroup")) // Without it, the root group has no quota.
	_, group, _ := strings.Cut("\n"+string(groups), "\n0::")
	groupDirectory, startedAt := filepath.Join(root, "sys/fs/cgroup", strings.TrimSpace(group)), time.Now()
	return func() []usage {
		cpus, err := readCPUs(filepath.Join(root, "proc"))
		if err != nil {
			return nil
		}
		var quota, period, usedMicroseconds float64
		if scanFile(filepath.Join(groupDirectory, "cpu.max"), "%f %f", &quota, &period) != nil ||
			scanFile(filepath.Join(groupDirectory, "cpu.stat"), "usage_usec %f", &usedMicroseconds) != nil {
			return []usage{cpus}
		}
		return []usage{cpus, {usedMicroseconds / 1e6, time.Since(startedAt).Seconds() * quota / period, quota / period}}
	}
}

func readCPUs(procDirectory string) (total usage, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return total, err
	}
	files, err := procfs.NewFS(procDirectory)
	if err != nil {
		return total, err
	}
	stat, err := files.Stat()
	for index, cpu := range stat.CPU {
		if allowed.IsSet(int(index)) {
			busy := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
			total.busy, total.available = total.busy+busy, total.available+busy+cpu.Idle+cpu.Iowait
			total.coreCount++
		}
	}
	return total, err
}

func scanFile(path, format string, values ...any) error {
	data, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscanf(string(data), format, values...)
	}
	return err
}
