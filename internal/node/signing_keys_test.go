//go:build pkcs11

package node

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/miekg/pkcs11"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtoken"
)

func TestNodeWithAFailingTokenIsNotReadyUntilItsPINIsCorrected(t *testing.T) {
	organization, configs := createOrganization(t)
	keyPath := testnetwork.Must(filepath.Glob(filepath.Join(configs[0].Signing.KeyDirectory, "*.key")))[0]
	uri, pinPath := testtoken.Create(t, testnetwork.Must(pki.ReadPrivateKey(keyPath)))
	requireNoError(t, os.WriteFile(keyPath, []byte(uri), 0o600))
	for _, settings := range configs {
		startNode(t, settings, nil)
	}
	api := openClient(t, organization.Profile)
	// waitForState waits until /readyz and GetStatus agree on a problem, or on none.
	waitForState := func(expectedProblem string) {
		t.Helper()
		var status *lacev1.GetStatusResponse
		for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			status, _ = api.Node(0).GetStatus(t.Context(), &lacev1.GetStatusRequest{})
			response, err := http.Get(organization.Nodes[0].MonitoringURL + "/readyz")
			if err != nil {
				continue
			}
			_ = response.Body.Close()
			isReady := expectedProblem == ""
			if status.GetReady() == isReady && (response.StatusCode == http.StatusOK) == isReady &&
				strings.Contains(strings.Join(status.GetProblems(), ""), expectedProblem) {
				return
			}
		}
		t.Fatalf("status is %v, expected the problem %q", status, expectedProblem)
	}
	waitForState("")

	requireNoError(t, os.WriteFile(pinPath, []byte("0000"), 0o600))
	module := pkcs11.New(testtoken.ModulePath)
	for _, slot := range testnetwork.Must(module.GetSlotList(true)) {
		requireNoError(t, module.CloseAllSessions(slot))
	}
	waitForState("rejected the PIN")
	_, err := api.Append(t.Context(), &lacev1.AppendRequest{Payload: []byte("signed by a sibling")})
	requireNoError(t, err)

	requireNoError(t, os.WriteFile(pinPath, []byte(testtoken.PIN), 0o600))
	waitForState("")
}
