package apiserver

import (
	"context"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/buildinfo"
	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// maxOwnReferences limits Evidence.own_references.
const maxOwnReferences = 10_000

func (s *adminService) GetStatus(context.Context, *lacev1.GetStatusRequest) (*lacev1.GetStatusResponse, error) {
	current, graph, own := s.getStanding(), s.Replica.Status(), s.Sequencer.Status()
	response := &lacev1.GetStatusResponse{
		NetworkId:  current.roster.NetworkID().String(),
		Member:     s.Self.Member.String(),
		MemberName: current.getName(s.Self.Member),
		NodeIndex:  uint32(s.Self.NodeIndex),
		Version:    buildinfo.Version(),

		ProtocolVersion: uint32(protocol.Current),
		Cluster: &lacev1.ClusterStatus{
			Role: string(own.Role), Paired: own.IsPaired, Term: own.Term,
			CommittedSequence: own.Head.Sequence, ExposedSequence: s.view.Head(s.Self.Member).Sequence,
			SigningKey: own.SigningKey.String(), SigningKeySequence: own.SigningKeySequence, Alarm: own.Alarm,
			PendingErasures: uint64(own.PendingErasures), PendingRepairs: uint64(own.PendingRepairs),
		},
		MemberCount:       uint32(len(current.roster.Members())),
		EvidenceCount:     uint32(len(current.convicted)),
		CatchUp:           &lacev1.CatchUpStatus{Active: graph.CatchUp.Active},
		PendingBytes:      uint64(graph.PendingBytes),
		DamagedRangeCount: uint64(graph.DamagedRangeCount),
		Counters:          describeCounters(graph.Counters, own.Counters),

		ReceivedBlocksByCreator: make(map[string]uint64, len(graph.ReceivedBlocksByCreator)),
	}
	if own.ClusterID != (clusterid.ID{}) {
		response.Cluster.Id = own.ClusterID.String()
	}
	if own.LeaderIndex >= 0 {
		response.Cluster.LeaderIndex = new(uint32(own.LeaderIndex))
	}
	if graph.WaitingFor != "" {
		response.WaitingFor = append(response.WaitingFor, graph.WaitingFor)
	}
	if own.WaitingFor != "" {
		response.WaitingFor = append(response.WaitingFor, own.WaitingFor)
	}
	stallErr := context.Cause(s.GetReadStall())
	if stallErr != nil {
		response.WaitingFor = append(response.WaitingFor, "its disk: "+stallErr.Error())
	}
	isRecovered := s.Replica.IsRecovered()
	response.Ready = isRecovered && len(response.GetWaitingFor()) == 0 && own.Alarm == ""
	// As in /readyz, a barred member's node is ready once it serves what it still may, and has its siblings' blocks.
	isReadyWhileBarred := own.IsReadOnly && isRecovered && stallErr == nil
	response.DecisionLag = durationpb.New(s.decisions.GetLag())
	if waitingFor := s.decisions.DescribeWait(); waitingFor != "" && (response.GetReady() || isReadyWhileBarred) {
		response.Ready, isReadyWhileBarred, response.WaitingFor = false, false, append(response.WaitingFor, waitingFor)
	}
	for _, member := range current.roster.Members() {
		response.BlockCount += s.view.Head(member.ID).Sequence
	}
	for _, link := range graph.Links {
		response.Links = append(response.Links, &lacev1.LinkStatus{
			Member:            link.Peer.Member.String(),
			MemberName:        current.getName(link.Peer.Member),
			NodeIndex:         uint32(link.Peer.NodeIndex),
			Standby:           link.IsStandby,
			ProtocolVersion:   uint32(link.Version),
			RoundTrip:         durationpb.New(link.RoundTrip),
			LagBlocks:         link.LagBlocks,
			SubscriptionCount: uint32(link.SubscriptionCount),
		})
	}
	if graph.CatchUp.IsTailing {
		response.CatchUp.TailedNodeIndex = new(uint32(graph.CatchUp.TailedSibling.NodeIndex))
	}
	if graph.CatchUp.Active {
		response.CatchUp.Source = graph.CatchUp.Source.String()
		response.CatchUp.RemainingBlocks = graph.CatchUp.RemainingBlocks
		response.CatchUp.BlocksPerSecond = graph.CatchUp.BlocksPerSecond
	}
	for _, received := range graph.ReceivedBlocksByCreator {
		response.ReceivedBlocksByCreator[received.Creator.String()] = received.BlockCount
	}
	s.addHostStatus(response, &graph)
	s.addNotaryStatus(response)
	response.Ready = response.GetReady() || isReadyWhileBarred
	return response, nil
}

func describeCounters(graph replica.Counters, own sequencer.Counters) map[string]uint64 {
	return map[string]uint64{
		"received_blocks":         graph.ReceivedBlocks,
		"committed_blocks":        graph.CommittedBlocks,
		"signatures":              graph.Signatures,
		"repairs":                 graph.Repairs,
		"failovers":               graph.Failovers,
		"stalls":                  graph.Stalls,
		"fetches":                 graph.Fetches,
		"invalid_frames":          graph.InvalidFrames,
		"imported_fork_ranges":    graph.ImportedForkRanges,
		"restored_ranges":         graph.RestoredRanges,
		"syncs":                   graph.Syncs,
		"appended_blocks":         own.AppendedBlocks,
		"erased_records":          own.ErasedRecords,
		"adopted_blocks":          own.AdoptedBlocks,
		"published_ranges":        own.PublishedRanges,
		"leader_changes":          own.LeaderChanges,
		"content_repairs":         own.Repairs,
		"content_repair_requests": own.RepairRequests,
		"overload_errors":         own.OverloadErrors,
	}
}
