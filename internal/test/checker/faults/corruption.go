package faults

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/load"
)

const sectorBytes = 512

// The ways to damage a file.
const (
	damageInvert   = "invert"
	damageZero     = "zero"
	damageTruncate = "truncate"
	damageDelete   = "delete"
	damageSwap     = "swap"
	damageRevert   = "revert" // To its content at the node's previous damage, as if the writes since were lost.
)

var damages = []string{damageInvert, damageZero, damageTruncate, damageDelete, damageSwap, damageRevert}

// fileDamage is one damage of one kind of file. The kind is the file's path without its numbers.
type fileDamage struct{ kind, damage string }

var numberPattern = regexp.MustCompile(`[0-9a-f]{8,}|[0-9]+`)

// damageCycle counts the damages of a run, so that each is applied to each kind of file before any is repeated.
type damageCycle struct {
	mutex  sync.Mutex
	counts map[fileDamage]int
}

// selectNext returns the least used combination of a damage and one of paths, which are relative to a data directory.
func (c *damageCycle) selectNext(paths []string, random *rand.Rand) (path, damage string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var best fileDamage
	for _, index := range random.Perm(len(paths) * len(damages)) {
		candidatePath := paths[index/len(damages)]
		candidate := fileDamage{numberPattern.ReplaceAllString(candidatePath, "N"), damages[index%len(damages)]}
		if path == "" || c.counts[candidate] < c.counts[best] {
			path, best = candidatePath, candidate
		}
	}
	c.counts[best]++
	return path, best.damage
}

// trimPreallocation removes the zeros at the end of a file, which hold nothing to corrupt.
func trimPreallocation(data []byte) []byte { return bytes.TrimRight(data, "\x00") }

// readUsedFiles returns the content of each file under directory that has some, by relative path.
func readUsedFiles(directory string) (map[string][]byte, error) {
	contents := map[string][]byte{}
	err := readFiles(directory, func(path string, data []byte) {
		if len(trimPreallocation(data)) > 0 {
			contents[strings.TrimPrefix(path, directory+string(filepath.Separator))] = data
		}
	})
	return contents, err
}

// corruptDisk damages up to four random files under subdirectory.
func (s *scenario) corruptDisk(subdirectory string) error {
	for range 1 + s.random.IntN(4) {
		err := s.corruptFile(subdirectory, func(paths []string) (path, damage string) {
			return paths[s.random.IntN(len(paths))], damages[s.random.IntN(len(damages))]
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// corruptFile damages one of the files of nodes[0] whose path starts with prefix, as selectDamage decides.
func (s *scenario) corruptFile(prefix string, selectDamage func(paths []string) (path, damage string)) error {
	directory := s.getDataDirectory()
	contents, err := readUsedFiles(directory)
	p := s.devnet.getProcess(s.nodes[0])
	earlierContents := p.contentsAtDamage
	p.contentsAtDamage = maps.Clone(contents)
	maps.DeleteFunc(contents, func(path string, _ []byte) bool { return !strings.HasPrefix(path, prefix) })
	if err != nil || len(contents) == 0 {
		return err
	}
	paths := slices.Sorted(maps.Keys(contents))
	path, damage := selectDamage(paths)
	// A file of the same kind is the hardest to tell from the right one.
	others := slices.DeleteFunc(slices.Clone(paths), func(other string) bool {
		return other == path || numberPattern.ReplaceAllString(other, "") != numberPattern.ReplaceAllString(path, "")
	})
	if len(others) == 0 {
		others = slices.DeleteFunc(paths, func(other string) bool { return other == path })
	}
	if len(others) == 0 && damage == damageSwap {
		damage = damageDelete
	}
	data, earlierData := trimPreallocation(contents[path]), earlierContents[path]
	offset := s.random.IntN(len(data))
	description := fmt.Sprintf("%s (%d bytes used): %s", path, len(data), damage)
	path = filepath.Join(directory, path)
	switch damage {
	case damageDelete:
		err = os.Remove(path)
	case damageRevert:
		description += fmt.Sprintf(" to %d earlier bytes", len(earlierData))
		err = os.WriteFile(path, earlierData, 0o600)
	case damageTruncate:
		offset *= min(s.random.IntN(4), 1) // A quarter of the time, nothing remains.
		description += fmt.Sprintf(" to %d bytes", offset)
		err = os.Truncate(path, int64(offset))
	case damageSwap:
		other := others[s.random.IntN(len(others))]
		description += " with " + other
		err = swapFiles(path, filepath.Join(directory, other))
	case damageZero:
		offset -= offset % sectorBytes
		zeros := make([]byte, min(sectorBytes<<s.random.IntN(10), len(data)-offset))
		description += fmt.Sprintf(" %d bytes at offset %d", len(zeros), offset)
		err = overwriteFile(path, offset, zeros)
	case damageInvert:
		region := data[offset:min(offset+1<<s.random.IntN(10), len(data))]
		for index := range region {
			region[index] ^= 0xff
		}
		description += fmt.Sprintf(" %d bytes at offset %d", len(region), offset)
		err = overwriteFile(path, offset, region)
	}
	s.recordStep(s.nodes[0], description)
	return err
}

func swapFiles(path, otherPath string) error {
	temporaryPath := path + ".swapped"
	return errors.Join(os.Rename(path, temporaryPath), os.Rename(otherPath, path), os.Rename(temporaryPath, otherPath))
}

func overwriteFile(path string, offset int, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(offset))
	return errors.Join(err, file.Close())
}

// corruptEachFile applies the next damages of the run's cycle anywhere in the data directory.
func (s *scenario) corruptEachFile() { s.corruptInTurn("", 12) }

// corruptSealedSegments first fills a segment of the graph, which a short run would not.
func (s *scenario) corruptSealedSegments() {
	const recordCount = 13_000 // 35 MB of headers.
	s.workload.AppendLargeHeaders(s.ctx, s.nodes[0].Organization, recordCount)
	s.corruptInTurn("graph", 15)
}

// corruptInTurn damages count files under prefix, with one restart each. It stops the node with SIGTERM half of the
// time, after which the indexes of the own chain are on disk.
func (s *scenario) corruptInTurn(prefix string, count int) {
	for range count {
		s.stop(s.nodes[:1], []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[s.random.IntN(2)])
		s.runStep(func() error {
			return s.corruptFile(prefix, func(paths []string) (path, damage string) {
				return s.damageCycle.selectNext(paths, s.random)
			})
		})
		s.runStep(s.runOfflineCheck)
		s.start(s.nodes[:1])
		if s.err != nil || !s.waitUntilReady(s.nodes[:1]) {
			return
		}
		load.Sleep(s.ctx, time.Second) // The clients use the node.
	}
}

// runOfflineCheck records a failure if "lace check" changes a file of the stopped node, or rejects intact files.
func (s *scenario) runOfflineCheck() error {
	computeDigests := func() (map[string][sha256.Size]byte, error) {
		digests := map[string][sha256.Size]byte{}
		return digests, readFiles(
			s.getDataDirectory(),
			func(path string, data []byte) { digests[path] = sha256.Sum256(data) },
		)
	}
	before, beforeErr := computeDigests()
	checkErr := s.devnet.runOffline(s.ctx, s.devnet.getProcess(s.nodes[0]), "check")
	s.recordStep(s.nodes[0], fmt.Sprintf("lace check found a problem: %t", checkErr != nil))
	// The converse does not hold: a truncated log can equal an earlier, valid one.
	if checkErr != nil && !reportsOnlyPendingErasures(checkErr.Error()) &&
		s.devnet.getProcess(s.nodes[0]).contentsAtDamage == nil {
		s.recordFailure(s.nodes[0], "the files of %s are intact, but: %v", s.nodes[0], checkErr)
	}
	after, afterErr := computeDigests()
	if !maps.Equal(before, after) {
		s.recordFailure(s.nodes[0], "lace check changed the data directory of %s", s.nodes[0])
	}
	return errors.Join(beforeErr, afterErr)
}

// reportsOnlyPendingErasures reports whether the only problems in the output of "lace check" are erasures that the
// node had not yet overwritten when it stopped, which an intact directory can have.
func reportsOnlyPendingErasures(output string) bool {
	pendingCount := strings.Count(output, "is not overwritten yet")
	return pendingCount > 0 && pendingCount == strings.Count(output, "\nproblem ")
}
