// Package testdevnet runs a devnet for a test. The node processes are copies of the test binary.
package testdevnet

import (
	"os"
	"testing"

	"github.com/salvora/blocklace/internal/cli"
	"github.com/salvora/blocklace/internal/cli/devnet"
)

// RunMain runs the tests, or a node if Start started this process. Call it from TestMain.
func RunMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		os.Exit(cli.Main())
	}
	os.Exit(m.Run())
}

// Start returns a devnet whose nodes are all ready. It stops when the test ends.
func Start(t *testing.T, organizations []devnet.OrganizationPlan) *devnet.Devnet {
	t.Helper()
	return startWithOptions(t, devnet.Options{Organizations: organizations})
}

func startWithOptions(t *testing.T, options devnet.Options) *devnet.Devnet {
	t.Helper()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	manifest, err := devnet.Create(t.TempDir(), options)
	if err != nil {
		t.Fatal(err)
	}
	network, err := devnet.Start(t.Context(), executable, manifest)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Stop)
	return network
}
