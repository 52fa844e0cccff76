// Package testtool adapts tests to the machine: it locates external programs, and selects the number of cases.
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

// SelectCaseCount returns how many seeds or shards a test runs: fullCount, or a tenth of it with -short. The race
// detector, which is ten times slower, runs with -short.
func SelectCaseCount[Count int | uint64](fullCount Count) Count {
	if testing.Short() {
		return (fullCount + 9) / 10
	}
	return fullCount
}

// SkipIfShort skips a large test with -short. It is for tests that run on one goroutine, and so cannot have a data race.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("the test is large, and -short is set")
	}
}
