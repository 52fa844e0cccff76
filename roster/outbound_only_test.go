package roster_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func formatEndpoints(host string) []string { return []string{host + ":1", host + ":2", host + ":3"} }

// newMixedMesh gives endpoints to the first reachableCount members.
func newMixedMesh(seed uint64, memberCount, reachableCount int) *testnetwork.Network {
	return testnetwork.New(seed, memberCount, func(genesis *roster.Genesis) {
		genesis.Governance = roster.NewGovernance(genesis.Governance.Governors[:1])
		for i := range reachableCount {
			genesis.Members[i].Endpoints = formatEndpoints(genesis.Members[i].Name)
		}
	})
}

func isConnectedWithout(peers map[block.MemberID][]roster.Peer, excluded block.MemberID) bool {
	isVisited := map[block.MemberID]bool{excluded: true}
	var visitMember func(id block.MemberID)
	visitMember = func(id block.MemberID) {
		if !isVisited[id] {
			isVisited[id] = true
			for _, peer := range peers[id] {
				visitMember(peer.Member)
			}
		}
	}
	for id := range peers {
		if id != excluded {
			visitMember(id)
			break
		}
	}
	return len(isVisited) == len(peers)
}

// checkLinkableMesh returns the number of links that SelectPeers lacks, and the highest peer count.
func checkLinkableMesh(
	t *testing.T,
	members *roster.Roster,
	degree, reachableCount int,
) (addedCount, maxPeerCount int) {
	name := fmt.Sprintf("%d of %d members with endpoints, degree %d", reachableCount, len(members.Members()), degree)
	peers := map[block.MemberID][]roster.Peer{}
	for _, member := range members.Members() {
		peers[member.ID] = members.SelectLinkablePeers(member.ID, degree)
	}
	for _, member := range members.Members() {
		isUnlinkable := func(peer roster.Peer) bool {
			other, _ := members.Member(peer.Member)
			return member.IsOutboundOnly() && other.IsOutboundOnly()
		}
		for _, peer := range peers[member.ID] {
			reverse := roster.Peer{Member: member.ID, PrimaryNodeIndex: peer.PrimaryNodeIndex}
			if peer.Member == member.ID || isUnlinkable(peer) || !slices.Contains(peers[peer.Member], reverse) {
				t.Fatalf("%s: the link from %s to %+v cannot open", name, member.ID, peer)
			}
		}
		// The fourth release derives these. It refuses all others, and half of a member's peers must answer.
		released := slices.DeleteFunc(members.SelectPeers(member.ID, degree), isUnlinkable)
		for _, peer := range released {
			if !slices.Contains(peers[member.ID], peer) {
				t.Fatalf("%s: %s lacks the peer %+v of SelectPeers", name, member.ID, peer)
			}
		}
		if member.IsOutboundOnly() && len(peers[member.ID]) != max(len(released), min(2, reachableCount)) {
			t.Fatalf("%s: %s has %d peers, %d from SelectPeers", name, member.ID, len(peers[member.ID]), len(released))
		}
		if (reachableCount > 1 || member.IsOutboundOnly()) && !isConnectedWithout(peers, member.ID) {
			t.Fatalf("%s: the outage of %s partitions the mesh", name, member.ID)
		}
		addedCount += len(peers[member.ID]) - len(released)
		maxPeerCount = max(maxPeerCount, len(peers[member.ID]))
	}
	return addedCount / 2, maxPeerCount
}

func TestSmallMeshWithOutboundOnlyMembersSurvivesAnyOutage(t *testing.T) {
	for memberCount := 2; memberCount <= 14; memberCount++ {
		for reachableCount := 1; reachableCount <= memberCount; reachableCount++ {
			members := newMixedMesh(1, memberCount, reachableCount).Roster
			for _, degree := range []int{1, 2, 3, 4, 6, 20} {
				checkLinkableMesh(t, members, degree, reachableCount)
			}
		}
	}
}

func TestLargeMeshAddsLinksOnlyIfMostMembersAreOutboundOnly(t *testing.T) {
	for _, reachableCount := range []int{299, 270, 150, 60, 30, 10} {
		addedCount, maxPeerCount := checkLinkableMesh(t, newMixedMesh(1, 300, reachableCount).Roster, 20, reachableCount)
		t.Logf("%d members with endpoints: %d added links, at most %d peers", reachableCount, addedCount, maxPeerCount)
		if reachableCount >= 150 && addedCount > 0 {
			t.Errorf("%d links are added for %d members with endpoints, expected 0", addedCount, reachableCount)
		}
	}
}

func formatLink(dialer, acceptor *roster.Member) string {
	return fmt.Sprint(dialer.Name, " ", acceptor.Name, acceptor.Endpoints)
}

func collectLinks(members *roster.Roster, degree int) map[string]bool {
	links := map[string]bool{}
	for _, member := range members.Members() {
		for _, peer := range members.SelectLinkablePeers(member.ID, degree) {
			if acceptor, _ := members.Member(peer.Member); member.IsDialerTo(acceptor) {
				links[formatLink(member, acceptor)] = true
			}
		}
	}
	return links
}

func TestListLinkChangesPredictsTheMeshAfterEachKindOfUpdate(t *testing.T) {
	const degree = 4
	mesh := newMixedMesh(1, 30, 15)
	before := mesh.Roster
	updateEndpoints := func(member *testnetwork.Member, endpoints []string) []byte {
		update := must(before.Propose(roster.Change{UpdateEndpoints: &roster.EndpointUpdate{
			RootState: roster.RootState{Member: member.ID, Endpoints: endpoints},
		}}))
		must(0, update.Sign(member.RootKey))
		return update.AppendEncoding(nil)
	}
	applicant := mesh.NewApplicant(30).Description
	replacement := &roster.RootKeyChange{
		RootState: roster.RootState{Member: mesh.Members[3].ID, RootKey: applicant.RootKey},
	}
	for name, update := range map[string][]byte{
		"admission":         mesh.Amend(before, roster.Change{Admit: &roster.Admission{Member: applicant}}),
		"revocation":        mesh.Revoke(before, block.ID{Creator: mesh.Members[2].ID}),
		"new root key":      mesh.Amend(before, roster.Change{ReplaceRootKey: replacement}),
		"removed endpoints": updateEndpoints(mesh.Members[4], nil),
		"added endpoints":   updateEndpoints(mesh.Members[20], formatEndpoints("added")),
		"changed endpoints": updateEndpoints(mesh.Members[5], formatEndpoints("changed")),
	} {
		change, after := must(roster.DecodeUpdate(update)).Change, must(before.Apply(update))
		opened, closed := before.ListLinkChanges(change, degree)
		links := collectLinks(before, degree)
		for _, link := range closed {
			delete(links, formatLink(link.Dialer, link.Acceptor))
		}
		for _, link := range opened {
			links[formatLink(link.Dialer, link.Acceptor)] = true
		}
		expected := collectLinks(after, degree)
		if changeCount := len(opened) + len(closed); !maps.Equal(links, expected) || changeCount == 0 ||
			changeCount >= len(expected) {
			t.Errorf("%s: %d changes give the links %v, expected %v", name, changeCount, links, expected)
		}
		if opened, closed := after.ListLinkChanges(change, degree); len(opened)+len(closed) > 0 {
			t.Errorf("%s: a repetition opens %v and closes %v, expected no change", name, opened, closed)
		}
	}
}

func BenchmarkSelectLinkablePeers(b *testing.B) {
	for _, memberCount := range []int{300, 1000} {
		mesh := newMixedMesh(1, memberCount, memberCount/2)
		b.Run(fmt.Sprintf("members=%d", memberCount), func(b *testing.B) {
			// Alternating the degree defeats the cache.
			for i := 0; b.Loop(); i++ {
				mesh.Roster.SelectLinkablePeers(mesh.Members[0].ID, 20+i%2)
			}
		})
	}
}
