package apiserver

import (
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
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
