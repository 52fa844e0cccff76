package faults

import (
	"bytes"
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

// corruptFiles damages a few files under directory, and describes how.
func corruptFiles(directory string, random *rand.Rand) ([]string, error) {
	var descriptions []string
	for range 1 + random.IntN(4) {
		contents := map[string][]byte{}
		err := readFiles(directory, func(path string, data []byte) {
			// Preallocated space holds nothing to corrupt.
			if used := bytes.TrimRight(data, "\x00"); len(used) > 0 {
				contents[path] = used
			}
		})
		if err != nil || len(contents) == 0 {
			return descriptions, err
		}
		description, err := damageFile(contents, random)
		if err != nil {
			return descriptions, err
		}
		descriptions = append(descriptions, description)
	}
	return descriptions, nil
}

// damageFile inverts bytes of, zeroes sectors of, truncates, deletes or swaps one of the files in contents.
func damageFile(contents map[string][]byte, random *rand.Rand) (description string, _ error) {
	const sectorBytes = 512
	paths := slices.Sorted(maps.Keys(contents))
	path, otherPath := paths[random.IntN(len(paths))], paths[random.IntN(len(paths))]
	data := contents[path]
	offset := random.IntN(len(data))
	name := fmt.Sprintf("%s (%d bytes used)", filepath.Base(path), len(data))
	switch choice := random.IntN(6); {
	case choice == 0:
		return fmt.Sprintf("%s cut to %d bytes", name, offset), os.Truncate(path, int64(offset))
	case choice == 1:
		return name + " deleted", os.Remove(path)
	case choice == 2 && otherPath != path:
		temporaryPath := path + ".swapped"
		err := errors.Join(os.Rename(path, temporaryPath), os.Rename(otherPath, path), os.Rename(temporaryPath, otherPath))
		return name + " swapped with " + filepath.Base(otherPath), err
	case choice == 3:
		offset -= offset % sectorBytes
		zeros := make([]byte, min(sectorBytes<<random.IntN(10), len(data)-offset))
		return fmt.Sprintf("%d zeros at offset %d of %s", len(zeros), offset, name), overwriteFile(path, offset, zeros)
	}
	region := data[offset:min(offset+1<<random.IntN(10), len(data))]
	for index := range region {
		region[index] ^= 0xff
	}
	description = fmt.Sprintf("%d inverted bytes at offset %d of %s", len(region), offset, name)
	return description, overwriteFile(path, offset, region)
}

func overwriteFile(path string, offset int, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(offset))
	return errors.Join(err, file.Close())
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
