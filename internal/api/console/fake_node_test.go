package console_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/console"
)

const (
	validToken      = "lace_VALID"
	memberCount     = 300
	blocksPerRange  = 15
	publishInterval = 100 * time.Millisecond // with blocksPerRange and memberCount, 45,000 blocks/s
	convictedIndex  = 7
)

// fakeNode answers the API as a node of a 300-member network at peak load would, which no test machine can run.
// Member 0 is its own.
type fakeNode struct {
	lacev1.UnimplementedLaceServiceHandler

	members   []*lacev1.Member
	startTime time.Time
	url       string

	isTokenRevoked, isUnavailable, isDegraded, isStalled atomic.Bool
	refreshCount, listedBlockCount                       atomic.Int64
}

func startFakeNode(t *testing.T, namePrefix string) *fakeNode {
	node := &fakeNode{startTime: time.Now().Add(-24 * time.Hour)}
	for index := range memberCount {
		node.members = append(node.members, &lacev1.Member{
			Id: fmt.Sprintf(
				"%016x",
				index,
			),
			Name:      fmt.Sprint(namePrefix, index),
			Role:      "bank",
			Convicted: index == convictedIndex,
		})
	}
	server := connect.NewServer()
	lacev1.RegisterLaceServiceHandler(server, node)
	codec := connectproto.NewJSONCodec()
	codec.MarshalOptions = protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}
	apiMux := http.NewServeMux()
	connecthttp.Mount(apiMux, server, connecthttp.WithCodecs(codec))

	mux := http.NewServeMux()
	mux.Handle(console.Path, console.NewHandler(nil))
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("Authorization") != "Bearer "+validToken || node.isTokenRevoked.Load():
			http.Error(writer, `{"message": "unknown token"}`, http.StatusUnauthorized)
		case node.isUnavailable.Load():
			http.Error(writer, "not JSON", http.StatusBadGateway)
		default:
			apiMux.ServeHTTP(writer, request)
		}
	})
	httpServer := httptest.NewServer(mux)
	t.Cleanup(httpServer.Close)
	node.url = httpServer.URL + console.Path
	return node
}

func (n *fakeNode) getHeadSequence() uint64 {
	return uint64(time.Since(n.startTime)/publishInterval) * blocksPerRange
}

func formatBlockID(memberIndex int, sequence uint64) string {
	position := fmt.Sprintf("%016x:%d", memberIndex, sequence)
	return fmt.Sprintf("%s:%x", position, sha256.Sum256([]byte(position)))
}

func (n *fakeNode) findMember(idOrName string) int {
	return slices.IndexFunc(
		n.members,
		func(m *lacev1.Member) bool { return m.GetId() == idOrName || m.GetName() == idOrName },
	)
}

// buildBlock gives the first block of each range two tips and a reference to member 0.
func (n *fakeNode) buildBlock(memberIndex int, sequence uint64) *lacev1.Block {
	rangeIndex := (sequence - 1) / blocksPerRange
	random := rand.New(rand.NewPCG(uint64(memberIndex), rangeIndex))
	exposedAt := n.startTime.Add(
		time.Duration(rangeIndex)*publishInterval + time.Duration(random.Int64N(int64(publishInterval))),
	)
	_, previousHash, _ := strings.Cut(formatBlockID(memberIndex, sequence-1)[17:], ":")
	header := &lacev1.Block{
		Id: formatBlockID(memberIndex, sequence), Creator: n.members[memberIndex].GetId(), Sequence: sequence,
		PreviousHash: previousHash, Commitment: fmt.Sprintf("%x", sha256.Sum256([]byte(previousHash))),
		ExposedAt: timestamppb.New(exposedAt), CreatorConvicted: memberIndex == convictedIndex,
	}
	if sequence%blocksPerRange == 1 && rangeIndex > 2 {
		target := sequence - 1 - blocksPerRange
		header.Pointers = []*lacev1.Pointer{
			{Id: formatBlockID(random.IntN(memberCount), target), Kind: lacev1.PointerKind_POINTER_KIND_TIP},
			{Id: formatBlockID(random.IntN(memberCount), target), Kind: lacev1.PointerKind_POINTER_KIND_TIP},
		}
		if memberIndex == 1 {
			header.Pointers = append(
				header.Pointers,
				&lacev1.Pointer{Id: formatBlockID(0, target), Kind: lacev1.PointerKind_POINTER_KIND_REFERENCE},
			)
		}
	}
	return header
}

func (n *fakeNode) GetStatus(context.Context, *lacev1.GetStatusRequest) (*lacev1.GetStatusResponse, error) {
	n.refreshCount.Add(1)
	own := n.members[0]
	status := &lacev1.GetStatusResponse{
		NetworkId:  strings.Repeat("5a", 32),
		Member:     own.GetId(),
		MemberName: own.GetName(),
		NodeIndex:  1,
		Ready:      true,
		Cluster: &lacev1.ClusterStatus{
			Role:              "follower",
			LeaderIndex:       proto.Uint32(0),
			Term:              4,
			CommittedSequence: n.getHeadSequence(),
		},
		BlockCount:    n.getHeadSequence() * memberCount,
		MemberCount:   memberCount,
		EvidenceCount: 1,
		Links:         []*lacev1.LinkStatus{{Member: own.GetId(), NodeIndex: 0}, {Member: own.GetId(), NodeIndex: 2}},
	}
	for index, peer := range n.members[20:40] {
		status.Links = append(status.Links, &lacev1.LinkStatus{
			Member: peer.GetId(), MemberName: peer.GetName(), NodeIndex: 1, Standby: index >= 7,
			CurrentRoundTrip: durationpb.New(40 * time.Millisecond), LagBlocks: uint64(index) * 100,
		})
	}
	for index, member := range n.members {
		status.Members = append(status.Members, &lacev1.MemberStatus{
			Id: member.GetId(), Name: member.GetName(), HeadSequence: status.GetCluster().GetCommittedSequence(),
			LagBlocks: uint64(index % 2 * 10), LagKnown: true,
		})
	}
	if n.isStalled.Load() {
		status.Ready, status.StaleReason = false, "node is behind"
		status.StallReason, status.BarredReason = "since 09:00: an fsync has not returned", "revoked after block 7"
	}
	if n.isDegraded.Load() {
		status.Ready, status.WaitingFor = false, []string{"node 0 has not answered"}
		status.Cluster.LeaderIndex, status.Cluster.Paired, status.Links = nil, true, status.Links[1:]
		status.CatchUp = &lacev1.CatchUpStatus{Active: true, Source: "peer", RemainingBlocks: 13_000_000}
	}
	return status, nil
}

func (n *fakeNode) GetRoster(context.Context, *lacev1.GetRosterRequest) (*lacev1.GetRosterResponse, error) {
	return &lacev1.GetRosterResponse{Members: n.members}, nil
}

func (n *fakeNode) ListEvidence(context.Context, *lacev1.ListEvidenceRequest) (*lacev1.ListEvidenceResponse, error) {
	offender := n.members[convictedIndex]
	evidence := &lacev1.Evidence{Offender: offender.GetId(), OffenderName: offender.GetName(), Proof: make([]byte, 640)}
	return &lacev1.ListEvidenceResponse{Evidence: []*lacev1.Evidence{evidence}}, nil
}

func (n *fakeNode) ListBlocks(
	_ context.Context,
	request *lacev1.ListBlocksRequest,
) (*lacev1.ListBlocksResponse, error) {
	filter := request.GetFilter()
	if n.isDegraded.Load() {
		return nil, connect.Errorf(connect.CodeUnavailable, "node is recovering")
	}
	if filter.GetReferences() != "" {
		return &lacev1.ListBlocksResponse{}, nil
	}
	memberIndex := n.findMember(filter.GetCreators()[0])
	response := &lacev1.ListBlocksResponse{}
	for sequence := filter.GetFirstSequence(); sequence <= filter.GetLastSequence(); sequence++ {
		response.Blocks = append(response.Blocks, n.buildBlock(memberIndex, sequence))
	}
	n.listedBlockCount.Add(int64(len(response.GetBlocks())))
	return response, nil
}

func (n *fakeNode) GetBlock(_ context.Context, request *lacev1.GetBlockRequest) (*lacev1.GetBlockResponse, error) {
	fields := strings.Split(request.GetId()+":", ":")
	memberIndex := n.findMember(fields[0])
	sequence, err := strconv.ParseUint(fields[1], 10, 64)
	if memberIndex < 0 || err != nil {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "malformed block ID %s", request.GetId())
	}
	return &lacev1.GetBlockResponse{Block: n.buildBlock(memberIndex, sequence)}, nil
}

func (n *fakeNode) GetWitnesses(context.Context, *lacev1.GetWitnessesRequest) (*lacev1.GetWitnessesResponse, error) {
	return &lacev1.GetWitnessesResponse{Witnesses: []*lacev1.Witness{{}, {}}, EligibleCount: memberCount - 2}, nil
}

// ListDecisions returns pages of one decision, whose sequence is the number of its page.
func (n *fakeNode) ListDecisions(
	_ context.Context,
	request *lacev1.ListDecisionsRequest,
) (*lacev1.ListDecisionsResponse, error) {
	if n.isDegraded.Load() {
		return nil, connect.Errorf(connect.CodeUnavailable, "node is recovering")
	}
	cursor := request.GetCursor() + "+"
	listed := &lacev1.Decision{
		Id:           formatBlockID(0, uint64(len(cursor))),
		ProposerName: "proposer",
		State:        lacev1.DecisionState_DECISION_STATE_COMMITTED,
		Verdicts: []*lacev1.MemberVerdict{
			{MemberName: "party", Verdict: lacev1.Verdict_VERDICT_APPROVE, Disputed: true, Counts: true},
		},
		Rule:         &lacev1.Rule{NotaryNames: []string{"notary"}, Deadline: &timestamppb.Timestamp{Seconds: 1798761600}},
		AwaitedNames: []string{"notary"},
	}
	return &lacev1.ListDecisionsResponse{Decisions: []*lacev1.Decision{listed}, Cursor: cursor, HasMore: true}, nil
}
