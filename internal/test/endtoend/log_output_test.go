package endtoend

import (
	"bufio"
	"os/exec"
	"syscall"
	"testing"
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
