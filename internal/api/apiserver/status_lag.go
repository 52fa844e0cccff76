package apiserver

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/diagnosis"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/link/network"
)

// HostStatus is the part of a node's status that neither the replica nor the sequencer knows.
type HostStatus struct {
	// Problems describes invalid certificates and configured peers.
	Problems []string
	// SigningKeyError is why the current signing key cannot sign, or nil.
	SigningKeyError error
	// Neighbors are the nodes that this node should have a link to.
	Neighbors []network.Peer
	// BarredReason is why the organization is convicted or revoked, or empty.
	BarredReason     string
	RetiredKeys      []*lacev1.RetiredKey
	FinalizedVersion protocol.Version
	// BackupAge is nil without a continuous backup.
	BackupAge *time.Duration
	// Diagnosis may be nil.
	Diagnosis *diagnosis.Diagnosis
}

func convertOptionalTime(instant time.Time) *timestamppb.Timestamp {
	if instant.IsZero() {
		return nil
	}
	return timestamppb.New(instant)
}

// addHostStatus adds the node's problems, its missing links and its lag to response.
func (s *adminService) addHostStatus(response *lacev1.GetStatusResponse, graph *replica.Status) {
	var host HostStatus
	if s.GetHostStatus != nil {
		host = s.GetHostStatus()
	}
	if host.SigningKeyError != nil {
		response.Ready = false
		host.Problems = append(host.Problems, "cannot sign: "+host.SigningKeyError.Error())
	}
	if err := s.Replica.Roster().CheckFormat(); err != nil {
		response.Ready = false
		host.Problems = append(host.Problems, err.Error())
	}
	if host.Diagnosis != nil {
		addDiagnosis(response, graph.Links, host.Diagnosis)
	}
	response.FinalizedVersion = uint32(host.FinalizedVersion)
	if host.BackupAge != nil {
		response.BackupAge = durationpb.New(*host.BackupAge)
	}
	for _, problem := range host.Problems {
		// A problem can name a file.
		response.Problems = append(response.Problems, strings.ToValidUTF8(problem, "\uFFFD"))
	}
	current := s.getStanding()
	for _, neighbor := range host.Neighbors {
		if neighbor.Member != s.Self.Member {
			response.PeersLostAt = convertOptionalTime(graph.PeersLostAt)
		}
		isOpen := slices.ContainsFunc(graph.Links, func(link replica.LinkStatus) bool { return link.Peer == neighbor })
		if !isOpen {
			response.DownLinks = append(response.DownLinks, &lacev1.DownLink{
				Member:     neighbor.Member.String(),
				MemberName: current.getName(neighbor.Member),
				NodeIndex:  uint32(neighbor.NodeIndex),
				Since:      timestamppb.New(cmp.Or(graph.ClosedLinks[neighbor], graph.StartedAt)),
			})
		}
	}
	slices.SortFunc(response.GetDownLinks(), func(a, b *lacev1.DownLink) int {
		return cmp.Or(cmp.Compare(a.GetMemberName(), b.GetMemberName()), cmp.Compare(a.GetNodeIndex(), b.GetNodeIndex()))
	})
	if err := s.Replica.CheckCurrent(); err != nil {
		response.Ready, response.StaleReason = false, err.Error()
	}
	if stall := graph.Stall; stall.Cause != "" {
		response.StallReason = "since " + stall.Since.UTC().Format(time.RFC3339) + ": " + stall.Reason
	}
	response.Members = s.describeMemberLags(response, graph.Creators)
	addQuotas(response.GetMembers(), graph.Quotas)
	response.BarredReason, response.RetiredKeys = host.BarredReason, host.RetiredKeys
	for _, amendment := range current.roster.ListVoidAmendments() {
		response.VoidAmendments = append(response.VoidAmendments, amendment.Hash.String())
	}
}

func addQuotas(members []*lacev1.MemberStatus, usages []quota.Usage) {
	byMember := make(map[string]*lacev1.QuotaStatus, len(usages))
	for _, usage := range usages {
		byMember[usage.Member.String()] = &lacev1.QuotaStatus{
			BaseBytes:      usage.Quota.BaseBytes,
			BytesPerSecond: usage.Quota.BytesPerSecond,
			UsedBytes:      usage.UsedBytes,
			SponsoredBytes: usage.SponsoredBytes,
			Exhausted:      usage.IsExhausted,
		}
	}
	for _, member := range members {
		member.Quota = byMember[member.GetId()]
	}
}

// describeMemberLags depends on the number of members only, and not on their forks.
func (s *adminService) describeMemberLags(
	response *lacev1.GetStatusResponse, creators []replica.CreatorStatus,
) (members []*lacev1.MemberStatus) {
	// A stale or stalled node may not have read what its neighbors advertise.
	isReceiving := response.GetStaleReason() == "" && response.GetStallReason() == ""
	creatorByID := make(map[block.MemberID]replica.CreatorStatus, len(creators))
	for _, creator := range creators {
		creatorByID[creator.ID] = creator
	}
	for _, member := range s.Replica.Roster().Members() {
		creator, isTracked := creatorByID[member.ID]
		status := &lacev1.MemberStatus{
			Id:           member.ID.String(),
			Name:         member.Name,
			HeadSequence: s.view.Head(member.ID).Sequence,
			Barred:       s.Replica.IsBarred(member.ID),
		}
		members = append(members, status)
		switch {
		case status.GetBarred():
			continue
		case member.ID == s.Self.Member:
			creator.AdvertisedSequence = max(creator.AdvertisedSequence, response.GetCluster().GetCommittedSequence())
			status.LagKnown = isReceiving
		default:
			status.UnreachableSince = convertOptionalTime(creator.UnreachableSince)
			status.LagKnown = isTracked && creator.UnreachableSince.IsZero() && isReceiving && response.GetPeersLostAt() == nil
		}
		status.LagBlocks = max(creator.AdvertisedSequence, status.GetHeadSequence()) - status.GetHeadSequence()
	}
	return members
}
