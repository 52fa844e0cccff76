package faults

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"
)

func TestProgramFollowsItsClockOffset(t *testing.T) {
	if testing.Short() {
		t.Skip("rebuilds the standard library")
	}
	directory := t.TempDir()
	source, program := filepath.Join(directory, "main.go"), filepath.Join(directory, "program")
	text := "package main\nimport \"time\"\nfunc main() { print(time.Now().Unix()) }\n"
	if err := os.WriteFile(source, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := BuildWithClock(t.Context(), source, program); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]bool{program: true, "go": false} {
		if hasClock, err := HasClock(name); err != nil || hasClock != expected {
			t.Errorf("HasClock(%s) = %t, %v; expected %t", name, hasClock, err, expected)
		}
	}
	p := &process{Log: program, clockOffset: -24 * time.Hour}
	if err := p.writeClockOffset(); err != nil {
		t.Fatal(err)
	}
	command := exec.Command(program)
	command.Env = []string{clockVariable + "=" + p.getClockPath()}
	earliest := time.Now().Add(p.clockOffset).Unix()
	output, err := command.CombinedOutput()
	latest := time.Now().Add(p.clockOffset).Unix()
	if seconds, _ := strconv.ParseInt(string(output), 10, 64); err != nil || seconds < earliest || seconds > latest {
		t.Errorf("the program printed %q with error %v, expected %d to %d", output, err, earliest, latest)
	}
}
