package sequencer

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// MarkLookup is the result of LookUpMark.
type MarkLookup struct {
	// Suffix gives a record the name if it ends the second of its two tags. Only this member can recognize it.
	Suffix block.TagSuffix
	// Lost has the blocks with the name whose records a restore has lost.
	Lost []block.ID
}

func computeMark(secret *block.Salt, name string) ownchain.Mark {
	mac := hmac.New(sha256.New, secret[:])
	mac.Write([]byte("lace/1/mark\x00" + name))
	return ownchain.Mark(mac.Sum(nil))
}

// LookUpMark finds a name that, unlike an idempotency key, outlives the loss of its record. Its suffix has one mark under
// the signing key, which a rotation retires, and one under the salt of the first record, which an early backup lacks. The
// caller must have passed a barrier.
func (s *Sequencer) LookUpMark(name string, done func(MarkLookup, error)) {
	s.startOperation(0, func(err error) { done(MarkLookup{}, err) }, func(request *operation) error {
		return s.withKeySecret(request, func(keySecret *block.Salt) error {
			return s.lookUpMark(request, name, keySecret, done)
		})
	})
}

func (s *Sequencer) lookUpMark(
	request *operation,
	name string,
	keySecret *block.Salt,
	done func(MarkLookup, error),
) error {
	result, err := s.readMarks(name, keySecret)
	if err != nil {
		return s.handleReadError(err, request, func() error { return s.lookUpMark(request, name, keySecret, done) })
	}
	if request.finish() {
		done(result, nil)
	}
	return nil
}

func (s *Sequencer) readMarks(name string, keySecret *block.Salt) (result MarkLookup, _ error) {
	first, err := s.chain.FindFirstHeldRecord()
	if err != nil {
		return result, err
	}
	firstSalt := new(block.Salt(sha256.Sum256(keySecret[:]))) // The two halves must differ.
	if first != 0 {
		item, _, err := s.chain.ReadItem(first)
		if err != nil {
			return result, err
		}
		firstSalt = &item.Metadata.Salt
	}
	for i, secret := range []*block.Salt{keySecret, firstSalt} {
		mark := computeMark(secret, name)
		copy(result.Suffix[i*len(mark):], mark[:])
		lost, err := s.chain.ListLostWithMark(mark)
		if err != nil {
			return result, err
		}
		result.Lost = append(result.Lost, lost...)
	}
	slices.SortFunc(result.Lost, block.ID.Compare)
	result.Lost = slices.Compact(result.Lost)
	return result, nil
}
