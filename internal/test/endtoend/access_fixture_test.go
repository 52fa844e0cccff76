package endtoend

import (
	"crypto/tls"
	"net/http"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const settlementKind, fraudKind = "settlement", "fraud"

// limitedRights are all that a token with kinds can have.
var limitedRights = []auth.Right{auth.Append, auth.Decide, auth.ReadHeaders, auth.ReadContent, auth.Erase}

// addTokens adds entries to the token file of each node. Running nodes accept them after reloadNodes.
func (o *organization) addTokens(added ...auth.Token) {
	o.editTokens(func(tokens []auth.Token) []auth.Token { return append(tokens, added...) })
}

func (o *organization) editTokens(edit func([]auth.Token) []auth.Token) {
	for nodeIndex := range o.Nodes {
		path := o.loadConfig(nodeIndex).API.Tokens
		requireNoError(o.t, auth.SaveFile(path, edit(testnetwork.Must(auth.LoadFile(path)))))
	}
}

func (o *organization) reloadNodes() {
	for _, api := range o.nodeAPIs {
		_, err := api.Reload(newContext(o.t), &lacev1.ReloadRequest{})
		requireNoError(o.t, err)
	}
}

// addLimitedToken returns the profile of a new token that is limited to kinds.
func (o *organization) addLimitedToken(name string, kinds ...string) client.Profile {
	secret, token := auth.GenerateToken(name, limitedRights...)
	token.Kinds = kinds
	o.addTokens(token)
	o.reloadNodes()
	profile := o.loadAnonymousProfile()
	profile.Token = secret
	return profile
}

func (o *organization) loadAnonymousProfile() client.Profile {
	profile := testnetwork.Must(client.LoadProfile(o.Profile))
	profile.Token, profile.TokenFile = "", ""
	return profile
}

func openProfile(t *testing.T, profile client.Profile) *client.Client {
	api, err := client.New(profile, client.Options{RetryTimeout: testTimeout})
	requireNoError(t, err)
	t.Cleanup(api.Close)
	return api
}

func saveProfile(t *testing.T, profile client.Profile) (path string) {
	path = writeTemporaryFile(t, "profile.toml", "")
	requireNoError(t, profile.Save(path))
	return path
}

// rawCaller makes single attempts of any call over gRPC, with exactly the given credentials.
type rawCaller struct {
	t          *testing.T
	url, token string
	http       *http.Client
}

func newRawCaller(t *testing.T, url, token string, tlsConfig *tls.Config) *rawCaller {
	transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: tlsConfig}
	transport.Protocols.SetHTTP2(true)
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &rawCaller{t, url, token, &http.Client{Transport: transport}}
}

// receiveResponses sends request, and decodes each response into the next of responses.
func (c *rawCaller) receiveResponses(procedure string, request proto.Message, responses ...proto.Message) error {
	ctx, info := connect.NewClientContext(newContext(c.t))
	if c.token != "" {
		info.RequestHeader().Set("Authorization", "Bearer "+c.token)
	}
	rpc := connect.NewClient(connecthttp.NewTransport(c.http, c.url, connecthttp.WithGRPC()))
	stream, err := rpc.CallServerStream(
		ctx,
		connect.Spec{StreamType: connect.StreamTypeServer, Procedure: procedure},
		request,
	)
	if err != nil {
		return err
	}
	defer stream.Close()
	for i := 0; i < len(responses) && err == nil; i++ {
		err = stream.Receive(responses[i])
	}
	return err
}

// call returns the error of the first response or, for a batch, of its first record.
func (c *rawCaller) call(procedure string, request proto.Message) error {
	var response interface {
		proto.Message
		GetResults() []*lacev1.AppendResult
	}
	switch procedure {
	case lacev1.LaceServiceBatchAppendProcedure:
		response = new(lacev1.BatchAppendResponse)
	case lacev1.LaceServiceStreamAppendProcedure:
		response = new(lacev1.StreamAppendResponse)
	default:
		return c.receiveResponses(procedure, request, new(emptypb.Empty))
	}
	if err := c.receiveResponses(procedure, request, response); err != nil {
		return err
	}
	return response.GetResults()[0].GetError().Err()
}

// callOnStream is call for a procedure of StreamCalls.
func (c *rawCaller) callOnStream(procedure string, request proto.Message) error {
	calls := []*lacev1.Call{{Procedure: procedure, Request: testnetwork.Must(proto.Marshal(request))}}
	var first, second lacev1.StreamCallsResponse
	err := c.receiveResponses(
		lacev1.LaceServiceStreamCallsProcedure,
		&lacev1.StreamCallsRequest{Calls: calls},
		&first,
		&second,
	)
	if err != nil {
		return err
	}
	return second.GetResults()[0].GetError().Err()
}

// kindSubjects are the records of one kind at an organization, and what another member has sent it.
type kindSubjects struct {
	kind string
	// record is from Append, and erased is such a record after its erasure.
	record, erased string
	// own is the organization's proposal, and kept another member's that it has imported.
	own, kept *lacev1.Proposal
	// unkept is another member's proposal that the organization has not seen. Its disclosure opens the metadata.
	unkept *lacev1.Proposal
	// trade is proposed to the organization in the block tradeID.
	trade   *lacev1.Trade
	tradeID string
}

// proposeKind returns a proposal to party once that exposes it.
func (o *organization) proposeKind(kind, terms string, party *organization, parts *lacev1.Parts) *lacev1.Proposal {
	response, err := o.api.RecordProposal(newContext(o.t), &lacev1.RecordProposalRequest{
		Record: &lacev1.AppendRequest{Kind: kind, Terms: []byte(terms)},
		Rule:   &lacev1.Rule{Parties: []string{party.Name}}, Parts: parts,
	})
	requireNoError(o.t, err)
	request := &lacev1.GetBlockRequest{Id: response.GetReceipt().GetId(), Wait: durationpb.New(testTimeout)}
	requireNoError(o.t, getError(party.api.GetBlock(newContext(o.t), request)))
	return &lacev1.Proposal{Id: response.GetReceipt().GetId(), Disclosure: response.GetDisclosure()}
}

func (o *organization) createSubjects(kind string, other *organization) *kindSubjects {
	ctx, s := newContext(o.t), &kindSubjects{kind: kind, trade: addressTrade(newTestTrade(), other)}
	for key, id := range map[string]*string{"record": &s.record, "erased": &s.erased} {
		request := &lacev1.AppendRequest{Kind: kind, Terms: []byte(kind + " record"), IdempotencyKey: kind + "-" + key}
		*id = testnetwork.Must(o.api.Append(ctx, request)).GetId()
	}
	testnetwork.Must(o.api.Erase(ctx, &lacev1.EraseRequest{Ids: []string{s.erased}}))
	s.kept = other.proposeKind("", kind+" kept", o, nil)
	testnetwork.Must(
		o.api.ImportDecision(ctx, &lacev1.ImportDecisionRequest{Disclosure: s.kept.GetDisclosure(), Kind: kind}),
	)
	s.own = o.proposeKind(kind, kind+" own", other, nil)
	s.unkept = other.proposeKind(kind, kind+" unkept", o, &lacev1.Parts{Metadata: true})
	s.trade.Kind = kind
	s.tradeID = proposeTrade(s.trade, other, o)
	return s
}
