package endtoend

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	o := createOrganizations(t, 1)[0]
	command := exec.CommandContext(newContext(t), executable, "node", "--config", o.Nodes[0].Config)
	output, err := command.StderrPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	requireNoError(t, err)
	requireNoError(t, output.Close())
	// The node logs that it stops.
	requireNoError(t, command.Process.Signal(syscall.SIGTERM))
	if err := command.Wait(); err != nil {
		t.Errorf("node ends with %v, expected a clean stop", err)
	}
}

func TestNodeOutlivesAReloadSignalDuringItsStart(t *testing.T) {
	t.Parallel()
	node := createOrganizations(t, 1)[0].Nodes[0]
	// The node waits in the read of its configuration from a named pipe.
	pipePath := node.Config + ".pipe"
	requireNoError(t, syscall.Mkfifo(pipePath, 0o600))
	command := exec.CommandContext(newContext(t), executable, "node", "--config", pipePath)
	output := testnetwork.Must(command.StderrPipe())
	requireNoError(t, command.Start())
	pipe := testnetwork.Must(os.OpenFile(pipePath, os.O_WRONLY, 0))
	requireNoError(t, command.Process.Signal(syscall.SIGHUP))
	_, err := pipe.Write(testnetwork.Must(os.ReadFile(node.Config)))
	requireNoError(t, errors.Join(err, pipe.Close()))
	line, _ := bufio.NewReader(output).ReadString('\n')
	requireNoError(t, command.Process.Signal(syscall.SIGTERM))
	if err := command.Wait(); err != nil {
		t.Errorf("node logs %q and ends with %v, expected a clean stop", line, err)
	}
}

func TestReloadSignalIsIgnoredBeforeTheLibrariesInitialize(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(newContext(t), executable, "version")
	command.Env = append(os.Environ(), "GODEBUG=inittrace=1")
	earlier, later, isFound := strings.Cut(string(testnetwork.Must(command.CombinedOutput())), "/earlysignal @")
	if !isFound || strings.Contains(earlier, "/protobuf/") || !strings.Contains(later, "/protobuf/") {
		t.Errorf("these packages initialize before earlysignal, expected none of protobuf:\n%s", earlier)
	}
}
