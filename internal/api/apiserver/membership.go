package apiserver

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/roster"
)

// GetRoster pages by position. A cursor includes the digest of the roster, so it is valid on every node that
// has the same roster, and pages of different rosters are never combined.
func (s *adminService) GetRoster(
	ctx context.Context,
	request *lacev1.GetRosterRequest,
) (*lacev1.GetRosterResponse, error) {
	current := s.getStanding()
	members, updates := current.roster.Members(), current.roster.ListEffectiveUpdates()
	digest := computeRosterDigest(updates)
	next, err := parseRosterCursor(request.GetCursor(), digest)
	if err != nil {
		return nil, err
	}
	response := &lacev1.GetRosterResponse{NetworkId: current.roster.NetworkID().String()}
	itemCount := len(members) + len(updates)
	fill := func(capacityBytes int) (int, error) {
		budget := pageBudget{capacityBytes: capacityBytes}
		for ; next < len(members); next++ {
			described := current.describeMember(members[next])
			if !budget.admit(described) {
				return budget.usedBytes, nil
			}
			response.Members = append(response.Members, described)
		}
		for ; next < itemCount; next++ {
			encoding := updates[next-len(members)].Encoding
			if !budget.admit(wrapperspb.Bytes(encoding)) {
				break
			}
			response.Updates = append(response.Updates, encoding)
		}
		return budget.usedBytes, nil
	}
	// A small roster has one page also when memory is short, so that it is complete for a client that ignores has_more.
	err = admission.GetCall(ctx).FillPage(ctx, admission.Log, estimateRosterBytes(len(members), updates), fill)
	response.Cursor, response.HasMore = fmt.Sprintf("%d:%s", next, digest), next < itemCount
	return response, err
}

func estimateRosterBytes(memberCount int, updates []roster.Update) int {
	const bytesPerMember, bytesPerField = 1 << 10, 64
	size := memberCount * bytesPerMember
	for _, update := range updates {
		size += len(update.Encoding) + bytesPerField
	}
	return size
}

func computeRosterDigest(updates []roster.Update) string {
	digest := sha256.New()
	for _, update := range updates {
		digest.Write(update.Hash[:])
	}
	return hex.EncodeToString(digest.Sum(nil))
}

// parseRosterCursor returns the index of the page's first item.
func parseRosterCursor(cursor, digest string) (int, error) {
	if cursor == "" {
		return 0, nil
	}
	indexText, cursorDigest, _ := strings.Cut(cursor, ":")
	index, err := strconv.ParseUint(indexText, 10, 31)
	if err != nil || len(cursorDigest) != len(digest) {
		return 0, newInvalidArgument("cursor is not one that GetRoster has returned")
	}
	if cursorDigest != digest {
		return 0, connect.NewError(connect.CodeAborted, "the roster differs from that of cursor; start without a cursor")
	}
	return int(index), nil
}

func (s standing) describeMember(member *roster.Member) *lacev1.Member {
	described := &lacev1.Member{
		Id: member.ID.String(), Name: member.Name, Role: member.Role,
		RootKeys: formatAll(member.RootKeys), Endpoints: member.Endpoints, Convicted: s.convicted[member.ID],
	}
	if member.Revocation != nil {
		described.RevokedAfter = member.Revocation.String()
	}
	return described
}

// ListEvidence pages by offender, so that a cursor is valid on every node.
func (s *adminService) ListEvidence(
	ctx context.Context,
	request *lacev1.ListEvidenceRequest,
) (*lacev1.ListEvidenceResponse, error) {
	minBytes := 0
	if request.GetIncludeOwnReferences() {
		minBytes = admission.MaxPageBytes
		if err := s.awaitSiblingFrontier(ctx, newScope(s.Self.Member)); err != nil {
			return nil, err
		}
	}
	proofs := slices.SortedFunc(slices.Values(s.Replica.Evidence()), func(a, b *block.EquivocationProof) int {
		return strings.Compare(a.Offender().String(), b.Offender().String())
	})
	proofs = slices.DeleteFunc(proofs, func(proof *block.EquivocationProof) bool {
		return proof.Offender().String() <= request.GetCursor()
	})
	response := &lacev1.ListEvidenceResponse{Cursor: request.GetCursor()}
	var shown []block.ID
	fill := func(capacityBytes int) (usedBytes int, _ error) {
		for _, proof := range proofs {
			evidence := s.describeEvidence(proof)
			if request.GetIncludeOwnReferences() {
				own, isTruncated, err := s.references.FindReferencesTo(ctx, proof.Offender(), s.Self.Member, maxOwnReferences)
				if err != nil {
					return 0, err
				}
				evidence.OwnReferences, evidence.OwnReferencesTruncated = formatAll(own), isTruncated
				shown = append(shown, own...)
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
	if err := admission.GetCall(ctx).FillPage(ctx, admission.Index, minBytes, fill); err != nil {
		return nil, err
	}
	return response, s.awaitSecondHolder(ctx, shown...)
}

func (s *backend) describeEvidence(proof *block.EquivocationProof) *lacev1.Evidence {
	return &lacev1.Evidence{
		Offender:     proof.Offender().String(),
		OffenderName: standing{roster: s.Replica.Roster()}.getName(proof.Offender()),
		Proof:        proof.AppendEncoding(nil),
	}
}
