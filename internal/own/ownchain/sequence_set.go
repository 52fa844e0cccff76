package ownchain

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/salvora/blocklace/internal/base/binenc"
)

// sequenceSet is a sparse bitmap of sequences. A node that copies the log holds every erased record in one, from
// the record's entry to that of its erasure, so it has to stay small with millions of members.
type sequenceSet struct {
	// words has the nonzero 64-bit words by index.
	words map[uint64]uint64
	count int
}

func (s *sequenceSet) contains(sequence uint64) bool {
	return s.words[sequence/64]&(1<<(sequence%64)) != 0
}

func (s *sequenceSet) add(sequence uint64) {
	s.setWord(sequence/64, s.words[sequence/64]|1<<(sequence%64))
}

func (s *sequenceSet) remove(sequence uint64) {
	s.setWord(sequence/64, s.words[sequence/64]&^(1<<(sequence%64)))
}

func (s *sequenceSet) setWord(index, word uint64) {
	s.count += bits.OnesCount64(word) - bits.OnesCount64(s.words[index])
	if word == 0 {
		delete(s.words, index)
		return
	}
	if s.words == nil {
		s.words = map[uint64]uint64{}
	}
	s.words[index] = word
}

func (s *sequenceSet) clone() sequenceSet { return sequenceSet{maps.Clone(s.words), s.count} }

// list yields the members in ascending order.
func (s *sequenceSet) list(yield func(uint64) bool) {
	for _, index := range slices.Sorted(maps.Keys(s.words)) {
		for word := s.words[index]; word != 0; word &= word - 1 {
			if !yield(index*64 + uint64(bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

func (s *sequenceSet) appendEncoding(data []byte) []byte {
	data = binary.AppendUvarint(data, uint64(len(s.words)))
	for _, index := range slices.Sorted(maps.Keys(s.words)) {
		data = binary.BigEndian.AppendUint64(binary.AppendUvarint(data, index), s.words[index])
	}
	return data
}

func readSequenceSet(reader *binenc.Reader) (set sequenceSet) {
	for range reader.ReadCount("word count", math.MaxInt32, 1) {
		index := reader.ReadUvarint("word index", 0, math.MaxUint64)
		set.setWord(index, reader.ReadUint64("word"))
	}
	return set
}
