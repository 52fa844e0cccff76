package devnet

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/pki"
	"github.com/salvora/blocklace/internal/pki/apicert"
)

// The layout under a network's directory is:
//
//	genesis.json
//	NAME/profile.toml, token, api-ca.crt, root.key
//	NAME/node-I/node.toml, mesh.crt, mesh.key, api.crt, api.key, tokens.toml, signing/, data/
const (
	// GenesisName is the name of the genesis file in a network's directory.
	GenesisName = "genesis.json"

	profileName   = "profile.toml"
	tokenName     = "token"
	authorityName = "api-ca.crt"
	configName    = "node.toml"
	dataName      = "data"

	// Browsers refuse server certificates that are valid for longer.
	apiCertificateValidity = 820 * 24 * time.Hour
)

// NodeFiles locates one node.
type NodeFiles struct {
	Config        string `json:"config"`
	DataDirectory string `json:"data_directory"`
}

// WriteGenesis writes the genesis file into directory, which it creates if necessary.
func (n *Network) WriteGenesis(directory string) error {
	data, err := n.Genesis.Encode()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, GenesisName), data, durable.PublicMode)
}

// WriteProfile writes the organization's client profile and root key under the
// network's directory, and returns the profile's path.
func (o *Organization) WriteProfile(directory string) (string, error) {
	locate := func(name string) string { return filepath.Join(directory, o.Name, name) }
	profile := client.Profile{CAFile: authorityName, TokenFile: tokenName}
	for _, addresses := range o.Nodes {
		profile.Endpoints = append(profile.Endpoints, "https://"+addresses.API)
	}
	return locate(profileName), errors.Join(
		os.MkdirAll(locate(""), 0o700),
		pki.WritePrivateKey(locate("root.key"), o.RootKey),
		pki.WriteCertificate(locate(authorityName), o.APIAuthority.Leaf),
		os.WriteFile(locate(tokenName), []byte(o.Token+"\n"), durable.PrivateMode),
		profile.Save(locate(profileName)),
	)
}

// WriteNode writes one node's keys and configuration under the network's
// directory, and marks its data directory for bootstrap. adjust, if not nil,
// may change the configuration, except for the paths of the keys.
func (o *Organization) WriteNode(directory string, nodeIndex int, adjust func(*config.Config)) (NodeFiles, error) {
	locate := func(name string) string {
		if filepath.IsAbs(name) {
			return name
		}
		return filepath.Join(locateNode(directory, o.Name, nodeIndex), name)
	}
	addresses := o.Nodes[nodeIndex]
	settings := config.Default()
	settings.Genesis, settings.DataDirectory = filepath.Join("..", "..", GenesisName), dataName
	settings.Mesh.Listen, settings.Mesh.Certificate, settings.Mesh.Key = addresses.Mesh, "mesh.crt", "mesh.key"
	settings.Signing.KeyDirectory = "signing"
	settings.API = config.API{Listen: addresses.API, Certificate: "api.crt", Key: "api.key", Tokens: "tokens.toml"}
	settings.Monitoring.Listen = addresses.Monitoring
	if adjust != nil {
		adjust(&settings)
	}

	host, _, err := net.SplitHostPort(addresses.API)
	if err != nil {
		return NodeFiles{}, fmt.Errorf("API address of node %d of %q: %w", nodeIndex, o.Name, err)
	}
	apiCertificate, err := apicert.Issue(o.APIAuthority, []string{host, "localhost"}, apiCertificateValidity)
	if err != nil {
		return NodeFiles{}, err
	}
	files := NodeFiles{Config: locate(configName), DataDirectory: locate(settings.DataDirectory)}
	return files, errors.Join(
		os.MkdirAll(locate(""), 0o700),
		apicert.WritePair(locate(settings.Mesh.Certificate), locate(settings.Mesh.Key), o.GetMeshCertificate(nodeIndex)),
		apicert.WritePair(locate(settings.API.Certificate), locate(settings.API.Key), apiCertificate),
		signer.WriteKey(locate(settings.Signing.KeyDirectory), o.SigningKey, o.Credential),
		auth.SaveFile(locate(settings.API.Tokens), []auth.Token{auth.DescribeToken(o.Token, "devnet", auth.AllRights()...)}),
		datadir.MarkBootstrap(files.DataDirectory),
		settings.Write(files.Config),
	)
}

func locateNode(directory, organizationName string, nodeIndex int) string {
	return filepath.Join(directory, organizationName, fmt.Sprintf("node-%d", nodeIndex))
}
