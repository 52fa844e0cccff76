package endtoend

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// generatePythonStubs returns the interpreter, and the environment in which it finds the stubs.
func generatePythonStubs(t *testing.T) (python string, environment []string) {
	// Debian installs grpcio for its own interpreter, which need not be the first in PATH.
	python = testtool.FindProgram(t, "/usr/bin/python3")
	protoc, plugin := testtool.FindProgram(t, "protoc"), testtool.FindProgram(t, "grpc_python_plugin")
	stubs := t.TempDir()
	protos, err := filepath.Glob("../../../api/lacev1/*.proto")
	requireNoError(t, err)
	arguments := []string{
		"--plugin=protoc-gen-grpc_python=" + plugin, "-Iapi", "--python_out=" + stubs, "--grpc_python_out=" + stubs,
	}
	for _, path := range protos {
		arguments = append(arguments, "api/lacev1/"+filepath.Base(path))
	}
	runProgram(t, nil, protoc, arguments...)
	return python, []string{"PYTHONPATH=" + stubs, "PYTHONDONTWRITEBYTECODE=1"}
}

// listArguments returns the address and the token file, as the Python examples take them.
func (g *gatewayProcess) listArguments() []string {
	return []string{strings.TrimPrefix(g.URL, "http://"), writeTemporaryFile(g.t, "token", g.token)}
}

func TestPythonExampleSettlesThroughGateways(t *testing.T) {
	python, environment := generatePythonStubs(t)
	organizations := createOrganizations(t, 2)
	startAll(organizations...)
	organizations[0].killNodes(0)
	reference := decision.NewTradeReference().String()
	arguments := slices.Concat([]string{"examples/python/settle.py"},
		startGateway(t, organizations[0].Profile).listArguments(), []string{organizations[1].Name, reference})
	// The counterparty uses the command line, whose encoding of the payment must be the example's.
	counterparty := exec.CommandContext(newContext(t), executable, slices.Concat(
		[]string{
			"--profile",
			organizations[1].Profile,
			"inbox",
			"submit",
			"--wait=1m",
			"--counterparty",
			organizations[0].Name,
		},
		listPaymentFlags(reference, "1.250,50"),
	)...)
	requireNoError(t, counterparty.Start())
	var outputs [2]string
	for i := range outputs {
		outputs[i] = runProgram(t, environment, python, arguments...)
	}
	if requireNoError(
		t,
		counterparty.Wait(),
	); !strings.HasPrefix(outputs[0], "TRADE_STATE_COMMITTED ") ||
		outputs[0] != outputs[1] {
		t.Errorf("two runs print %q, expected the same committed decision", outputs)
	}
}
