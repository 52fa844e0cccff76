// Package fingerprint finds fragments of many random byte strings at any offset
// of a stream, at a few nanoseconds per byte.
package fingerprint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
)

// FragmentBytes is the length of a fragment. Shorter strings cannot be told
// from chance matches, and a Set ignores them.
const FragmentBytes = 12

const filterBits = 26

type fragment [FragmentBytes]byte

// Set holds fragments of strings, each with a label. It is safe for concurrent use.
type Set[Label comparable] struct {
	// filter is a Bloom filter with two bits in one word per fragment. It is
	// keyed by the fragment's own first bytes, which are random.
	filter []atomic.Uint64
	mutex  sync.RWMutex
	labels map[fragment]Label
}

// NewSet returns an empty set.
func NewSet[Label comparable]() *Set[Label] {
	return &Set[Label]{filter: make([]atomic.Uint64, 1<<filterBits/64), labels: map[fragment]Label{}}
}

func (s *Set[Label]) locate(data []byte) (word *atomic.Uint64, mask uint64) {
	key := binary.LittleEndian.Uint64(data)
	return &s.filter[key&(1<<filterBits/64-1)], 1<<(key>>58) | 1<<(key>>52&63)
}

// Add records the first, middle and last fragment of data.
func (s *Set[Label]) Add(data []byte, label Label) {
	lastOffset := len(data) - FragmentBytes
	if lastOffset < 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, offset := range []int{0, lastOffset / 2, lastOffset} {
		s.labels[fragment(data[offset:])] = label
		word, mask := s.locate(data[offset:])
		word.Or(mask)
	}
}

func (s *Set[Label]) search(data []byte, onMatch func(Label)) {
	for ; len(data) >= FragmentBytes; data = data[1:] {
		if word, mask := s.locate(data); word.Load()&mask != mask {
			continue
		}
		s.mutex.RLock()
		label, isPresent := s.labels[fragment(data)]
		s.mutex.RUnlock()
		if isPresent {
			onMatch(label)
		}
	}
}

// NewScanner returns a writer that calls onMatch for each fragment in the bytes
// written to it, including one that spans several writes. It never fails.
func (s *Set[Label]) NewScanner(onMatch func(Label)) io.Writer {
	return &scanner[Label]{set: s, onMatch: onMatch}
}

type scanner[Label comparable] struct {
	set     *Set[Label]
	onMatch func(Label)
	// tail holds the last FragmentBytes-1 bytes of the stream.
	tail []byte
}

func (s *scanner[Label]) Write(data []byte) (int, error) {
	const overlap = FragmentBytes - 1
	s.tail = append(s.tail, data[:min(len(data), overlap)]...)
	s.set.search(s.tail, s.onMatch)
	s.set.search(data, s.onMatch)
	last := s.tail
	if len(data) >= overlap {
		last = data
	}
	s.tail = append(s.tail[:0], last[max(0, len(last)-overlap):]...)
	return len(data), nil
}

// ScanDirectory returns the labels found in the files below directory, each
// with the path of one such file. Files may be deleted during the scan.
func (s *Set[Label]) ScanDirectory(directory string) (map[Label]string, error) {
	found := map[Label]string{}
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = copyFile(s.NewScanner(func(label Label) { found[label] = path }), path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("scan %s: %w", directory, err)
	}
	return found, nil
}

func copyFile(destination io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, file)
	return errors.Join(err, file.Close())
}
