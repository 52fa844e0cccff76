package routing

import (
	"iter"
	"math/bits"
)

// creatorSet is a bit set of creator indexes. Its zero value is empty.
type creatorSet []uint64

func (s *creatorSet) grow(wordCount int) {
	for len(*s) < wordCount {
		*s = append(*s, 0)
	}
}

func (s *creatorSet) add(index int) {
	s.grow(index/64 + 1)
	(*s)[index/64] |= 1 << (index % 64)
}

func (s *creatorSet) addAll(other creatorSet) {
	s.grow(len(other))
	for wordIndex, word := range other {
		(*s)[wordIndex] |= word
	}
}

// retain removes the indexes for which keep is false. It calls keep in ascending order.
func (s creatorSet) retain(keep func(index int) bool) {
	for wordIndex, word := range s {
		for ; word != 0; word &= word - 1 {
			if bit := bits.TrailingZeros64(word); !keep(64*wordIndex + bit) {
				s[wordIndex] &^= 1 << bit
			}
		}
	}
}

// drain removes and yields the indexes, in ascending order.
func (s creatorSet) drain() iter.Seq[int] {
	return func(yield func(int) bool) {
		for wordIndex := range s {
			for word := &s[wordIndex]; *word != 0; {
				bit := bits.TrailingZeros64(*word)
				if *word &^= 1 << bit; !yield(64*wordIndex + bit) {
					return
				}
			}
		}
	}
}
