package ownchain

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/salvora/blocklace/block"
)

// Mark is half of the second tag's suffix in a block with a record and two tags. The key table has the marks of the blocks
// whose records a restore has lost, so it finds them without any secret.
type Mark [len(block.TagSuffix{}) / 2]byte

// getMarkKey returns the key of the lost block that follows index earlier ones with mark.
func getMarkKey(mark Mark, index int) KeyDigest {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(append([]byte{keyDomainMark}, mark[:]...), uint64(index)))
	return KeyDigest(digest[:])
}

// indexMarks adds the keys of an adopted block that has just been appended.
func (c *Chain) indexMarks(header *block.Header) error {
	if header.Empty || len(header.Tags) != 2 {
		return nil
	}
	suffix := header.Tags[1].GetSuffix()
	for _, mark := range []Mark{Mark(suffix[:]), Mark(suffix[len(Mark{}):])} {
		sequences, err := c.findMarked(mark)
		if err != nil {
			return err
		}
		index := len(sequences)
		// Replay can find the key that an interrupted checkpoint has stored but not counted.
		if index > 0 && sequences[index-1] == header.Sequence {
			index--
		}
		c.keys.add(getMarkKey(mark, index), header.Sequence)
	}
	return nil
}

func (c *Chain) findMarked(mark Mark) (sequences []uint64, _ error) {
	for {
		sequence, err := c.FindKey(getMarkKey(mark, len(sequences)))
		if sequence == 0 || err != nil {
			return sequences, err
		}
		sequences = append(sequences, sequence)
	}
}

// ListLostWithMark returns the blocks with mark whose records a restore has lost.
func (c *Chain) ListLostWithMark(mark Mark) (ids []block.ID, _ error) {
	if len(c.losses.bounds) == 0 {
		return nil, nil
	}
	sequences, err := c.findMarked(mark)
	ids = make([]block.ID, len(sequences))
	for i := 0; i < len(ids) && err == nil; i++ {
		ids[i], err = c.GetID(sequences[i])
	}
	return ids, err
}
