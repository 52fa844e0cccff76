package node

import (
	"os"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/hookfs"
)

func TestBlockedSyncOfTheGraphFailsReadinessAndNegativeAnswers(t *testing.T) {
	organization, configs := createOrganization(t)
	var blocker sync.RWMutex
	startNode(t, configs[0], hookfs.Wrap(vfs.Default, func(operation hookfs.Operation, path string) error {
		if operation == hookfs.Sync && strings.Contains(path, "/graph/") {
			blocker.RLock()
			defer blocker.RUnlock()
		}
		return nil
	}))
	startNode(t, configs[1], nil)
	startNode(t, configs[2], nil)
	readinessURL, api := organization.Nodes[0].MonitoringURL+"/readyz", openClient(t, organization.Profile)
	waitForAnswer(t, readinessURL, "200 ok")

	blocker.Lock()
	unblock := sync.OnceFunc(blocker.Unlock)
	defer unblock()
	receipt, err := api.Append(t.Context(), &lacev1.AppendRequest{})
	requireNoError(t, err)
	waitForAnswer(t, readinessURL, "failed current")
	request := &lacev1.GetBlockRequest{Id: receipt.GetId(), Wait: durationpb.New(testTimeout)}
	if _, err := api.Node(0).GetBlock(t.Context(), request); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("the blocked node answered %v, expected unavailable", err)
	}
	_, err = api.GetBlock(t.Context(), request)
	requireNoError(t, err)
	unblock()
	waitForAnswer(t, readinessURL, "200 ok")
}

func TestNodeRefusesAnAPIKeyThatOthersCanRead(t *testing.T) {
	_, configs := createOrganization(t)
	requireNoError(t, os.Chmod(configs[0].API.Key, 0o644))
	if _, err := LoadSetup(configs[0]); err == nil || !strings.Contains(err.Error(), "mode 0644") {
		t.Errorf("error is %v, expected it to name the key's mode", err)
	}
}
