package testbed

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/subprocess"
	"github.com/salvora/blocklace/internal/test/bench/process"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

func TestThrottleTakesCPUTimeAwayAndLeavesTheProcessRunning(t *testing.T) {
	spinner, err := process.Start(process.Options{Options: subprocess.Options{
		Arguments: []string{"sh", "-c", "while :; do :; done"}, LogPath: filepath.Join(t.TempDir(), "log"),
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer spinner.Kill()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	began, n := time.Now(), &Node{process: spinner}
	n.throttle(ctx, &workload.Fault{Share: 0.2, GapMS: [2]float64{5, 40}}, rand.New(rand.NewPCG(1, 1)))

	// The bound leaves room for late timers, and a busy machine only lowers the share further.
	used := spinner.GetCPUTime()
	if elapsed := time.Since(began); used > elapsed*3/4 {
		t.Errorf("the process used %v of %v, expected about a fifth", used, elapsed)
	}
	if spinner.WaitUntilStopped(10*time.Millisecond) == nil {
		t.Error("the process is stopped after the fault")
	}
}
