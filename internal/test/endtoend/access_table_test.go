package endtoend

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// accessRow is one request, and what it needs.
type accessRow struct {
	method  string
	request proto.Message
	rights  []auth.Right
	// isPublic means that the request is about no kind, so every token with the rights may make it.
	isPublic bool
	// failure is the code for a caller that may make the call, or 0.
	failure connect.Code
}

func listAccessRows(s *kindSubjects) []accessRow {
	appends, decides, erases := []auth.Right{auth.Append}, []auth.Right{auth.Decide}, []auth.Right{auth.Erase}
	headers, content := []auth.Right{auth.ReadHeaders}, []auth.Right{auth.ReadContent}
	both, administers := slices.Concat(headers, content), []auth.Right{auth.Administer}
	record := &lacev1.AppendRequest{Kind: s.kind, Terms: []byte("terms")}
	ownID, ownDisclosure := &lacev1.Proposal{Id: s.own.GetId()}, &lacev1.Proposal{Disclosure: s.own.GetDisclosure()}
	blocks, decisions := &lacev1.Filter{Kind: s.kind}, &lacev1.DecisionFilter{Kind: s.kind}
	inbox, terms := &lacev1.InboxFilter{Kind: s.kind}, &lacev1.Parts{Terms: true}
	const invalid, approve, cancel = connect.CodeInvalidArgument, lacev1.Verdict_VERDICT_APPROVE, lacev1.Verdict_VERDICT_CANCEL
	return []accessRow{
		{"Append", record, appends, false, 0},
		{"BatchAppend", &lacev1.BatchAppendRequest{Records: []*lacev1.AppendRequest{record}}, appends, false, 0},
		{"StreamAppend", &lacev1.StreamAppendRequest{Records: []*lacev1.AppendRequest{record}}, appends, false, 0},
		{"StreamCalls", &lacev1.StreamCallsRequest{}, nil, true, 0},
		{"GetContent", &lacev1.GetContentRequest{Id: s.record}, content, false, 0},
		{"GetContent", &lacev1.GetContentRequest{Id: s.erased}, content, false, 0},
		{"GetContent", &lacev1.GetContentRequest{Id: s.kept.GetId()}, content, true, 0},
		{"Erase", &lacev1.EraseRequest{Ids: []string{s.erased}}, erases, false, 0},
		{"CountErasable", &lacev1.CountErasableRequest{Ids: []string{s.record}}, erases, false, 0},

		{"GetBlock", &lacev1.GetBlockRequest{Id: s.record}, headers, true, 0},
		{"ListBlocks", &lacev1.ListBlocksRequest{Limit: 1}, headers, true, 0},
		{"ListBlocks", &lacev1.ListBlocksRequest{Filter: blocks, Limit: 1}, both, false, 0},
		{"WatchBlocks", &lacev1.WatchBlocksRequest{}, headers, true, 0},
		{"WatchBlocks", &lacev1.WatchBlocksRequest{Filter: blocks}, both, false, 0},
		{"GetFrontier", &lacev1.GetFrontierRequest{}, headers, true, 0},
		{"WatchFrontier", &lacev1.WatchFrontierRequest{}, headers, true, 0},
		{"GetWitnesses", &lacev1.GetWitnessesRequest{Id: s.record}, headers, true, 0},

		{"Disclose", &lacev1.DiscloseRequest{Id: s.record}, content, false, 0},
		{"Disclose", &lacev1.DiscloseRequest{Id: s.erased, Parts: &lacev1.Parts{Metadata: true}}, content, false, 0},
		{"CheckDisclosure", &lacev1.CheckDisclosureRequest{Disclosure: s.own.GetDisclosure()}, headers, false, 0},
		{"CheckDisclosure", &lacev1.CheckDisclosureRequest{Disclosure: s.unkept.GetDisclosure()}, headers, false, 0},
		{"RecordProposal", &lacev1.RecordProposalRequest{Record: record}, appends, false, 0},
		{"ImportDecision", &lacev1.ImportDecisionRequest{Disclosure: s.kept.GetDisclosure()}, appends, false, 0},
		{"GetDecision", &lacev1.GetDecisionRequest{Proposal: ownID}, both, false, 0},
		{"GetDecision", &lacev1.GetDecisionRequest{Proposal: s.kept}, headers, false, 0},
		{"ListVerdicts", &lacev1.ListVerdictsRequest{Proposal: ownID}, both, false, 0},
		{"ListVerdicts", &lacev1.ListVerdictsRequest{Proposal: ownDisclosure}, headers, false, 0},
		{"ListDecisions", &lacev1.ListDecisionsRequest{Filter: decisions}, content, false, 0},
		{"WatchDecisions", &lacev1.WatchDecisionsRequest{Filter: decisions, IncludeTerms: true}, content, false, 0},
		{"RecordVerdict", &lacev1.RecordVerdictRequest{Proposal: s.kept, Verdict: approve}, decides, false, 0},
		{"RecordVerdict", &lacev1.RecordVerdictRequest{Proposal: ownID, Verdict: cancel}, decides, false, 0},
		{"Export", &lacev1.ExportRequest{Proposal: ownID}, headers, false, 0},
		{"Export", &lacev1.ExportRequest{Proposal: ownID, Parts: terms}, both, false, 0},
		{"Export", &lacev1.ExportRequest{Proposal: s.kept}, headers, false, 0},
		{"Export", &lacev1.ExportRequest{FirstSequence: 1, LastSequence: 2, Kind: s.kind, KindParts: terms}, both, false, 0},

		{"EnableInbox", &lacev1.EnableInboxRequest{}, appends, true, 0},
		{"SubmitTrade", &lacev1.SubmitTradeRequest{Trade: s.trade}, slices.Concat(appends, decides), false, 0},
		{"OpenProposal", &lacev1.OpenProposalRequest{Id: s.tradeID, Trade: s.trade}, content, false, 0},
		{"ListInbox", &lacev1.ListInboxRequest{Filter: inbox}, content, false, 0},
		{"WatchInbox", &lacev1.WatchInboxRequest{Filter: inbox}, content, false, 0},

		{"GetStatus", &lacev1.GetStatusRequest{}, headers, true, 0},
		{"GetRoster", &lacev1.GetRosterRequest{}, headers, true, 0},
		{"ListEvidence", &lacev1.ListEvidenceRequest{}, headers, true, 0},

		{"SubmitUpdate", &lacev1.SubmitUpdateRequest{}, administers, true, invalid},
		{"ListAccessLog", &lacev1.ListAccessLogRequest{}, administers, true, 0},
		{"OverrideRecovery", &lacev1.OverrideRecoveryRequest{}, administers, true, invalid},
		{"Reload", &lacev1.ReloadRequest{}, administers, true, 0},
		{"RotateSigningKey", &lacev1.RotateSigningKeyRequest{}, administers, true, invalid},
		{"FinalizeUpgrade", &lacev1.FinalizeUpgradeRequest{}, administers, true, 0},
	}
}

// listGrants returns the scopes that the table tries. A grant that has expired stands for each invalid credential.
func listGrants() []auth.Token {
	grants := []auth.Token{
		{Name: "all", Rights: auth.AllRights()},
		{Name: "expired", Rights: auth.AllRights(), Expires: time.Now().Add(-time.Hour)},
		{Name: "settlement", Rights: limitedRights, Kinds: []string{settlementKind}},
		{Name: "both", Rights: limitedRights, Kinds: []string{fraudKind, settlementKind}},
		{Name: "fraud-reader", Rights: []auth.Right{auth.ReadContent}, Kinds: []string{fraudKind}},
	}
	for _, omitted := range auth.AllRights() {
		rights := slices.DeleteFunc(auth.AllRights(), func(right auth.Right) bool { return right == omitted })
		grants = append(grants, auth.Token{Name: "without-" + string(omitted), Rights: rights})
	}
	return grants
}

// getExpectedCode returns 0 for a success.
func (r *accessRow) getExpectedCode(grant *auth.Token, kind string) connect.Code {
	switch {
	case !grant.Expires.IsZero():
		return connect.CodeUnauthenticated
	case slices.ContainsFunc(r.rights, func(right auth.Right) bool { return !grant.Has(right) }),
		!r.isPublic && !grant.Kinds.Allows(kind):
		return connect.CodePermissionDenied
	}
	return r.failure
}

// accessCaller is a credential with its grant.
type accessCaller struct {
	*rawCaller
	description string
	grant       auth.Token
	isGateway   bool
}

// expectCode repeats call while the node is unavailable.
func (c *accessCaller) expectCode(subject string, expected connect.Code, call func() error) {
	var err error
	waitUntil(c.t, func() error {
		if err = call(); err != nil && connect.CodeOf(err) == connect.CodeUnavailable {
			return err
		}
		return nil
	})
	if (err == nil) != (expected == 0) || err != nil && connect.CodeOf(err) != expected {
		c.t.Errorf("%s with %s %q: error is %v, expected code %d", subject, c.description, c.grant.Name, err, expected)
	}
}

func (c *accessCaller) checkRow(row *accessRow, kind string) {
	procedure, expected := "/"+lacev1.LaceServiceName+"/"+row.method, row.getExpectedCode(&c.grant, kind)
	if c.isGateway && slices.Contains([]string{"StreamCalls", "ListAccessLog", "OverrideRecovery", "Reload"}, row.method) {
		return // The gateway serves these to nobody.
	}
	c.expectCode(row.method+" of "+kind, expected, func() error { return c.call(procedure, row.request) })
	if lacev1.IsStreamable(procedure) && !c.isGateway {
		c.expectCode(
			"streamed "+row.method+" of "+kind,
			expected,
			func() error { return c.callOnStream(procedure, row.request) },
		)
	}
}

func (c *accessCaller) checkBackup() {
	row := accessRow{rights: []auth.Right{auth.Administer, auth.ReadContent}, isPublic: true}
	c.expectCode("backup", row.getExpectedCode(&c.grant, ""), func() error {
		url := c.url + lacev1.BackupPath + "?graph=false"
		request := testnetwork.Must(http.NewRequestWithContext(newContext(c.t), http.MethodGet, url, nil))
		if c.token != "" {
			request.Header.Set("Authorization", "Bearer "+c.token)
		}
		response, err := c.http.Do(request)
		requireNoError(c.t, err)
		_, err = io.Copy(io.Discard, response.Body)
		codes := map[int]connect.Code{
			401: connect.CodeUnauthenticated,
			403: connect.CodePermissionDenied,
			503: connect.CodeUnavailable,
		}
		if err = errors.Join(err, response.Body.Close()); response.StatusCode != http.StatusOK {
			return connect.NewError(codes[response.StatusCode], response.Status)
		}
		return err
	})
}

// createCallers gives each grant a credential of each type.
func createCallers(t *testing.T, own *organization) (callers []accessCaller) {
	sources, profile, gateway := trustIdentities(own), own.loadAnonymousProfile(), startGateway(t, own.Profile)
	for _, grant := range listGrants() {
		secret, token := auth.GenerateToken(grant.Name)
		bySecret, byCertificate, byClaims := grant, grant, grant
		bySecret.SHA256, byCertificate.Certificate = token.SHA256, "URI:spiffe://bank/"+grant.Name
		byClaims.Claims = []string{"sub=app", "groups=" + grant.Name}
		lifetime := time.Hour
		if !grant.Expires.IsZero() { // The credential itself has expired, and not its entry.
			lifetime, byCertificate.Expires, byClaims.Expires = 0, time.Time{}, time.Time{}
		}
		own.addTokens(bySecret, byCertificate, byClaims)
		sources.provider.Lifetime.Store(int64(lifetime))
		accessToken := sources.provider.IssueToken("app", grant.Name)
		certificateProfile, _ := sources.newCertificateProfile(grant.Name, lifetime)
		callers = append(callers,
			accessCaller{connectNode(t, profile, secret), "token", grant, false},
			accessCaller{connectNode(t, certificateProfile, ""), "certificate", grant, false},
			accessCaller{connectNode(t, profile, accessToken), "access token", grant, false},
			accessCaller{newRawCaller(t, gateway.URL, secret, nil), "token at the gateway", grant, true},
			accessCaller{newRawCaller(t, gateway.URL, accessToken, nil), "access token at the gateway", grant, true})
	}
	invalid := auth.Token{Expires: time.Now()}
	return append(callers,
		accessCaller{connectNode(t, profile, ""), "no credential", invalid, false},
		accessCaller{connectNode(t, profile, "lace_UNKNOWN"), "unknown token", invalid, false})
}

func TestEveryCallWithEveryCredentialAndScope(t *testing.T) {
	organizations := createOrganizations(t, 2)
	own, other := organizations[0], organizations[1]
	callers := createCallers(t, own)
	startAll(organizations...)
	enableInboxes(own, other)
	for _, kind := range []string{settlementKind, fraudKind} {
		rows := listAccessRows(own.createSubjects(kind, other))
		methods := lacev1.File_lacev1_service_proto.Services().Get(0).Methods()
		for i := range methods.Len() {
			if name := string(
				methods.Get(i).Name(),
			); !slices.ContainsFunc(
				rows,
				func(r accessRow) bool { return r.method == name },
			) {
				t.Errorf("listAccessRows lacks the method %s", name)
			}
		}
		for _, caller := range callers {
			for i := range rows {
				caller.checkRow(&rows[i], kind)
			}
			if kind == fraudKind && !caller.isGateway {
				caller.checkBackup()
			}
		}
	}
}
