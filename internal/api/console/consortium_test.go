package console_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/graph/membership"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// storeProof puts an equivocation proof against offender into the data directory of a stopped node.
func storeProof(t *testing.T, dataDirectory string, genesis *roster.Roster, offender *testnetwork.Member) {
	chain := offender.NewChain()
	chain.Append()
	fork := chain.Fork(1)
	chain.Append()
	fork.Append()
	proof := &block.EquivocationProof{First: chain.Attest(2, 2), Second: fork.Attest(2, 2)}
	loop := eventloop.Start()
	defer loop.Stop()
	results := make(chan error, 2)
	registry := testnetwork.Must(membership.Open(membership.Options{
		Loop: loop, FS: vfs.Default, Directory: filepath.Join(dataDirectory, datadir.Membership), Genesis: genesis,
		Logger: slog.Default(), OnChange: func() { results <- nil }, OnFailure: func(err error) { results <- err },
	}))
	loop.Post(func() {
		if err := registry.AddProof(proof); err != nil {
			results <- err
		}
	})
	if err := <-results; err != nil {
		t.Fatal(err)
	}
}

// startConsortium runs two organizations of a network of memberCount. Only the second starts with a proof against
// member-7. It returns the console's address at the first.
func startConsortium(t *testing.T) (url string) {
	plans := []devnet.OrganizationPlan{organizations[0], organizations[1]}
	port := testnetwork.Must(devnet.ReservePortRange(len(plans) * devnet.PortsPerOrganization))
	takeAddress := func() string {
		port++
		return "127.0.0.1:" + strconv.Itoa(port-1)
	}
	for i := range plans {
		for index := range plans[i].Nodes {
			plans[i].Nodes[index] = devnet.Addresses{Mesh: takeAddress(), API: takeAddress()}
		}
	}
	running := testnetwork.Must(devnet.NewNetwork(devnet.Plan{Name: "consortium", Organizations: plans}))
	all := testnetwork.New(1, memberCount-len(plans), func(genesis *roster.Genesis) {
		genesis.Members = append(genesis.Members, running.Genesis.Members...)
	})
	running.Genesis = all.Genesis
	directory := t.TempDir()
	testnetwork.Must(0, running.WriteGenesis(directory))
	for i, organization := range running.Organizations {
		organization.Credential = testnetwork.Must(organization.CertifySigningKey(all.ID))
		for index := range organization.Nodes {
			files := testnetwork.Must(organization.WriteNode(directory, index, func(settings *config.Config) {
				settings.Mesh.Degree = 0
				settings.Mesh.Peers = []config.Peer{{Member: plans[1-i].Name}}
			}))
			if i == 1 {
				storeProof(t, files.DataDirectory, all.Roster, all.Members[convictedIndex])
			}
			node := devnet.NodeManifest{NodeFiles: files, Log: files.Config + ".log"}
			t.Cleanup(testnetwork.Must(devnet.StartProcess(testnetwork.Must(os.Executable()), node)).Kill)
		}
	}
	own := running.Organizations[0]
	profile := testnetwork.Must(own.WriteProfile(directory))
	runLace(t, devnet.OrganizationManifest{Profile: profile}, "status", "--wait", "1m")
	return "https://" + own.Nodes[0].API + "/console/#token=" + own.Token
}

func TestRealNodeShowsEvidenceAmong300Members(t *testing.T) {
	page := openPage(t, startConsortium(t))
	page.waitForText("#summary", "Members300")
	page.waitForText("#evidence", "member-7")
	page.waitForText("#summary", "Blocks behindunknown297 members unreachable")
	page.waitForText("#notices", "and 294 more")
	page.waitForText("#peers tr", "birch-bank0primary")
	page.waitForText("#members tr", "member-7convicted")
}
