package node

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/node/datadir"
)

// Readiness shows that the siblings count the process, which may then replace stale files in its archive.
func TestNodeStartsAfterAnotherProgramHasTakenTheReserve(t *testing.T) {
	const volumeBytes = 32 << 20
	organization, configs := createOrganization(t)
	directory := configs[0].DataDirectory
	volume := t.TempDir()
	if err := syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=32m,mode=700"); err != nil {
		t.Skipf("mounting a tmpfs needs root: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(volume, syscall.MNT_DETACH)) })
	requireNoError(t, os.CopyFS(volume, os.DirFS(directory)))
	configs[0].DataDirectory = volume
	stop := startNode(t, configs[0], nil)
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	stop()
	requireNoError(t, os.Remove(filepath.Join(volume, datadir.ReserveName)))
	err := os.WriteFile(filepath.Join(volume, "filler"), make([]byte, volumeBytes), 0o600)
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the volume returned %v, expected ENOSPC", err)
	}
	startNode(t, configs[0], nil)
	waitForAnswer(t, organization.Nodes[0].MonitoringURL+"/readyz", "200 ok")
}
