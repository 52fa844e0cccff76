package faults

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/internal/test/checker/load"
	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// erasureBound is the limit of P5.
const erasureBound = 60 * time.Second

// readFiles passes the path and content of each regular file under directory to visit.
func readFiles(directory string, visit func(path string, data []byte)) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var data []byte
			if data, err = os.ReadFile(path); err == nil {
				visit(path, data)
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // A running node renames temporary files.
			return nil
		}
		return err
	})
}

// newSecretFinder returns a function that lists the secrets in the files under a path, and reports whether one is
// erased. secrets maps each to whether it is erased.
func newSecretFinder(secrets map[spec.Hash]bool) func(path string) (_ trace.DiskScan, hasErased bool, _ error) {
	const filterSize = 1 << 22
	prefixFilter := make([]bool, filterSize)
	for secret := range secrets {
		prefixFilter[binary.LittleEndian.Uint32(secret[:])%filterSize] = true
	}
	return func(path string) (_ trace.DiskScan, hasErased bool, _ error) {
		found := map[spec.Hash]bool{}
		err := readFiles(path, func(_ string, data []byte) {
			for ; len(data) >= len(spec.Hash{}); data = data[1:] {
				if !prefixFilter[binary.LittleEndian.Uint32(data)%filterSize] {
					continue
				}
				if isErased, ok := secrets[spec.Hash(data)]; ok {
					found[spec.Hash(data)], hasErased = true, hasErased || isErased
				}
			}
		})
		return trace.DiskScan{Found: slices.Collect(maps.Keys(found))}, hasErased, err
	}
}

// ScanDisks records which secrets occur in each honest node's directory, its log included.
// The scan of a node is repeated while it finds a secret that must leave it, for up to erasureBound.
func (d *Devnet) ScanDisks(ctx context.Context, workload *load.Workload) error {
	deadline := time.Now().Add(erasureBound)
	var group errgroup.Group
	group.SetLimit(4)
	for _, node := range workload.Client.ListNodes() {
		group.Go(func() error {
			findSecrets := newSecretFinder(workload.GetSecrets(node.Organization))
			for {
				event := trace.Event{Method: trace.MethodScanDisk, Node: node, Start: d.trace.Now()}
				scan, hasErased, err := findSecrets(filepath.Dir(d.getProcess(node).DataDirectory))
				if err != nil {
					return fmt.Errorf("scan the files of %s: %w", node, err)
				}
				if !hasErased || time.Now().After(deadline) || !load.Sleep(ctx, time.Second) {
					event.Response = trace.Encode(scan)
					d.trace.Add(event)
					return nil
				}
			}
		})
	}
	return group.Wait()
}

// copyDirectory copies source to the new directory destination. Only the owner can read the files, as keys require.
func copyDirectory(destination, source string) error {
	if err := os.CopyFS(destination, os.DirFS(source)); err != nil {
		return err
	}
	return filepath.WalkDir(destination, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			return os.Chmod(path, 0o600)
		}
		return err
	})
}
