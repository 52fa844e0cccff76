package endtoend

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// kindTest has a token that is limited to settlements, at an organization that also has fraud cases.
type kindTest struct {
	*testing.T
	own, other      *organization
	profile         client.Profile
	limited         *client.Client
	visible, hidden *kindSubjects
}

func TestLimitedTokenLearnsNothingOfOtherKinds(t *testing.T) {
	organizations := startInboxes(t, 2, 0)
	k := kindTest{T: t, own: organizations[0], other: organizations[1]}
	enableInboxes(organizations...)
	k.hidden = k.own.createSubjects(fraudKind, k.other)
	k.visible = k.own.createSubjects(settlementKind, k.other)
	k.profile = k.own.addLimitedToken("settlements", settlementKind)
	k.limited = openProfile(t, k.profile)
	k.checkPages()
	k.checkErrors()
	k.checkExports()
	k.checkWatch()
	k.checkKeys()
	k.checkVerdicts()
	k.checkSubjectsOfAPeriod()
	k.checkLargestTerms()
	k.checkChangeOfKinds()
}

// checkPages reads one item per page, so that a hidden one would show as an empty page.
func (k kindTest) checkPages() {
	ctx := newContext(k.T)
	var decisionKinds, recordKinds, inboxKinds []string
	for request := (&lacev1.ListDecisionsRequest{Limit: 1, Filter: &lacev1.DecisionFilter{Party: k.other.Name}}); ; {
		page := testnetwork.Must(k.limited.ListDecisions(ctx, request))
		decisionKinds = append(decisionKinds, testnetwork.Must(getOnly(page.GetDecisions())).GetKind())
		if request.Cursor = page.GetCursor(); !page.GetHasMore() {
			break
		}
	}
	filter := &lacev1.Filter{RecordedFrom: timestamppb.New(time.Unix(1, 0))}
	for request := (&lacev1.ListBlocksRequest{Limit: 1, Filter: filter}); len(recordKinds) < 4; {
		page := testnetwork.Must(k.limited.ListBlocks(ctx, request))
		recordKinds = append(recordKinds, testnetwork.Must(getOnly(page.GetBlocks())).GetMetadata().GetKind())
		request.Cursor = page.GetCursor()
	}
	page := testnetwork.Must(k.limited.ListInbox(ctx, &lacev1.ListInboxRequest{Limit: 1}))
	inboxKinds = append(inboxKinds, testnetwork.Must(getOnly(page.GetEntries())).GetKind())
	kinds := slices.Concat(decisionKinds, recordKinds, inboxKinds)
	if !slices.Equal(kinds, slices.Repeat([]string{settlementKind}, 2+4+1)) {
		k.Errorf("decisions, records and inbox entries have the kinds %q, expected 2, 4 and 1 settlements", kinds)
	}
}

func getOnly[T any](items []T) (only T, _ error) {
	if len(items) != 1 {
		return only, fmt.Errorf("page has %d items, expected 1", len(items))
	}
	return items[0], nil
}

// checkErrors compares the refusals for hidden blocks in different states.
func (k kindTest) checkErrors() {
	ctx, terms := newContext(k.T), &lacev1.Parts{Terms: true}
	unrelated := k.other.proposeKind("", "unrelated", k.own, nil)
	calls := map[string]func(*lacev1.Proposal) error{
		"Disclose": func(p *lacev1.Proposal) error {
			return getError(k.limited.Disclose(ctx, &lacev1.DiscloseRequest{Id: p.GetId()}))
		},
		"Erase": func(p *lacev1.Proposal) error {
			return getError(k.limited.Erase(ctx, &lacev1.EraseRequest{Ids: []string{k.visible.record, p.GetId()}}))
		},
		"GetDecision": func(p *lacev1.Proposal) error {
			return getError(k.limited.GetDecision(ctx, &lacev1.GetDecisionRequest{Proposal: p}))
		},
		"RecordVerdict": func(p *lacev1.Proposal) error {
			request := &lacev1.RecordVerdictRequest{
				Proposal: p, Verdict: lacev1.Verdict_VERDICT_REJECT, Record: &lacev1.AppendRequest{Kind: settlementKind},
			}
			return getError(k.limited.RecordVerdict(ctx, request))
		},
		"Export": func(p *lacev1.Proposal) error {
			return getError(
				k.limited.ExportBundle(ctx, &lacev1.ExportRequest{Proposal: &lacev1.Proposal{Id: p.GetId()}, Parts: terms}),
			)
		},
		"OpenProposal": func(p *lacev1.Proposal) error {
			return getError(k.limited.OpenProposal(ctx, &lacev1.OpenProposalRequest{Id: p.GetId(), Trade: k.visible.trade}))
		},
	}
	for _, group := range [][]*lacev1.Proposal{
		{{Id: k.hidden.record}, {Id: k.hidden.erased}, {Id: k.hidden.own.GetId()}},
		{{Id: unrelated.GetId()}, {Id: k.hidden.kept.GetId()}, {Id: k.hidden.tradeID}},
		{unrelated, k.hidden.kept, k.hidden.unkept},
	} {
		for name, call := range calls {
			messages := map[string]bool{}
			for _, proposal := range group {
				messages[strings.ReplaceAll(fmt.Sprint(call(proposal)), proposal.GetId(), "ID")] = true
			}
			if len(messages) > 1 || messages["<nil>"] {
				k.Errorf("%s fails with %q, expected one refusal", name, slices.Collect(maps.Keys(messages)))
			}
		}
	}
	if content := testnetwork.Must(
		k.limited.GetContent(ctx, &lacev1.GetContentRequest{Id: k.visible.record}),
	); len(
		content.GetTerms(),
	) == 0 {
		k.Errorf("a refused erasure has left %v", content)
	}
}

func getError[T any](_ T, err error) error { return err }

func (k kindTest) checkExports() {
	last := testnetwork.Must(block.ParseID(k.visible.own.GetId())).Sequence
	for _, parts := range []*lacev1.Parts{nil, {Metadata: true, Terms: true, Payload: true}} {
		file, err := k.limited.ExportBundle(
			newContext(k.T),
			&lacev1.ExportRequest{FirstSequence: 1, LastSequence: last, Parts: parts},
		)
		requireNoError(k.T, err)
		for _, id := range []string{k.hidden.record, k.hidden.erased, k.hidden.own.GetId(), k.visible.erased} {
			if isNamed := bytes.Contains(file, []byte(id)); isNamed != (id == k.visible.erased) {
				k.Errorf("the bundle with the parts %v names block %s: %t", parts, id, isNamed)
			}
		}
		runLace(k.T, "verify", writeTemporaryFile(k.T, "bundle.json", string(file)), "--genesis", k.own.loadConfig(0).Genesis)
	}
}

// readChanges returns the first count changes after the cursor of request, and the cursor after them.
func readChanges(
	t *testing.T,
	api *client.Client,
	request *lacev1.WatchDecisionsRequest,
	count int,
) (changes []string, cursor string) {
	for response, err := range api.FollowDecisions(newContext(t), request) {
		requireNoError(t, err)
		for _, change := range response.GetChanges() {
			changes = append(changes, fmt.Sprintf(
				"%s %s %s %s",
				strings.TrimPrefix(change.GetKind().String(), "CHANGE_KIND_"),
				change.GetDecision().GetKind(),
				strings.TrimPrefix(change.GetTermsState().String(), "CONTENT_STATE_"),
				change.GetTerms(),
			))
		}
		if cursor = response.GetCursor(); len(changes) >= count {
			break
		}
	}
	return changes, cursor
}

func (k kindTest) checkWatch() {
	ctx, request := newContext(k.T), &lacev1.WatchDecisionsRequest{IncludeTerms: true}
	changes, cursor := readChanges(k.T, k.limited, request, 2)
	expected := []string{"ADDED settlement AVAILABLE settlement kept", "ADDED settlement AVAILABLE settlement own"}
	if !slices.Equal(changes, expected) {
		k.Errorf("changes are %q, expected %q", changes, expected)
	}
	log := runLace(k.T, "--profile", k.own.Profile, "access-log", "--id", k.visible.own.GetId())
	if !strings.Contains(log, "terms of a proposal") {
		k.Errorf("the access log lacks the terms of the watch:\n%s", log)
	}
	_, encoding, _ := strings.Cut(cursor, ":")
	counterparty := testnetwork.Must(block.ParseID(k.hidden.kept.GetId())).Creator
	if data := testnetwork.Must(
		base64.RawURLEncoding.DecodeString(encoding),
	); len(data) == 0 ||
		bytes.Contains(data, counterparty[:]) {
		k.Errorf("cursor %q is not sealed", cursor)
	}
	for _, subjects := range []*kindSubjects{k.hidden, k.visible} {
		kept := testnetwork.Must(
			k.own.api.GetDecision(ctx, &lacev1.GetDecisionRequest{Proposal: subjects.kept}),
		).GetDecision()
		if kept.GetKind() != subjects.kind {
			k.Errorf("GetDecision returns the kind %q, expected %q", kept.GetKind(), subjects.kind)
		}
		testnetwork.Must(k.own.api.Erase(ctx, &lacev1.EraseRequest{Ids: []string{kept.GetRecordId()}, Abandon: true}))
	}
	// Every node, and a token without the limit, resumes from the cursor.
	request.Cursor, request.Filter = cursor, &lacev1.DecisionFilter{Kind: settlementKind}
	for _, api := range append(k.own.nodeAPIs[:], k.limited) {
		if changes, _ := readChanges(
			k.T,
			api,
			request,
			1,
		); !slices.Equal(
			changes,
			[]string{"ERASED settlement UNSPECIFIED "},
		) {
			k.Errorf("changes after the erasures are %q, expected that of the settlement", changes)
		}
	}
	if changes, _ := readChanges(
		k.T,
		k.own.api,
		&lacev1.WatchDecisionsRequest{},
		1,
	); changes[0] != "ADDED fraud UNSPECIFIED " {
		k.Errorf("a plain watch starts with %q, expected a kind and no terms", changes[0])
	}
}

func (k kindTest) checkKeys() {
	ctx := newContext(k.T)
	appendRecord := func(api *client.Client, key, terms string) (*lacev1.AppendResponse, error) {
		return api.Append(ctx, &lacev1.AppendRequest{Kind: settlementKind, Terms: []byte(terms), IdempotencyKey: key})
	}
	// The keys of hidden records behave like an unused one.
	for _, key := range []string{"unused", "fraud-record", "fraud-erased"} {
		first, retry := testnetwork.Must(
			appendRecord(k.limited, key, "a"),
		), testnetwork.Must(
			appendRecord(k.limited, key, "a"),
		)
		if first.GetDuplicate() || !retry.GetDuplicate() || first.GetId() != retry.GetId() {
			k.Errorf("key %q has the receipts %v and %v, expected a new block and its duplicate", key, first, retry)
		}
		requireCode(k.T, getError(appendRecord(k.limited, key, "b")), connect.CodeAlreadyExists)
	}
	// An application keeps its keys when its token gains or loses the limit.
	if retry := testnetwork.Must(
		appendRecord(k.limited, "settlement-record", "settlement record"),
	); retry.GetId() != k.visible.record {
		k.Errorf("the retry with the limited token returns %v, expected block %s", retry, k.visible.record)
	}
	if retry := testnetwork.Must(appendRecord(k.own.api, "unused", "a")); !retry.GetDuplicate() {
		k.Errorf("the retry with the unlimited token returns %v, expected a duplicate", retry)
	}
}

func (k kindTest) checkVerdicts() {
	ctx := newContext(k.T)
	expectKind := func(api *client.Client, id string) {
		k.Helper()
		if content, err := api.GetContent(
			ctx,
			&lacev1.GetContentRequest{Id: id},
		); content.GetMetadata().GetKind() != settlementKind {
			k.Errorf("block %s has the metadata %v (%v), expected a settlement", id, content.GetMetadata(), err)
		}
	}
	_, err := k.limited.Approve(ctx, k.visible.unkept.GetDisclosure(), &lacev1.AppendRequest{Kind: fraudKind})
	requireCode(k.T, err, connect.CodePermissionDenied)
	expectKind(k.limited, testnetwork.Must(k.limited.Approve(ctx, k.visible.unkept.GetDisclosure(), nil)).GetId())
	next := testnetwork.Must(k.own.api.Supersede(ctx, k.visible.own.GetId(), &lacev1.AppendRequest{Terms: []byte("next")}))
	expectKind(k.limited, next.GetId())
	testnetwork.Must(k.other.api.Approve(ctx, next.GetDisclosure(), nil))
	commit := testnetwork.Must(k.own.api.Commit(ctx, next.GetId(), nil))
	testnetwork.Must(k.limited.WaitForVerdicts(ctx, next, k.own.Name))
	// A commit without a kind belongs to its decision.
	file := runLace(k.T, "--profile", saveProfile(k.T, k.profile), "export", next.GetId(), "--parts", "terms")
	if !strings.Contains(file, commit.GetId()) {
		k.Errorf("the bundle does not open the commit %s", commit.GetId())
	}
}

// checkSubjectsOfAPeriod exports a verdict of an allowed kind, whose proposal has another.
func (k kindTest) checkSubjectsOfAPeriod() {
	ctx := newContext(k.T)
	verdict := testnetwork.Must(k.own.api.Cancel(ctx, k.hidden.own.GetId(), &lacev1.AppendRequest{Kind: settlementKind}))
	sequence := testnetwork.Must(block.ParseID(verdict.GetId())).Sequence
	request := &lacev1.ExportRequest{
		FirstSequence: sequence, LastSequence: sequence, Parts: &lacev1.Parts{Terms: true},
		PeriodFrom: timestamppb.New(time.Unix(1, 0)), PeriodBefore: timestamppb.Now(),
	}
	for api, isExpected := range map[*client.Client]bool{k.own.api: true, k.limited: false} {
		if bytes.Contains(testnetwork.Must(api.ExportBundle(ctx, request)), []byte(k.hidden.own.GetId())) != isExpected {
			k.Errorf("the bundle opens the proposal: %t, expected %t", !isExpected, isExpected)
		}
	}
}

// checkLargestTerms reads more terms than a response or a page of records holds.
func (k kindTest) checkLargestTerms() {
	_, cursor := readChanges(k.T, k.limited, &lacev1.WatchDecisionsRequest{FromNow: true}, 0)
	var expected []string
	for _, letter := range "abcde" {
		terms := strings.Repeat(string(letter), lacev1.MaxTermsBytes)
		k.own.proposeKind(settlementKind, terms, k.other, nil)
		expected = append(expected, "ADDED settlement AVAILABLE "+terms)
	}
	request := &lacev1.WatchDecisionsRequest{Cursor: cursor, IncludeTerms: true}
	if changes, _ := readChanges(k.T, k.limited, request, len(expected)); !slices.Equal(changes, expected) {
		k.Errorf("changes are %.40q, expected %.40q", changes, expected)
	}
}

// checkChangeOfKinds narrows a token while its watch is open.
func (k kindTest) checkChangeOfKinds() {
	ctx, api := newContext(k.T), openProfile(k.T, k.own.addLimitedToken("narrowed", settlementKind, fraudKind))
	isNarrowed := false
	for response, err := range api.FollowDecisions(ctx, &lacev1.WatchDecisionsRequest{FromNow: true}) {
		requireNoError(k.T, err)
		if !isNarrowed {
			k.own.editTokens(func(tokens []auth.Token) []auth.Token {
				tokens[len(tokens)-1].Kinds = []string{settlementKind}
				return tokens
			})
			k.own.reloadNodes()
			k.own.proposeKind(fraudKind, "late", k.other, nil)
			k.own.proposeKind(settlementKind, "late", k.other, nil)
			isNarrowed = true
		}
		if changes := response.GetChanges(); len(changes) > 0 {
			if kind := changes[0].GetDecision().GetKind(); kind != settlementKind {
				k.Errorf("the watch delivers the kind %q after the reload", kind)
			}
			return
		}
	}
}
