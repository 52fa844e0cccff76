package sequencer

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// A record that a restore has lost has no metadata salt for block.ErasureTag, but a newer backup can return it. So the
// tag of its erasure derives from the salt of the chain's first record, which that backup has too.

func computeLostErasureTag(firstSalt *block.Salt, sequence uint64) block.Tag {
	mac := hmac.New(sha256.New, firstSalt[:])
	mac.Write(binary.BigEndian.AppendUint64([]byte("lace/1/lost-erasure\x00"), sequence))
	return block.Tag(mac.Sum(nil))
}

// findFirstSalt returns the metadata salt of the chain's first record, or nil if that is lost. It can fail with a
// *ownchain.DamageError or ownchain.ErrSearchIncomplete.
func findFirstSalt(chain *ownchain.Chain) (*block.Salt, error) {
	sequence, err := chain.FindFirstRecord()
	if sequence == 0 {
		return nil, err
	}
	item, _, err := chain.ReadItem(sequence)
	if err != nil || item.Kind != ownchain.ItemRecord {
		return nil, err
	}
	return &item.Metadata.Salt, nil
}

// listLostErasureTags returns a tag for each of sequences, or none if the erasure of lost records cannot be recorded.
func (s *Sequencer) listLostErasureTags(sequences []uint64) (tags []block.Tag, _ error) {
	if len(sequences) == 0 || s.confirmer.isBarred() {
		return nil, nil
	}
	firstSalt, err := findFirstSalt(s.chain)
	if firstSalt == nil {
		return nil, err
	}
	for _, sequence := range sequences {
		tags = append(tags, computeLostErasureTag(firstSalt, sequence))
	}
	return tags, nil
}

// CheckLostErasures reports whether EraseRecords records the erasure of the records that a restore has lost.
func (s *Sequencer) CheckLostErasures(done func(areRecorded bool, err error)) {
	s.startOperation(0, func(err error) { done(false, err) }, func(request *operation) error {
		return s.checkLostErasures(request, done)
	})
}

func (s *Sequencer) checkLostErasures(request *operation, done func(bool, error)) error {
	firstSalt, err := findFirstSalt(s.chain)
	if err != nil {
		return s.handleReadError(err, request, func() error { return s.checkLostErasures(request, done) })
	}
	if request.finish() {
		done(firstSalt != nil && !s.confirmer.isBarred(), nil)
	}
	return nil
}
