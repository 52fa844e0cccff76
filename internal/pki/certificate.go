// Package pki issues and verifies the certificates of mesh nodes, and reads and
// writes key files. A member's root key signs each of its nodes' certificates
// directly: trust comes from the roster, not from host names or a CA pool.
package pki

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/generation"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

// uriScheme is that of the subject alternative name lace://MEMBER/INDEX.
const uriScheme = "lace"

// ErrRevoked reports a valid certificate of a revoked member.
var ErrRevoked = errors.New("member is revoked")

// IssueCertificate certifies key as the mesh key of node. With Ed25519 keys the
// result is a function of the arguments.
func IssueCertificate(
	root crypto.Signer,
	node network.Peer,
	key crypto.PublicKey,
	notBefore, notAfter time.Time,
) (*x509.Certificate, error) {
	if node.NodeIndex < 0 || node.NodeIndex >= network.NodeCount {
		return nil, fmt.Errorf("node index is %d, expected 0 to %d", node.NodeIndex, network.NodeCount-1)
	}
	if !notAfter.After(notBefore) {
		return nil, fmt.Errorf(
			"certificate would expire at %s, before its start at %s",
			formatTime(notAfter),
			formatTime(notBefore),
		)
	}
	rootKey, err := block.PublicKeyOf(root)
	if err != nil {
		return nil, err
	}
	keyEncoding, err := x509.MarshalPKIXPublicKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode key of node %s: %w", node, err)
	}
	serial := sha256.Sum256(fmt.Appendf(keyEncoding, "%s %d %d", node, notBefore.Unix(), notAfter.Unix()))
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(serial[:16]),
		Subject:      pkix.Name{CommonName: "lace node " + node.String()},
		URIs:         []*url.URL{{Scheme: uriScheme, Host: node.Member.String(), Path: "/" + strconv.Itoa(node.NodeIndex)}},
		NotAfter:     notAfter,
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	generation.Set(template, notBefore)
	issuer := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "lace root " + node.Member.String()},
		PublicKey: ed25519.PublicKey(rootKey[:]),
	}
	encoding, err := x509.CreateCertificate(nil, template, issuer, key, root)
	if err != nil {
		return nil, fmt.Errorf("create certificate of node %s: %w", node, err)
	}
	return x509.ParseCertificate(encoding)
}

// Identify returns the node that a certificate names, without verifying it.
func Identify(certificate *x509.Certificate) (network.Peer, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != uriScheme {
		return network.Peer{}, fmt.Errorf(
			"certificate of %.80q has no subject alternative name %s://MEMBER/INDEX",
			certificate.Subject.CommonName,
			uriScheme,
		)
	}
	uri := certificate.URIs[0]
	member, err := block.ParseMemberID(uri.Host)
	if err != nil {
		return network.Peer{}, fmt.Errorf("certificate name %.80q: %w", uri, err)
	}
	index, err := strconv.Atoi(strings.TrimPrefix(uri.Path, "/"))
	if err != nil || index < 0 || index >= network.NodeCount {
		return network.Peer{}, fmt.Errorf("certificate name %.80q has no node index from 0 to %d", uri, network.NodeCount-1)
	}
	return network.Peer{Member: member, NodeIndex: index}, nil
}

// Verify returns the node that a certificate names if the current root key of
// an unrevoked member signed it and it has not expired at now. With ErrRevoked it also
// returns the node. NotBefore only orders a node's certificates, so that a clock
// behind the issuer's refuses no renewal.
func Verify(members *roster.Roster, certificate *x509.Certificate, now time.Time) (network.Peer, error) {
	node, err := Identify(certificate)
	if err != nil {
		return network.Peer{}, err
	}
	member, ok := members.Member(node.Member)
	switch {
	case !ok:
		return network.Peer{}, fmt.Errorf("certificate of node %s: %w", node, roster.ErrUnknownMember)
	case !isSignedBy(certificate, member.CurrentRootKey()):
		return network.Peer{}, fmt.Errorf(
			"certificate of node %s is not signed by the current root key of %q: %w",
			node,
			member.Name,
			block.ErrInvalidSignature,
		)
	case now.After(certificate.NotAfter):
		return network.Peer{}, fmt.Errorf("certificate of node %s has expired at %s, the time is %s",
			node, formatTime(certificate.NotAfter), formatTime(now))
	case member.Revocation != nil:
		return node, fmt.Errorf("certificate of node %s: %w", node, ErrRevoked)
	}
	return node, nil
}

// VerifyMembership returns the node that a certificate names if any of its member's root keys signed it,
// whatever the member's standing and the certificate's period. That suffices to exchange roster updates.
func VerifyMembership(members *roster.Roster, certificate *x509.Certificate) (network.Peer, error) {
	node, err := Identify(certificate)
	if err != nil {
		return network.Peer{}, err
	}
	member, isKnown := members.Member(node.Member)
	if !isKnown {
		return network.Peer{}, fmt.Errorf("certificate of node %s: %w", node, roster.ErrUnknownMember)
	}
	if !slices.ContainsFunc(member.RootKeys, func(key block.PublicKey) bool { return isSignedBy(certificate, key) }) {
		return network.Peer{}, fmt.Errorf("certificate of node %s: %w", node, block.ErrInvalidSignature)
	}
	return node, nil
}

func isSignedBy(certificate *x509.Certificate, rootKey block.PublicKey) bool {
	return certificate.SignatureAlgorithm == x509.PureEd25519 &&
		ed25519.Verify(rootKey[:], certificate.RawTBSCertificate, certificate.Signature)
}

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339) }
