package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/seconddirectory"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// moveFirstOwnRange replaces the graph of a stopped node with one segment in its second directory, which holds its
// first own range.
func moveFirstOwnRange(t *testing.T, dataDirectory string, setup *Setup) {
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
	seconddirectory.MoveSealedLogs(vfs.Default, options.Directory, setup.GetSecondDirectory().Path)
}

func TestNodeReadsItsSecondDirectoryAndReportsItsAbsence(t *testing.T) {
	organization, configs := createOrganization(t)
	settings, archive := configs[0], t.TempDir()
	stop := startNode(t, settings, nil)
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	receipt := testnetwork.Must(openClient(t, organization.Profile).Append(t.Context(), &lacev1.AppendRequest{}))
	request := &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(testTimeout)}
	testnetwork.Must(openFirstNodeClient(t, organization.Profile).GetBlock(t.Context(), request))
	stop()

	settings.Graph.ArchiveDirectory = archive
	setup := testnetwork.Must(LoadSetup(settings))
	if err := setup.Check(setup.Roster); err == nil || !strings.Contains(err.Error(), "set archive.url") {
		t.Errorf("the check of a second directory without an archive returns %v, expected the remedy", err)
	}
	moveFirstOwnRange(t, settings.DataDirectory, setup)
	startNode(t, settings, nil)
	waitForAnswer(t, organization.Nodes[0].MonitoringURL+"/readyz", "200 ok")
	testnetwork.Must(openFirstNodeClient(t, organization.Profile).GetBlock(t.Context(), request))

	api, metricsURL := openClient(t, organization.Profile), organization.Nodes[0].MonitoringURL+"/metrics"
	expectReport := func(metric string, isNamed bool) {
		waitForAnswer(t, metricsURL, metric)
		status, err := api.Node(0).GetStatus(t.Context(), &lacev1.GetStatusRequest{})
		requireNoError(t, err)
		if problems := strings.Join(status.GetProblems(), "\n"); strings.Contains(problems, archive) != isNamed {
			t.Errorf("with %s, the problems are %q", metric, problems)
		}
	}
	requireNoError(t, os.Rename(archive, archive+"-unmounted"))
	expectReport("lace_archive_failed 1", true)
	requireNoError(t, os.Rename(archive+"-unmounted", archive))
	expectReport("lace_archive_failed 0", false)
}
