package console_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/salvora/blocklace/internal/cli"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/testdevnet"
)

// runLace returns the output of a command of organization, whose standard input is a short text.
func runLace(t *testing.T, organization devnet.OrganizationManifest, arguments ...string) string {
	t.Helper()
	var output strings.Builder
	arguments = append(arguments, "--profile", organization.Profile)
	if cli.Run(t.Context(), arguments, strings.NewReader("text"), &output, t.Output()) != 0 {
		t.Fatalf("lace %v failed", arguments)
	}
	return strings.TrimSpace(output.String())
}

func openConsole(t *testing.T, organization devnet.OrganizationManifest) *page {
	t.Helper()
	token, err := os.ReadFile(organization.TokenFile)
	if err != nil {
		t.Fatal(err)
	}
	return openPage(t, organization.Nodes[0].ConsoleURL+"#token="+strings.TrimSpace(string(token)))
}

func TestOpenBlockFollowsItsWitnessesAndHasAnAddress(t *testing.T) {
	network := testdevnet.Start(t, organizations[:2])
	own, other := network.Organizations[0], network.Organizations[1]
	id := runLace(t, own, "append", "-")
	runLace(t, own, "get", id, "--wait", "1m")
	runLace(t, other, "get", id, "--wait", "1m")
	page := openConsole(t, own)
	page.submitInput("#lookup-id", "alder-bank #1")
	page.waitForText("#block", "Referenced byno block")

	runLace(t, other, "append", "-", "--reference", id)
	page.waitForText("#block", "Referenced bybirch-bank #")
	page.waitForText("#block", "1 of 1 membersbirch-bank")
	if address := evaluateScript[string](page, "location.hash"); address != "#block="+id {
		t.Errorf("the address is %q, expected the block's ID", address)
	}
	page.runActions(chromedp.Reload())
	page.waitForText("#block h3", "alder-bank #1verified")
}

func TestOutagesOfMembersPeersAndTheOwnNodeAreShown(t *testing.T) {
	network := testdevnet.Start(t, organizations[:3])
	startLoad(t, network)
	killOrganization := func(index int) {
		for _, process := range network.Processes[index] {
			process.Kill()
		}
	}
	page := openConsole(t, network.Organizations[0])
	page.waitForText("#identity .good", "Ready")
	page.waitForText("#summary", "0 members unreachable")

	killOrganization(1)
	page.waitForText("#peers tr", "birch-bank0seen down since")
	page.waitForText("#members tr", "birch-bankseen down since")
	page.waitForText("#notices", "Unreachable: birch-bank since")
	page.waitForText("#identity .warning", "Ready, degraded")

	killOrganization(2)
	page.waitForText("#identity", "Isolated")
	page.waitForText("#notices", "cannot know how far behind")
	page.waitForText("#members tr:nth-child(3)", "unknown")
	if *screenshotDirectory != "" {
		page.saveScreenshot(*screenshotDirectory + "/isolated.png")
	}

	killOrganization(0)
	page.waitForText("#identity", "No answer")
	page.waitForText(".stale #notices", "cannot reach 127.0.0.1")
}

func TestDecisionsAppearOnlyWithTheRight(t *testing.T) {
	network := testdevnet.Start(t, organizations[:2])
	own, other := network.Organizations[0], network.Organizations[1]
	disclosure := filepath.Join(t.TempDir(), "disclosure.json")
	id := runLace(t, own, "propose", "-", "--disclosure", disclosure)
	runLace(t, other, "approve", disclosure)
	runLace(t, own, "verdicts", id, "--wait-for", "birch-bank", "--wait", "1m")
	runLace(t, own, "commit", id)
	page := openConsole(t, own)
	page.waitForText("#decisions tr", "committed")
	page.waitForText("#decisions tr", "open the proposal for all answers")
	page.clickElement("#decisions [data-block]")
	page.waitForText("#block", id)
	page.waitForText("#block", "birch-bank: approve")
	if *screenshotDirectory != "" {
		page.saveScreenshot(*screenshotDirectory + "/decisions.png")
	}

	tokenPath := filepath.Join(filepath.Dir(own.Nodes[0].Config), "tokens.toml")
	token := runLace(t, own, "token", "create", "viewer", "--rights", "read_headers", "--file", tokenPath)
	runLace(t, own, "reload")
	page.clickElement("#sign-out")
	page.submitInput("#token", token)
	page.waitForText("#graph .lane:has(.mark)", "birch-bank")
	page.waitForText("#console:has(#decisions-panel[hidden] .empty)", "")
	page.submitInput("#lookup-id", id)
	page.waitForText("#block", `answers are hidden: token "viewer" lacks the right "read_content"`)
}
