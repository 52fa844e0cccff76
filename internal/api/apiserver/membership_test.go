package apiserver

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// admitMember adds a member with long endpoints.
func (f *fixture) admitMember(index int) {
	applicant := f.network.NewApplicant(index)
	description := applicant.Description
	host := strings.Repeat(strings.Repeat("x", 60)+".", 3) + "example"
	for nodeIndex := range roster.EndpointCount {
		description.Endpoints = append(description.Endpoints, fmt.Sprintf("%s:%d", host, 3*index+nodeIndex))
	}
	current := f.replica.roster.Load()
	update := f.network.Amend(current, roster.Change{Admit: &roster.Admission{Member: description}})
	f.replica.roster.Store(testnetwork.Must(current.Apply(update)))
}

func TestRosterHasPagesOfOneRoster(t *testing.T) {
	const admissionCount = 800
	f := newSerialFixture(t)
	for index := range admissionCount {
		f.admitMember(100 + index)
	}
	first := testnetwork.Must(f.api.GetRoster(t.Context(), &lacev1.GetRosterRequest{}))
	if size := proto.Size(first); !first.GetHasMore() || size > admission.MaxPageBytes*11/10 {
		t.Fatalf("first page has %d bytes and has_more %t, expected at most about 1 MiB and true", size, first.GetHasMore())
	}
	api := testnetwork.Must(client.New(f.profile, client.Options{FailoverTimeout: time.Minute}))
	defer api.Close()
	whole, current := testnetwork.Must(api.GetRoster(t.Context(), nil)), f.replica.roster.Load()
	hasEncoding := func(encoding []byte, update roster.Update) bool { return slices.Equal(encoding, update.Encoding) }
	hasID := func(described *lacev1.Member, member *roster.Member) bool {
		return described.GetId() == member.ID.String()
	}
	if !slices.EqualFunc(whole.GetUpdates(), current.ListEffectiveUpdates(), hasEncoding) ||
		!slices.EqualFunc(whole.GetMembers(), current.Members(), hasID) {
		t.Errorf("the pages have %d members and %d updates, which are not the roster's",
			len(whole.GetMembers()), len(whole.GetUpdates()))
	}

	f.admitMember(100 + admissionCount)
	_, err := f.api.GetRoster(t.Context(), &lacev1.GetRosterRequest{Cursor: first.GetCursor()})
	f.expectCode("cursor of an earlier roster", err, connect.CodeAborted)
	_, err = f.api.GetRoster(t.Context(), &lacev1.GetRosterRequest{Cursor: "-1"})
	f.expectCode("malformed cursor", err, connect.CodeInvalidArgument)
}
