package testvectors

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var errTrailingBytes = errors.New("trailing bytes")

// newRichChain returns 12 blocks: 2 has pointers, 3 has tags, 4 is empty and 6 rotates the key.
func newRichChain(network *testnetwork.Network) *testnetwork.Chain {
	tip := network.Members[1].NewChain().Extend(1).LastID()
	distant := block.ID{Creator: network.Members[2].ID, Sequence: block.MaxSequence, Hash: block.Hash{7}}
	chain := network.Members[0].NewChain()
	first := chain.Append()
	chain.AppendHeader(block.Header{Commitment: block.Hash{1}, Pointers: []block.Pointer{
		{ID: tip}, {ID: distant, Kind: block.PointerReference}, {ID: first, Kind: block.PointerReference},
	}})
	chain.AppendHeader(block.Header{Commitment: block.Hash{2}, Tags: []block.Tag{{1}, {2}}})
	chain.AppendHeader(block.Header{Empty: true})
	chain.Append()
	chain.RotateKey()
	chain.AppendHeader(block.Header{Empty: true, Pointers: []block.Pointer{{ID: tip}}, Tags: []block.Tag{{3}}})
	chain.Extend(6)
	return chain
}

func listIDs(chain *testnetwork.Chain, first, last uint64) (ids []block.ID) {
	for sequence := first; sequence <= last; sequence++ {
		ids = append(ids, chain.IDAt(sequence))
	}
	return ids
}

func listRangeIDs(hashed *block.HashedRange) (ids []block.ID) {
	for i, hash := range hashed.Hashes {
		ids = append(ids, block.ID{Creator: hashed.Creator, Sequence: hashed.First + uint64(i), Hash: hash})
	}
	return ids
}

func TestRanges(t *testing.T) {
	network := newNetwork()
	member, other := network.Members[0], network.Members[1]
	chain := newRichChain(network)
	newValid := func(name string, first, last uint64) blockVector {
		return blockVector{name, chain.SignRange(first, last).AppendEncoding(nil), true, listIDs(chain, first, last)}
	}
	newInvalid := func(name string, first uint64, count int, bodies ...[]byte) blockVector {
		invalid := block.Range{Creator: member.ID, First: first, Count: count, Bodies: slices.Concat(bodies...)}
		return blockVector{Name: name, Encoding: invalid.AppendEncoding(nil)}
	}
	hash := make([]byte, 32)
	plain := append([]byte{0x20}, hash...)
	encodePointer := func(creator block.MemberID, sequenceAndKind ...byte) []byte {
		return slices.Concat(creator[:], sequenceAndKind, hash)
	}
	encodeCredential := func(owner *testnetwork.Member, firstSequence uint64) []byte {
		credential := owner.Credential
		credential.FirstSequence = firstSequence
		return credential.AppendEncoding([]byte{0x29})
	}
	single := chain.SignRange(5, 5).AppendEncoding(nil)
	fullBody := slices.Concat([]byte{0x25, 64}, bytes.Repeat(hash, 64))

	checkBlockVectors(t, "ranges.json", []blockVector{
		newValid("first block", 1, 1),
		newValid("pointers", 2, 2),
		newValid("tags", 3, 3),
		newValid("empty block", 4, 4),
		newValid("plain block", 5, 5),
		newValid("key rotation", 6, 6),
		newValid("whole chain", 1, 12),
		{Name: "truncated", Encoding: single[:len(single)-1]},
		{Name: "trailing byte", Encoding: slices.Concat(single, []byte{0})},
		{Name: "first sequence is not a minimal varint", Encoding: slices.Concat(single[:8], []byte{0x85, 0}, single[9:])},
		newInvalid("sequence 0", 0, 1, plain),
		newInvalid("last sequence is 2^62", block.MaxSequence, 2, plain, plain),
		newInvalid("no blocks", 5, 0),
		newInvalid("2049 blocks", 5, 2049, bytes.Repeat([]byte{0x21}, 2049)),
		newInvalid("bodies exceed 64 KiB", 5, 32, bytes.Repeat(fullBody, 32)),
		newInvalid("fewer bodies than count", 5, 2, plain),
		newInvalid("more bodies than count", 5, 1, plain, plain),
		newInvalid("truncated commitment", 5, 1, plain[:32]),
		newInvalid("version 0", 5, 1, []byte{0x00}, hash),
		newInvalid("version 2", 5, 1, []byte{0x40}, hash),
		newInvalid("reserved flag", 5, 1, []byte{0x30}, hash),
		newInvalid("pointer count 0", 5, 1, []byte{0x23, 0}),
		newInvalid("pointer count 65", 5, 1, []byte{0x23, 65}, bytes.Repeat(encodePointer(other.ID, 2), 65)),
		newInvalid("pointer to sequence 0", 5, 1, []byte{0x23, 1}, encodePointer(other.ID, 1)),
		newInvalid(
			"pointer to sequence 2^62",
			5,
			1,
			[]byte{0x23, 1},
			encodePointer(other.ID, binary.AppendUvarint(nil, 1<<63)...),
		),
		newInvalid("pointer sequence is not a minimal varint", 5, 1, []byte{0x23, 1}, encodePointer(other.ID, 0x82, 0)),
		newInvalid("pointer to the own sequence", 5, 1, []byte{0x23, 1}, encodePointer(member.ID, 2*5)),
		newInvalid("tag count 0", 5, 1, []byte{0x25, 0}),
		newInvalid("tag count 65", 5, 1, []byte{0x25, 65}, bytes.Repeat(hash, 65)),
		newInvalid("first block without credential", 1, 1, plain),
		newInvalid("credential of another member", 5, 1, encodeCredential(other, 1)),
		newInvalid("credential before its first sequence", 5, 1, encodeCredential(member, 6)),
		newInvalid("credential with first sequence 0", 5, 1, encodeCredential(member, 0)),
	}, func(encoding []byte) ([]block.ID, error) {
		decoded, rest, err := block.DecodeRange(encoding)
		if err != nil || len(rest) > 0 {
			return nil, cmp.Or(err, errTrailingBytes)
		}
		hashed, err := block.HashRange(decoded)
		if err != nil {
			return nil, err
		}
		return listRangeIDs(hashed), nil
	})
}

func TestAttestations(t *testing.T) {
	network := newNetwork()
	member, other := network.Members[0], network.Members[1]
	chain := newRichChain(network)
	newValid := func(name string, first, last uint64) blockVector {
		return blockVector{name, new(chain.Attest(first, last)).AppendEncoding(nil), true, listIDs(chain, first, last)}
	}
	newInvalid := func(name string, attestation block.Attestation) blockVector {
		return blockVector{Name: name, Encoding: attestation.AppendEncoding(nil)}
	}
	// resign signs a range with the first signing key, so that only the intended rule is violated.
	resign := func(signed block.Range, networkID block.Hash, credential block.Credential) block.Attestation {
		signed.Signature = must(block.SignBlock(member.SigningKey, networkID, must(block.HashRange(signed)).LastID()))
		return block.Attestation{Range: signed, Credential: credential}
	}
	certify := func(root, owner *testnetwork.Member, networkID block.Hash, firstSequence uint64) block.Credential {
		return must(block.SignCredential(root.RootKey, networkID, owner.ID, member.Credential.Key, firstSequence))
	}
	plain := chain.SignRange(5, 5).Range
	wrongParent := chain.SignRange(1, 1).Range
	wrongParent.PreviousHash[0] ^= 1
	changedBody := chain.Attest(5, 5)
	changedBody.Range.Bodies = flipBit(changedBody.Range.Bodies, -1)
	forgedCredential := member.Credential
	forgedCredential.Signature[0] ^= 1
	forgedInside := plain
	forgedInside.Count = 2
	forgedInside.Bodies = member.Credential.AppendEncoding(append(forgedCredential.AppendEncoding([]byte{0x29}), 0x29))
	applicantChain := network.NewApplicant(3).NewChain()
	applicantChain.Append()

	checkBlockVectors(t, "attestations.json", []blockVector{
		newValid("from the first block", 1, 5),
		newValid("without a credential in the bodies", 2, 4),
		newValid("across a key rotation", 1, maxBlocksPerSignature),
		newValid("after a key rotation", 9, 12),
		{
			"credential at its first sequence",
			new(resign(plain, network.ID, certify(member, member, network.ID, 5))).AppendEncoding(nil),
			true,
			listIDs(chain, 5, 5),
		},
		newInvalid("more blocks than max_blocks_per_signature", chain.Attest(1, maxBlocksPerSignature+1)),
		newInvalid("changed body", changedBody),
		newInvalid("first block does not follow the network ID", resign(wrongParent, network.ID, member.Credential)),
		newInvalid("signed for another network", resign(plain, block.Hash{}, member.Credential)),
		newInvalid(
			"signed by the key that the range retires",
			resign(chain.SignRange(5, 7).Range, network.ID, member.Credential),
		),
		newInvalid(
			"credential for another key",
			block.Attestation{Range: chain.SignRange(9, 9).Range, Credential: member.Credential},
		),
		newInvalid("credential before its first sequence", resign(plain, network.ID, certify(member, member, network.ID, 6))),
		newInvalid("credential of another member", resign(plain, network.ID, certify(other, other, network.ID, 1))),
		newInvalid(
			"credential by another member's root key",
			resign(plain, network.ID, certify(other, member, network.ID, 1)),
		),
		newInvalid("credential for another network", resign(plain, network.ID, certify(member, member, block.Hash{}, 1))),
		newInvalid("forged credential", resign(plain, network.ID, forgedCredential)),
		newInvalid("forged credential in an earlier body", resign(forgedInside, network.ID, member.Credential)),
		newInvalid("unknown member", applicantChain.Attest(1, 1)),
	}, func(encoding []byte) ([]block.ID, error) {
		attestation, rest, err := block.DecodeAttestation(encoding)
		if err != nil || len(rest) > 0 {
			return nil, cmp.Or(err, errTrailingBytes)
		}
		hashed, err := network.Roster.VerifyAttestation(&attestation)
		if err != nil {
			return nil, err
		}
		return listRangeIDs(hashed), nil
	})
}

func TestProofs(t *testing.T) {
	network := newNetwork()
	chain := newRichChain(network)
	fork, rootFork := chain.Fork(4), chain.Fork(0)
	fork.Extend(8)
	rootFork.Extend(1)
	otherChain := network.Members[1].NewChain()
	otherChain.Extend(5)
	encode := func(first, second block.Attestation) []byte {
		return (&block.EquivocationProof{First: first, Second: second}).AppendEncoding(nil)
	}
	listConflict := func(branch *testnetwork.Chain, sequence uint64) []block.ID {
		return []block.ID{chain.IDAt(sequence), branch.IDAt(sequence)}
	}
	unsigned := fork.Attest(5, 5)
	unsigned.Range.Signature = chain.Attest(5, 5).Range.Signature

	checkBlockVectors(t, "proofs.json", []blockVector{
		{"equal heights", encode(chain.Attest(5, 5), fork.Attest(5, 5)), true, listConflict(fork, 5)},
		{"first blocks", encode(chain.Attest(1, 1), rootFork.Attest(1, 1)), true, listConflict(rootFork, 1)},
		{"different heights and keys", encode(chain.Attest(2, 9), fork.Attest(3, 6)), true, listConflict(fork, 5)},
		{"conflict in previous_hash only", encode(chain.Attest(8, 12), fork.Attest(5, 7)), true, listConflict(fork, 7)},
		{Name: "same range twice", Encoding: encode(chain.Attest(5, 5), chain.Attest(5, 5))},
		{Name: "overlapping ranges of one chain", Encoding: encode(chain.Attest(1, 7), chain.Attest(4, 11))},
		{Name: "adjacent ranges of one chain", Encoding: encode(chain.Attest(1, 4), chain.Attest(5, 8))},
		{Name: "branches without a common sequence", Encoding: encode(chain.Attest(9, 12), fork.Attest(5, 7))},
		{Name: "different creators", Encoding: encode(chain.Attest(5, 5), otherChain.Attest(5, 5))},
		{Name: "second branch is not signed", Encoding: encode(chain.Attest(5, 5), unsigned)},
		{Name: "trailing byte", Encoding: append(encode(chain.Attest(5, 5), fork.Attest(5, 5)), 0)},
	}, func(encoding []byte) ([]block.ID, error) {
		proof, err := block.DecodeEquivocationProof(encoding)
		if err != nil {
			return nil, err
		}
		conflict, err := network.Roster.FindEquivocation(proof)
		return conflict[:], err
	})
}
