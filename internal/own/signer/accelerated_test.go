package signer

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/fips140"
	"math/rand/v2"
	"testing"
)

func TestAcceleratedKeySignsLikeTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	for messageBytes := range 300 {
		input := make([]byte, ed25519.SeedSize+messageBytes)
		_, _ = random.Read(input) // It never fails.
		key, message := ed25519.NewKeyFromSeed(input[:ed25519.SeedSize]), input[ed25519.SeedSize:]
		accelerated := accelerateKey(key)
		if _, isStandard := accelerated.(ed25519.PrivateKey); isStandard != fips140.Enabled() {
			t.Fatalf("the signer is a %T, and FIPS mode is %t", accelerated, fips140.Enabled())
		}
		signature, err := accelerated.Sign(nil, message, crypto.Hash(0))
		if expected := ed25519.Sign(key, message); err != nil || !bytes.Equal(signature, expected) {
			t.Fatalf("signature of %d bytes is %x with error %v, expected %x", messageBytes, signature, err, expected)
		}
	}
}
