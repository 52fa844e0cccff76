package roster

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// maxRegionBytes lets the assignment of MaxMembers members fit an update.
const maxRegionBytes = 32

// RegionAssignment says which members are near each other, so that each gets some of its peers from its own region.
// It replaces every assignment with a lower serial.
type RegionAssignment struct {
	Serial uint64 `json:"serial"`
	// Regions has the name of each member's region. It omits the members that have none.
	Regions map[block.MemberID]string `json:"regions"`
}

// Validate checks every field.
func (a *RegionAssignment) Validate() error {
	if len(a.Regions) > MaxMembers {
		return fmt.Errorf("regions has %d members, expected at most %d", len(a.Regions), MaxMembers)
	}
	for _, id := range a.ListMembers() {
		name := a.Regions[id]
		if name == "" || len(name) > maxRegionBytes {
			return fmt.Errorf("region of member %s has %d bytes, expected 1 to %d", id, len(name), maxRegionBytes)
		}
		if err := validateText("region", name); err != nil {
			return err
		}
	}
	return validateNumber("serial", a.Serial, 1, maxCounter)
}

// ListMembers returns the keys of Regions in ascending order.
func (a *RegionAssignment) ListMembers() []block.MemberID {
	return slices.SortedFunc(maps.Keys(a.Regions), block.MemberID.Compare)
}

func (a *RegionAssignment) getKind() byte { return kindAssignRegions }

func (a *RegionAssignment) appendEncoding(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, a.Serial), uint64(len(a.Regions)))
	for _, id := range a.ListMembers() {
		dst = binenc.AppendPrefixed(append(dst, id[:]...), a.Regions[id])
	}
	return dst
}

func readRegionAssignment(reader *binenc.Reader) *RegionAssignment {
	assignment := &RegionAssignment{reader.ReadUvarint("serial", 1, maxCounter), map[block.MemberID]string{}}
	var id block.MemberID
	for range reader.ReadCount("member count", MaxMembers, len(id)) {
		reader.ReadInto("member", id[:])
		assignment.Regions[id] = readText(reader, "region")
	}
	return assignment
}

// GetRegion returns the name of a member's region, or "" if it has none.
func (r *Roster) GetRegion(id block.MemberID) string { return r.regions.Regions[id] }

// assignRegions lets the highest (serial, hash) win.
func (s *standing) assignRegions(assignment *RegionAssignment, hash block.Hash) {
	if cmp.Or(cmp.Compare(assignment.Serial, s.regions.Serial), compareHashes(hash, s.regionsHash)) > 0 {
		s.regions, s.regionsHash = *assignment, hash
	}
}

// completeRegionAssignment adds the serial, and the regions of the members that it omits. The name "" removes one.
func (s *standing) completeRegionAssignment(assignment *RegionAssignment) {
	regions := map[block.MemberID]string{}
	maps.Copy(regions, s.regions.Regions)
	maps.Copy(regions, assignment.Regions)
	maps.DeleteFunc(regions, func(_ block.MemberID, name string) bool { return name == "" })
	*assignment = RegionAssignment{s.regions.Serial + 1, regions}
}

// linkWithinRegions gives each vertex up to limit peers of its own region, beside those of the ring. It returns the
// other edges, in their order.
func linkWithinRegions(edges []edge, limit, maxLoad int) []edge {
	linkCounts := map[*vertex]int{}
	for _, e := range edges {
		if e.a.region != "" && e.a.region == e.b.region && max(linkCounts[e.a], linkCounts[e.b]) < limit {
			e.link(maxLoad)
			linkCounts[e.a]++
			linkCounts[e.b]++
		}
	}
	if len(linkCounts) == 0 {
		return edges
	}
	return slices.DeleteFunc(edges, edge.isLinked)
}
