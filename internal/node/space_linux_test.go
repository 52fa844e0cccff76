package node

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
)

// mountDataDirectory moves the data directory of settings to a volume of 32 MiB.
func mountDataDirectory(t *testing.T, settings *config.Config) {
	volume := t.TempDir()
	if err := syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=32m,mode=700"); err != nil {
		t.Skipf("mounting a tmpfs needs root: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(volume, syscall.MNT_DETACH)) })
	requireNoError(t, os.CopyFS(volume, os.DirFS(settings.DataDirectory)))
	settings.DataDirectory = volume
}

// fillVolume takes all free space of a volume from mountDataDirectory, and that of its reserve.
func fillVolume(t *testing.T, volume string) {
	requireNoError(t, os.Remove(filepath.Join(volume, datadir.ReserveName)))
	err := os.WriteFile(filepath.Join(volume, "filler"), make([]byte, 32<<20), 0o600)
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("filling the volume returned %v, expected ENOSPC", err)
	}
}

func TestNodeStartsAfterAnotherProgramHasTakenTheReserve(t *testing.T) {
	organization, configs := createOrganization(t)
	mountDataDirectory(t, configs[0])
	stop := startNode(t, configs[0], nil)
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	stop()
	fillVolume(t, configs[0].DataDirectory)
	startNode(t, configs[0], nil)
	// An election adds an entry to the log, for which a full node waits. It gets that entry only once it is open and linked.
	readinessURL := organization.Nodes[0].MonitoringURL + "/readyz"
	const expected = "200 ok|disk space for the later entries of the own chain's log"
	waitForMatchingAnswer(t, readinessURL, expected, regexp.MustCompile(expected).MatchString)
	requireNoError(t, os.Remove(filepath.Join(configs[0].DataDirectory, "filler")))
	waitForAnswer(t, readinessURL, "200 ok")
}
