package ancestry

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/internal/graph/quota"
)

const (
	// Each waiting range keeps its sponsorship, so the list must not grow with the depth of the search.
	// maxSponsorCount keeps the nearest sponsors and the farthest.
	maxSponsorCount = 32
	// verificationWeight is the number of lookups that the verification of a signature counts as.
	verificationWeight = maxLookupCount / maxBatchRangeCount
)

// deriveSponsorship returns the sponsorship of the dependencies of a range that is needed for the given reason.
// Unless isSigned, the range's key is still unknown, and its pointers must not be followed. Their past can be stored
// before the range passes the checks of a pack, so a forged range would spend its creator's allowance, and make the
// sender's branches indirect.
func (s *search) deriveSponsorship(dependent *entry, derived quota.Sponsorship) (_ quota.Sponsorship, isSigned bool) {
	creator := dependent.Creator
	if len(derived.Sponsors) > 0 && derived.Sponsors[0] == creator {
		return derived, true
	}
	if !s.verifyEntry(dependent) {
		return derived, false
	}
	sponsors := append(make([]block.MemberID, 0, len(derived.Sponsors)+1), creator)
	for _, sponsor := range derived.Sponsors {
		if sponsor != creator {
			sponsors = append(sponsors, sponsor)
		}
	}
	if len(sponsors) > maxSponsorCount {
		sponsors = slices.Delete(sponsors, maxSponsorCount-1, maxSponsorCount)
	}
	derived.Sponsors = sponsors
	return derived, true
}

// verifyEntry reports whether a range is known to be signed by its creator. It sets s.err if the range is forged.
func (s *search) verifyEntry(current *entry) bool {
	if current.isSigned || s.err != nil {
		return current.isSigned
	}
	// The key of the stored head is nearly always the right one, and is known before the range's parent has arrived.
	if view := s.options.View; !current.isHeadKeyTried {
		current.isHeadKeyTried = true
		if credential, err := view.CredentialAt(view.Head(current.Creator)); err == nil {
			s.lookupCount += verificationWeight
			if current.isSigned = s.options.VerifySignature(current.HashedRange, credential.Key); current.isSigned {
				return true
			}
		}
	}
	key := s.findSigningKey(current)
	if key == nil {
		return false
	}
	s.lookupCount += verificationWeight
	if current.isSigned = s.options.VerifySignature(current.HashedRange, *key); !current.isSigned {
		s.err = fmt.Errorf("%w: block %s: %w", pack.ErrInvalid, current.LastID(), block.ErrInvalidSignature)
	}
	return current.isSigned
}

// findSigningKey returns the key in effect at a range's last block, or nil while the chain before it is missing.
// The ranges on the way keep the result, so that a long chain is walked once per search.
func (s *search) findSigningKey(current *entry) (key *block.PublicKey) {
	var path []*entry
	for id := current.LastID(); ; {
		if count, _ := slices.BinarySearch(current.CredentialSequences, id.Sequence+1); count > 0 {
			key = s.verifyCredential(&current.Credentials[count-1])
			break
		}
		if key = current.parentKey; key != nil || current.keySearchNumber == s.searchCount {
			break
		}
		path, id = append(path, current), current.ParentID()
		if current = s.find(id); current == nil {
			key = s.findStoredKey(id)
			break
		}
	}
	for _, passed := range path {
		passed.parentKey, passed.keySearchNumber = key, s.searchCount
	}
	return key
}

func (s *search) verifyCredential(credential *block.Credential) *block.PublicKey {
	s.lookupCount += verificationWeight
	if s.err = s.options.VerifyCredential(credential); s.err != nil {
		return nil
	}
	return &credential.Key
}

// findStoredKey makes a lookup only where visitMissing would, which bounds those that fail.
func (s *search) findStoredKey(id block.ID) *block.PublicKey {
	if !s.mayRequest(id) {
		return nil
	}
	credential, err := s.options.View.CredentialAt(id)
	if err == nil {
		return &credential.Key
	}
	if !errors.Is(err, blockstore.ErrNotFound) {
		s.err = cmp.Or(s.err, err)
	}
	return nil
}
