package endtoend

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/cli"
	"github.com/salvora/blocklace/internal/cli/devnet"
)

// commandVariable makes the test binary act as the lace command, so that the
// race detector and coverage extend to the node processes.
const commandVariable = "LACE_TEST_COMMAND"

const testTimeout = time.Minute

// failoverTimeout replaces the default, which a stall of a loaded test machine exceeds.
const failoverTimeout = 3 * time.Second

var executable string

func TestMain(m *testing.M) {
	if os.Getenv(captureVariable) != "" {
		panic(runCapturingNode(os.Args[len(os.Args)-1]))
	}
	if os.Getenv(commandVariable) != "" {
		os.Exit(cli.Main())
	}
	var err error
	if executable, err = os.Executable(); err == nil {
		// By default the race detector delays the exit of each command by a second.
		err = errors.Join(os.Setenv(commandVariable, "1"), os.Setenv("GORACE", "atexit_sleep_ms=0"))
	}
	if err != nil {
		panic(err)
	}
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil polls until check returns nil, and fails with its last error after a timeout.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(testTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", testTimeout, err)
		}
		time.Sleep(25 * time.Millisecond)
	}
}

func tryLace(t *testing.T, arguments ...string) (stdout, stderr string, err error) {
	var output, diagnostics bytes.Buffer
	command := exec.CommandContext(newContext(t), executable, arguments...)
	command.Stdout, command.Stderr = &output, &diagnostics
	err = command.Run()
	return output.String(), diagnostics.String(), err
}

// runLace returns the standard output of a command that must succeed.
func runLace(t *testing.T, arguments ...string) string {
	t.Helper()
	stdout, stderr, err := tryLace(t, arguments...)
	if err != nil {
		t.Fatalf("lace %s: %v\n%s%s", strings.Join(arguments, " "), err, stdout, stderr)
	}
	return stdout
}

func runLaceJSON[T any](t *testing.T, arguments ...string) (result T) {
	t.Helper()
	requireNoError(t, json.Unmarshal([]byte(runLace(t, append(arguments, "--json")...)), &result))
	return result
}

func requireLaceFails(t *testing.T, expectedMessage string, arguments ...string) {
	t.Helper()
	if _, stderr, err := tryLace(t, arguments...); err == nil || !strings.Contains(stderr, expectedMessage) {
		t.Fatalf("lace %s: %v, %q; expected a failure with %q", strings.Join(arguments, " "), err, stderr, expectedMessage)
	}
}

// organization is three node processes and a client.
type organization struct {
	devnet.OrganizationManifest
	t         *testing.T
	processes [3]*devnet.Process
	api       *client.Client
	// nodeAPIs has one client per node. Unlike api.Node, it repeats a call after "unavailable", which a ready
	// node answers if its sibling stalls.
	nodeAPIs [3]*client.Client
}

func newOrganization(t *testing.T, manifest devnet.OrganizationManifest) *organization {
	o := &organization{OrganizationManifest: manifest, t: t}
	o.openClient()
	t.Cleanup(func() {
		for nodeIndex, process := range o.processes {
			if process == nil {
				continue
			}
			process.Kill()
			log, _ := os.ReadFile(o.Nodes[nodeIndex].Log)
			if bytes.Contains(log, []byte("DATA RACE")) || bytes.Contains(log, []byte("panic: ")) {
				t.Errorf("log of node %d of %s:\n%s", nodeIndex, o.Name, log)
			} else if t.Failed() {
				t.Logf("log of node %d of %s:\n%s", nodeIndex, o.Name, process.ReadLogTail(15))
			}
		}
	})
	return o
}

func (o *organization) openClient() {
	profile, err := client.LoadProfile(o.Profile)
	requireNoError(o.t, err)
	open := func(endpoints ...string) *client.Client {
		selected := profile
		selected.Endpoints = endpoints
		api, err := client.New(selected, client.Options{FailoverTimeout: failoverTimeout, RetryTimeout: testTimeout})
		requireNoError(o.t, err)
		o.t.Cleanup(api.Close)
		return api
	}
	o.api = open(profile.Endpoints...)
	for nodeIndex, endpoint := range profile.Endpoints {
		o.nodeAPIs[nodeIndex] = open(endpoint)
	}
}

// setFailoverTimeout makes the commands use failoverTimeout too. The first release refuses that key of a profile.
func setFailoverTimeout(t *testing.T, profilePath string) {
	text, err := os.ReadFile(profilePath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(profilePath, fmt.Appendf(text, "failover_timeout = %q\n", failoverTimeout), 0o600))
}

func (o *organization) startNodes(nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		var err error
		o.processes[nodeIndex], err = devnet.StartProcess(executable, o.Nodes[nodeIndex])
		requireNoError(o.t, err)
	}
}

func (o *organization) killNodes(nodeIndexes ...int) {
	for _, nodeIndex := range nodeIndexes {
		o.processes[nodeIndex].Signal(os.Kill)
	}
	for _, nodeIndex := range nodeIndexes {
		<-o.processes[nodeIndex].Exited()
	}
}

func (o *organization) waitUntilReady() {
	o.t.Helper()
	for _, process := range o.processes {
		requireNoError(o.t, process.WaitUntilReady(newContext(o.t)))
	}
}

func startAll(organizations ...*organization) {
	for _, o := range organizations {
		o.startNodes(0, 1, 2)
	}
	for _, o := range organizations {
		o.waitUntilReady()
	}
}

// createOrganizations lays out a network and starts no process.
func createOrganizations(t *testing.T, count int) (organizations []*organization) {
	manifest, err := devnet.Create(t.TempDir(), devnet.Options{Organizations: devnet.ListOrganizations(count)})
	requireNoError(t, err)
	for _, described := range manifest.Organizations {
		setFailoverTimeout(t, described.Profile)
		organizations = append(organizations, newOrganization(t, described))
	}
	return organizations
}
