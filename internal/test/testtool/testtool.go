// Package testtool locates the external programs that some tests need.
package testtool

import (
	"os"
	"os/exec"
	"testing"
)

// FindProgram returns the path of the first of names that is on PATH. If there is none, it skips the
// test, or fails it when the environment variable CI is "true".
func FindProgram(t testing.TB, names ...string) string {
	t.Helper()
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") == "true" {
		t.Fatalf("none of the programs %q is on PATH, and CI=true forbids skipping", names)
	}
	t.Skipf("none of the programs %q is on PATH", names)
	return ""
}
