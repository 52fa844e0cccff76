package roster

import (
	"cmp"
	"slices"

	"github.com/salvora/blocklace/block"
)

// Link joins two peers. Each node of Dialer connects to the endpoint of Acceptor with its own node index.
type Link struct {
	Dialer, Acceptor *Member
}

// ListLinkChanges returns the links of SelectLinkablePeers that change would open and close, sorted by the dialer's and
// the acceptor's ID. A link whose direction or endpoints change is in both lists. change need not be signed.
func (r *Roster) ListLinkChanges(change Change, degree int) (opened, closed []Link) {
	before, after := selectActive(r.members), r.predictActiveMembers(change)
	regions := cmp.Or(change.AssignRegions, &r.regions).Regions
	base := buildTopology(r.networkID, after, regions, degree)
	linksBefore := listLinks(before, r.topologies.getLinkableTopology(r, degree))
	linksAfter := listLinks(after, adaptTopology(r.networkID, after, base, degree))
	return subtractLinks(linksAfter, linksBefore), subtractLinks(linksBefore, linksAfter)
}

// predictActiveMembers returns the members that are not revoked once change is in effect, sorted by ID.
func (s *standing) predictActiveMembers(change Change) []*Member {
	members := selectActive(s.members)
	if change.Admit != nil {
		admitted := newMember(&change.Admit.Member)
		if previous, ok := s.memberByID[admitted.ID]; !ok || previous.HasVoidAdmission {
			members = append(members, admitted)
		}
		slices.SortFunc(members, func(a, b *Member) int { return a.ID.Compare(b.ID) })
		return members
	}
	subject, _ := change.findSubject()
	index := slices.IndexFunc(members, func(member *Member) bool { return member.ID == subject })
	if index < 0 {
		return members
	}
	edited := *members[index]
	members[index] = &edited
	switch replacement, update := change.ReplaceRootKey, change.UpdateEndpoints; {
	case change.Revoke != nil:
		return slices.Delete(members, index, index+1)
	case replacement != nil && replacement.Generation > edited.RootGeneration:
		edited.Endpoints = replacement.Endpoints
	case update != nil && update.Generation == edited.RootGeneration && update.Serial > edited.EndpointSerial:
		edited.Endpoints = update.Endpoints
	}
	return members
}

// listLinks requires members sorted by ID. It omits the links that have no endpoint to dial.
func listLinks(members []*Member, peers topology) (links []Link) {
	for _, member := range members {
		for _, peer := range peers[member.ID] {
			index, _ := slices.BinarySearchFunc(members, peer.Member,
				func(candidate *Member, id block.MemberID) int { return candidate.ID.Compare(id) })
			if acceptor := members[index]; member.IsDialerTo(acceptor) && !acceptor.IsOutboundOnly() {
				links = append(links, Link{member, acceptor})
			}
		}
	}
	return links
}

func subtractLinks(links, excluded []Link) []Link {
	type linkKey struct {
		dialer, acceptor block.MemberID
		endpoints        [EndpointCount]string
	}
	getKey := func(link Link) linkKey {
		return linkKey{link.Dialer.ID, link.Acceptor.ID, [EndpointCount]string(link.Acceptor.Endpoints)}
	}
	isExcluded := make(map[linkKey]bool, len(excluded))
	for _, link := range excluded {
		isExcluded[getKey(link)] = true
	}
	return slices.DeleteFunc(slices.Clone(links), func(link Link) bool { return isExcluded[getKey(link)] })
}
