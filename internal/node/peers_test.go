package node

import (
	"fmt"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/cli/devnet"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// createNetwork returns 12 organizations, of which the first has no endpoints.
func createNetwork(t *testing.T) *devnet.Network {
	plans := devnet.ListOrganizations(12)
	for i := 1; i < len(plans); i++ {
		for nodeIndex := range network.NodeCount {
			plans[i].Nodes[nodeIndex].Mesh = fmt.Sprintf("%s.example:%d", plans[i].Name, 7400+nodeIndex)
		}
	}
	n, err := devnet.NewNetwork(devnet.Plan{Name: "test", Organizations: plans})
	requireNoError(t, err)
	return n
}

func isNeverBarred(block.MemberID) bool { return false }

func TestBothEndsAgreeOnEveryLink(t *testing.T) {
	n := createNetwork(t)
	mesh := &config.Mesh{Degree: 4, Siblings: []string{"a:1", "b:1", "c:1"}}
	targets := map[[2]network.Peer]transport.Target{}
	primaryCounts := map[[2]block.MemberID]int{}
	for _, organization := range n.Organizations {
		for nodeIndex := range network.NodeCount {
			self := network.Peer{Member: organization.ID, NodeIndex: nodeIndex}
			siblings, peers := selectTargets(mesh, self, n.Roster, isNeverBarred)
			if len(siblings) != 2 || len(peers) < 2 || len(peers) > mesh.Degree {
				t.Fatalf("%s has %d siblings and %d peers", self, len(siblings), len(peers))
			}
			for _, target := range append(siblings, peers...) {
				targets[[2]network.Peer{self, target.Peer}] = target
			}
			for _, target := range peers {
				if !target.IsStandby {
					primaryCounts[[2]block.MemberID{self.Member, target.Peer.Member}]++
				}
			}
		}
	}
	for ends, target := range targets {
		reverse, ok := targets[[2]network.Peer{ends[1], ends[0]}]
		if !ok || reverse.IsStandby != target.IsStandby || (reverse.Address == "") == (target.Address == "") {
			t.Errorf("%s has %+v, but the other end has %+v", ends[0], target, reverse)
		}
		if pair := [2]block.MemberID{ends[0].Member, ends[1].Member}; pair[0] != pair[1] && primaryCounts[pair] != 1 {
			t.Errorf("members %s have %d primary links, expected 1", pair, primaryCounts[pair])
		}
	}
}

func TestOverridesApplyExceptToBarredAndUnknownMembers(t *testing.T) {
	n := createNetwork(t)
	mesh := &config.Mesh{Peers: []config.Peer{
		{Member: "ORG-1", PrimaryNodeIndex: 2, Address: "proxy:1"},
		{Member: n.Organizations[2].ID.String()},
		{Member: "org-3"}, {Member: "org-0"}, {Member: "not yet admitted"},
	}}
	isBarred := func(member block.MemberID) bool { return member == n.Organizations[3].ID }
	_, actual := selectTargets(mesh, network.Peer{Member: n.Organizations[0].ID, NodeIndex: 2}, n.Roster, isBarred)
	expected := []transport.Target{
		{Peer: network.Peer{Member: n.Organizations[1].ID, NodeIndex: 2}, Address: "proxy:1"},
		{Peer: network.Peer{Member: n.Organizations[2].ID, NodeIndex: 2}, Address: "org-2.example:7402", IsStandby: true},
	}
	if len(actual) != 2 || !slices.Contains(actual, expected[0]) || !slices.Contains(actual, expected[1]) {
		t.Errorf("targets are %+v, expected %+v", actual, expected)
	}
}

func TestSiblingThatDialsThePublicPortIsCalledBack(t *testing.T) {
	n := createNetwork(t)
	local, remote := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"}, []string{"a:1", "b:1", "c:1"}
	for _, test := range []struct {
		mesh     config.Mesh
		expected string
	}{
		{config.Mesh{Listen: ":7400"}, "org-1.example:7400"},
		{config.Mesh{Listen: ":7400", Siblings: local}, "127.0.0.1:1"},
		{config.Mesh{Listen: "127.0.0.1:7400", Siblings: remote}, "a:1"},
		{config.Mesh{Listen: "127.0.0.1:2", Siblings: local}, ""},
		{config.Mesh{Listen: ":7400", SiblingListen: ":7403", Siblings: remote}, ""},
	} {
		self := network.Peer{Member: n.Organizations[1].ID, NodeIndex: 1}
		siblings, _ := selectTargets(&test.mesh, self, n.Roster, isNeverBarred)
		if actual := siblings[0].CallbackAddress; actual != test.expected {
			t.Errorf("the callback address for %+v is %q, expected %q", test.mesh, actual, test.expected)
		}
	}
}

func TestExplicitPeerFollowsAMemberThatIsAdmittedAgainWithoutARevocation(t *testing.T) {
	keys := testnetwork.New(1, 3)
	former, successor := keys.Members[1], keys.NewApplicant(3)
	successor.Description.Name = former.Description.Name
	admission := roster.Change{Admit: &roster.Admission{Member: successor.Description, Predecessor: &former.ID}}
	members := testnetwork.Must(keys.Roster.Apply(keys.Amend(keys.Roster, admission)))
	mesh := &config.Mesh{Peers: []config.Peer{{Member: former.Description.Name}}}
	expected, _ := members.Member(successor.ID)
	selected := selectPeers(mesh, keys.Members[0].ID, members)
	if _, isPeer := selected[expected]; !isPeer || len(selected) != 1 {
		t.Errorf("the peers are %v, expected only %s", selected, successor.ID)
	}
	if _, err := members.FindMember(former.Description.Name); err == nil {
		t.Error("a revocation by that name would select one of the two")
	}
}

func TestSiblingsKeepTheirAddressesAfterAnUpdateRemovesTheEndpoints(t *testing.T) {
	n := createNetwork(t)
	own := n.Organizations[1]
	update := testnetwork.Must(n.Roster.Propose(roster.Change{
		UpdateEndpoints: &roster.EndpointUpdate{RootState: roster.RootState{Member: own.ID}},
	}))
	requireNoError(t, update.Sign(own.RootKey))
	members := testnetwork.Must(n.Roster.Apply(update.AppendEncoding(nil)))
	setup := &Setup{Roster: n.Roster, Self: network.Peer{Member: own.ID}, mesh: &config.Mesh{Degree: 20}}
	siblings, peers := selectTargets(setup.getMesh(members), setup.Self, members, isNeverBarred)
	if siblings[0].Address != own.Nodes[1].Mesh || siblings[1].Address != own.Nodes[2].Mesh {
		t.Errorf("the siblings are %+v, expected the former endpoints", siblings)
	}
	if len(peers) != 10 || slices.ContainsFunc(peers, func(peer transport.Target) bool { return peer.Address == "" }) {
		t.Errorf("the peers are %+v, expected the 10 members with endpoints", peers)
	}
}

func TestOnlyAnOutboundOnlyMemberAsksNonPeersForDocuments(t *testing.T) {
	members, mesh := createNetwork(t).Roster, &config.Mesh{Degree: 2}
	for _, own := range members.Members() {
		isFallback := map[block.MemberID]bool{}
		for _, target := range selectDocumentTargets(mesh, network.Peer{Member: own.ID}, members, isNeverBarred) {
			isFallback[target.Peer.Member] = target.IsFallback
		}
		peers := selectPeers(mesh, own.ID, members)
		for _, member := range members.Members() {
			_, isPeer := peers[member]
			if expected := own.IsOutboundOnly() && !member.IsOutboundOnly() && !isPeer; isFallback[member.ID] != expected {
				t.Errorf("%s is a fallback of %s: %t, expected %t", member.Name, own.Name, !expected, expected)
			}
		}
	}
}

func TestCheckRequiresAnAddressBetweenOutboundOnlyMembers(t *testing.T) {
	n := testnetwork.Must(devnet.NewNetwork(devnet.Plan{Name: "test", Organizations: devnet.ListOrganizations(2)}))
	dialer, acceptor := n.Roster.Members()[0], n.Roster.Members()[1]
	certificate := n.Organizations[0].GetMeshCertificate(0)
	for _, test := range []struct {
		self            *roster.Member
		peer            config.Peer
		isErrorExpected bool
	}{
		{dialer, config.Peer{Member: acceptor.Name}, true},
		{dialer, config.Peer{Member: acceptor.Name, Address: "tunnel:1"}, false},
		{acceptor, config.Peer{Member: dialer.Name}, false},
	} {
		setup := &Setup{
			Self: network.Peer{Member: test.self.ID}, MeshCertificate: &certificate, APICertificate: &certificate,
			mesh: &config.Mesh{Peers: []config.Peer{test.peer}}, graph: &config.Graph{},
		}
		if err := setup.Check(n.Roster); (err != nil) != test.isErrorExpected {
			t.Errorf("%s with the peer %+v has error %v, expected one: %t", test.self.Name, test.peer, err, test.isErrorExpected)
		}
	}
}
