package testprovider

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/pki/apicert"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// Authority issues client certificates.
type Authority struct {
	// Path is the PEM file with its certificate and its revocation lists.
	Path string

	t           testing.TB
	key         *ecdsa.PrivateKey
	certificate *x509.Certificate
}

// NewAuthority returns a self-signed authority.
func NewAuthority(t testing.TB) *Authority {
	a := &Authority{Path: filepath.Join(t.TempDir(), "clients.crt"), t: t, key: testnetwork.Must(apicert.GenerateKey())}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "clients"}, NotAfter: time.Now().Add(24 * time.Hour),
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, BasicConstraintsValid: true, IsCA: true,
	}
	encoding := testnetwork.Must(x509.CreateCertificate(rand.Reader, template, template, a.key.Public(), a.key))
	a.certificate = testnetwork.Must(x509.ParseCertificate(encoding))
	a.writeFile(a.Path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoding}))
	return a
}

// writeFile replaces a file atomically.
func (a *Authority) writeFile(path string, data []byte) {
	err := os.WriteFile(path+".new", data, 0o600)
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	if err != nil {
		a.t.Fatal(err)
	}
}

// Issue writes a certificate for "CN=name" and "URI:spiffe://bank/name", and its key, to the file at path.
func (a *Authority) Issue(path, name string, lifetime time.Duration) tls.Certificate {
	key := testnetwork.Must(apicert.GenerateKey())
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, URIs: []*url.URL{{Scheme: "spiffe", Host: "bank", Path: "/" + name}},
		NotAfter: time.Now().Add(lifetime), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	encoding := testnetwork.Must(x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key))
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoding}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: testnetwork.Must(x509.MarshalPKCS8PrivateKey(key))})...)
	a.writeFile(path, text)
	return testnetwork.Must(tls.X509KeyPair(text, text))
}

// Revoke adds a revocation list with certificate to the file at Path.
func (a *Authority) Revoke(certificate tls.Certificate) {
	list := testnetwork.Must(x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), ThisUpdate: time.Now(), NextUpdate: time.Now().Add(time.Hour),
		RevokedCertificateEntries: []x509.RevocationListEntry{
			{SerialNumber: certificate.Leaf.SerialNumber, RevocationTime: time.Now()},
		},
	}, a.certificate, a.key))
	a.writeFile(
		a.Path,
		append(testnetwork.Must(os.ReadFile(a.Path)), pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: list})...),
	)
}
