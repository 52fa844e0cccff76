package cpuload

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

func TestLoadIsThatOfTheScarcerResource(t *testing.T) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	cpuLoad := 0.3 / map[int]float64{1: 0.55, 2: 0.682, 3: 0.74, 4: 0.75}[min(allowed.Count(), 4)]
	for quota, expected := range map[string]float64{"max 100000": cpuLoad, "400000 100000": cpuLoad, "50000 100000": 0.8 / 0.55} {
		synctest.Test(t, func(t *testing.T) {
			root := t.TempDir()
			// In each second, an allowed CPU works for 0.2 s and is withheld for 0.1 s, and the group uses 0.4 s.
			writeFiles := func(seconds int) {
				stat := ""
				for index := range 1024 {
					if allowed.IsSet(index) {
						stat += fmt.Sprintf("cpu%d %d 0 0 %d 0 0 0 %d 0 0\n", index, 20*seconds, 70*seconds, 10*seconds)
					} else {
						stat += fmt.Sprintf("cpu%d %d 0 0 0 0 0 0 0 0 0\n", index, 100*seconds)
					}
				}
				for path, text := range map[string]string{
					"proc/stat": stat, "proc/self/cgroup": "1:cpu:/other\n0::/lace\n", "sys/fs/cgroup/lace/cpu.max": quota,
					"sys/fs/cgroup/lace/cpu.stat": fmt.Sprintf("usage_usec %d\nuser_usec 0\n", 400_000*seconds),
				} {
					path = filepath.Join(root, path)
					_ = os.MkdirAll(filepath.Dir(path), 0o700)
					if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
						t.Fatal(err)
					}
				}
			}
			writeFiles(5)
			read := newReader(root)
			previous := read()
			time.Sleep(time.Second)
			writeFiles(6)
			if load := computeLoad(previous, read()); math.Abs(load-expected) > 0.001 {
				t.Errorf("with the quota %q, the load is %v, expected %v", quota, load, expected)
			}
		})
	}
}

func TestMachineWithoutCountersIsBusy(t *testing.T) {
	read := newReader(t.TempDir())
	if load := computeLoad(read(), read()); load != 1 {
		t.Errorf("the load is %v, expected 1", load)
	}
}
