package apiserver

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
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
