package node

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/rosterfile"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/roster"
)

// Setup is the contents of the files that a configuration names.
type Setup struct {
	// Roster is the genesis with the configured amendments.
	Roster          *roster.Roster
	Self            network.Peer
	MeshCertificate *tls.Certificate
	APICertificate  *tls.Certificate
	Keyring         *signer.Keyring
	Tokens          []auth.Token

	// clientAuthorities and providerAuthorities are nil unless their files are configured.
	clientAuthorities   *auth.Authorities
	providerAuthorities *x509.CertPool

	api           *config.API
	mesh          *config.Mesh
	graph         *config.Graph
	archive       *config.Archive
	dataDirectory string
	// archiveKey is nil without a continuous backup.
	archiveKey []byte
}

// LoadSetup reads the files and refuses those that no later event can make
// usable. It accepts an expired certificate, so that a node starts and can say why it has no links.
func LoadSetup(settings *config.Config) (*Setup, error) {
	s := &Setup{
		mesh:          &settings.Mesh,
		graph:         &settings.Graph,
		archive:       &settings.Archive,
		dataDirectory: settings.DataDirectory,
	}
	var err error
	if s.Roster, err = rosterfile.Load(settings.Genesis, settings.Amendments); err != nil {
		return nil, fmt.Errorf("genesis or amendments: %w", err)
	}
	if s.MeshCertificate, err = pki.LoadKeyPair(settings.Mesh.Certificate, settings.Mesh.Key); err != nil {
		return nil, fmt.Errorf("mesh.certificate or mesh.key: %w", err)
	}
	if s.Self, err = pki.Identify(s.MeshCertificate.Leaf); err != nil {
		return nil, fmt.Errorf("mesh.certificate %s: %w", settings.Mesh.Certificate, err)
	}
	own, ok := s.Roster.Member(s.Self.Member)
	if !ok {
		return nil, fmt.Errorf(
			"mesh.certificate names member %s, which is neither in the genesis nor admitted by a file in amendments",
			s.Self.Member,
		)
	}
	if len(own.Endpoints) == 0 && len(settings.Mesh.Siblings) == 0 {
		return nil, fmt.Errorf("mesh.siblings is required, because the roster has no endpoints for %q", own.Name)
	}
	if s.APICertificate, err = pki.LoadServerKeyPair(settings.API.Certificate, settings.API.Key); err != nil {
		return nil, fmt.Errorf("api.certificate or api.key: %w", err)
	}
	if err := s.loadCredentials(&settings.API); err != nil {
		return nil, err
	}
	if s.archiveKey, err = readArchiveKey(settings.Archive.KeyFile); err != nil {
		return nil, err
	}
	if s.Keyring, err = signer.Open(settings.Signing.KeyDirectory); err == nil {
		err = s.checkCredentials()
	}
	if err != nil {
		return nil, fmt.Errorf("signing.key_directory: %w", err)
	}
	return s, nil
}

func (s *Setup) checkCredentials() error {
	for _, credential := range s.Keyring.Credentials() {
		if credential.Member != s.Self.Member {
			return fmt.Errorf(
				"key %s belongs to member %s, but mesh.certificate names %s",
				credential.Key,
				credential.Member,
				s.Self.Member,
			)
		}
		// The data directory may hold the amendment with a root key that s.Roster lacks.
		if err := s.Roster.VerifyCredential(&credential); err != nil && !errors.Is(err, roster.ErrMissingDependency) {
			return fmt.Errorf("credential of key %s is not valid in network %s: %w", credential.Key, s.Roster.NetworkID(), err)
		}
	}
	return nil
}

// Check reports what does not stop a node from starting, but keeps it from
// working under members: invalid certificates and unknown peers.
func (s *Setup) Check(members *roster.Roster) error {
	problems := s.listUnusableTokens()
	if _, err := verifyCertificate(members, s.MeshCertificate.Leaf); err != nil {
		problems = append(problems, fmt.Errorf("mesh.certificate: %w", err))
	}
	if err := checkValidity(s.APICertificate); err != nil {
		problems = append(problems, fmt.Errorf("api.certificate %w", err))
	}
	if s.graph.ArchiveDirectory != "" && !s.archive.IsSet() {
		problems = append(problems, errors.New("graph.archive_directory takes no further blocks, so they fill the "+
			"local disk; set archive.url or archive.directory to a store that all three nodes share"))
	}
	for i, peer := range s.mesh.Peers {
		if member, err := members.FindLatestMember(peer.Member); err != nil {
			problems = append(problems, fmt.Errorf("mesh.peers[%d].member: %w", i, err))
		} else if member.ID == s.Self.Member {
			problems = append(problems, fmt.Errorf("mesh.peers[%d].member %q is this node's own organization", i, peer.Member))
		} else if own, _ := members.Member(s.Self.Member); peer.Address == "" && member.IsOutboundOnly() &&
			own.IsDialerTo(member) {
			problems = append(problems,
				fmt.Errorf("mesh.peers[%d].address is required, because neither %q nor %q has endpoints", i, own.Name, member.Name))
		}
	}
	return errors.Join(problems...)
}

// checkValidity returns an error, whose subject the caller adds, if the time is outside the certificate's period.
func checkValidity(certificate *tls.Certificate) error {
	if notBefore := certificate.Leaf.NotBefore; time.Now().Before(notBefore) {
		return fmt.Errorf("is not valid until %s", notBefore.Format(time.RFC3339))
	}
	return checkExpiry(certificate)
}

// GetAPICertificateExpiry returns when the API certificate or one of the intermediates in its file expires.
func (s *Setup) GetAPICertificateExpiry() time.Time {
	expiry := s.APICertificate.Leaf.NotAfter
	for _, encoding := range s.APICertificate.Certificate {
		if parsed, err := x509.ParseCertificate(encoding); err == nil && parsed.NotAfter.Before(expiry) {
			expiry = parsed.NotAfter
		}
	}
	return expiry
}

// checkExpiry is checkValidity for the end of the period alone.
func checkExpiry(certificate *tls.Certificate) error {
	if notAfter := certificate.Leaf.NotAfter; time.Now().After(notAfter) {
		return fmt.Errorf("expired at %s", notAfter.Format(time.RFC3339))
	}
	return nil
}

// CountPeers returns the number of organizations that the node links to under s.Roster.
func (s *Setup) CountPeers() int {
	_, peers := selectTargets(s.mesh, s.Self, s.Roster, func(block.MemberID) bool { return false })
	return len(peers)
}

// verifyCertificate leaves revocation to selectTargets, which keeps siblings
// linked: a revoked member must still be able to read and erase its content.
func verifyCertificate(members *roster.Roster, certificate *x509.Certificate) (network.Peer, error) {
	peer, err := pki.Verify(members, certificate, time.Now())
	if errors.Is(err, pki.ErrRevoked) {
		return peer, nil
	}
	return peer, err
}
