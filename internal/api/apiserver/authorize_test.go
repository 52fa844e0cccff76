package apiserver

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// callOverGRPC sends an empty request to a method and returns the error of its first response.
func (f *fixture) callOverGRPC(method protoreflect.MethodDescriptor, authorization string) error {
	ctx, info := connect.NewClientContext(f.Context())
	info.RequestHeader().Set("Authorization", authorization)
	rpc := connect.NewClient(connecthttp.NewTransport(f.listener.Client(), f.listener.URL, connecthttp.WithGRPC()))
	stream, err := rpc.CallServerStream(ctx, connect.Spec{
		StreamType: connect.StreamTypeServer, Procedure: "/" + lacev1.LaceServiceName + "/" + string(method.Name()),
	}, &emptypb.Empty{})
	f.check(err)
	defer stream.Close()
	return stream.Receive(&emptypb.Empty{})
}

func TestEveryCallNeedsExactlyItsRight(t *testing.T) {
	f := newFixture(t)
	expectedRights := map[protoreflect.Name]auth.Right{}
	for right, names := range map[auth.Right][]protoreflect.Name{
		auth.Append:      {"Append", "BatchAppend", "StreamAppend", "RecordProposal", "ImportDecision", "EnableInbox"},
		auth.Decide:      {"RecordVerdict", "SubmitTrade"},
		auth.ReadContent: {"GetContent", "Disclose", "ListDecisions", "WatchDecisions", "OpenProposal", "ListInbox", "WatchInbox"},
		auth.Erase:       {"Erase", "CountErasable"},
		auth.Administer: {
			"SubmitUpdate", "ListAccessLog", "OverrideRecovery", "Reload", "RotateSigningKey", "FinalizeUpgrade",
		},
		auth.ReadHeaders: {
			"GetBlock", "ListBlocks", "WatchBlocks", "GetFrontier", "WatchFrontier", "GetWitnesses", "CheckDisclosure",
			"Export", "GetStatus", "GetRoster", "ListEvidence", "ListVerdicts", "GetDecision",
		},
	} {
		for _, name := range names {
			expectedRights[name] = right
		}
	}
	methods := lacev1.File_lacev1_service_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		method := methods.Get(i)
		name, right := string(method.Name()), expectedRights[method.Name()]
		f.expectCode(name+" without a token", f.callOverGRPC(method, ""), connect.CodeUnauthenticated)
		f.expectCode(name+" with an unknown token", f.callOverGRPC(method, "Bearer unknown"), connect.CodeUnauthenticated)
		if name == "StreamCalls" { // Each of its calls needs its own right.
			continue
		}
		otherRights := slices.DeleteFunc(auth.AllRights(), func(other auth.Right) bool { return other == right })
		f.expectCode(
			name+" with every other right",
			f.callOverGRPC(method, "Bearer "+f.addToken(otherRights...)),
			connect.CodePermissionDenied,
		)
		// An empty ListVerdicts or GetDecision has no disclosure, and so needs read_content too.
		err := f.callOverGRPC(method, "Bearer "+f.addToken(right))
		if name == "SubmitTrade" {
			f.expectCode("SubmitTrade without the right append", err, connect.CodePermissionDenied)
		} else if connect.CodeOf(err) == connect.CodePermissionDenied && name != "ListVerdicts" && name != "GetDecision" {
			t.Errorf("%s with the right %q: %v", name, right, err)
		}
	}
}

func TestLimitedTokenIsRefusedUnlessThePolicyHasARuleForKinds(t *testing.T) {
	secret, token := auth.GenerateToken("limited", auth.ReadHeaders)
	token.Kinds = []string{"settlement"}
	session := testnetwork.Must(auth.NewAuthenticator([]auth.Token{token})).NewSession("Bearer "+secret, nil)
	ctx := context.WithValue(t.Context(), sessionKey{}, session)
	for required, isRefused := range map[policy]bool{
		{right: auth.ReadHeaders}:                         true,
		{acceptsAnyToken: true}:                           true,
		{right: auth.ReadHeaders, kinds: kindsIrrelevant}: false,
	} {
		if err := new(backend).checkAccess(ctx, required); (err != nil) != isRefused {
			t.Errorf("policy %+v: error is %v, expected a refusal: %t", required, err, isRefused)
		}
	}
}

// deadlineRecorder keeps the write deadlines of a response.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadlines []time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadlines = append(r.deadlines, deadline)
	return nil
}

// A write deadline also passes while the node itself stalls, and replaces the refusal by the error "internal".
func TestRefusalHasTheDocumentedWriteTimeout(t *testing.T) {
	f := newFixture(t)
	for _, refused := range []struct {
		path, token string
		status      int
	}{
		{lacev1.LaceServiceGetStatusProcedure, "unknown", http.StatusUnauthorized},
		{lacev1.LaceServiceGetStatusProcedure, f.profile.Token, http.StatusServiceUnavailable},
	} {
		if refused.status == http.StatusServiceUnavailable {
			f.check(f.closeServer())
		}
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, refused.path, http.NoBody)
		request.Header.Set("Authorization", "Bearer "+refused.token)
		request.Header.Set("Content-Type", "application/json")
		response, start := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}, time.Now()
		f.server.ServeHTTP(response, request)
		if response.Code != refused.status || len(response.deadlines) == 0 {
			t.Fatalf("%s: status is %d with %d write deadlines, expected %d with at least one",
				refused.path, response.Code, len(response.deadlines), refused.status)
		}
		if timeout := slices.MinFunc(response.deadlines, time.Time.Compare).Sub(start); timeout < 5*time.Second {
			t.Errorf("status %d has a write timeout of %v, expected 5s", refused.status, timeout)
		}
	}
}

func TestPrivatePartsNeedReadContent(t *testing.T) {
	f := newFixture(t)
	f.expose(f.chains[0].Extend(1))
	api, own := f.connect(f.addToken(auth.ReadHeaders)), &lacev1.Proposal{Id: f.chains[0].Head().String()}
	_, err := api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Filter: &lacev1.Filter{Kind: "a"}})
	f.expectCode("filter by kind", err, connect.CodePermissionDenied)
	_, err = receiveExport(t.Context(), api, &lacev1.ExportRequest{Proposal: own, Parts: &lacev1.Parts{Metadata: true}})
	f.expectCode("export with a part", err, connect.CodePermissionDenied)
	_, err = receiveExport(
		t.Context(),
		api,
		&lacev1.ExportRequest{FirstSequence: 1, LastSequence: 1, Parts: &lacev1.Parts{Metadata: true}},
	)
	f.expectCode("export of an interval with a part", err, connect.CodePermissionDenied)
	_, err = api.ListVerdicts(t.Context(), &lacev1.ListVerdictsRequest{Proposal: own})
	f.expectCode("verdicts without a disclosure", err, connect.CodePermissionDenied)
}

func TestRemovingATokenEndsItsStreams(t *testing.T) {
	f := newFixture(t)
	api := f.connect(f.addToken(auth.AllRights()...))
	frontiers, appends := f.openStreams(api)
	f.check(f.tokens.Replace(f.accepted[:1]))

	f.expose(f.chains[1].Extend(1))
	_, err := frontiers.Receive()
	f.expectCode("WatchFrontier", err, connect.CodeUnauthenticated)
	f.check(appends.Send(&lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{{}}}))
	_, err = appends.Receive()
	f.expectCode("StreamAppend", err, connect.CodeUnauthenticated)
	if count := f.sequencer.recordCount.Load(); count != 1 {
		t.Errorf("sequencer received %d records, expected only the one before the removal", count)
	}
	_, err = f.api.GetStatus(t.Context(), &lacev1.GetStatusRequest{})
	f.check(err)
}

// openStreams returns two streams that have each delivered a response.
func (f *fixture) openStreams(
	api lacev1.LaceServiceClient,
) (lacev1.LaceServiceWatchFrontierClientStream, lacev1.LaceServiceStreamAppendClientStream) {
	frontiers, err := api.WatchFrontier(f.Context(), &lacev1.WatchFrontierRequest{})
	f.check(err)
	f.Cleanup(func() { frontiers.Close() })
	_, err = frontiers.Receive()
	f.check(err)
	appends, err := api.StreamAppend(f.Context())
	f.check(err)
	f.Cleanup(func() { appends.Close() })
	f.check(appends.Send(&lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{{}}}))
	_, err = appends.Receive()
	f.check(err)
	return frontiers, appends
}
