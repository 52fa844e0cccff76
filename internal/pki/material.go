package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"io"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/roster"
)

// Material is all keys of one member in one process, for development networks
// and benchmarks. In production each key stays on its own host.
type Material struct {
	// Description goes into the genesis.
	Description  roster.Description
	RootKey      ed25519.PrivateKey
	SigningKey   ed25519.PrivateKey
	NodeKeys     [network.NodeCount]ed25519.PrivateKey
	Certificates [network.NodeCount]*x509.Certificate
}

// GenerateMaterial draws every key from random. description.RootKey is ignored.
func GenerateMaterial(
	random io.Reader,
	description roster.Description,
	notBefore, notAfter time.Time,
) (*Material, error) {
	material := &Material{Description: description}
	var err error
	if material.RootKey, err = GenerateKey(random); err != nil {
		return nil, err
	}
	material.Description.RootKey = roster.Key(material.RootKey[ed25519.SeedSize:])
	if material.SigningKey, err = GenerateKey(random); err != nil {
		return nil, err
	}
	for index := range material.NodeKeys {
		if material.NodeKeys[index], err = GenerateKey(random); err != nil {
			return nil, err
		}
		node := network.Peer{Member: material.Description.ID(), NodeIndex: index}
		material.Certificates[index], err = IssueCertificate(
			material.RootKey,
			node,
			material.NodeKeys[index].Public(),
			notBefore,
			notAfter,
		)
		if err != nil {
			return nil, err
		}
	}
	return material, nil
}

// CertifySigningKey returns the credential for block 1. It needs the network
// ID, which exists only once the genesis is assembled.
func (m *Material) CertifySigningKey(networkID block.Hash) (block.Credential, error) {
	return block.SignCredential(
		m.RootKey,
		networkID,
		m.Description.ID(),
		block.PublicKey(m.SigningKey[ed25519.SeedSize:]),
		1,
	)
}
