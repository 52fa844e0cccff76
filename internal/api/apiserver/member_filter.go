package apiserver

import (
	"context"
	"errors"
	"slices"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

// memberFilter is the members that a list or a watch selects. A name selects every member that has it, so a readmission
// only adds one, and a cursor has passed nothing of that member unless the filter was outdated during a read.
type memberFilter struct {
	// texts are the IDs and names of the request.
	texts []string
	// members is the result of texts in roster, in ascending order.
	members []block.MemberID
	roster  *roster.Roster
}

// errFilterOutdated replaces a response whose cursor may have passed what the filter now selects.
var errFilterOutdated = errors.New(
	"a member with a name in the filter was admitted during the read; repeat the call from the last cursor")

func (s *backend) newMemberFilter(field string, texts []string) (*memberFilter, error) {
	if err := lacev1.CheckLimit("length of "+field, len(texts), maxListedMembers); err != nil {
		return nil, err
	}
	for _, text := range texts {
		if len(s.Replica.Roster().FindMemberIDs(text)) == 0 {
			// This asks a sibling, and fails if the name stays unknown.
			if _, err := s.resolveMember(field, text); err != nil && len(s.Replica.Roster().FindMemberIDs(text)) == 0 {
				return nil, err
			}
		}
	}
	filter := &memberFilter{texts: texts}
	filter.addMembers(s.Replica.Roster())
	return filter, nil
}

// addMembers adds what the filter selects in current, and reports whether any member is new.
func (f *memberFilter) addMembers(current *roster.Roster) bool {
	if current == f.roster {
		return false
	}
	members := slices.Clone(f.members)
	for _, text := range f.texts {
		members = append(members, current.FindMemberIDs(text)...)
	}
	slices.SortFunc(members, block.MemberID.Compare)
	previousCount := len(f.members)
	f.members, f.roster = slices.Compact(members), current
	return len(f.members) > previousCount
}

// awaitRosterForNames is awaitCurrentMarks if any of texts is a name, whose meaning a readmission changes.
func (s *backend) awaitRosterForNames(ctx context.Context, texts []string) error {
	members := s.Replica.Roster()
	if !slices.ContainsFunc(texts, func(text string) bool { return !members.IsMemberID(text) }) {
		return nil
	}
	return s.awaitCurrentMarks(ctx)
}
