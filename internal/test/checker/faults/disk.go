package faults

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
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

// corruptFiles inverts a few bytes in files under directory, and returns their offsets.
func corruptFiles(directory string, random *rand.Rand) ([]string, error) {
	contents := map[string][]byte{}
	err := readFiles(directory, func(path string, data []byte) {
		end := len(data)
		for end > 0 && data[end-1] == 0 { // Preallocated space holds nothing to corrupt.
			end--
		}
		if end > 0 {
			contents[path] = data[:end]
		}
	})
	if err != nil || len(contents) == 0 {
		return nil, err
	}
	paths := slices.Sorted(maps.Keys(contents))
	var descriptions []string
	for range 1 + random.IntN(4) {
		path := paths[random.IntN(len(paths))]
		offset := random.IntN(len(contents[path]))
		region := contents[path][offset:min(offset+1<<random.IntN(10), len(contents[path]))]
		for index := range region {
			region[index] ^= 0xff
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		_, err = file.WriteAt(region, int64(offset))
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		descriptions = append(
			descriptions,
			fmt.Sprintf(
				"%d bytes at offset %d of %s (%d bytes used)",
				len(region),
				offset,
				filepath.Base(path),
				len(contents[path]),
			),
		)
	}
	return descriptions, nil
}

// ScanDisks records which secrets occur in each node's directory, its log included. secrets maps each to whether it is erased.
// The scan of a node is repeated while it finds an erased secret, for up to erasureBound.
func (d *Devnet) ScanDisks(ctx context.Context, secrets map[spec.Hash]bool) error {
	const filterSize = 1 << 22
	prefixFilter := make([]bool, filterSize)
	for secret := range secrets {
		prefixFilter[binary.LittleEndian.Uint32(secret[:])%filterSize] = true
	}
	deadline := time.Now().Add(erasureBound)
	var group errgroup.Group
	group.SetLimit(4)
	for _, node := range d.listNodes() {
		group.Go(func() error {
			for {
				start, found, hasErased := d.trace.Now(), map[spec.Hash]bool{}, false
				err := readFiles(filepath.Dir(d.getProcess(node).DataDirectory), func(_ string, data []byte) {
					for ; len(data) >= len(spec.Hash{}); data = data[1:] {
						if !prefixFilter[binary.LittleEndian.Uint32(data)%filterSize] {
							continue
						}
						if isErased, ok := secrets[spec.Hash(data)]; ok {
							found[spec.Hash(data)], hasErased = true, hasErased || isErased
						}
					}
				})
				if err != nil {
					return fmt.Errorf("scan the files of %s: %w", node, err)
				}
				if !hasErased || time.Now().After(deadline) || !load.Sleep(ctx, time.Second) {
					d.trace.Add(
						trace.Event{
							Method:   trace.MethodScanDisk,
							Node:     node,
							Start:    start,
							Response: trace.Encode(trace.DiskScan{Found: slices.Collect(maps.Keys(found))}),
						},
					)
					return nil
				}
			}
		})
	}
	return group.Wait()
}
