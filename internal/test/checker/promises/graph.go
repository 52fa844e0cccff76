package promises

import (
	"bytes"
	"crypto/sha256"
	"maps"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

type position struct {
	creator  spec.Member
	sequence uint64
}

// sequences holds the highest sequence of each creator in some set of blocks.
type sequences map[spec.Member]uint64

// graphState is the union of the blocks in all responses.
type graphState struct {
	hashes           map[position]spec.Hash // From every ID that a node returned.
	highestSequences sequences
	finalSequences   sequences // highestSequences at the end of the load.
	headers          map[position]*spec.Header
	attestations     map[spec.Hash]*spec.Attestation // By the hash of the encoding; nil if invalid.
	credentials      map[position][]byte             // The credential in effect at each block.
	dependencies     map[position]sequences          // What the chain up to each block points to.
	ancestors        map[ancestry]sequences          // The cache of getAncestors.
}

func newGraphState() graphState {
	return graphState{
		hashes:           map[position]spec.Hash{},
		highestSequences: sequences{},
		headers:          map[position]*spec.Header{},
		attestations:     map[spec.Hash]*spec.Attestation{},
		credentials:      map[position][]byte{},
		dependencies:     map[position]sequences{},
		ancestors:        map[ancestry]sequences{},
	}
}

func getPosition(id spec.ID) position { return position{id.Creator, id.Sequence} }

func (c *observations) copyHighestSequences() sequences { return maps.Clone(c.highestSequences) }

// addID checks that no other response had another hash at the position of id.
func (c *graphChecker) addID(at call, id spec.ID) {
	if c.isDishonest(id.Creator) {
		return
	}
	known, ok := c.hashes[getPosition(id)]
	if !ok {
		known, c.hashes[getPosition(id)] = id.Hash, id.Hash
		c.highestSequences[id.Creator] = max(c.highestSequences[id.Creator], id.Sequence)
	}
	c.assert(NoFork, known == id.Hash, "%s returned %s, but an earlier response had the hash %x there", at, id, known)
}

// addBlocks verifies the headers of one response against their IDs and the attestations of that response.
func (c *graphChecker) addBlocks(
	at call,
	blocks []trace.Block,
	attestations []trace.Attestation,
	needsAttestations bool,
) {
	attested := map[spec.ID]bool{}
	for _, entry := range attestations {
		key := spec.Hash(sha256.Sum256(entry.Encoding))
		attestation, ok := c.attestations[key]
		if !ok {
			var err error
			attestation, err = c.network.VerifyAttestation(entry.Encoding)
			if !c.assert(Signatures, err == nil, "%s returned an invalid attestation: %v", at, err) {
				attestation = nil
			}
			c.attestations[key] = attestation
		}
		if attestation == nil {
			continue
		}
		for _, id := range attestation.Blocks {
			attested[id] = true
			if !ok {
				c.addID(at, id)
			}
		}
	}
	for _, block := range blocks {
		computed := block.ComputeID()
		if needsAttestations {
			c.assert(Signatures, attested[block.ID], "%s returned %s without a valid attestation", at, block.ID)
		}
		c.checkMarks(at, block.ID, block.CreatorConvicted, block.Revoked)
		if !c.assert(Hashes, computed == block.ID, "%s returned %s, whose header hashes to %s", at, block.ID, computed) {
			continue
		}
		c.addID(at, block.ID)
		c.addExposure(at, block.ID)
		if c.isDishonest(block.Creator) {
			c.forkHeaders[block.ID] = &block.Header
		} else if c.headers[getPosition(block.ID)] == nil {
			c.headers[getPosition(block.ID)] = &block.Header
		} else {
			continue
		}
		if block.Sequence > 1 {
			c.addID(at, spec.ID{Creator: block.Creator, Sequence: block.Sequence - 1, Hash: block.PreviousHash})
		}
		for _, pointer := range block.Pointers {
			c.addID(at, pointer.ID)
		}
	}
}

// getHeader returns the header of exactly id, or nil if no node returned it.
func (c *observations) getHeader(id spec.ID) *spec.Header {
	if c.isDishonest(id.Creator) {
		return c.forkHeaders[id]
	}
	if header := c.headers[getPosition(id)]; header != nil && header.ComputeID() == id {
		return header
	}
	return nil
}

// listHeaders returns every header that a node returned.
func (c *observations) listHeaders() map[spec.ID]*spec.Header {
	headers := maps.Clone(c.forkHeaders)
	for at, header := range c.headers {
		headers[c.getID(at)] = header
	}
	return headers
}

// getID returns the ID of an honest member's block.
func (c *observations) getID(at position) spec.ID {
	return spec.ID{Creator: at.creator, Sequence: at.sequence, Hash: c.hashes[at]}
}

// checkGraph derives the credential and the dependencies of each block, and checks the keys of the attestations.
func (c *graphChecker) checkGraph() {
	for creator := range c.highestSequences {
		var credential []byte
		dependencies := sequences{}
		for at := (position{creator, 1}); c.headers[at] != nil; at.sequence++ {
			header := c.headers[at]
			if len(header.Credential) > 0 {
				credential = header.Credential
			}
			if len(header.Pointers) > 0 {
				dependencies = maps.Clone(dependencies)
			}
			for _, pointer := range header.Pointers {
				if !c.isDishonest(pointer.ID.Creator) {
					dependencies[pointer.ID.Creator] = max(dependencies[pointer.ID.Creator], pointer.ID.Sequence)
				}
			}
			c.credentials[at], c.dependencies[at] = credential, dependencies
		}
	}
	for _, attestation := range c.attestations {
		if attestation == nil {
			continue
		}
		last := attestation.Blocks[len(attestation.Blocks)-1]
		if credential, ok := c.credentials[getPosition(last)]; ok {
			c.assert(
				Signatures,
				bytes.Equal(credential, attestation.Credential),
				"the range that ends at %s is signed by a key that is not in effect there",
				last,
			)
		}
	}
}
