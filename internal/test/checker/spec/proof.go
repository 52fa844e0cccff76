package spec

import (
	"crypto/ed25519"
	"errors"
)

// VerifyProof verifies an equivocation proof and returns the offender.
func (n *Network) VerifyProof(proof []byte) (Member, error) {
	input := decoder{data: proof}
	input.readBytes(8)
	input.readVarint()
	input.readVarint()
	input.readBytes(32)
	input.readBytes(input.readVarint())
	input.readBytes(ed25519.SignatureSize + credentialSize)
	boundary := len(proof) - len(input.data)

	var hashes [2]map[ID]Hash // The keys have a zero Hash.
	for index, encoding := range [][]byte{proof[:boundary], proof[boundary:]} {
		hashes[index] = map[ID]Hash{}
		_, err := n.verifyAttestation(encoding, func(id ID, header Header) {
			hashes[index][ID{Creator: id.Creator, Sequence: id.Sequence}] = id.Hash
			hashes[index][ID{Creator: id.Creator, Sequence: id.Sequence - 1}] = header.PreviousHash
		})
		if err != nil {
			return Member{}, err
		}
	}
	for position, hash := range hashes[0] {
		if other, ok := hashes[1][position]; ok && other != hash {
			return position.Creator, nil
		}
	}
	return Member{}, errors.New("the attestations of the proof do not conflict")
}
