package devnet

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/salvora/blocklace/internal/api/console"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/config"
)

const (
	// ManifestName is the file that describes a devnet once all its nodes are ready.
	ManifestName = "devnet.json"
	// MaxOrganizations limits a devnet, whose nodes share one machine.
	MaxOrganizations = 300
	// PortsPerOrganization is the length of an organization's run of ports.
	PortsPerOrganization = network.NodeCount * portsPerNode

	portsPerNode = 3
	// layoutName is the Manifest without process IDs. It is written last, so it
	// marks a complete layout.
	layoutName = "layout.json"
)

// Manifest describes a devnet. Its paths are absolute.
type Manifest struct {
	Genesis       string                 `json:"genesis"`
	Organizations []OrganizationManifest `json:"organizations"`
}

// OrganizationManifest describes one organization of a devnet.
type OrganizationManifest struct {
	Name      string         `json:"name"`
	ID        string         `json:"id"`
	Profile   string         `json:"profile"`
	TokenFile string         `json:"token_file"`
	CAFile    string         `json:"ca_file"`
	Nodes     []NodeManifest `json:"nodes"`
}

// NodeManifest describes one node of a devnet.
type NodeManifest struct {
	PID int `json:"pid"`
	NodeFiles
	Log           string `json:"log"`
	APIURL        string `json:"api_url"`
	ConsoleURL    string `json:"console_url"`
	MonitoringURL string `json:"monitoring_url"`
}

// Options describes a devnet to create.
type Options struct {
	// Organizations need only a name and a role.
	Organizations []OrganizationPlan
	// FirstPort starts a run of consecutive loopback ports: API, monitoring and
	// mesh for each node in turn. With 0, free ports are chosen.
	FirstPort int
	// Adjust, if not nil, changes each node's configuration.
	Adjust func(organizationIndex int, settings *config.Config)
}

// ListOrganizations returns count organizations named org-0, org-1 and so on.
func ListOrganizations(count int) []OrganizationPlan {
	var plans []OrganizationPlan
	for index := range count {
		plans = append(plans, OrganizationPlan{Name: fmt.Sprintf("org-%d", index), Role: "bank"})
	}
	return plans
}

// Load returns the devnet in directory. The error wraps fs.ErrNotExist if there is none.
func Load(directory string) (*Manifest, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	manifest, err := jsonfile.ReadFile(filepath.Join(directory, layoutName), func(data []byte) (*Manifest, error) {
		var manifest Manifest
		return &manifest, jsonfile.Decode(data, &manifest)
	})
	if err != nil {
		return nil, err
	}
	manifest.locateFiles(directory)
	return manifest, nil
}

// Create lays out a new devnet with random keys in directory.
func Create(directory string, options Options) (*Manifest, error) {
	if _, err := os.Stat(filepath.Join(directory, GenesisName)); !errors.Is(err, fs.ErrNotExist) {
		return nil, errors.Join(
			fmt.Errorf("cannot create a devnet in %s: it must not contain %s", directory, GenesisName),
			err,
		)
	}
	plan := Plan{Name: "devnet", Organizations: options.Organizations}
	_, _ = rand.Read(plan.Seed[:])
	if err := assignAddresses(plan.Organizations, options.FirstPort); err != nil {
		return nil, err
	}
	n, err := NewNetwork(plan)
	if err != nil {
		return nil, err
	}
	if err := n.WriteGenesis(directory); err != nil {
		return nil, err
	}
	var manifest Manifest
	for index, organization := range n.Organizations {
		written, err := organization.writeAll(directory, func(settings *config.Config) {
			settings.Log.Format = "text"
			if options.Adjust != nil {
				options.Adjust(index, settings)
			}
		})
		if err != nil {
			return nil, err
		}
		manifest.Organizations = append(manifest.Organizations, written)
	}
	if err := manifest.write(filepath.Join(directory, layoutName)); err != nil {
		return nil, err
	}
	return Load(directory)
}

func assignAddresses(plans []OrganizationPlan, firstPort int) error {
	addresses, err := listAddresses(firstPort, len(plans)*PortsPerOrganization)
	if err != nil {
		return err
	}
	for i := range plans {
		for nodeIndex := range network.NodeCount {
			plans[i].Nodes[nodeIndex] = Addresses{API: addresses[0], Monitoring: addresses[1], Mesh: addresses[2]}
			addresses = addresses[portsPerNode:]
		}
	}
	return nil
}

func (o *Organization) writeAll(directory string, adjust func(*config.Config)) (OrganizationManifest, error) {
	manifest := OrganizationManifest{Name: o.Name, ID: o.ID.String()}
	if _, err := o.WriteProfile(directory); err != nil {
		return manifest, err
	}
	for nodeIndex, addresses := range o.Nodes {
		if _, err := o.WriteNode(directory, nodeIndex, adjust); err != nil {
			return manifest, err
		}
		manifest.Nodes = append(manifest.Nodes, NodeManifest{
			APIURL: "https://" + addresses.API, ConsoleURL: "https://" + addresses.API + console.Path,
			MonitoringURL: "http://" + addresses.Monitoring,
		})
	}
	return manifest, nil
}

// locateFiles sets the paths, which are not stored so that the directory can be moved.
func (m *Manifest) locateFiles(directory string) {
	m.Genesis = filepath.Join(directory, GenesisName)
	for i := range m.Organizations {
		o := &m.Organizations[i]
		o.Profile = filepath.Join(directory, o.Name, profileName)
		o.TokenFile = filepath.Join(directory, o.Name, tokenName)
		o.CAFile = filepath.Join(directory, o.Name, authorityName)
		for nodeIndex := range o.Nodes {
			node, nodeDirectory := &o.Nodes[nodeIndex], locateNode(directory, o.Name, nodeIndex)
			node.Config = filepath.Join(nodeDirectory, configName)
			node.DataDirectory = filepath.Join(nodeDirectory, dataName)
			node.Log = filepath.Join(nodeDirectory, "node.log")
		}
	}
}

func (m *Manifest) write(path string) error {
	data, err := jsonfile.Encode(m)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, data, durable.PrivateMode)
}
