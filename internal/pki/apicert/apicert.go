// Package apicert issues server certificates for the client API, for
// organizations that have no certificate authority of their own. This trust is
// separate from the mesh's. Keys are ECDSA P-256 because browsers, which open
// the console, do not accept Ed25519.
package apicert

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/salvora/blocklace/internal/pki"
)

const (
	authorityValidity = 20 * 365 * 24 * time.Hour
	// backdating tolerates a verifier whose clock is behind the issuer's, also by the difference of any two time zones.
	backdating = 48 * time.Hour
)

// GenerateKey returns a new private key.
func GenerateKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// NewAuthority returns a self-signed certificate authority for key.
func NewAuthority(name string, key crypto.Signer) (tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().Add(authorityValidity),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	return sign(template, key, template, key)
}

// Issue returns a server certificate, with a new key, for DNS names and IP addresses.
func Issue(authority tls.Certificate, hosts []string, validity time.Duration) (tls.Certificate, error) {
	if len(hosts) == 0 {
		return tls.Certificate{}, errors.New("an API certificate needs at least one host")
	}
	key, err := GenerateKey()
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: hosts[0]},
		NotBefore:   time.Now().Add(-backdating),
		NotAfter:    time.Now().Add(validity),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return sign(template, key, authority.Leaf, authority.PrivateKey)
}

func sign(
	template *x509.Certificate,
	key crypto.Signer,
	issuer *x509.Certificate,
	issuerKey crypto.PrivateKey,
) (tls.Certificate, error) {
	encoding, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("issue certificate for %q: %w", template.Subject.CommonName, err)
	}
	leaf, err := x509.ParseCertificate(encoding)
	return tls.Certificate{Certificate: [][]byte{encoding}, PrivateKey: key, Leaf: leaf}, err
}

// WritePair stores certificate and its key. It refuses to replace a key file.
func WritePair(certificatePath, keyPath string, certificate tls.Certificate) error {
	if err := pki.WritePrivateKey(keyPath, certificate.PrivateKey); err != nil {
		return err
	}
	return pki.WriteCertificate(certificatePath, certificate.Leaf)
}
