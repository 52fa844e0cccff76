package apiserver

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
)

func (s *adminService) GetRoster(context.Context, *lacev1.GetRosterRequest) (*lacev1.GetRosterResponse, error) {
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
	for _, update := range current.roster.ListEffectiveUpdates() {
		encodings = append(encodings, update.Encoding)
	}
	return encodings
}

// ListEvidence pages by offender, so that a cursor is valid on every node.
func (s *adminService) ListEvidence(
	ctx context.Context,
	request *lacev1.ListEvidenceRequest,
) (*lacev1.ListEvidenceResponse, error) {
	minBytes := 0
	if request.GetIncludeOwnReferences() {
		minBytes = admission.MaxPageBytes
	}
	proofs := slices.SortedFunc(slices.Values(s.Replica.Evidence()), func(a, b *block.EquivocationProof) int {
		return strings.Compare(a.Offender().String(), b.Offender().String())
	})
	proofs = slices.DeleteFunc(proofs, func(proof *block.EquivocationProof) bool {
		return proof.Offender().String() <= request.GetCursor()
	})
	response := &lacev1.ListEvidenceResponse{Cursor: request.GetCursor()}
	fill := func(capacityBytes int) (usedBytes int, _ error) {
		for _, proof := range proofs {
			evidence := s.describeEvidence(proof)
			if request.GetIncludeOwnReferences() {
				own, isTruncated, err := s.references.FindReferencesTo(ctx, proof.Offender(), s.Self.Member, maxOwnReferences)
				if err != nil {
					return 0, err
				}
				evidence.OwnReferences, evidence.OwnReferencesTruncated = formatAll(own), isTruncated
			}
			size := proto.Size(evidence)
			if usedBytes > 0 && usedBytes+size > capacityBytes {
				response.HasMore = true
				break
			}
			usedBytes += size
			response.Evidence = append(response.Evidence, evidence)
			response.Cursor = evidence.GetOffender()
		}
		return usedBytes, nil
	}
	return response, admission.GetCall(ctx).FillPage(ctx, admission.Index, minBytes, fill)
}

func (s *backend) describeEvidence(proof *block.EquivocationProof) *lacev1.Evidence {
	return &lacev1.Evidence{
		Offender:     proof.Offender().String(),
		OffenderName: standing{roster: s.Replica.Roster()}.getName(proof.Offender()),
		Proof:        proof.AppendEncoding(nil),
	}
}
