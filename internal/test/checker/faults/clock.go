package faults

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// clockVariable names a file with the seconds, as a native int64, that BuildWithClock's programs add to the wall clock.
const clockVariable = "LACECHECK_CLOCK_FILE"

// clockSource is an additional file of package time.
const clockSource = `package time

import (
	"syscall"
	"unsafe"
)

var clockOffset = func() *int64 {
	path, ok := syscall.Getenv("` + clockVariable + `")
	if !ok {
		return new(int64)
	}
	descriptor, _ := syscall.Open(path, syscall.O_RDONLY, 0) // After a failure, Mmap fails too.
	defer syscall.Close(descriptor)
	data, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic("map " + path + ": " + err.Error())
	}
	return (*int64)(unsafe.Pointer(&data[0]))
}()
`

var clockOffsets = []time.Duration{2 * time.Second, 30 * time.Second, 24 * time.Hour, 300 * 24 * time.Hour}

// BuildWithClock builds the Go program source, with a package time whose wall clock a fault can step.
// A Go program reads the clock without the C library, so a preloaded library cannot do that.
func BuildWithClock(ctx context.Context, source, outputPath string) error {
	root, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("go env GOROOT: %w", err)
	}
	timeDirectory := filepath.Join(strings.TrimSpace(string(root)), "src", "time")
	original, err := os.ReadFile(filepath.Join(timeDirectory, "time.go"))
	if err != nil {
		return err
	}
	const anchor = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	before, after, ok := strings.Cut(string(original), anchor)
	if !ok {
		return fmt.Errorf("time.go in %s lacks %q", timeDirectory, anchor)
	}
	directory, err := os.MkdirTemp("", "lacecheck-overlay-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	replacements := map[string]string{}
	files := map[string]string{"time.go": before + anchor + "\tsec += *clockOffset\n" + after, "offset.go": clockSource}
	for name, content := range files {
		replacements[filepath.Join(timeDirectory, name)] = filepath.Join(directory, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	overlay, encodeErr := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath := filepath.Join(directory, "overlay.json")
	if err := errors.Join(err, encodeErr, os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-o", outputPath, source)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w: %s", source, err, output)
	}
	return nil
}

// HasClock reports whether BuildWithClock has built the program name.
func HasClock(name string) (bool, error) {
	path, err := exec.LookPath(name)
	if err != nil {
		return false, err
	}
	program, err := os.ReadFile(path)
	return bytes.Contains(program, []byte(clockVariable)), err
}

func (p *process) getClockPath() string { return p.Log + ".clock" }

// writeClockOffset overwrites the file in place, because a running process has mapped it.
func (p *process) writeClockOffset() error {
	file, err := os.OpenFile(p.getClockPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(binary.Write(file, binary.NativeEndian, int64(p.clockOffset/time.Second)), file.Close())
}

func (s *scenario) setClock(node trace.Node, offset time.Duration) {
	p := s.devnet.getProcess(node)
	p.clockOffset = offset
	s.runStep(p.writeClockOffset)
	s.recordStep(node, "clock offset: "+offset.String())
}

// stepClocks sets the clocks of one to three nodes ahead or back, three times, and then corrects them.
// One node restarts with its wrong clock, and again with the right one.
func (s *scenario) stepClocks() {
	s.expectAppends(func() {
		for range 3 {
			for _, node := range s.nodes[:1+s.random.IntN(len(s.nodes))] {
				s.setClock(node, clockOffsets[s.random.IntN(len(clockOffsets))]*time.Duration(1-2*s.random.IntN(2)))
			}
			load.Sleep(s.ctx, 4*time.Second)
		}
	})
	s.restart(1, syscall.SIGKILL, nil)
	s.waitUntilReady(s.nodes)
	for _, node := range s.nodes {
		s.setClock(node, 0)
	}
	s.expectAppends(func() { load.Sleep(s.ctx, 4*time.Second) })
	s.restart(1, syscall.SIGKILL, nil)
}
