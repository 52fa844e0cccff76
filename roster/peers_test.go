package roster_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func newMesh(memberCount int) *testnetwork.Network {
	return testnetwork.New(uint64(memberCount), memberCount, func(genesis *roster.Genesis) {
		genesis.Governance = roster.NewGovernance(genesis.Governance.Governors[:1])
	})
}

// measureDiameter returns the greatest hop count, or -1 if the mesh is not connected.
func measureDiameter(members *roster.Roster, degree int) (diameter int) {
	for _, source := range members.Members() {
		hops := map[block.MemberID]int{source.ID: 0}
		for queue := []block.MemberID{source.ID}; len(queue) > 0; queue = queue[1:] {
			for _, peer := range members.SelectPeers(queue[0], degree) {
				if _, ok := hops[peer.Member]; !ok {
					hops[peer.Member], queue = hops[queue[0]]+1, append(queue, peer.Member)
					diameter = max(diameter, hops[peer.Member])
				}
			}
		}
		if len(hops) < len(members.Members()) {
			return -1
		}
	}
	return diameter
}

func TestMeshIsSymmetricConnectedAndBalanced(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3, 4, 5, 7, 10, 21, 22, 30, 100, 300} {
		members := newMesh(memberCount).Roster
		for _, degree := range []int{0, 2, 3, 4, 6, 20} {
			name, expected := fmt.Sprintf("%d members of degree %d", memberCount, degree), min(max(degree, 2), memberCount-1)
			deficit, maxLoad := 0, 0
			for _, member := range members.Members() {
				var loads [roster.EndpointCount]int
				peers := members.SelectPeers(member.ID, degree)
				for _, peer := range peers {
					loads[peer.PrimaryNodeIndex]++
					back := roster.Peer{Member: member.ID, PrimaryNodeIndex: peer.PrimaryNodeIndex}
					if peer.Member == member.ID || !slices.Contains(members.SelectPeers(peer.Member, degree), back) {
						t.Fatalf("%s: link from %s to %+v has no counterpart", name, member.ID, peer)
					}
				}
				if len(peers) > expected {
					t.Errorf("%s: %s has %d peers", name, member.ID, len(peers))
				}
				deficit, maxLoad = deficit+expected-len(peers), max(maxLoad, slices.Max(loads[:]))
			}
			diameter := measureDiameter(members, degree)
			if deficit > 1 || maxLoad > (expected+2)/3+1 || diameter < 0 || degree == 20 && diameter > 3 {
				t.Errorf("%s: %d links are missing, a node has %d links, the diameter is %d", name, deficit, maxLoad, diameter)
			}
		}
	}
}

func TestMembershipChangeMovesFewLinks(t *testing.T) {
	const memberCount, degree = 300, 20
	mesh := newMesh(memberCount)
	before := mesh.Roster
	for i := range 10 {
		departed := mesh.Members[i+1].ID
		change := roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: departed}}}
		if i%2 == 0 {
			change, departed = roster.Change{
				Admit: &roster.Admission{Member: mesh.NewApplicant(memberCount + i).Description},
			}, block.MemberID{}
		}
		after := must(before.Apply(mesh.Amend(before, change)))
		lostCount, maxLost := 0, 0
		for _, member := range before.Members() {
			peers := after.SelectPeers(member.ID, degree)
			if slices.ContainsFunc(peers, func(p roster.Peer) bool { return p.Member == departed }) ||
				member.ID == departed && len(peers) > 0 {
				t.Errorf("revoked member %s keeps a link at %s", departed, member.ID)
			}
			if member.ID != departed {
				lost := slices.DeleteFunc(before.SelectPeers(member.ID, degree), func(old roster.Peer) bool {
					return slices.ContainsFunc(peers, func(p roster.Peer) bool { return p.Member == old.Member })
				})
				lostCount, maxLost = lostCount+len(lost), max(maxLost, len(lost))
			}
		}
		t.Logf("change %d closes %d of %d links, at most %d of one member", i, lostCount/2, memberCount*degree/2, maxLost)
		if lostCount > memberCount*degree/10 || maxLost > degree/2 {
			t.Errorf("change %d closes over a tenth of all links, or over half of one member's", i)
		}
		before = after
	}
}

func BenchmarkSelectPeers(b *testing.B) {
	for _, memberCount := range []int{300, 1000} {
		mesh := newMesh(memberCount)
		b.Run(fmt.Sprintf("members=%d", memberCount), func(b *testing.B) {
			// Alternating the degree defeats the cache.
			for i := 0; b.Loop(); i++ {
				mesh.Roster.SelectPeers(mesh.Members[0].ID, 20+i%2)
			}
		})
	}
}
