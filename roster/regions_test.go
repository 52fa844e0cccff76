package roster_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func assignRegion(member block.MemberID, region string) roster.Change {
	return roster.Change{AssignRegions: &roster.RegionAssignment{Regions: map[block.MemberID]string{member: region}}}
}

func TestRegionsAddNearPeersAndKeepMostLinks(t *testing.T) {
	const degree, regionalDegree = 20, 6
	mesh, regions := newMixedMesh(1, 300, 300), map[block.MemberID]string{}
	members := mesh.Members
	for region, size := range []int{200, 60, 20, 10, 6} { // Four members have no region.
		for _, member := range members[:size] {
			regions[member.ID] = fmt.Sprint(region)
		}
		members = members[size:]
	}
	assigned := must(mesh.AssignRegions(regions))
	closedCount, movedCount := 0, 0
	for _, member := range mesh.Members {
		before, peers := mesh.Roster.SelectPeers(member.ID, degree), assigned.SelectPeers(member.ID, degree)
		nearCount, keptCount := 0, 0
		for _, peer := range peers {
			back := roster.Peer{Member: member.ID, PrimaryNodeIndex: peer.PrimaryNodeIndex}
			if !slices.Contains(assigned.SelectPeers(peer.Member, degree), back) {
				t.Fatalf("the link from %s to %+v has no counterpart", member.ID, peer)
			}
			if regions[peer.Member] == regions[member.ID] {
				nearCount++
			}
			if slices.Contains(before, peer) {
				keptCount++
			} else if slices.ContainsFunc(before, func(old roster.Peer) bool { return old.Member == peer.Member }) {
				movedCount++
			} else {
				closedCount++
			}
		}
		region := assigned.GetRegion(member.ID)
		isSmall := region == "3" || region == "4"
		if len(peers) != degree || keptCount < degree/4 || region != "" && nearCount < regionalDegree-2 ||
			isSmall && nearCount > regionalDegree+3 {
			t.Errorf("a member of region %q has %d peers, of which %d are near and %d unchanged",
				region, len(peers), nearCount, keptCount)
		}
	}
	t.Logf("of 3000 links, %d close and %d move to another node", closedCount/2, movedCount/2)
	if diameter := measureDiameter(assigned, degree); diameter < 0 || diameter > 3 {
		t.Errorf("the diameter is %d, expected at most 3", diameter)
	}
	change := roster.Change{AssignRegions: &roster.RegionAssignment{Regions: regions}}
	if _, closed := mesh.Roster.ListLinkChanges(change, degree); len(closed) != closedCount/2 {
		t.Errorf("ListLinkChanges closes %d links, expected %d", len(closed), closedCount/2)
	}
}

func TestRegionsKeepTheDegreeOfASmallMesh(t *testing.T) {
	for memberCount := 1; memberCount <= 12; memberCount++ {
		mesh, regions := newMesh(memberCount), map[block.MemberID]string{}
		for index, member := range mesh.Members {
			regions[member.ID] = fmt.Sprint(index % 2)
		}
		assigned := must(mesh.AssignRegions(regions))
		for _, degree := range []int{2, 3, 4, 6, 20} {
			for _, member := range mesh.Members {
				if count := len(assigned.SelectPeers(member.ID, degree)); count > degree {
					t.Errorf("one of %d members has %d peers, expected at most %d", memberCount, count, degree)
				}
			}
			if measureDiameter(assigned, degree) < 0 {
				t.Errorf("the mesh of %d members of degree %d is not connected", memberCount, degree)
			}
		}
	}
}

func TestTwoMembersOfARegionAreAlwaysPeers(t *testing.T) {
	for seed := range uint64(50) {
		mesh := newMixedMesh(seed, 6, 0)
		first, second := mesh.Members[0].ID, mesh.Members[1].ID
		peers := must(mesh.AssignRegions(map[block.MemberID]string{first: "east", second: "east"})).SelectPeers(first, 3)
		if !slices.ContainsFunc(peers, func(peer roster.Peer) bool { return peer.Member == second }) {
			t.Errorf("with the seed %d, the peers of %s are %v, expected %s among them", seed, first, peers, second)
		}
	}
}

func TestCompetingRegionAssignmentsResolveAlikeInAnyOrder(t *testing.T) {
	network := testnetwork.New(1, 3)
	first, second := network.Members[0].ID, network.Members[1].ID
	activated := activateFormat(network, 2)
	east := network.Amend(activated, assignRegion(first, "east"))
	west := network.Amend(activated, assignRegion(first, "west"))
	forward, backward := applyAll(activated, east, west), applyAll(activated, west, east)
	if region := forward.GetRegion(first); region == "" || region != backward.GetRegion(first) {
		t.Errorf("the region is %q in one order and %q in the other", region, backward.GetRegion(first))
	}
	afterEast := applyAll(activated, east)
	if err := afterEast.CheckSubmission(west); err == nil || !strings.Contains(err.Error(), "propose them again") {
		t.Errorf("the submission of a competing assignment returns %v", err)
	}
	later := applyAll(activated, network.Amend(afterEast, assignRegion(second, "north")), west, east)
	actual := []string{later.GetRegion(first), later.GetRegion(second)}
	if !slices.Equal(actual, []string{"east", "north"}) {
		t.Errorf("the regions are %q, expected those of the higher serial", actual)
	}
}

func TestRegionAssignmentSurvivesItsFileAndRefusesBadNames(t *testing.T) {
	network := testnetwork.New(1, 3)
	activated, member := activateFormat(network, 2), network.Members[0].ID
	proposed := must(activated.Propose(assignRegion(member, "south-east")))
	decoded := must(roster.DecodeUpdate(must(roster.ParseUpdateFile(must(proposed.Encode())))))
	if !maps.Equal(decoded.AssignRegions.Regions, proposed.AssignRegions.Regions) || decoded.Hash() != proposed.Hash() {
		t.Errorf("the file has %+v, expected %+v", decoded.AssignRegions, proposed.AssignRegions)
	}
	for _, name := range []string{strings.Repeat("x", 33), " east", "a\nb"} {
		if _, err := activated.Propose(assignRegion(member, name)); err == nil {
			t.Errorf("Propose accepts the region %q", name)
		}
	}
}
