package spec

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// Interval is the claim that LastBlock and its predecessors down to FirstSequence are attested.
type Interval struct {
	FirstSequence uint64 `json:"first_sequence"`
	LastBlock     ID     `json:"last_block"`
}

// Erasure reveals the key of the tag that records the erasure of Block.
type Erasure struct {
	Block ID   `json:"block"`
	Key   Hash `json:"key"`
}

// Bundle is an offline proof of a decision or an interval. Equivocation claims and amendments are not supported.
type Bundle struct {
	Format       string       `json:"format"`
	Network      Hash         `json:"network"`
	Decision     *ID          `json:"decision,omitempty"`
	Interval     *Interval    `json:"interval,omitempty"`
	Attestations [][]byte     `json:"attestations"`
	Disclosures  []Disclosure `json:"disclosures,omitempty"`
	Erasures     []Erasure    `json:"erasures,omitempty"`
	Lost         []ID         `json:"lost,omitempty"`
}

// VerifyBundle applies the steps in docs/format.md. It returns the attested blocks, and those among them that the
// claim covers.
func (n *Network) VerifyBundle(bundle *Bundle) (attested map[ID]*Header, claimed []ID, err error) {
	if bundle.Format != "lace-bundle/1" || bundle.Network != n.ID || (bundle.Decision == nil) == (bundle.Interval == nil) {
		return nil, nil, errors.New("bundle has another format or network, or not exactly one claim")
	}
	if attested, err = n.collectAttested(bundle.Attestations); err != nil {
		return nil, nil, err
	}
	if err := verifyOpenings(bundle, attested); err != nil {
		return nil, nil, err
	}
	claim := bundle.Interval
	if claim == nil {
		claim = &Interval{FirstSequence: bundle.Decision.Sequence, LastBlock: *bundle.Decision}
	}
	for id := claim.LastBlock; ; id = (ID{id.Creator, id.Sequence - 1, attested[id].PreviousHash}) {
		if attested[id] == nil {
			return nil, nil, fmt.Errorf("claimed block %s is not attested", id)
		}
		if claimed = append(claimed, id); id.Sequence == claim.FirstSequence {
			return attested, claimed, nil
		}
	}
}

func (n *Network) collectAttested(encodings [][]byte) (map[ID]*Header, error) {
	attested, hashes := map[ID]*Header{}, map[ID]Hash{} // The keys of hashes have a zero Hash.
	signers := map[ID][][]byte{}                        // The credentials that have signed a block.
	for _, encoding := range encodings {
		attestation, err := n.verifyAttestation(encoding, func(id ID, header Header) { attested[id] = &header })
		if err != nil {
			return nil, err
		}
		last := attestation.Blocks[len(attestation.Blocks)-1]
		signers[last] = append(signers[last], attestation.Credential)
	}
	for id, header := range attested {
		for sequence, hash := range map[uint64]Hash{id.Sequence: id.Hash, id.Sequence - 1: header.PreviousHash} {
			position := ID{Creator: id.Creator, Sequence: sequence}
			if known, ok := hashes[position]; ok && known != hash {
				return nil, fmt.Errorf("attestations conflict at %s:%d", id.Creator, sequence)
			}
			hashes[position] = hash
		}
	}
	return attested, checkKeyHistory(attested, signers)
}

// checkKeyHistory checks that no replaced key returns, and that between consecutive blocks only a credential changes
// the key.
func checkKeyHistory(attested map[ID]*Header, signers map[ID][][]byte) error {
	ids := slices.SortedFunc(maps.Keys(attested), func(a, b ID) int {
		return cmp.Or(slices.Compare(a.Creator[:], b.Creator[:]), cmp.Compare(a.Sequence, b.Sequence))
	})
	var previous ID
	var keys []string // of the chain so far, the current one last
	mayChange := true
	for _, id := range ids {
		if id.Creator != previous.Creator {
			keys = nil
		}
		credentials := signers[id]
		if own := attested[id].Credential; own != nil {
			credentials = append(credentials, own)
		}
		isConsecutive := id.Creator == previous.Creator && id.Sequence == previous.Sequence+1
		mayChange = mayChange || !isConsecutive || attested[id].Credential != nil
		for _, credential := range credentials {
			key := string(credential[8:40])
			if len(keys) == 0 || key != keys[len(keys)-1] {
				if !mayChange || slices.Contains(keys, key) {
					return fmt.Errorf("%s is signed by a key that its chain has replaced or not introduced", id)
				}
				keys = append(keys, key)
			}
			mayChange = false
		}
		previous = id
	}
	return nil
}

// verifyOpenings checks the disclosures and erasures of bundle.
func verifyOpenings(bundle *Bundle, attested map[ID]*Header) error {
	disclosures := map[ID]Disclosure{}
	for _, disclosure := range bundle.Disclosures {
		commitment, err := disclosure.ComputeCommitment()
		if err == nil && disclosure.Metadata != nil {
			_, err = DecodeKind(disclosure.Metadata.Content)
		}
		_, isRepeated := disclosures[disclosure.Block]
		if header := attested[disclosure.Block]; err != nil || isRepeated || header == nil || header.Empty ||
			header.Commitment != commitment {
			return errors.Join(fmt.Errorf("disclosure of %s is repeated or matches no attested block", disclosure.Block), err)
		}
		if disclosure.Terms != nil {
			if _, err := DecodeEnvelope(disclosure.Block.Creator, disclosure.Terms.Content); err != nil {
				return err
			}
		}
		disclosures[disclosure.Block] = disclosure
	}
	for _, id := range bundle.Lost {
		_, isDisclosed := disclosures[id]
		if isDisclosed || attested[id] == nil || attested[id].Empty {
			return fmt.Errorf("the lost %s is disclosed, empty or not attested", id)
		}
	}
	for _, erasure := range bundle.Erasures {
		erased, hasTag := erasure.Block, false
		tag := computeErasureTagFromKey(erasure.Key, erased.Sequence)
		for id, header := range attested {
			hasTag = hasTag || slices.Contains(header.Tags, tag) && id.Creator == erased.Creator && id.Sequence > erased.Sequence
		}
		metadata := disclosures[erased].Metadata
		if header := attested[erased]; !hasTag || header == nil || header.Empty ||
			metadata != nil && ComputeErasureTag(metadata.Salt, erased.Sequence) != tag {
			return fmt.Errorf("erasure of %s is not proved", erased)
		}
	}
	return nil
}
