package apiserver

import (
	"context"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

func (s *service) GetRoster(context.Context, *lacev1.GetRosterRequest) (*lacev1.GetRosterResponse, error) {
	current := s.getStanding()
	response := &lacev1.GetRosterResponse{NetworkId: current.roster.NetworkID().String(), Updates: encodeUpdates(current)}
	for _, member := range current.roster.Members() {
		described := &lacev1.Member{
			Id: member.ID.String(), Name: member.Name, Role: member.Role,
			RootKeys: formatAll(member.RootKeys), Endpoints: member.Endpoints, Convicted: current.convicted[member.ID],
		}
		if member.Revocation != nil {
			described.RevokedAfter = member.Revocation.String()
		}
		response.Members = append(response.Members, described)
	}
	return response, nil
}

func encodeUpdates(current standing) [][]byte {
	var encodings [][]byte
	for _, update := range current.roster.Updates() {
		encodings = append(encodings, update.Encoding)
	}
	return encodings
}

func (s *service) ListEvidence(
	ctx context.Context,
	request *lacev1.ListEvidenceRequest,
) (*lacev1.ListEvidenceResponse, error) {
	return buildResponse(
		ctx,
		s.limits.querySlots,
		func() (*lacev1.ListEvidenceResponse, error) { return s.readEvidence(ctx, request) },
	)
}

func (s *service) readEvidence(
	ctx context.Context,
	request *lacev1.ListEvidenceRequest,
) (*lacev1.ListEvidenceResponse, error) {
	response := &lacev1.ListEvidenceResponse{}
	for _, proof := range s.Replica.Evidence() {
		evidence := s.describeEvidence(proof)
		if request.GetIncludeOwnReferences() {
			if err := s.waitUntilRecovered(ctx); err != nil {
				return nil, err
			}
			own, isTruncated, err := s.references.FindReferencesTo(ctx, proof.Offender(), s.Self.Member, maxOwnReferences)
			if err != nil {
				return nil, err
			}
			evidence.OwnReferences, evidence.OwnReferencesTruncated = formatAll(own), isTruncated
		}
		response.Evidence = append(response.Evidence, evidence)
	}
	return response, nil
}

// describeNewEvidence returns the proofs against members that are not in announced, and adds those members.
func (s *service) describeNewEvidence(announced map[block.MemberID]bool) []*lacev1.Evidence {
	var described []*lacev1.Evidence
	for _, proof := range s.Replica.Evidence() {
		if !announced[proof.Offender()] {
			announced[proof.Offender()] = true
			described = append(described, s.describeEvidence(proof))
		}
	}
	return described
}

func (s *service) describeEvidence(proof *block.EquivocationProof) *lacev1.Evidence {
	return &lacev1.Evidence{
		Offender:     proof.Offender().String(),
		OffenderName: standing{roster: s.Replica.Roster()}.getName(proof.Offender()),
		Proof:        proof.AppendEncoding(nil),
	}
}
