package endtoend

import (
	"crypto/rand"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/node/rosterfile"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// No link is open when the amendment is submitted, and no other node knows the root key of the certificates.
func TestRootKeyReplacementSpreadsWithoutAnOpenLink(t *testing.T) {
	t.Parallel()
	organizations := createOrganizations(t, 2)
	own, other := organizations[0], organizations[1]
	members := testnetwork.Must(rosterfile.Load(own.loadConfig(0).Genesis, nil))
	member := testnetwork.Must(members.FindMember(own.ID))
	newRoot := testnetwork.Must(pki.GenerateKey(rand.Reader))
	state := roster.RootState{
		Member: member.ID, RootKey: roster.Key(testnetwork.PublicKey(newRoot)), Endpoints: member.Endpoints,
	}
	amendment := testnetwork.Must(members.Propose(roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}}))
	for _, governor := range organizations {
		requireNoError(t, amendment.Sign(testnetwork.Must(pki.ReadPrivateKey(governor.getRootKeyPath()))))
	}
	requireNoError(t, os.Remove(own.getRootKeyPath()))
	requireNoError(t, pki.WritePrivateKey(own.getRootKeyPath(), newRoot))
	own.reissueMeshCertificates(time.Now().Add(time.Hour))

	own.startNodes(0, 1, 2)
	waitUntil(t, func() error {
		_, err := own.api.Node(
			0,
		).SubmitUpdate(
			newContext(t),
			&lacev1.SubmitUpdateRequest{Update: amendment.AppendEncoding(nil)},
		)
		return err
	})
	for nodeIndex := range own.Nodes {
		own.waitForStatusLine(fmt.Sprintf(`^%d .* 2 of 3 `, nodeIndex)) // its siblings, while the peer is down
	}
	other.startNodes(0, 1, 2)
	own.waitUntilReady()
	other.waitUntilReady()
	other.waitForStatusLine(`^0 .* 3 of 3 `)
}
