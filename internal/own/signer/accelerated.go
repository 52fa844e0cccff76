package signer

import (
	"crypto"
	"crypto/ed25519"
	"crypto/fips140"
	"io"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// acceleratedKey signs with curve25519-voi, whose signatures equal those of
// crypto/ed25519 and take less CPU. See journal/append-hot-path.md.
type acceleratedKey struct{ ed25519.PrivateKey }

// accelerateKey returns the fastest signer for key. A key in a PKCS #11 token,
// and any key in FIPS 140-3 mode, keeps its implementation.
func accelerateKey(key crypto.Signer) crypto.Signer {
	if private, isInMemory := key.(ed25519.PrivateKey); isInMemory && !fips140.Enabled() {
		return acceleratedKey{private}
	}
	return key
}

// Sign implements crypto.Signer.
func (k acceleratedKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options != crypto.Hash(0) {
		return k.PrivateKey.Sign(random, message, options)
	}
	return voi.Sign(voi.PrivateKey(k.PrivateKey), message), nil
}

// IsInMemory reports whether key signs within microseconds, as a key in a token may not.
func IsInMemory(key crypto.Signer) bool {
	switch key.(type) {
	case acceleratedKey, ed25519.PrivateKey:
		return true
	default:
		return false
	}
}
