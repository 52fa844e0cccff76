package devnet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const readyTimeout = 2 * time.Minute

// Devnet is the running processes of a Manifest. It restarts none.
type Devnet struct {
	*Manifest
	// Processes is indexed by organization and then by node.
	Processes [][]*Process

	lock *os.File
}

// Start runs every node of manifest as `executable node`, waits until all are
// ready, and then writes ManifestName. After an error no process is left.
func Start(ctx context.Context, executable string, manifest *Manifest) (_ *Devnet, err error) {
	d := &Devnet{Manifest: manifest, Processes: make([][]*Process, len(manifest.Organizations))}
	directory := filepath.Dir(manifest.Genesis)
	if d.lock, err = os.Open(directory); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			d.Stop()
		}
	}()
	if err := syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, fmt.Errorf("another devnet runs in %s: %w", directory, err)
	}
	if err := os.RemoveAll(filepath.Join(directory, ManifestName)); err != nil {
		return nil, err
	}
	for i, organization := range manifest.Organizations {
		for nodeIndex, node := range organization.Nodes {
			process, err := StartProcess(executable, node)
			if err != nil {
				return nil, err
			}
			d.Processes[i] = append(d.Processes[i], process)
			organization.Nodes[nodeIndex].PID = process.GetID()
		}
	}
	if err := d.waitUntilReady(ctx); err != nil {
		return nil, err
	}
	return d, manifest.write(filepath.Join(directory, ManifestName))
}

// waitUntilReady watches all nodes at once, since one that ended keeps its siblings from becoming ready.
func (d *Devnet) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range d.ListProcesses() {
		group.Go(func() error { return process.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

// ListProcesses returns the processes of all organizations.
func (d *Devnet) ListProcesses() []*Process { return slices.Concat(d.Processes...) }

// Stop ends every process and waits for it.
func (d *Devnet) Stop() {
	var stopping sync.WaitGroup
	for _, process := range d.ListProcesses() {
		stopping.Go(process.Stop)
	}
	stopping.Wait()
	_ = d.lock.Close()
}
