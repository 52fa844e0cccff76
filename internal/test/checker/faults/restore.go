package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

func (s *scenario) restoreFile() { s.restoreBackup(s.takeBackup, s.getBackupPath()) }

// restoreBackup takes a backup under load, and later restores all three nodes with the argument source.
// Only one peer has the organization's last blocks, and that peer stays cut off for a while after the restore.
func (s *scenario) restoreBackup(takeBackup func() error, source string) {
	organization := s.nodes[0].Organization
	s.runStep(takeBackup)
	if s.random.IntN(2) == 0 {
		s.rotateKey(nil)
	}
	s.sleep(4 * time.Second)

	ctx, cancel := context.WithTimeout(s.ctx, 2*s.recoveryTimeout)
	defer cancel()
	resume, err := s.workload.Pause(ctx)
	if err != nil {
		s.recordFailure(s.nodes[0], "the clients' operations did not end before a restore: %v", err)
		return
	}
	load.Sleep(s.ctx, time.Second)
	peers := slices.DeleteFunc(s.workload.Client.ListNodes(), func(node trace.Node) bool {
		return node.Organization == organization
	})
	holder := peers[s.random.IntN(len(peers))]
	isInside := func(node trace.Node) bool {
		return node.Organization == organization || node.Organization == holder.Organization
	}
	healOthers := s.cut(s.devnet.listLinks(func(link trace.Link) bool { return isInside(link.From) != isInside(link.To) }))
	s.runStep(func() error { return s.workload.WriteWhilePaused(ctx, organization, holder) })
	healHolder := s.cut(s.devnet.listLinks(func(link trace.Link) bool {
		return !link.IsInternal() &&
			(link.From.Organization == holder.Organization || link.To.Organization == holder.Organization)
	}))
	s.stop(s.nodes, syscall.SIGKILL)
	for _, link := range s.listOutgoing(s.nodes, false) {
		s.devnet.mesh.closeConnections(link) // A cut link would deliver the last blocks once it heals.
	}
	for _, node := range s.nodes {
		p := s.devnet.getProcess(node)
		s.runStep(func() error { return os.RemoveAll(p.DataDirectory) })
		s.runStep(func() error { return s.devnet.runOffline(s.ctx, p, "restore", source) })
	}
	if source != continuousSource {
		s.runStep(s.deleteBackupHeads)
	}
	restore := trace.Restore{Holder: holder.Organization}
	s.devnet.trace.Add(trace.Event{Method: trace.MethodRestore, Node: s.nodes[0], Request: trace.Encode(restore)})
	healOthers()
	s.start(s.nodes)
	resume()
	load.Sleep(s.ctx, pairingTime)
	healHolder()
	if s.waitUntilReady(s.nodes) {
		s.workload.RepeatVerdicts(ctx, organization)
	}
}

// loseTwoDisks wipes two nodes under load, and runs the operator's command. The survivor has been in every quorum, so
// every promise must hold.
func (s *scenario) loseTwoDisks() {
	lost := s.nodes[:2]
	s.stop(lost[1:], syscall.SIGKILL)
	load.Sleep(s.ctx, pairingTime)
	s.stop(lost[:1], syscall.SIGKILL)
	s.recoverFromSurvivor()
}

// recoverFromSurvivor starts the first two nodes, which are stopped, with empty disks, and runs "lace recover".
func (s *scenario) recoverFromSurvivor() {
	lost := s.nodes[:2]
	for _, node := range lost {
		s.recordStep(node, "data directory removed")
		s.runStep(func() error { return os.RemoveAll(s.devnet.getProcess(node).DataDirectory) })
	}
	s.start(lost)
	s.sleep(3 * time.Second)
	profile := s.devnet.Organizations[lost[0].Organization].Profile
	s.retryCommand("recovery", func() error {
		return s.devnet.runCommand(s.ctx, "--profile", profile, "recover", "--accept-risk")
	})
}

// retryCommand repeats run until it succeeds, or records a failure after the recovery timeout.
func (s *scenario) retryCommand(description string, run func() error) {
	deadline := time.Now().Add(s.recoveryTimeout)
	for err := run(); err != nil && load.Sleep(s.ctx, 200*time.Millisecond); err = run() {
		if time.Now().After(deadline) {
			s.recordFailure(s.nodes[0], "no %s at %s succeeded: %v", description, s.nodes[0], err)
			return
		}
		s.recordStep(s.nodes[0], err.Error())
	}
}

// backUpCorruptLog damages the log of a running node, and repeats a backup of that node until it succeeds.
func (s *scenario) backUpCorruptLog() {
	s.pause(1, func() (err error) {
		for range 4 {
			err = errors.Join(err, s.corruptFile("own/log", func(paths []string) (path, damage string) {
				return paths[0], []string{damageZero, damageInvert}[s.random.IntN(2)]
			}))
		}
		return err
	})
	s.retryCommand("backup of the damaged log", s.takeBackup)
}

func (s *scenario) getBackupPath() string {
	return filepath.Join(filepath.Dir(s.devnet.Organizations[s.nodes[0].Organization].Profile), "backup.tar")
}

// takeBackup writes a backup of nodes[0], and records the secrets that it holds.
func (s *scenario) takeBackup() error {
	path := s.getBackupPath()
	event := trace.Event{Method: trace.MethodBackup, Node: s.nodes[0], Start: s.devnet.trace.Now()}
	err := s.devnet.runCommand(s.ctx, "--profile", s.devnet.Organizations[event.Node.Organization].Profile, "backup", path,
		"--node", strconv.Itoa(event.Node.Index), fmt.Sprintf("--without-graph=%t", s.random.IntN(2) == 0))
	if err != nil {
		return err
	}
	joinedPath := path + ".joined"
	if err := writeArchiveData(path, joinedPath); err != nil {
		return err
	}
	scan, _, err := newSecretFinder(s.workload.GetSecrets(event.Node.Organization))(joinedPath)
	event.Response = trace.Encode(scan)
	s.devnet.trace.Add(event)
	return errors.Join(err, os.Remove(joinedPath))
}
