package apiserver

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestProposalIsLoggedBeforeItCanBeSigned(t *testing.T) {
	f := newFixture(t)
	f.sequencer.beforeAppend = func(requests []sequencer.AppendRequest) {
		entries := testnetwork.Must(f.api.ListAccessLog(t.Context(), &lacev1.ListAccessLogRequest{})).GetEntries()
		tag := requests[0].Tags[0].String()
		if len(entries) != 1 || entries[0].GetPrincipal() != "test" || !strings.Contains(entries[0].GetDetail(), tag) {
			t.Errorf("entries before the append are %v, expected one with the caller and tag %s", entries, tag)
		}
	}
	request := &lacev1.RecordProposalRequest{Record: &lacev1.AppendRequest{Terms: []byte("100")}}
	if _, err := f.api.RecordProposal(t.Context(), request); f.sequencer.recordCount.Load() != 1 {
		t.Errorf("the proposal was not appended: %v", err)
	}
}

func TestTokenRevokedDuringTheAppendGetsItsReceipt(t *testing.T) {
	f := newFixture(t)
	f.sequencer.creator = f.network.Members[0].ID
	application := f.connect(f.addToken(auth.Append))
	f.sequencer.beforeAppend = func([]sequencer.AppendRequest) { f.check(f.tokens.Replace(f.accepted[:1])) }
	request := &lacev1.RecordProposalRequest{Record: &lacev1.AppendRequest{Terms: []byte("100")}}
	response, err := application.RecordProposal(t.Context(), request)
	f.check(err)
	query := &lacev1.ListAccessLogRequest{Id: response.GetReceipt().GetId()}
	entries := testnetwork.Must(f.api.ListAccessLog(t.Context(), query)).GetEntries()
	if len(entries) != 1 || entries[0].GetPrincipal() != "test" {
		t.Errorf("entries of the block are %v, expected one that names the caller", entries)
	}
	_, err = application.RecordProposal(t.Context(), request)
	f.expectCode("call after the revocation", err, connect.CodeUnauthenticated)
	if count := f.sequencer.recordCount.Load(); count != 1 {
		t.Errorf("%d records are stored, expected 1", count)
	}
}

func TestFailureAfterTheAppendIsUnavailable(t *testing.T) {
	f := newFixture(t)
	f.sequencer.creator, f.sequencer.readError = f.network.Members[0].ID, sequencer.ErrNotFound
	request := &lacev1.RecordProposalRequest{Record: &lacev1.AppendRequest{Terms: []byte("100")}}
	_, err := f.api.RecordProposal(t.Context(), request)
	f.expectCode("proposal whose disclosure fails", err, connect.CodeUnavailable)
}

func TestSearchForSeveralIDsReturnsEachEntryOnce(t *testing.T) {
	f := newFixture(t)
	var ids []string
	for range lacev1.MaxAccessLogIDs + 1 {
		ids = append(ids, f.chains[0].Append().String())
	}
	for _, named := range [][]string{ids[:3], ids[2:3], ids[1:2]} {
		f.check(getError(f.api.Erase(t.Context(), &lacev1.EraseRequest{Ids: named})))
	}
	request := &lacev1.ListAccessLogRequest{Ids: []string{ids[0], strings.ToUpper(ids[1])}}
	entries := testnetwork.Must(f.api.ListAccessLog(t.Context(), request)).GetEntries()
	if len(entries) != 2 || len(entries[0].GetIds()) != 3 || entries[1].GetIds()[0] != ids[1] {
		t.Errorf("the entries are %v, expected the first and the last erasure", entries)
	}
	request.Ids = ids
	f.expectCode("too many IDs", getError(f.api.ListAccessLog(t.Context(), request)), connect.CodeResourceExhausted)
}
