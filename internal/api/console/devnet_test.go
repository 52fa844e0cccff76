package console_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testdevnet"
)

var (
	organizationCount = flag.Int("organizations", 2, "size of the devnet, from 2 to 10")
	loadDuration      = flag.Duration("load", 0, "how long the console watches the devnet before the checks")
)

var organizations = []devnet.OrganizationPlan{
	{Name: "alder-bank", Role: "bank"}, {Name: "birch-bank", Role: "bank"}, {Name: "cedar-insurance", Role: "insurer"},
	{Name: "elm-clearing", Role: "bank"}, {Name: "hazel-mutual", Role: "insurer"}, {Name: "juniper-bank", Role: "bank"},
	{Name: "larch-trust", Role: "bank"}, {Name: "maple-re", Role: "insurer"}, {Name: "oak-savings", Role: "bank"},
	{Name: "regulator", Role: "regulator"},
}

func TestMain(m *testing.M) { testdevnet.RunMain(m) }

// startLoad appends at uneven rates until the test ends. Every 2 s on average, each organization references the
// latest block of a random one.
func startLoad(t *testing.T, network *devnet.Devnet) {
	latestIDs := make([]atomic.Pointer[string], len(network.Organizations))
	var appenders sync.WaitGroup
	t.Cleanup(appenders.Wait)
	for index, organization := range network.Organizations {
		api, err := client.Open(organization.Profile)
		if err != nil {
			t.Fatal(err)
		}
		rate := 300 / float64(1+index*index)
		appenders.Go(func() {
			defer api.Close()
			for t.Context().Err() == nil {
				time.Sleep(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
				request := &lacev1.AppendRequest{Payload: []byte("decision")}
				if id := latestIDs[rand.IntN(len(latestIDs))].Load(); id != nil && rand.Float64() < 0.5/rate &&
					isExposed(t.Context(), api, *id) {
					request.References = []string{*id}
				}
				if receipt, err := api.Append(t.Context(), request); err == nil {
					latestIDs[index].Store(new(receipt.GetId()))
				}
			}
		})
	}
}

func isExposed(ctx context.Context, api *client.Client, id string) bool {
	_, err := api.GetBlock(ctx, &lacev1.GetBlockRequest{Id: id, Wait: durationpb.New(time.Second)})
	return err == nil
}

func TestConsoleShowsADevnet(t *testing.T) {
	network := testdevnet.Start(t, organizations[:*organizationCount])
	startLoad(t, network)
	own := network.Organizations[0]
	token, err := os.ReadFile(own.TokenFile)
	if err != nil {
		t.Fatal(err)
	}
	page := openPage(t, own.Nodes[0].ConsoleURL)
	page.submitInput("#token", "lace_WRONG")
	page.waitForText("#sign-in-error", "token")
	page.submitInput("#token", strings.TrimSpace(string(token)))
	time.Sleep(*loadDuration)

	page.waitForText("#identity", "alder-banknode 0Ready")
	page.waitForText("#summary", fmt.Sprintf("%d creating blocks now", *organizationCount))
	page.waitForText("#cluster", "leader")
	page.waitForText("#peers", "birch-bank")
	page.waitForText("#evidence", "no proof")
	page.waitForText("#graph .lane:has(.mark)", "birch-bank")
	page.waitForText("#graph .edge.tip", "")

	page.submitInput("#lookup-id", "birch-bank:0x")
	page.waitForText("#block .error", "0x")
	page.submitInput("#lookup-id", "birch-bank:1")
	page.waitForText("#block", "a signing key takes effect here")
	page.clickElement("#graph .lane:nth-child(2) .mark:nth-last-child(4)")
	page.waitForText("#block", "Previous")
	page.waitForText("#block", fmt.Sprintf(" of %d members", *organizationCount-1))
	page.waitForText("#console:not(.stale)", "")
}
