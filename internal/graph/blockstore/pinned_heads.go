package blockstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
)

const (
	pinnedDirectoryName = "heads"
	// One file is pinned per MiB of the window, within these limits. With 300 creators it has 13 KB.
	minPinnedCount, maxPinnedCount = 16, 8192
)

// pinnedHeads keeps the main heads of evenly spaced archive segments below the floor, one file per serial:
//
//	frontier encoding | CRC-32C (4), seeded with the serial
//
// While the object store is away, they authenticate the blocks that a neighbor supplies instead. See FindHashGap.
type pinnedHeads struct {
	files *fileSet
	mu    sync.Mutex
	// serials is sorted, and valid if isListed.
	serials  []uint32
	isListed bool
}

func (p *pinnedHeads) getDirectory() string {
	return filepath.Join(p.files.directory, pinnedDirectoryName)
}

func (p *pinnedHeads) getPath(serial uint32) string {
	return filepath.Join(p.getDirectory(), strconv.FormatUint(uint64(serial), 10))
}

// removeAll runs if a store opens without a floor. Its creators may get other main branches.
func (p *pinnedHeads) removeAll() error {
	if _, err := p.files.fs.Stat(p.getDirectory()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(p.files.fs.RemoveAll(p.getDirectory()), p.files.syncDirectory())
}

// listSerials returns a slice that no later change modifies.
func (p *pinnedHeads) listSerials() ([]uint32, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isListed {
		return p.serials, nil
	}
	names, err := p.files.fs.List(p.getDirectory())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		if serial, err := strconv.ParseUint(name, 10, 32); err == nil {
			p.serials = append(p.serials, uint32(serial))
		}
	}
	slices.Sort(p.serials)
	p.isListed = true
	return p.serials, nil
}

func (p *pinnedHeads) add(serial uint32, heads block.Frontier) error {
	err := p.files.fs.MkdirAll(p.getDirectory(), 0o750)
	if err == nil {
		err = durable.ReplaceFile(p.files.fs, p.getPath(serial), appendChecksum(heads.AppendEncoding(nil), 0, serial))
	}
	if err != nil {
		return fmt.Errorf("pin the heads of archive segment %d: %w", serial, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	index, _ := slices.BinarySearch(p.serials, serial)
	p.serials = slices.Insert(slices.Clip(p.serials), index, serial)
	return nil
}

func (p *pinnedHeads) remove(serial uint32) error {
	if err := p.files.fs.Remove(p.getPath(serial)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serials = slices.DeleteFunc(slices.Clone(p.serials), func(other uint32) bool { return other == serial })
	return nil
}

// findHead returns the first pinned head of target's creator at or after its sequence, or else last. It drops a file
// that it cannot read, which PinHeads then writes again.
func (p *pinnedHeads) findHead(target, last block.ID) block.ID {
	serials, _ := p.listSerials()
	sort.Search(len(serials), func(i int) bool {
		data, _ := durable.ReadFile(p.files.fs, p.getPath(serials[i]))
		content, _ := stripChecksum(data, serials[i])
		frontier, _, err := block.DecodeFrontier(content)
		if err != nil {
			_ = p.remove(serials[i])
			return false
		}
		heads := frontier.HeadsOf(target.Creator)
		isAfter := len(heads) > 0 && heads[0].Sequence >= target.Sequence
		if isAfter && heads[0].Sequence < last.Sequence {
			last = heads[0]
		}
		return isAfter
	})
	return last
}

// PinHeads adds or removes one file of pinnedHeads, and reports whether it has. Calls must not overlap.
func (s *Store) PinHeads(windowBytes int64) (hasChanged bool, _ error) {
	f := s.files.floor.Load()
	if f == nil {
		return false, nil
	}
	serials, err := s.pinned.listSerials()
	if err != nil {
		return false, err
	}
	maxCount := uint32(min(max(windowBytes>>20, minPinnedCount), maxPinnedCount))
	spacing := uint32(1) << bits.Len32((f.state.Serial-1)/maxCount)
	for _, serial := range serials {
		if serial%spacing != 0 || serial > f.state.Serial {
			return true, s.pinned.remove(serial)
		}
	}
	for serial := f.state.Serial / spacing * spacing; serial > 0; serial -= spacing {
		if _, isPinned := slices.BinarySearch(serials, serial); !isPinned {
			manifest, err := f.reader.LoadManifest(serial)
			if err != nil {
				return false, err
			}
			return true, s.pinned.add(serial, manifest.Heads)
		}
	}
	return false, nil
}

// findHashGapBelowFloor is FindHashGap for a creator without forks, whose archived main branch is the local one.
func (s *Store) findHashGapBelowFloor(f *floor, target block.ID) (Gap, error) {
	if s.Committed().HasForks(target.Creator) {
		return Gap{}, ErrNotFound
	}
	last := s.pinned.findHead(target, f.state.FindChain(target.Creator).Branches[mainBranch].Head)
	return Gap{First: target.Sequence, Last: s.fetched.findAnchor(target.Sequence, last)}, nil
}
