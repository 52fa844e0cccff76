package blockstore

import (
	"encoding/binary"
	"math"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// keyChange is a credential and the sequence of the block that carries it.
type keyChange struct {
	sequence   uint64
	credential block.Credential
}

func appendKeyChanges(dst []byte, changes []keyChange) []byte {
	dst = appendUvarints(dst, uint64(len(changes)))
	for i := range changes {
		dst = changes[i].credential.AppendEncoding(appendUvarints(dst, changes[i].sequence))
	}
	return dst
}

func readKeyChanges(fields *binenc.Reader) []keyChange {
	var changes []keyChange
	for range fields.ReadCount("credential count", math.MaxInt32, block.CredentialSize) {
		sequence := readSequence(fields)
		credential, _, err := block.DecodeCredential(fields.ReadBytes("credential", block.CredentialSize))
		if err != nil {
			fields.Failf("credential of block %d: %v", sequence, err)
			return nil
		}
		changes = append(changes, keyChange{sequence, credential})
	}
	return changes
}

func appendUvarints(dst []byte, values ...uint64) []byte {
	for _, value := range values {
		dst = binary.AppendUvarint(dst, value)
	}
	return dst
}

func readSequence(fields *binenc.Reader) uint64 {
	return fields.ReadUvarint("sequence", 0, block.MaxSequence)
}

func readUvarint32(fields *binenc.Reader, field string) uint32 {
	return uint32(fields.ReadUvarint(field, 0, math.MaxUint32))
}
