package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// continuousSource takes the place of the file in "lace restore".
const continuousSource = "--from-archive"

// Deployment selects the optional settings of all nodes.
type Deployment struct {
	// HasArchive gives each organization an archive with a continuous backup, and its nodes the smallest local window.
	HasArchive bool
	// HasOneCore selects the threading of a node on one core.
	HasOneCore bool
}

// NeedsArchive reports whether the fault with name needs Deployment.HasArchive.
func NeedsArchive(name string) bool { return strings.HasPrefix(name, "archive-") }

// ListArchiveNames returns the faults that need Deployment.HasArchive.
func ListArchiveNames() []string {
	return slices.DeleteFunc(ListNames(), func(name string) bool { return !NeedsArchive(name) })
}

func (d *Devnet) getArchiveDirectory(organization int) string {
	return filepath.Join(filepath.Dir(d.Organizations[organization].Profile), "archive")
}

// configureArchive takes effect at the next start of the organization's nodes.
func (d *Devnet) configureArchive(ctx context.Context, organization int) error {
	directory, err := filepath.Abs(d.getArchiveDirectory(organization))
	if err == nil {
		err = errors.Join(os.Mkdir(directory, 0o700), d.runCommand(ctx, "key", "generate", directory+".key"))
	}
	for _, p := range d.Organizations[organization].Nodes {
		err = errors.Join(err, p.editConfig(func(getTable func(string) map[string]any) {
			getTable("archive")["directory"], getTable("archive")["local_mib"] = directory, 1
			getTable("archive")["key_file"] = directory + ".key"
		}))
	}
	return err
}

// awaitContinuousBackup returns once the leader reports that the backup has everything from before the call.
func (s *scenario) awaitContinuousBackup() error {
	event := trace.Event{Method: trace.MethodContinuousBackup, Node: s.nodes[0], Start: s.devnet.trace.Now()}
	s.retryCommand("continuous backup", func() error {
		s.moveLeaderToFront()
		elapsed := s.devnet.trace.Now() - event.Start
		status, _ := s.workload.Client.GetStatus(s.ctx, s.nodes[0])
		if age, err := time.ParseDuration(status.BackupAge); err != nil || age > elapsed || status.Cluster.Role != "leader" {
			return fmt.Errorf("the %s reports a backup_age of %q", status.Cluster.Role, status.BackupAge)
		}
		return nil
	})
	s.devnet.trace.Add(event)
	return nil
}

// deleteBackupHeads lets the continuous backup begin anew, as the manual prescribes after the restore of a file.
func (s *scenario) deleteBackupHeads() error {
	paths, err := filepath.Glob(filepath.Join(s.devnet.getArchiveDirectory(s.nodes[0].Organization), "*", "heads"))
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// removeArchive makes the archive's volume unavailable for a while, during which a node restarts.
func (s *scenario) removeArchive() {
	directory := s.devnet.getArchiveDirectory(s.nodes[0].Organization)
	s.recordStep(s.nodes[0], "archive removed")
	s.runStep(func() error { return os.Rename(directory, directory+".removed") })
	s.sleep(3 * time.Second)
	s.restart(1, syscall.SIGKILL, nil)
	s.sleep(3 * time.Second)
	s.runStep(func() error { return os.Rename(directory+".removed", directory) })
	s.recordStep(s.nodes[0], "archive restored")
}

// corruptArchive deletes an object of the archive or inverts its bytes, and spares the second copies of the metadata.
// The node that then replaces its disk has to read it.
func (s *scenario) corruptArchive() {
	var paths []string
	s.runStep(func() error {
		directory := s.devnet.getArchiveDirectory(s.nodes[0].Organization)
		return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
			if strings.HasSuffix(path, ".tiles") || strings.HasSuffix(path, ".0a") {
				paths = append(paths, path)
			}
			return nil
		})
	})
	if len(paths) == 0 {
		return
	}
	path, isDeleted := paths[s.random.IntN(len(paths))], s.random.IntN(2) == 0
	s.recordStep(s.nodes[0], "archive object damaged: "+path)
	s.runStep(func() error {
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) { // The leader deletes an upload that it has abandoned.
			return nil
		} else if err != nil || isDeleted {
			return errors.Join(err, os.Remove(path))
		}
		for offset := len(data) / 2; offset < len(data); offset++ {
			data[offset] ^= 0xff
		}
		return os.WriteFile(path, data, 0o600)
	})
	s.restart(1, syscall.SIGKILL, s.wipeDisk)
}

// configureSites restarts the nodes in turn, with nodes[2] alone in a second site.
func (s *scenario) configureSites(isStrict bool) {
	sites := slices.Repeat([]string{"east"}, trace.NodesPerOrganization)
	sites[s.nodes[2].Index] = "west"
	for index, node := range s.nodes {
		s.stop(s.nodes[index:index+1], syscall.SIGTERM)
		s.runStep(func() error {
			return s.devnet.getProcess(node).editConfig(func(getTable func(string) map[string]any) {
				getTable("mesh")["sites"], getTable("mesh")["require_two_sites"] = sites, isStrict
			})
		})
		s.start(s.nodes[index : index+1])
		s.waitUntilReady(s.nodes)
	}
}

// loseSite destroys the two nodes of one site at once, after the other site has been cut off from them under load.
// With mesh.require_two_sites, every promise must hold. Later faults meet the two sites without that setting.
func (s *scenario) loseSite() {
	s.configureSites(true)
	load.Sleep(s.ctx, time.Second)
	links := addReverseLinks(s.listOutgoing(s.nodes[2:], true))
	heal := s.cut(links)
	s.sleep(2 * time.Second)
	s.stop(s.nodes[:2], syscall.SIGKILL)
	for _, link := range links {
		s.devnet.mesh.closeConnections(link) // A cut link would deliver the last entries once it heals.
	}
	heal()
	s.recoverFromSurvivor()
	if s.waitUntilReady(s.nodes) {
		s.configureSites(false)
	}
}

// disturbLargeRecords fails a node, or its links to its siblings, while large contents are under way.
func (s *scenario) disturbLargeRecords() {
	defer s.workload.StartLargeAppends(s.ctx, s.nodes[0].Organization)()
	for range 3 {
		s.sleep(time.Second)
		switch s.random.IntN(3) {
		case 0:
			s.restart(1, syscall.SIGKILL, nil)
		case 1:
			s.suspend(s.nodes[:1], func() { s.sleep(time.Second) })
		default:
			for _, link := range s.listOutgoing(s.nodes[:1], true) {
				s.devnet.mesh.closeConnections(link)
			}
		}
		s.waitUntilReady(s.nodes)
		s.moveLeaderToFront()
	}
}
