package testbed

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/test/bench/workload"
	"github.com/salvora/blocklace/roster"
)

// deriveNetwork derives every organization's keys and the genesis from the workload's seed.
func (b *Testbed) deriveNetwork() (err error) {
	w, placement := b.trial.Workload, &b.options.Placement
	settings := roster.DefaultSettings()
	if quota := w.Quota; quota != nil {
		settings.Quota = roster.Quota{
			BaseBytes: uint64(quota.BaseMiB * (1 << 20)), BytesPerSecond: uint64(quota.KiBPerSecond * (1 << 10)),
		}
	}
	for _, assignment := range b.settings.GenesisSettings {
		err := applyAssignment(assignment, func(key, value string) error {
			decoder := json.NewDecoder(strings.NewReader(fmt.Sprintf("{%q: %s}", key, value)))
			decoder.DisallowUnknownFields()
			return decoder.Decode(&settings)
		})
		if err != nil {
			return fmt.Errorf("genesis setting: %w", err)
		}
	}
	plan := devnet.Plan{
		Name:          "benchmark",
		Settings:      &settings,
		Organizations: make([]devnet.OrganizationPlan, w.OrganizationCount),
	}
	_, _ = w.NewSource("keys").Read(plan.Seed[:]) // ChaCha8.Read never fails
	for organization := range plan.Organizations {
		plan.Organizations[organization] = devnet.OrganizationPlan{
			Name: "organization-" + strconv.Itoa(organization),
			Role: "bank",
		}
	}
	for _, id := range w.ListNodes() {
		plan.Organizations[id.Organization].Nodes[id.Index] = devnet.Addresses{
			Mesh: placement.getNodeAddress(w, id, meshPortOffset), API: placement.getNodeAddress(w, id, apiPortOffset),
		}
	}
	if b.network, err = devnet.NewNetwork(plan); err != nil {
		return fmt.Errorf("derive the network: %w", err)
	}
	ids := make([]block.MemberID, w.OrganizationCount)
	for organization, keys := range b.network.Organizations {
		ids[organization] = keys.ID
	}
	b.trial.SetMembers(b.network.Roster, ids)
	return nil
}

// applyAssignment passes the key of "key=value" to apply, with the value as a
// number, a Boolean or else a quoted string. JSON and TOML share these forms.
func applyAssignment(assignment string, apply func(key, value string) error) error {
	key, value, hasValue := strings.Cut(assignment, "=")
	if !hasValue {
		return fmt.Errorf("%q does not have the form key=value", assignment)
	}
	if !json.Valid([]byte(value)) {
		value = strconv.Quote(value)
	}
	if err := apply(key, value); err != nil {
		return fmt.Errorf("%q: %w", assignment, err)
	}
	return nil
}

func (b *Testbed) selectPeers() error {
	buildEdges := b.trial.Workload.BuildTopology
	if b.trial.Workload.Network.Topology == workload.TopologyProduct {
		buildEdges = b.buildProductTopology
	}
	edges, err := buildEdges()
	b.peers = workload.GroupEdges(edges)
	return err
}

// buildProductTopology lets the product select peers among the linked organizations.
func (b *Testbed) buildProductTopology() (edges []workload.Edge, err error) {
	w := b.trial.Workload
	var descriptions []roster.Description
	for _, organization := range w.ListLinked() {
		descriptions = append(descriptions, b.network.Organizations[organization].Description)
	}
	running, err := roster.New(roster.NewGenesis(b.network.Genesis.Name, descriptions))
	if err != nil {
		return nil, fmt.Errorf("select peers: %w", err)
	}
	for _, organization := range w.ListLinked() {
		peers := running.SelectPeers(b.trial.MemberIDs[organization], w.Network.Degree)
		if len(peers) > w.Network.Degree {
			b.trial.Findings.AddInvalid(
				"the product selects %d peers for organization %d, more than the degree %d",
				len(peers),
				organization,
				w.Network.Degree,
			)
		}
		for _, peer := range peers {
			if other := b.trial.Organizations[peer.Member]; organization < other {
				edges = append(edges, workload.Edge{First: organization, Second: other, PrimaryNodeIndex: peer.PrimaryNodeIndex})
			}
		}
	}
	return edges, nil
}
