package apiserver

import (
	"cmp"
	"context"
	"slices"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/decisions"
)

// resolveParties returns the parties of a requested rule. For an ambiguous name it returns any member of that name.
func (s *backend) resolveParties(
	ctx context.Context,
	texts []string,
) (parties []block.MemberID, names decisions.PartyNames, _ error) {
	const field = "rule.parties"
	if err := lacev1.CheckLimit("length of "+field, len(texts), maxListedMembers); err != nil {
		return nil, names, err
	}
	if err := s.awaitRosterForNames(ctx, texts); err != nil {
		return nil, names, err
	}
	members := s.Replica.Roster()
	names.Aliases = map[block.MemberID]block.MemberID{}
	for _, text := range texts {
		candidates := members.FindMemberIDs(text)
		member, err := members.FindMember(text)
		if err != nil {
			if err = newInvalidArgument("%s: %v", field, err); len(candidates) == 0 {
				return nil, names, err
			}
			names.Ambiguity = cmp.Or(names.Ambiguity, err)
			member, _ = members.Member(candidates[0])
		}
		parties = append(parties, member.ID)
		for _, candidate := range candidates {
			names.Aliases[candidate] = member.ID
		}
	}
	return parties, names, nil
}

// resolveNotaries returns the members in ascending order, once the node has the stamps of them that a sibling has.
func (s *backend) resolveNotaries(ctx context.Context, field string, texts []string) ([]block.MemberID, error) {
	if len(texts) == 0 {
		return nil, nil
	}
	if err := s.awaitRosterForNames(ctx, texts); err != nil {
		return nil, err
	}
	notaries, err := s.resolveMembers(field, texts)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(notaries, block.MemberID.Compare)
	return notaries, s.awaitSiblingFrontier(ctx, newScope(notaries...))
}

// resolveAwaitedMembers returns the members of a ListVerdicts request. Of several members with one name, it prefers the
// only one that may answer proposal, which can precede a readmission.
func (s *backend) resolveAwaitedMembers(
	ctx context.Context,
	proposal *decision.Proposal,
	texts []string,
) (awaited []block.MemberID, _ error) {
	if err := s.awaitRosterForNames(ctx, texts); err != nil {
		return nil, err
	}
	members := s.Replica.Roster()
	for _, text := range texts {
		ids := slices.DeleteFunc(members.FindMemberIDs(text), func(id block.MemberID) bool { return !proposal.MayAnswer(id) })
		if len(ids) > 1 {
			member, err := members.FindMember(text)
			if err != nil {
				return nil, newInvalidArgument("members: %v", err)
			}
			ids = slices.DeleteFunc(ids, func(id block.MemberID) bool { return id != member.ID })
		}
		if len(ids) == 0 {
			return nil, newInvalidArgument("members: %q is not a party of proposal %s", text, proposal.ID)
		}
		awaited = append(awaited, ids[0])
	}
	return awaited, nil
}
