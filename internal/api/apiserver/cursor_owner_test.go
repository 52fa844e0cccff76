package apiserver

import (
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func TestPageCursorOfAnotherMemberOrNodeIsRefused(t *testing.T) {
	f := newFixture(t)
	self, other := f.network.Members[0].ID.String(), f.network.Members[1].ID.String()
	listDecisions := func(cursor string) (string, error) {
		page, err := f.api.ListDecisions(t.Context(), &lacev1.ListDecisionsRequest{Cursor: cursor})
		return page.GetCursor(), err
	}
	listAccessLog := func(cursor string) (string, error) {
		page, err := f.api.ListAccessLog(t.Context(), &lacev1.ListAccessLogRequest{Cursor: cursor})
		return page.GetCursor(), err
	}
	for _, c := range []struct {
		list                           func(string) (string, error)
		owner, otherOwner, unqualified string
	}{{listDecisions, self, other, "7"}, {listAccessLog, self + "-0", self + "-1", "1-0"}} {
		cursor := testnetwork.Must(c.list(""))
		testnetwork.Must(c.list(cursor))
		testnetwork.Must(c.list(c.unqualified))
		_, err := c.list(strings.Replace(cursor, c.owner, c.otherOwner, 1))
		f.expectCode("cursor of "+c.otherOwner, err, connect.CodeFailedPrecondition)
	}
}
