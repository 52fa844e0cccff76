package endtoend

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestNodeWithoutTheCurrentSigningKeyIsNotReady(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	startAll(o)
	o.waitForBlock(t, o.appendRecord().String())
	keyDirectory := testnetwork.Must(config.Load(o.Nodes[0].Config)).Signing.KeyDirectory
	savedDirectory, memberDirectory := keyDirectory+".saved", filepath.Dir(o.Profile)
	requireNoError(t, os.Rename(keyDirectory, savedDirectory))
	otherKey := filepath.Join(keyDirectory, "2.key")
	runLace(t, "key", "generate", otherKey)
	runLace(t, "signing-key", "certify", otherKey, "--genesis", filepath.Join(memberDirectory, "..", devnet.GenesisName),
		"--root-key", filepath.Join(memberDirectory, "root.key"), "-o", filepath.Join(keyDirectory, "2.credential"))
	requireLaceFails(t, "lacks key", "--profile", o.Profile, "reload")
	o.waitUntilReady()

	o.killNodes(0)
	o.startNodes(0)
	o.waitForMonitoring(0, "/readyz", http.StatusServiceUnavailable, "failed signing: signing.key_directory lacks key")
	requireLaceFails(t, "not ready after", "--profile", o.Profile, "status", "--wait", "1ms")
	requireNoError(t, os.RemoveAll(keyDirectory))
	requireNoError(t, os.Rename(savedDirectory, keyDirectory))
	runLace(t, "--profile", o.Profile, "reload")
	o.waitUntilReady()
}
