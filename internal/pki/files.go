package pki

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/pemfile"
	"github.com/salvora/blocklace/internal/base/textfile"
	"github.com/salvora/blocklace/internal/pki/hsm"
)

const (
	privateKeyType  = "PRIVATE KEY"
	publicKeyType   = "PUBLIC KEY"
	certificateType = pemfile.CertificateType
)

// ErrTokenKey reports a pkcs11: URI where a public key is expected.
var ErrTokenKey = errors.New("file names a PKCS #11 key, expected its public key")

// GenerateKey reads an Ed25519 seed from random.
func GenerateKey(random io.Reader) (ed25519.PrivateKey, error) {
	seed := make([]byte, ed25519.SeedSize)
	if _, err := io.ReadFull(random, seed); err != nil {
		return nil, fmt.Errorf("read key seed: %w", err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// WritePrivateKey creates a PKCS #8 PEM file that only its owner can read. It
// never replaces a file: the error then wraps os.ErrExist.
func WritePrivateKey(path string, key crypto.PrivateKey) error {
	encoding, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("encode key for %s: %w", path, err)
	}
	return durable.CreateFile(
		path,
		pem.EncodeToMemory(&pem.Block{Type: privateKeyType, Bytes: encoding}),
		durable.PrivateMode,
	)
}

func checkPrivateMode(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return fmt.Errorf("key file %s has mode %04o, which lets other users access it; expected %04o",
			path, mode, durable.PrivateMode)
	}
	return nil
}

// ReadPrivateKey reads a key file, which holds either a PKCS #8 PEM block or a
// pkcs11: URI. It refuses a file that users outside its owner and group can access.
func ReadPrivateKey(path string) (crypto.Signer, error) {
	if err := checkPrivateMode(path); err != nil {
		return nil, err
	}
	return textfile.ParseFile(path, func(text []byte) (crypto.Signer, error) {
		if isTokenURI(text) {
			return hsm.OpenKey(string(bytes.TrimSpace(text)))
		}
		return parsePrivateKey(text)
	})
}

func isTokenURI(text []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(text), []byte(hsm.URIPrefix))
}

func parsePrivateKey(text []byte) (crypto.Signer, error) {
	key, err := parsePEM(text, privateKeyType, x509.ParsePKCS8PrivateKey)
	if err != nil {
		return nil, err
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("key of type %T cannot sign", key)
	}
	return signer, nil
}

// WritePublicKey creates a PKIX PEM file.
func WritePublicKey(path string, key crypto.PublicKey) error {
	encoding, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return fmt.Errorf("encode key for %s: %w", path, err)
	}
	return durable.CreateFile(
		path,
		pem.EncodeToMemory(&pem.Block{Type: publicKeyType, Bytes: encoding}),
		durable.PublicMode,
	)
}

// ReadPublicKey reads the public key from a public key, certificate or private
// key file. Such files come from other hosts, so it never loads the library that
// a pkcs11: URI names, and returns ErrTokenKey instead.
func ReadPublicKey(path string) (crypto.PublicKey, error) {
	return textfile.ParseFile(path, func(text []byte) (crypto.PublicKey, error) {
		if isTokenURI(text) {
			return nil, ErrTokenKey
		}
		if key, err := parsePEM(text, publicKeyType, x509.ParsePKIXPublicKey); err == nil {
			return key, nil
		}
		if certificate, err := parsePEM(text, certificateType, x509.ParseCertificate); err == nil {
			return certificate.PublicKey, nil
		}
		signer, err := parsePrivateKey(text)
		if err != nil {
			return nil, fmt.Errorf("found no public key or certificate, and no private key: %w", err)
		}
		return signer.Public(), nil
	})
}

// WriteCertificate creates or atomically replaces a PEM file.
func WriteCertificate(path string, certificate *x509.Certificate) error {
	return durable.WriteFile(
		path,
		pem.EncodeToMemory(&pem.Block{Type: certificateType, Bytes: certificate.Raw}),
		durable.PublicMode,
	)
}

// ReadCertificate reads the first certificate of a PEM file.
func ReadCertificate(path string) (*x509.Certificate, error) {
	return textfile.ParseFile(path, func(text []byte) (*x509.Certificate, error) {
		return parsePEM(text, certificateType, x509.ParseCertificate)
	})
}

// LoadKeyPair reads a node's certificate and key. Leaf is set in the result.
func LoadKeyPair(certificatePath, keyPath string) (*tls.Certificate, error) {
	certificate, err := ReadCertificate(certificatePath)
	if err != nil {
		return nil, err
	}
	key, err := ReadPrivateKey(keyPath)
	if err != nil {
		return nil, err
	}
	if public, ok := key.Public().(interface{ Equal(crypto.PublicKey) bool }); !ok ||
		!public.Equal(certificate.PublicKey) {
		return nil, fmt.Errorf("certificate %s does not certify the key in %s", certificatePath, keyPath)
	}
	return &tls.Certificate{Certificate: [][]byte{certificate.Raw}, PrivateKey: key, Leaf: certificate}, nil
}

// LoadServerKeyPair reads a certificate with its intermediates and its key, as any authority issues them: the key
// may also be in the formats of PKCS #1 and SEC 1, and both may share one file.
func LoadServerKeyPair(certificatePath, keyPath string) (*tls.Certificate, error) {
	chain, err := textfile.ParseFile(certificatePath, pemfile.ParseCertificates)
	if err != nil {
		return nil, err
	}
	if err := checkPrivateMode(keyPath); err != nil {
		return nil, err
	}
	keyBlocks, err := textfile.ParseFile(keyPath, func(text []byte) ([]*pem.Block, error) {
		return pemfile.Select(text, privateKeyType, "RSA "+privateKeyType, "EC "+privateKeyType)
	})
	if err != nil {
		return nil, err
	}
	leafText := pem.EncodeToMemory(&pem.Block{Type: certificateType, Bytes: chain[0].Raw})
	pair, err := tls.X509KeyPair(leafText, pem.EncodeToMemory(keyBlocks[0]))
	if err != nil {
		return nil, fmt.Errorf("first certificate of %s with key %s: %w", certificatePath, keyPath, err)
	}
	for _, intermediate := range chain[1:] {
		pair.Certificate = append(pair.Certificate, intermediate.Raw)
	}
	return &pair, nil
}

// parsePEM parses the first block of blockType.
func parsePEM[T any](text []byte, blockType string, parse func([]byte) (T, error)) (value T, err error) {
	blocks, err := pemfile.Select(text, blockType)
	if err != nil {
		return value, err
	}
	return parse(blocks[0].Bytes)
}
