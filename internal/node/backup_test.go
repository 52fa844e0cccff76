package node

import (
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/hookfs"
)

// No peer returns the graph to a sole member, as to a barred one.
func TestNodeThatLacksBlocksRefusesABackupThatNoPeerCouldComplete(t *testing.T) {
	organization, configs := createOrganization(t)
	var syncGate sync.RWMutex
	graphDirectory := filepath.Join(configs[0].DataDirectory, datadir.Graph)
	startNode(t, configs[0], hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, path string) error {
		if operation == hookfs.Sync && strings.HasPrefix(path, graphDirectory) {
			syncGate.RLock()
			defer syncGate.RUnlock()
		}
		return nil
	}))
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	for _, described := range organization.Nodes {
		waitForAnswer(t, described.MonitoringURL+"/readyz", "200 ok")
	}
	api := openClient(t, organization.Profile)
	downloadBackup := func() error {
		stream, err := api.OpenBackup(t.Context(), 0, true)
		if err != nil {
			return err
		}
		defer stream.Close()
		_, err = io.Copy(io.Discard, stream)
		return err
	}

	syncGate.Lock()
	resumeSyncs := sync.OnceFunc(syncGate.Unlock)
	defer resumeSyncs()
	receipt, err := api.Append(t.Context(), &lacev1.AppendRequest{Payload: []byte("record")})
	requireNoError(t, err)
	request := &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(testTimeout)}
	_, err = api.GetBlock(t.Context(), request)
	requireNoError(t, err)
	if err := downloadBackup(); err == nil || !strings.Contains(err.Error(), "needs the whole graph") {
		t.Errorf("the backup has ended with %v, expected a refusal", err)
	}
	resumeSyncs()
	waitForAnswer(t, organization.Nodes[0].MonitoringURL+"/readyz", "200 ok")
	requireNoError(t, downloadBackup())
}
