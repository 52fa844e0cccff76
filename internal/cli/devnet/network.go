// Package devnet lays out and runs a whole network on one machine. It holds
// every organization's keys, so it is for development and benchmarks only.
package devnet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/pki/apicert"
	"github.com/salvora/blocklace/roster"
)

// The fixed validity period makes mesh certificates a function of the seed.
var (
	certificateStart = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	certificateEnd   = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)
)

// Plan describes a network. Equal plans give equal keys, tokens and genesis
// files, so each machine of a benchmark can derive its part alone.
type Plan struct {
	Name string
	Seed [32]byte
	// Settings replaces the default genesis settings if it is not nil.
	Settings      *roster.Settings
	Organizations []OrganizationPlan
}

// OrganizationPlan describes one member. One without processes needs no addresses.
type OrganizationPlan struct {
	Name  string
	Role  string
	Nodes [network.NodeCount]Addresses
}

// Addresses are the host:port pairs at which a node is reached and, unless
// WriteNode's caller adjusts the configuration, listens. Monitoring may be empty.
type Addresses struct {
	Mesh       string
	API        string
	Monitoring string
}

// Network is the keys and the genesis of a Plan.
type Network struct {
	Genesis       *roster.Genesis
	Roster        *roster.Roster
	Organizations []*Organization // in the order of the Plan
}

// Organization is the keys of one member.
type Organization struct {
	OrganizationPlan
	*pki.Material
	ID block.MemberID
	// Credential certifies Material.SigningKey from block 1 on.
	Credential block.Credential
	// Token is an API token with all rights.
	Token string
	// APIAuthority issues the nodes' API certificates.
	APIAuthority tls.Certificate
}

// NewNetwork derives the keys and the genesis. It writes no file.
func NewNetwork(plan Plan) (*Network, error) {
	n := &Network{}
	var descriptions []roster.Description
	for index, organizationPlan := range plan.Organizations {
		organization, err := newOrganization(organizationPlan, sha256.Sum256(fmt.Appendf(nil, "%x %d", plan.Seed, index)))
		if err != nil {
			return nil, fmt.Errorf("organization %q: %w", organizationPlan.Name, err)
		}
		n.Organizations, descriptions = append(n.Organizations, organization), append(descriptions, organization.Description)
	}
	n.Genesis = roster.NewGenesis(plan.Name, descriptions)
	if plan.Settings != nil {
		n.Genesis.Settings = *plan.Settings
	}
	var err error
	if n.Roster, err = roster.New(n.Genesis); err != nil {
		return nil, err
	}
	for _, organization := range n.Organizations {
		if organization.Credential, err = organization.CertifySigningKey(n.Roster.NetworkID()); err != nil {
			return nil, err
		}
	}
	return n, nil
}

func newOrganization(plan OrganizationPlan, seed [32]byte) (*Organization, error) {
	description := roster.Description{Name: plan.Name, Role: plan.Role}
	for _, addresses := range plan.Nodes {
		if addresses.Mesh != "" {
			description.Endpoints = append(description.Endpoints, addresses.Mesh)
		}
	}
	random := rand.NewChaCha8(seed)
	material, err := pki.GenerateMaterial(random, description, certificateStart, certificateEnd)
	if err != nil {
		return nil, err
	}
	var token [16]byte
	var scalar [32]byte
	_, _ = random.Read(token[:])
	_, _ = random.Read(scalar[1:]) // the leading zero keeps it below the order of P-256
	authorityKey, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	if err != nil {
		return nil, err
	}
	authority, err := apicert.NewAuthority(plan.Name+" API authority", authorityKey)
	return &Organization{
		OrganizationPlan: plan, Material: material, ID: material.Description.ID(),
		Token: "lace_" + hex.EncodeToString(token[:]), APIAuthority: authority,
	}, err
}

// GetMeshCertificate returns the mesh certificate and key of a node.
func (o *Organization) GetMeshCertificate(nodeIndex int) tls.Certificate {
	leaf := o.Certificates[nodeIndex]
	return tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: o.NodeKeys[nodeIndex], Leaf: leaf}
}
