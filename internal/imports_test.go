// Package internal_test checks the links of the manual, and the import rules between the layers of the tree. Each rule
// is a pair of path prefixes, so it covers a new package without an edit.
package internal_test

import (
	"os/exec"
	"strings"
	"testing"
)

const modulePrefix = "github.com/salvora/blocklace/"

// listDependencies maps each package that matches pattern to its direct and indirect imports.
func listDependencies(t *testing.T, pattern string) map[string][]string {
	t.Helper()
	const format = `{{.ImportPath}} {{join .Deps " "}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", format, modulePrefix+pattern).Output()
	if err != nil || len(output) == 0 {
		t.Fatalf("go list %s: error %v, output %q", pattern, err, output)
	}
	dependencies := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		fields := strings.Fields(line)
		dependencies[fields[0]] = fields[1:]
	}
	return dependencies
}

func isBelow(packagePath, directory string) bool {
	return strings.HasPrefix(packagePath+"/", modulePrefix+directory+"/")
}

func TestLayersImportOnlyAllowedPrefixes(t *testing.T) {
	rules := []struct {
		layer   string
		allowed []string // below internal/, besides the layer itself and internal/base
	}{
		{layer: "internal/base"},
		// Code that talks to other organizations cannot leak content or keys if it cannot reach them.
		{layer: "internal/graph", allowed: []string{"internal/link/network"}},
		{layer: "internal/link"},
		{layer: "internal/own", allowed: []string{"internal/link/network", "internal/graph", "internal/pki"}},
	}
	for _, rule := range rules {
		allowed := append(rule.allowed, rule.layer, "internal/base")
		for importer, dependencies := range listDependencies(t, rule.layer+"/...") {
			for _, dependency := range dependencies {
				isAllowed := !isBelow(dependency, "internal")
				for _, directory := range allowed {
					isAllowed = isAllowed || isBelow(dependency, directory)
				}
				if !isAllowed {
					t.Errorf("%s depends on %s", importer, dependency)
				}
			}
		}
	}
}

func TestProductLinksNoTestPackage(t *testing.T) {
	for _, dependency := range listDependencies(t, "cmd/lace")[modulePrefix+"cmd/lace"] {
		if isBelow(dependency, "internal/test") || dependency == "testing" {
			t.Errorf("cmd/lace depends on %s", dependency)
		}
	}
}
