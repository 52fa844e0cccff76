package simdisk

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"slices"
)

// Damage is a way in which a file loses data that was synced.
type Damage int

// The values of Damage.
const (
	// ZeroedSectors makes one sector, or a run of sectors, read as zeros.
	ZeroedSectors Damage = iota
	// Truncation cuts the file at a random length.
	Truncation
	// Deletion removes the file. A process that has it open keeps using it.
	Deletion
	// Swap exchanges the file with another one. A process that has them open keeps using them.
	Swap
	// StaleSector reverts a sector that was overwritten to its previous contents, as a lost write does.
	StaleSector
)

// Damages lists the values of Damage.
var Damages = []Damage{ZeroedSectors, Truncation, Deletion, Swap, StaleSector}

func (d Damage) String() string {
	return [...]string{"zeroed sectors", "truncation", "deletion", "swap", "stale sector"}[d]
}

// ListFiles returns the paths of all files in lexical order, without a leading slash.
func (d *Disk) ListFiles() []string {
	defer d.lock()()
	var paths []string
	d.current.root.walkFiles("", func(path string, _ *inode) { paths = append(paths, path) })
	return paths
}

// DamageFile applies damage to a random non-empty file whose path isEligible accepts (nil accepts all), and
// describes what it did. The other file of a Swap is any file in the same directory.
func (d *Disk) DamageFile(damage Damage, isEligible func(path string) bool) (description string) {
	defer d.lock()()
	paths, files := d.listEligibleFiles(isEligible)
	if len(files) == 0 {
		return "no file"
	}
	index := d.random.IntN(len(files))
	name, file := paths[index], files[index]
	switch damage {
	case ZeroedSectors:
		offset := d.drawUsedOffset(file) / sectorBytes * sectorBytes
		length := sectorBytes * [...]int{1, 1, 8, 1024}[d.random.IntN(4)]
		file.zeroRange(offset, length)
		return fmt.Sprintf("%d zeros at offset %d of %s", length, offset, name)
	case Truncation:
		offset := d.drawUsedOffset(file)
		size := [...]int{0, offset, offset / sectorBytes * sectorBytes}[d.random.IntN(3)]
		file.truncate(size)
		return fmt.Sprintf("%s cut to %d bytes", name, size)
	case StaleSector:
		sectors := slices.Sorted(maps.Keys(file.previousSectors))
		if len(sectors) == 0 {
			return "no overwritten sector in " + name
		}
		sector := sectors[d.random.IntN(len(sectors))]
		previous := file.previousSectors[sector]
		file.changeStoredBytes(sector*sectorBytes, len(previous), func(data []byte) { copy(data, previous) })
		return fmt.Sprintf("stale sector at offset %d of %s", sector*sectorBytes, name)
	case Deletion:
		d.replaceEntry(name, nil)
		return name + " deleted"
	default:
		isOther := func(other string) bool { return other != name && path.Dir(other) == path.Dir(name) }
		otherPaths, others := d.listEligibleFiles(isOther)
		if len(others) == 0 {
			return "no file to swap with " + name
		}
		index = d.random.IntN(len(others))
		d.replaceEntry(name, others[index])
		d.replaceEntry(otherPaths[index], file)
		return fmt.Sprintf("%s swapped with %s", name, otherPaths[index])
	}
}

// ZeroRange makes length bytes at offset of an existing file read as zeros. The size does not change.
func (d *Disk) ZeroRange(name string, offset, length int) {
	defer d.lock()()
	d.getFile(name).zeroRange(offset, length)
}

// TruncateFile cuts an existing file to size bytes.
func (d *Disk) TruncateFile(name string, size int) {
	defer d.lock()()
	d.getFile(name).truncate(size)
}

// DeleteFile durably removes an existing file.
func (d *Disk) DeleteFile(name string) {
	defer d.lock()()
	d.getFile(name)
	d.replaceEntry(name, nil)
}

// SwapFiles durably exchanges the names of two existing files.
func (d *Disk) SwapFiles(firstName, secondName string) {
	defer d.lock()()
	first, second := d.getFile(firstName), d.getFile(secondName)
	d.replaceEntry(firstName, second)
	d.replaceEntry(secondName, first)
}

// FlipBits inverts count random bits, each in a random non-empty file whose
// path isEligible accepts (nil accepts all), and returns the paths.
func (d *Disk) FlipBits(count int, isEligible func(path string) bool) []string {
	defer d.lock()()
	var flippedPaths []string
	paths, files := d.listEligibleFiles(isEligible)
	for ; count > 0 && len(files) > 0; count-- {
		index := d.random.IntN(len(files))
		offset, mask := d.drawUsedOffset(files[index]), byte(1)<<d.random.IntN(8)
		files[index].changeStoredBytes(offset, 1, func(data []byte) { data[0] ^= mask })
		flippedPaths = append(flippedPaths, paths[index])
	}
	return flippedPaths
}

func (d *Disk) listEligibleFiles(isEligible func(path string) bool) (paths []string, files []*inode) {
	d.current.root.walkFiles("", func(path string, file *inode) {
		if len(file.data) > 0 && (isEligible == nil || isEligible(path)) {
			paths, files = append(paths, path), append(files, file)
		}
	})
	return paths, files
}

// drawUsedOffset skips the preallocated zeros at the end of file, which hold nothing to damage.
func (d *Disk) drawUsedOffset(file *inode) int {
	return d.random.IntN(max(len(bytes.TrimRight(file.data, "\x00")), 1))
}

// getFile panics if name does not exist, because the test would then damage nothing.
func (d *Disk) getFile(name string) *inode {
	file, err := d.current.findInode("damage", name)
	if err != nil {
		panic(err)
	}
	return file
}

// replaceEntry durably gives name to child, or removes the name if child is nil.
func (d *Disk) replaceEntry(name string, child *inode) {
	parent := d.getFile(path.Dir(name))
	parent.changeEntries(directoryEntries{path.Base(name): child})
	parent.sync()
}

// changeStoredBytes calls change with the existing part of a range, in the readable and in the durable contents.
func (n *inode) changeStoredBytes(offset, length int, change func([]byte)) {
	for _, data := range [][]byte{n.data, n.durableData} {
		if offset < len(data) {
			change(data[offset:min(offset+length, len(data))])
		}
	}
}

func (n *inode) zeroRange(offset, length int) {
	n.changeStoredBytes(offset, length, func(data []byte) { clear(data) })
}

func (n *inode) truncate(size int) {
	n.data = n.data[:min(size, len(n.data))]
	n.durableData = n.durableData[:min(size, len(n.durableData))]
}
