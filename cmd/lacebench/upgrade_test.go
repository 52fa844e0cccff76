package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestUpgradeFaultReplacesThePreviousProgram(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	previous, startsPath := filepath.Join(directory, "previous"), filepath.Join(directory, "starts")
	script := fmt.Sprintf("#!/bin/sh\necho \"$*\" >>%s\nexec %s/lace \"$@\"\n", startsPath, binaryDirectory)
	if err := os.WriteFile(previous, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	path := writeWorkload(t, 2, "", `"limits": [`+completionLimits+`],
	 "faults": [{"at_s": 1, "duration_s": 0.2, "action": "upgrade", "organizations": "0", "nodes": [1]}]`)
	runForReport(
		t,
		0,
		"run",
		path,
		"--previous-lace",
		previous,
		"--previous-organizations",
		"1",
		"--previous-nodes",
		"0,2",
	)
	if starts, err := os.ReadFile(startsPath); err != nil || strings.Count(string(starts), "\n") != 3 {
		t.Errorf("the previous program has run as %q with error %v, expected once for each of 3 nodes", starts, err)
	}
}
