package console_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testprovider"
)

func TestSingleSignOnOutlastsItsFirstToken(t *testing.T) {
	provider := testprovider.Start(t)
	manifest := testnetwork.Must(devnet.Create(t.TempDir(), devnet.Options{Organizations: organizations[:2]}))
	node := manifest.Organizations[0].Nodes[0]
	settings := testnetwork.Must(config.Load(node.Config))
	settings.API.OIDC = config.OIDC{
		Issuer: provider.URL, Audience: testprovider.Audience, Authorities: provider.AuthorityPath,
		ConsoleClientID: testprovider.Audience, ConsoleScope: "openid operators",
	}
	operators := auth.Token{Name: "operators", Claims: []string{"groups=operators"}, Rights: auth.AllRights()}
	for _, err := range []error{
		settings.Write(node.Config),
		auth.SaveFile(settings.API.Tokens, append(testnetwork.Must(auth.LoadFile(settings.API.Tokens)), operators)),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(testnetwork.Must(devnet.Start(t.Context(), testnetwork.Must(os.Executable()), manifest)).Stop)
	address, _, _ := strings.Cut(node.ConsoleURL, "#")
	provider.SetRedirectURI(address)
	provider.Lifetime.Store(int64(6 * time.Second))

	page := openPage(t, address+"#block=alder-bank:1")
	page.clickElement("#use-certificate")
	page.waitForText("#sign-in-error", "Authorization")
	page.clickElement("#sign-on")
	page.waitForText("#identity", "alder-bank")
	provider.Lifetime.Store(int64(time.Hour))
	// The mark vanishes with the page, which gets the next token without a click.
	evaluateScript[string](page, `document.body.className = "first"`)
	page.waitForText("body:not(.first) #identity", "alder-bank")
	if location := evaluateScript[string](page, "location.href"); !strings.HasPrefix(location, address+"#block=") {
		t.Errorf("address is %q, expected the block and no code", location)
	}
	page.clickElement("#sign-out")
	page.waitForText("#sign-on", "")
}
