package apiserver

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/roster"
)

// parseID parses the block ID in the request field with the given name.
func parseID(field, text string) (block.ID, error) {
	id, err := block.ParseID(strings.TrimSpace(text))
	if err != nil {
		return block.ID{}, newInvalidArgument("%s: %v", field, err)
	}
	if id.Sequence == 0 {
		return block.ID{}, newInvalidArgument("%s: block ID %s has sequence 0; the first block has 1", field, id)
	}
	return id, nil
}

func parseIDs(field string, texts []string) (ids []block.ID, err error) {
	if len(texts) > 0 {
		ids = make([]block.ID, len(texts))
	}
	for i := 0; i < len(texts) && err == nil; i++ {
		ids[i], err = parseID(field, texts[i])
	}
	return ids, err
}

// resolveMember returns the member with the given ID or name.
func (s *backend) resolveMember(field, text string) (block.MemberID, error) {
	member, err := s.Replica.Roster().FindMember(text)
	if err != nil {
		if err := s.awaitSiblingFrontier(context.Background(), documentScope); err != nil {
			return block.MemberID{}, err
		}
		member, err = s.Replica.Roster().FindMember(text)
	}
	if err != nil {
		return block.MemberID{}, newInvalidArgument("%s: %v", field, err)
	}
	return member.ID, nil
}

func (s *backend) resolveMembers(field string, texts []string) ([]block.MemberID, error) {
	if err := lacev1.CheckLimit("length of "+field, len(texts), maxListedMembers); err != nil {
		return nil, err
	}
	ids := make([]block.MemberID, len(texts))
	for i, text := range texts {
		var err error
		if ids[i], err = s.resolveMember(field, text); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// maxListedMembers limits the members that one request names.
const maxListedMembers = 1024

func formatAll[T fmt.Stringer](values []T) []string {
	if len(values) == 0 {
		return nil
	}
	texts := make([]string, len(values))
	for i, value := range values {
		texts[i] = value.String()
	}
	return texts
}

// standing is a snapshot of the roster and the convictions, taken once per response.
type standing struct {
	roster    *roster.Roster
	convicted map[block.MemberID]bool
	// repeated has the creators whose blocks the reader of a page may have had.
	repeated []block.MemberID
}

func (s *backend) getStanding() standing {
	current := standing{roster: s.Replica.Roster(), convicted: map[block.MemberID]bool{}}
	for _, proof := range s.Replica.Evidence() {
		current.convicted[proof.Offender()] = true
	}
	return current
}

func (s standing) getName(id block.MemberID) string {
	if member, found := s.roster.Member(id); found {
		return member.Name
	}
	return ""
}

// describeBlocks converts blocks. Neighbors from one range share the fields that are equal.
func (s standing) describeBlocks(blocks []feed.Block) []*lacev1.Block {
	described := make([]*lacev1.Block, len(blocks))
	storage := make([]lacev1.Block, len(blocks))
	for i, stored := range blocks {
		header, message := stored.Header, &storage[i]
		if i > 0 && stored.Range == blocks[i-1].Range && stored.ExposedAt.Equal(blocks[i-1].ExposedAt) {
			previous := described[i-1]
			message.Creator, message.CreatorName = previous.Creator, previous.CreatorName
			message.CreatorConvicted, message.ExposedAt = previous.CreatorConvicted, previous.ExposedAt
		} else {
			message.Creator, message.CreatorName = header.Creator.String(), s.getName(header.Creator)
			message.CreatorConvicted = s.convicted[header.Creator]
			message.ExposedAt = timestamppb.New(stored.ExposedAt)
		}
		message.Id, message.Sequence, message.PreviousHash = stored.ID.String(), header.Sequence, header.PreviousHash.String()
		message.Tags, message.Empty, message.Revoked = formatAll(header.Tags), header.Empty, s.roster.IsRevoked(stored.ID)
		message.MayRepeat = slices.Contains(s.repeated, header.Creator)
		if !header.Empty {
			message.Commitment = header.Commitment.String()
		}
		for _, pointer := range header.Pointers {
			kind := describePointerKind(pointer.Kind)
			message.Pointers = append(message.Pointers, &lacev1.Pointer{Id: pointer.ID.String(), Kind: kind})
		}
		if header.Credential != nil {
			message.Credential = header.Credential.AppendEncoding(nil)
		}
		described[i] = message
	}
	return described
}

func describePointerKind(kind block.PointerKind) lacev1.PointerKind {
	if kind == block.PointerReference {
		return lacev1.PointerKind_POINTER_KIND_REFERENCE
	}
	return lacev1.PointerKind_POINTER_KIND_TIP
}

// collectAttestations returns the attestation of each distinct range of blocks.
func (s *backend) collectAttestations(blocks []feed.Block) ([]block.Attestation, error) {
	var attestations []block.Attestation
	seen := map[block.ID]bool{}
	for _, stored := range blocks {
		if last := stored.Range.LastID(); !seen[last] {
			seen[last] = true
			attestation, err := feed.Attest(s.view, stored.Range)
			if err != nil {
				return nil, err
			}
			attestations = append(attestations, attestation)
		}
	}
	return attestations, nil
}

func (s *backend) describeAttestations(blocks []feed.Block) ([]*lacev1.Attestation, error) {
	attestations, err := s.collectAttestations(blocks)
	described := make([]*lacev1.Attestation, len(attestations))
	for i := range attestations {
		signed := &attestations[i].Range
		described[i] = &lacev1.Attestation{
			Creator: signed.Creator.String(), FirstSequence: signed.First, LastSequence: signed.Last(),
			Encoding: attestations[i].AppendEncoding(nil),
		}
	}
	return described, err
}

func describeMetadata(metadata block.Metadata) *lacev1.Metadata {
	described := &lacev1.Metadata{Kind: metadata.Kind, RecordedAt: timestamppb.New(metadata.RecordedAt)}
	if !metadata.EffectiveAt.IsZero() {
		described.EffectiveAt = timestamppb.New(metadata.EffectiveAt)
	}
	return described
}
