package faults

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// pairingTime exceeds the 5 s after which two nodes continue without the third, even across a restart.
const pairingTime = 8 * time.Second

// restartBesideDeadNode restarts one or both of two nodes, twice, while the third stays down.
func (s *scenario) restartBesideDeadNode() {
	dead := s.nodes[2:]
	s.stop(dead, syscall.SIGKILL)
	load.Sleep(s.ctx, pairingTime)
	for range 2 {
		s.restart(1+s.random.IntN(2), syscall.SIGKILL, nil)
		if !s.waitUntilReady(s.nodes[:2]) {
			break
		}
		s.expectAppends(func() { load.Sleep(s.ctx, 3*time.Second) })
		s.nodes[0], s.nodes[1] = s.nodes[1], s.nodes[0]
	}
	s.start(dead)
}

// killAllBesideDeadPeer restarts the organization while one node of every peer is down.
func (s *scenario) killAllBesideDeadPeer() {
	dead := slices.DeleteFunc(s.workload.Client.ListNodes(), func(node trace.Node) bool {
		return node.Organization == s.nodes[0].Organization || node.Index != s.nodes[0].Index
	})
	s.stop(dead, syscall.SIGKILL)
	s.restart(3, syscall.SIGKILL, nil)
	s.waitUntilReady(s.nodes)
	s.start(dead)
}

// replaceAndReturn replaces a machine as the operator's guide says. The old one then starts again, with its disk and
// certificate, beside a sibling that is cut off from the other two. Each side thus has two processes.
func (s *scenario) replaceAndReturn() {
	s.orderForSecondProcess()
	s.stop(s.nodes[:1], syscall.SIGKILL)
	url := s.copyMachine()
	s.runStep(s.wipeDisk)
	s.runStep(s.renewCertificate)
	s.start(s.nodes[:1])
	if s.waitUntilReady(s.nodes[:1]) {
		refusalCount := s.countCertificateWarnings()
		s.runSecondProcess(trace.MethodReturn, url, func() bool { return s.countCertificateWarnings() > refusalCount })
	}
}

// runClone starts a copy of a running node. Afterwards the original gets a new certificate, as the fault model says.
func (s *scenario) runClone() {
	s.orderForSecondProcess()
	var url string
	s.suspend(s.nodes[:1], func() {
		s.sleep(100 * time.Millisecond)
		url = s.copyMachine()
	})
	s.sleep(2 * time.Second)
	s.runSecondProcess(trace.MethodClone, url, func() bool {
		status, _ := s.workload.Client.GetStatus(s.ctx, s.nodes[0])
		return status.Cluster.Alarm != ""
	})
	s.restart(1, syscall.SIGKILL, s.renewCertificate)
}

// orderForSecondProcess makes node 0 the first. It dials both siblings, so a copy needs no address that they know.
func (s *scenario) orderForSecondProcess() {
	index := slices.IndexFunc(s.nodes, func(node trace.Node) bool { return node.Index == 0 })
	s.nodes[0], s.nodes[index] = s.nodes[index], s.nodes[0]
}

func (s *scenario) getSecondProcess() trace.Node {
	return trace.Node{Organization: s.nodes[0].Organization, Index: trace.SecondProcessIndex}
}

// copyMachine copies all files of nodes[0] for the organization's second process, and returns the URL of its API.
func (s *scenario) copyMachine() (url string) {
	original, node := s.devnet.getProcess(s.nodes[0]), s.getSecondProcess()
	directory := filepath.Dir(original.Config) + "-second"
	second := &process{Config: filepath.Join(directory, filepath.Base(original.Config)), Log: directory + ".log"}
	second.binary = original.binary
	s.devnet.secondProcesses[node.Organization] = second
	s.runStep(func() error {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		defer listener.Close()
		url = "https://" + listener.Addr().String()
		if err := errors.Join(os.RemoveAll(directory), copyDirectory(directory, filepath.Dir(original.Config))); err != nil {
			return err
		}
		return second.editConfig(func(getTable func(string) map[string]any) {
			getTable("api")["listen"], getTable("mesh")["listen"] = listener.Addr().String(), "127.0.0.1:0"
			delete(getTable("monitoring"), "listen")
			for _, sibling := range s.nodes[1:] {
				address := s.devnet.mesh.addRoute(trace.Link{From: node, To: sibling}, s.devnet.getProcess(sibling).meshAddress)
				getTable("mesh")["siblings"].([]any)[sibling.Index] = address
			}
		})
	})
	return url
}

// runSecondProcess runs the second process under load, for a while with nodes[1] on its side of a partition.
// method names the event that announces it. isReported tells whether the operator has been told of it.
func (s *scenario) runSecondProcess(method, url string, isReported func() bool) {
	if s.err != nil {
		return
	}
	second := []trace.Node{s.getSecondProcess()}
	links := addReverseLinks(append(s.listOutgoing(s.nodes[1:2], true), trace.Link{From: second[0], To: s.nodes[2]}))
	s.devnet.trace.Add(trace.Event{Method: method, Node: s.nodes[0]})
	// The process starts before the partition, just after it, or once the other side has paired.
	var heal func()
	if delay := []time.Duration{-1, 0, pairingTime}[s.random.IntN(3)]; delay < 0 {
		s.start(second)
		s.sleep(time.Second)
		heal = s.cut(links)
	} else {
		heal = s.cut(links)
		load.Sleep(s.ctx, delay)
		s.start(second)
	}
	loadContext, stopLoad := context.WithCancel(s.ctx)
	retryContext, cancel := context.WithTimeout(s.ctx, 2*s.recoveryTimeout)
	defer cancel()
	var client sync.WaitGroup
	client.Go(func() { s.workload.UseSecondProcess(loadContext, retryContext, second[0].Organization, url) })
	load.Sleep(s.ctx, pairingTime)
	heal()
	s.waitForReport(isReported)
	load.Sleep(s.ctx, 2*time.Second)
	stopLoad()
	client.Wait()
	s.devnet.stopNode(second[0], syscall.SIGKILL)
}

func (s *scenario) waitForReport(isReported func() bool) {
	ctx, cancel := context.WithTimeout(s.ctx, s.recoveryTimeout)
	defer cancel()
	for load.Sleep(ctx, 200*time.Millisecond) {
		if isReported() {
			return
		}
	}
	s.recordFailure(s.nodes[0], "in %s, nothing tells the operator of two processes of %s", s.name, s.nodes[0])
}

var certificateWarningPattern = regexp.MustCompile(`(WARN|ERROR).*certificate`)

// countCertificateWarnings searches the logs of the siblings of nodes[0].
func (s *scenario) countCertificateWarnings() (count int) {
	for _, node := range s.nodes[1:] {
		log, _ := os.ReadFile(s.devnet.getProcess(node).Log) // An unreadable log tells the operator nothing.
		count += len(certificateWarningPattern.FindAll(log, -1))
	}
	return count
}

// renewCertificate gives the stopped nodes[0] a new mesh key and certificate.
func (s *scenario) renewCertificate() error {
	directory := filepath.Dir(s.devnet.getProcess(s.nodes[0]).Config)
	keyPath := filepath.Join(directory, "mesh.key")
	if err := errors.Join(os.Remove(keyPath), os.RemoveAll(keyPath+".pub")); err != nil {
		return err
	}
	if err := s.devnet.runCommand(s.ctx, "key", "generate", keyPath); err != nil {
		return err
	}
	s.recordStep(s.nodes[0], "mesh certificate renewed")
	return s.devnet.runCommand(s.ctx, "certificate", "issue", keyPath+".pub", "--genesis", s.devnet.Genesis,
		"--root-key", s.devnet.getRootKeyPath(s.nodes[0].Organization), "--node-index", strconv.Itoa(s.nodes[0].Index),
		"--output", filepath.Join(directory, "mesh.crt"))
}
