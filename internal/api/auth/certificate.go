package auth

import (
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/pemfile"
)

// failureLifetime bounds the signature checks that one connection with an invalid certificate causes.
const failureLifetime = time.Second

// Authorities are the issuers of client certificates, and what they have revoked. They are immutable.
type Authorities struct {
	roots   *x509.CertPool
	revoked map[issuedSerial]bool
}

type issuedSerial struct{ rawIssuer, serial string }

// ParseAuthorities reads PEM certificates, and any certificate revocation lists among them.
func ParseAuthorities(text []byte) (*Authorities, error) {
	roots, err := pemfile.ParsePool(text)
	if err != nil {
		return nil, err
	}
	authorities := &Authorities{roots: roots, revoked: map[issuedSerial]bool{}}
	lists, _ := pemfile.Select(text, "X509 CRL") // The text has decoded once, so this fails only if there is none.
	for i, encoded := range lists {
		list, err := x509.ParseRevocationList(encoded.Bytes)
		if err != nil {
			return nil, fmt.Errorf("revocation list %d: %w", i+1, err)
		}
		for _, entry := range list.RevokedCertificateEntries {
			authorities.revoked[issuedSerial{string(list.RawIssuer), entry.SerialNumber.String()}] = true
		}
	}
	return authorities, nil
}

func (a *Authorities) isRevoked(certificate *x509.Certificate) bool {
	return a.revoked[issuedSerial{string(certificate.RawIssuer), certificate.SerialNumber.String()}]
}

func (a *Authorities) verifyChain(presented []*x509.Certificate) (*identity, error) {
	leaf, intermediates := presented[0], x509.NewCertPool()
	if time.Now().After(leaf.NotAfter) {
		return nil, ErrExpiredCertificate
	}
	for _, intermediate := range presented[1:] {
		intermediates.AddCert(intermediate)
	}
	chains, err := leaf.Verify(x509.VerifyOptions{
		Roots: a.roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	})
	if err != nil {
		return nil, fmt.Errorf("client certificate is invalid: %.300w", err)
	}
	names := listNames(leaf)
	if slices.ContainsFunc(slices.Concat(chains...), a.isRevoked) {
		return nil, errors.New("client certificate is revoked")
	} else if len(names) == 0 {
		return nil, errors.New("client certificate has no name")
	}
	earliest := slices.MinFunc(chains[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	subject := fmt.Sprintf("%s (serial %X)", names[0], leaf.SerialNumber)
	return &identity{subject: subject, expires: earliest.NotAfter, certificateNames: names}, nil
}

// listNames returns the subject as in RFC 2253, and the alternative names with OpenSSL's prefixes.
func listNames(certificate *x509.Certificate) (names []string) {
	if subject := certificate.Subject.String(); subject != "" {
		names = append(names, subject)
	}
	for _, uri := range certificate.URIs {
		names = append(names, "URI:"+uri.String())
	}
	for _, name := range certificate.DNSNames {
		names = append(names, "DNS:"+name)
	}
	for _, address := range certificate.EmailAddresses {
		names = append(names, "email:"+address)
	}
	return names
}

// ClientCertificate is the chain whose key the client of one connection has proved to hold. It is verified once for each
// version of the authorities.
type ClientCertificate struct {
	chain  []*x509.Certificate
	result atomic.Pointer[verification]
}

type verification struct {
	authorities *Authorities
	identity    *identity
	err         error
	checkedAt   time.Time
}

// NewClientCertificate returns nil for an empty chain.
func NewClientCertificate(chain []*x509.Certificate) *ClientCertificate {
	if len(chain) == 0 {
		return nil
	}
	return &ClientCertificate{chain: chain}
}

func (c *ClientCertificate) getIdentity(authorities *Authorities) (*identity, error) {
	result := c.result.Load()
	if result == nil || result.authorities != authorities ||
		result.err != nil && time.Since(result.checkedAt) > failureLifetime {
		result = &verification{authorities: authorities, checkedAt: time.Now()}
		result.identity, result.err = authorities.verifyChain(c.chain)
		c.result.Store(result)
	}
	return result.identity, result.err
}
