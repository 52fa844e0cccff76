package apiserver

import (
	"maps"
	"slices"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func (r *fakeReplica) StartSurvey() func() bool {
	r.surveyCount.Add(1)
	return r.isSurveyComplete.Load
}

func TestWatchOfDecisionsMakesOneSurveyForAllLostHeads(t *testing.T) {
	f := newFixture(t)
	request := &lacev1.WatchDecisionsRequest{FromNow: true}
	for _, chain := range f.chains[1:] {
		f.expose(chain.Extend(1))
	}
	request.Cursor = testnetwork.Must(testnetwork.Must(f.api.WatchDecisions(t.Context(), request)).Receive()).GetCursor()
	restored := startFixture(t, len(f.chains))
	restored.replica.isSurveyComplete.Store(true)
	testnetwork.Must(testnetwork.Must(restored.api.WatchDecisions(t.Context(), request)).Receive())
	if count := restored.replica.surveyCount.Load(); count != 1 {
		t.Errorf("the watch makes %d surveys, expected 1", count)
	}
}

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

func TestCursorIsUnavailableWhileASiblingMayResolveIt(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		anchor           uint32
		isSurveyComplete bool
	}{
		"log that a sibling has":         {siblingAnchor, true},
		"a sibling may match the digest": {siblingAnchor + 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.replica.isSurveyComplete.Store(test.isSurveyComplete)
			creator := f.chains[1].Extend(1).LastID().Creator
			forks := feed.ForkSummary{Creators: []block.MemberID{creator}, Position: 1 << 50, Anchor: test.anchor}
			cursor := feed.Cursor{Forks: forks}.Encode()
			_, err := f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Cursor: cursor})
			f.expectCode("ListBlocks", err, connect.CodeUnavailable)
			stream, err := f.api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{Cursor: cursor})
			for err == nil { // A heartbeat comes first.
				_, err = stream.Receive()
			}
			f.expectCode("WatchBlocks", err, connect.CodeUnavailable)
		})
	}
}

func TestCursorOfALogThatNoNodeHasRepeatsOnlyTheForkedCreator(t *testing.T) {
	f := newSerialFixture(t)
	f.replica.isSurveyComplete.Store(true)
	// The reader has had two honest blocks, and some of more forks than a cursor can name.
	passed, next := f.chains[0].Extend(2), f.chains[0].Extend(1)
	ranges, expected := []*block.HashedRange{passed, next}, map[string]bool{next.LastID().String(): false}
	for range roster.MaxMembers + 500 {
		fork := f.chains[1].Fork(0)
		fork.AppendHeader(block.Header{Commitment: block.Hash{byte(len(ranges)), byte(len(ranges) >> 8)}})
		ranges, expected[fork.Head().String()] = append(ranges, fork.SignRange(1, 1)), true
	}
	for group := range slices.Chunk(ranges, 100) {
		f.expose(group...)
	}
	forks := feed.ForkSummary{Creators: []block.MemberID{f.network.Members[1].ID}, Position: 1 << 50}
	lost := feed.Cursor{Heads: block.Frontier{passed.LastID()}, Forks: forks}.Encode()
	for _, cursor := range []string{lost, feed.Cursor{}.Encode() + lacev1.CursorSeparator + lost} {
		var listed, watched []*lacev1.Block
		for page := (&lacev1.ListBlocksResponse{Cursor: cursor, HasMore: true}); page.GetHasMore(); {
			page = testnetwork.Must(f.api.ListBlocks(t.Context(), &lacev1.ListBlocksRequest{Cursor: page.GetCursor()}))
			listed = append(listed, page.GetBlocks()...)
		}
		stream := testnetwork.Must(f.api.WatchBlocks(t.Context(), &lacev1.WatchBlocksRequest{Cursor: cursor}))
		for len(watched) < len(expected) {
			watched = append(watched, testnetwork.Must(stream.Receive()).GetBlocks()...)
		}
		for _, blocks := range [][]*lacev1.Block{listed, watched} {
			flags := map[string]bool{}
			for _, received := range blocks {
				flags[received.GetId()] = received.GetMayRepeat()
			}
			if len(blocks) != len(expected) || !maps.Equal(flags, expected) {
				t.Errorf("%d blocks arrive, expected %d, of which all but one may repeat", len(blocks), len(expected))
			}
		}
	}
}
