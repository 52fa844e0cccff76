package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/salvora/blocklace/internal/node/datadir"
)

func TestRunningNodeKeepsItsDataDirectoryLockedAfterADeletion(t *testing.T) {
	organization, configs := createOrganization(t)
	for _, settings := range configs {
		startNode(t, settings, nil)
	}
	path, monitoringURL := configs[0].DataDirectory, organization.Nodes[0].MonitoringURL
	checkLocked := func() {
		t.Helper()
		if directory, err := datadir.Lock(path); !errors.Is(err, datadir.ErrLocked) {
			t.Fatalf("a second Lock returned %v and the error %v, expected %v", directory, err, datadir.ErrLocked)
		}
	}
	waitForAnswer(t, monitoringURL+"/readyz", "200 ok")
	requireNoError(t, os.Remove(filepath.Join(path, "LOCK")))
	checkLocked()

	// Another process, such as a restore, takes the path first.
	replacement, err := datadir.Lock(path + ".new")
	requireNoError(t, err)
	requireNoError(t, unix.Renameat2(unix.AT_FDCWD, replacement.Path, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE))
	waitForAnswer(t, monitoringURL+"/readyz", datadir.ErrLocked.Error())
	replacement.Unlock()
	waitForAnswer(t, monitoringURL+"/readyz", "200 ok")
	checkLocked()
}
