package core

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const internalPrefix = "github.com/salvora/blocklace/internal/"

func requireNoDependency(t *testing.T, importers, forbidden []string) {
	t.Helper()
	listDependencies := func(names ...string) []string {
		arguments := []string{"list", "-deps"}
		for _, name := range names {
			arguments = append(arguments, internalPrefix+name)
		}
		output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("go list: %v\n%s", err, output)
		}
		return strings.Fields(string(output))
	}
	listDependencies(forbidden...) // fails if a forbidden package was renamed
	for _, importer := range importers {
		dependencies := listDependencies(importer)
		for _, name := range forbidden {
			if slices.Contains(dependencies, internalPrefix+name) {
				t.Errorf("%s depends on %s", importer, name)
			}
		}
	}
}

// Code that talks to other organizations cannot leak content or keys if it cannot reach them.
func TestSharedGraphPackagesDoNotImportOwnOrganizationPackages(t *testing.T) {
	requireNoDependency(t,
		[]string{"wire", "causal", "routing", "equivocation", "membership", "catchup", "pack", "blockstore", "replica", "transport"},
		[]string{"sequencer", "ownchain", "raftlog", "signer", "hsm", "apiserver", "backup"})
}

func TestProductDoesNotImportTestTools(t *testing.T) {
	requireNoDependency(t, []string{"cli"}, []string{"adversary", "testnetwork", "workload"})
}
