package node

import (
	"cmp"
	"net/netip"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/link/transport"
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/roster"
)

// selectTargets returns the nodes that self links to: its siblings, and the
// node of equal index at each peer organization that is not barred. Between siblings, the lower node index dials.
func selectTargets(
	mesh *config.Mesh,
	self network.Peer,
	members *roster.Roster,
	isBarred func(block.MemberID) bool,
) (siblings, peers []transport.Target) {
	own, _ := members.Member(self.Member)
	for nodeIndex := range network.NodeCount {
		target := transport.Target{Peer: network.Peer{Member: self.Member, NodeIndex: nodeIndex}}
		if address := getSiblingAddress(mesh, own, nodeIndex); nodeIndex > self.NodeIndex {
			target.Address = address
		} else {
			target.QueryAddress = address
			if needsCallback(mesh, address) {
				target.CallbackAddress = address
			}
		}
		if nodeIndex != self.NodeIndex {
			siblings = append(siblings, target)
		}
	}

	for member, peer := range selectPeers(mesh, self.Member, members) {
		if member == own || isBarred(member.ID) {
			continue
		}
		target := transport.Target{
			Peer:      network.Peer{Member: member.ID, NodeIndex: self.NodeIndex},
			IsStandby: peer.PrimaryNodeIndex != self.NodeIndex,
		}
		if own.IsDialerTo(member) {
			target.Address = cmp.Or(peer.Address, getEndpoint(member.Endpoints, self.NodeIndex))
		}
		peers = append(peers, target)
	}
	return siblings, peers
}

// needsCallback reports whether the sibling at address dials a port that other machines than the siblings can reach.
func needsCallback(mesh *config.Mesh, address string) bool {
	return mesh.SiblingListen == "" && (!isLoopback(mesh.Listen) || !isLoopback(address))
}

func isLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

// selectPeers returns the derived and the configured peers, barred or not.
func selectPeers(mesh *config.Mesh, self block.MemberID, members *roster.Roster) map[*roster.Member]config.Peer {
	selected := make(map[*roster.Member]config.Peer)
	if mesh.Degree > 0 {
		for _, derived := range members.SelectLinkablePeers(self, mesh.Degree) {
			member, _ := members.Member(derived.Member)
			selected[member] = config.Peer{PrimaryNodeIndex: derived.PrimaryNodeIndex}
		}
	}
	for _, override := range mesh.Peers {
		// An unknown member may be admitted later; Setup.Check reports it.
		if member, err := members.FindLatestMember(override.Member); err == nil {
			selected[member] = override
		}
	}
	return selected
}

// selectDocumentTargets returns the nodes that may hold other roster updates or proofs than self, and
// have no mesh link to send them: its siblings, those of its peers and, in a derived mesh, of all barred members.
func selectDocumentTargets(
	mesh *config.Mesh,
	self network.Peer,
	members *roster.Roster,
	isBarred func(block.MemberID) bool,
) (targets []transport.Target) {
	peers := selectPeers(mesh, self.Member, members)
	own, _ := members.Member(self.Member)
	for _, member := range members.Members() {
		peer, isPeer := peers[member]
		// The endpoints of a void admission may be an invention of retired governors.
		isOutsider := mesh.Degree > 0 && isBarred(member.ID) && !member.HasVoidAdmission
		// Nobody can call a member without endpoints, to tell it that it is revoked or that its peers have changed.
		isFallback := own.IsOutboundOnly() && mesh.Degree > 0 && !isPeer && !isOutsider && !member.HasVoidAdmission
		address := cmp.Or(peer.Address, getEndpoint(member.Endpoints, self.NodeIndex))
		if member != own && address != "" && (isPeer || isOutsider || isFallback) {
			node := network.Peer{Member: member.ID, NodeIndex: self.NodeIndex}
			isLinkExpected := isPeer && !isBarred(member.ID) && !isBarred(own.ID)
			targets = append(
				targets,
				transport.Target{Peer: node, Address: address, IsPeer: isLinkExpected, IsFallback: isFallback},
			)
		}
	}
	for nodeIndex := range network.NodeCount {
		if address := getSiblingAddress(mesh, own, nodeIndex); nodeIndex != self.NodeIndex && address != "" {
			sibling := network.Peer{Member: self.Member, NodeIndex: nodeIndex}
			targets = append(targets, transport.Target{Peer: sibling, Address: address})
		}
	}
	return targets
}

// getMesh returns the mesh settings under members. If an update has removed the endpoints that served as the
// siblings' addresses, those of s.Roster replace them, so that the organization keeps its quorum.
func (s *Setup) getMesh(members *roster.Roster) *config.Mesh {
	mesh := *s.mesh
	if own, _ := members.Member(s.Self.Member); len(mesh.Siblings) == 0 && own.IsOutboundOnly() {
		configured, _ := s.Roster.Member(s.Self.Member)
		mesh.Siblings = configured.Endpoints
	}
	return &mesh
}

func getSiblingAddress(mesh *config.Mesh, own *roster.Member, nodeIndex int) string {
	return cmp.Or(getEndpoint(mesh.Siblings, nodeIndex), getEndpoint(own.Endpoints, nodeIndex))
}

func getEndpoint(endpoints []string, nodeIndex int) string {
	if len(endpoints) == 0 {
		return ""
	}
	return endpoints[nodeIndex]
}
