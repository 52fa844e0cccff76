// Package faults runs a local network of lace processes and injects faults into it.
package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/base/subprocess"
	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// Devnet is a network that "lace devnet" created. Its nodes run as children of this process.
type Devnet struct {
	Genesis       string `json:"genesis"`
	Organizations []struct {
		ID      string     `json:"id"`
		Profile string     `json:"profile"`
		Nodes   []*process `json:"nodes"`
	} `json:"organizations"`
	// binary is the program under test, and previousBinary the one with which the nodes begin.
	binary, previousBinary string
	// secondProcesses holds each organization's clone or replaced machine, while it has one.
	secondProcesses []*process
	deployment      Deployment
	mesh            *mesh
	trace           *trace.Writer
}

type process struct {
	Config        string `json:"config"`
	DataDirectory string `json:"data_directory"`
	Log           string `json:"log"`

	// contentsAtDamage holds its files just before a fault last damaged one, and is nil if none has.
	contentsAtDamage map[string][]byte
	binary           string // It is empty until Upgrade replaces Devnet.previousBinary.
	meshAddress      string
	clockOffset      time.Duration
	child            *subprocess.Process
	exited           chan struct{}
	isStopping       atomic.Bool
}

// StartDevnet creates a network in the new directory and starts its nodes. previousBinary, unless it is empty,
// does both in place of binary.
func StartDevnet(
	ctx context.Context,
	binary, previousBinary, directory string,
	organizationCount, firstPort int,
	hasSmallQuota bool,
	deployment Deployment,
	writer *trace.Writer,
) (*Devnet, error) {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	previousBinary = cmp.Or(previousBinary, binary)
	manifest, err := createDevnet(ctx, previousBinary, directory, organizationCount, firstPort)
	if err != nil {
		return nil, err
	}
	devnet := &Devnet{binary: binary, previousBinary: previousBinary, deployment: deployment, trace: writer}
	if err := json.Unmarshal(manifest, devnet); err != nil {
		return nil, fmt.Errorf("parse devnet.json: %w", err)
	}
	if hasSmallQuota {
		if err := devnet.refoundWithSmallQuota(ctx); err != nil {
			return nil, err
		}
	}
	for organization := 0; deployment.HasArchive && organization < organizationCount; organization++ {
		if err := devnet.configureArchive(ctx, organization); err != nil {
			return nil, err
		}
	}
	devnet.secondProcesses = make([]*process, organizationCount)
	if devnet.mesh, err = startMesh(); err != nil {
		return nil, err
	}
	if err := devnet.routeThroughProxy(); err != nil {
		devnet.Stop()
		return nil, err
	}
	for _, node := range devnet.listNodes() {
		if err := devnet.startNode(node); err != nil {
			devnet.Stop()
			return nil, err
		}
	}
	return devnet, nil
}

// createDevnet runs "lace devnet" until it is ready, stops it, and returns its devnet.json.
func createDevnet(ctx context.Context, binary, directory string, organizationCount, firstPort int) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := exec.CommandContext(
		ctx,
		binary,
		"devnet",
		"--organizations",
		strconv.Itoa(organizationCount),
		"--directory",
		directory,
		"--first-port",
		strconv.Itoa(firstPort),
	)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	manifest := make(chan []byte, 1)
	go func() {
		for load.Sleep(ctx, 20*time.Millisecond) {
			if data, err := os.ReadFile(filepath.Join(directory, "devnet.json")); err == nil && json.Valid(data) {
				manifest <- data
				cancel()
			}
		}
	}()
	output, err := command.CombinedOutput()
	if len(manifest) == 0 {
		return nil, errors.Join(fmt.Errorf("%s devnet ended before it was ready: %s", binary, output), err)
	}
	return <-manifest, nil
}

// ListProfiles returns the path of each organization's profile.
func (d *Devnet) ListProfiles() []string {
	var paths []string
	for _, organization := range d.Organizations {
		paths = append(paths, organization.Profile)
	}
	return paths
}

// Stop kills all nodes and closes the proxy.
func (d *Devnet) Stop() {
	for _, node := range d.listNodes() {
		d.stopNode(node, syscall.SIGKILL)
	}
	d.mesh.proxy.Close()
}

func (d *Devnet) listNodes() []trace.Node {
	var nodes []trace.Node
	for organization, entry := range d.Organizations {
		for index := range entry.Nodes {
			nodes = append(nodes, trace.Node{Organization: organization, Index: index})
		}
	}
	return nodes
}

func (d *Devnet) getProcess(node trace.Node) *process {
	if node.Index == trace.SecondProcessIndex {
		return d.secondProcesses[node.Organization]
	}
	return d.Organizations[node.Organization].Nodes[node.Index]
}

func (d *Devnet) startNode(node trace.Node) error {
	p := d.getProcess(node)
	if err := p.writeClockOffset(); err != nil {
		return err
	}
	d.trace.Add(trace.Event{Method: trace.MethodStart, Node: node})
	procSetting := "GOMAXPROCS=2"
	if d.deployment.HasOneCore {
		procSetting = "GOMAXPROCS=1"
	}
	child, err := subprocess.Start(subprocess.Options{
		Arguments:   []string{d.getBinary(p), "node", "--config", p.Config},
		Environment: []string{procSetting, clockVariable + "=" + p.getClockPath()},
		LogPath:     p.Log,
	})
	if err != nil {
		return fmt.Errorf("node %s: %w", node, err)
	}
	exited := make(chan struct{})
	p.child, p.exited = child, exited
	p.isStopping.Store(false)
	go func() {
		defer close(exited)
		if state := child.GetState(); !p.isStopping.Load() {
			message := fmt.Sprintf("%s exited by itself (%v); see %s", node, state, p.Log)
			d.trace.Add(trace.Event{Method: trace.MethodFailure, Node: node, Message: message})
		}
	}()
	return nil
}

func (d *Devnet) signalNode(node trace.Node, signal syscall.Signal) {
	if p := d.getProcess(node); p.child != nil {
		p.isStopping.Store(signal == syscall.SIGKILL || signal == syscall.SIGTERM)
		p.child.Signal(signal)
	}
}

func (d *Devnet) stopNode(node trace.Node, signal syscall.Signal) {
	d.signalNode(node, signal)
	if exited := d.getProcess(node).exited; exited != nil {
		<-exited
	}
}

func (d *Devnet) getBinary(p *process) string { return cmp.Or(p.binary, d.previousBinary) }

// runCommand runs the lace program.
func (d *Devnet) runCommand(ctx context.Context, arguments ...string) error {
	return runProgram(ctx, d.binary, arguments...)
}

// runOffline runs a command on the files of a stopped node, with that node's program.
func (d *Devnet) runOffline(ctx context.Context, p *process, arguments ...string) error {
	return runProgram(ctx, d.getBinary(p), append(arguments, "--config", p.Config)...)
}

func runProgram(ctx context.Context, binary string, arguments ...string) error {
	output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("lace %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}
