package apiserver

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func (r *fakeReplica) StartSurvey() func() bool { return r.isSurveyComplete.Load }

func TestCursorIsRefusedForGoodOnlyOnEvidenceNewerThanTheCall(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		creatorIndex     int
		readError        error
		isSurveyComplete bool
		expected         connect.Code
	}{
		"own block that the quorum lacks": {0, sequencer.ErrNotFound, false, connect.CodeFailedPrecondition},
		"own block that the quorum holds": {0, nil, true, connect.CodeUnavailable},
		"own block without a quorum":      {0, sequencer.ErrUnavailable, true, connect.CodeUnavailable},
		"foreign block that all lack":     {1, nil, true, connect.CodeFailedPrecondition},
		"foreign block without reports":   {1, nil, false, connect.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.sequencer.readError = test.readError
			f.replica.isSurveyComplete.Store(test.isSurveyComplete)
			cursor := feed.Cursor{Heads: block.Frontier{f.chains[test.creatorIndex].Extend(1).LastID()}}
			_, err := f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Cursor: cursor.Encode()})
			f.expectCode("ListBlocks", err, test.expected)
		})
	}
}

// siblingAnchor is the only checksum that the fake siblings' logs have.
const siblingAnchor = 7

func (*fakeReplica) AskSiblings(anchors []wire.Anchor, done func(isAbsent bool)) {
	done(anchors[0].Checksum != siblingAnchor)
}

func TestCursorOfALogThatNoNodeHasIsRefusedForGood(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		anchor           uint32
		isSurveyComplete bool
		expected         connect.Code
	}{
		"log that a sibling has":         {siblingAnchor, true, connect.CodeUnavailable},
		"log that none has":              {siblingAnchor + 1, true, connect.CodeFailedPrecondition},
		"a sibling may match the digest": {siblingAnchor + 1, false, connect.CodeUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.replica.isSurveyComplete.Store(test.isSurveyComplete)
			creator := f.chains[1].Extend(1).LastID().Creator
			forks := feed.ForkSummary{Creators: []block.MemberID{creator}, Position: 1 << 50, Anchor: test.anchor}
			cursor := feed.Cursor{Forks: forks}.Encode()
			_, err := f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Cursor: cursor})
			f.expectCode("ListBlocks", err, test.expected)
			stream, err := f.api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{Cursor: cursor})
			for err == nil { // A heartbeat comes first.
				_, err = stream.Receive()
			}
			f.expectCode("WatchBlocks", err, test.expected)
		})
	}
}
