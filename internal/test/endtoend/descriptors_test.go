package endtoend

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/cli/devnet"
)

func TestIdleConnectionsLeaveDescriptorsToStorage(t *testing.T) {
	if _, err := os.Stat("/proc/self/fd"); err != nil {
		t.Skip("the test counts descriptors in /proc")
	}
	const descriptorLimit = 512
	own := createOrganizations(t, 1)[0]
	wrapper := filepath.Join(t.TempDir(), "lace")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptorLimit, executable)
	requireNoError(t, os.WriteFile(wrapper, []byte(script), 0o700))
	var err error
	own.processes[0], err = devnet.StartProcess(wrapper, own.Nodes[0])
	requireNoError(t, err)
	own.startNodes(1, 2)
	own.waitUntilReady()

	for _, url := range []string{own.Nodes[0].APIURL, own.Nodes[0].MonitoringURL} {
		_, address, _ := strings.Cut(url, "://")
		for range descriptorLimit {
			connection, err := net.DialTimeout("tcp", address, time.Second)
			if err != nil {
				break // The listen queue is full.
			}
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
	for range 10 {
		time.Sleep(50 * time.Millisecond)
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", own.processes[0].GetID()))
		requireNoError(t, err)
		if len(descriptors) > descriptorLimit/2 {
			t.Fatalf("the node has %d of %d descriptors open", len(descriptors), descriptorLimit)
		}
	}
}
