package node

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/testnetwork"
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

// sealFirstOwnRange replaces the graph of a stopped node with one sealed segment, which holds its first own range.
func sealFirstOwnRange(t *testing.T, dataDirectory string, setup *Setup) {
	options := blockstore.Options{
		FS: vfs.Default, Directory: filepath.Join(dataDirectory, datadir.Graph), NetworkID: setup.Roster.NetworkID(),
	}
	var stored blockstore.StoredRange
	requireNoError(t, blockstore.Inspect(options, func(view blockstore.View) (err error) {
		stored, err = view.ReadRangeAt(setup.Self.Member, 1)
		return err
	}))
	requireNoError(t, os.RemoveAll(options.Directory))
	store := testnetwork.Must(blockstore.Open(options))
	group := []*block.HashedRange{testnetwork.Must(block.HashRange(stored.Range))}
	requireNoError(t, errors.Join(store.AppendAndSeal(group, time.Now()), store.Flush(), store.Sync(), store.Close()))
}

// The archive has a segment from before a replacement of the disk. Only a process that a sibling counts may replace it.
func TestNodeThatStartsWithoutSpaceReplacesAStaleArchivedSegment(t *testing.T) {
	const segmentName = "00000001.log"
	organization, configs := createOrganization(t)
	settings := configs[0]
	mountDataDirectory(t, settings)
	stop := startNode(t, settings, nil)
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	api := openClient(t, organization.Profile)
	receipt := testnetwork.Must(api.Append(t.Context(), &lacev1.AppendRequest{}))
	request := &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(testTimeout)}
	testnetwork.Must(openFirstNodeClient(t, organization.Profile).GetBlock(t.Context(), request))
	stop()

	setup := testnetwork.Must(LoadSetup(settings))
	sealFirstOwnRange(t, settings.DataDirectory, setup)
	settings.Graph.ArchiveDirectory = t.TempDir()
	localPath := filepath.Join(settings.DataDirectory, datadir.Graph, segmentName)
	archivedPath := filepath.Join(LocateArchive(&settings.Graph, setup.Self), segmentName)
	segment := testnetwork.Must(os.ReadFile(localPath))
	requireNoError(
		t,
		errors.Join(os.Mkdir(filepath.Dir(archivedPath), 0o700), os.WriteFile(archivedPath, []byte("stale"), 0o600)),
	)
	fillVolume(t, settings.DataDirectory)

	startNode(t, settings, nil)
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(localPath); errors.Is(err, fs.ErrNotExist) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("%s is still on the full disk", segmentName)
		}
	}
	if !bytes.Equal(testnetwork.Must(os.ReadFile(archivedPath)), segment) {
		t.Errorf("the archived %s differs from the local one that it has replaced", segmentName)
	}
	// A real segment frees 32 MiB.
	requireNoError(t, os.Remove(filepath.Join(settings.DataDirectory, "filler")))
	waitForAnswer(t, organization.Nodes[0].MonitoringURL+"/readyz", "200 ok")
}
