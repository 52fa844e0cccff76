package apiserver

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// cursorWait is how long a node waits for the heads of a cursor before it asks whether one is lost.
const cursorWait = time.Second

// waitForCursor parses a cursor, or the union of several, and waits until the node exposes its heads.
func (s *backend) waitForCursor(ctx context.Context, text string) (union feed.Cursor, err error) {
	parts := strings.SplitN(text, lacev1.CursorSeparator, lacev1.MaxJoinedCursors)
	for _, part := range parts {
		cursor, err := feed.DecodeCursor(part)
		if err == nil {
			err = s.waitForHeads(ctx, cursor.Heads)
		}
		if err != nil || len(parts) == 1 {
			return cursor, err
		}
		if union, err = feed.JoinCursors(s.view, union, cursor); err != nil {
			return union, err
		}
	}
	return union, nil
}

// waitForHeads returns nil once the node exposes the heads of a cursor, "failed_precondition" if
// the organization has lost one, and otherwise "unavailable".
func (s *backend) waitForHeads(ctx context.Context, missing block.Frontier) error {
	creators := make([]block.MemberID, len(missing))
	for index, head := range missing {
		creators[index] = head.Creator
	}
	isHeld, err := s.waitUntil(ctx, time.Now().Add(cursorWait), newScope(creators...), func() (bool, error) {
		for ; len(missing) > 0; missing = missing[1:] {
			if isHeld, err := s.view.Contains(missing[0]); !isHeld {
				return false, err
			}
		}
		return true, nil
	})
	if err != nil || isHeld {
		return err
	}
	isLost, err := s.areBlocksLost(ctx, missing[0])
	switch {
	case err != nil:
		return err
	case isLost:
		return connect.Errorf(connect.CodeFailedPrecondition, "cursor names block %s, which this organization has "+
			"lost in a restore or which belongs to another network; start from an earlier cursor", missing[0])
	default:
		return connect.Errorf(connect.CodeUnavailable, "node does not yet expose block %s of the cursor", missing[0])
	}
}

// areBlocksLost is isBlockLost for all of ids, with one survey.
func (s *backend) areBlocksLost(ctx context.Context, ids ...block.ID) (bool, error) {
	startSurvey := sync.OnceValue(s.Replica.StartSurvey)
	for _, id := range ids {
		if isLost, err := s.isBlockLost(ctx, id, startSurvey); !isLost || err != nil {
			return false, err
		}
	}
	return true, nil
}

// isBlockLost reports whether no node of the organization holds a block or is about to. One sibling's frontier
// does not prove that, since the block can return from the peers after a restore.
func (s *backend) isBlockLost(
	ctx context.Context,
	id block.ID,
	startSurvey func() func() bool,
) (isLost bool, err error) {
	if id.Creator == s.Self.Member {
		_, err := await(ctx, func(done func(sequencer.Content, error)) { s.Sequencer.ReadContent(id, done) })
		if !errors.Is(err, sequencer.ErrNotFound) {
			return false, err
		}
		// The graph of a convicted organization can hold a branch that its own chain lacks.
		if !s.Replica.IsBarred(id.Creator) {
			return true, nil
		}
	}
	isSurveyComplete := startSurvey()
	_, err = s.waitUntil(ctx, time.Now().Add(quorum.MaxStaleness), newScope(id.Creator), func() (bool, error) {
		isComplete := isSurveyComplete()
		isHeld, err := s.view.Contains(id)
		isLost = isComplete && !isHeld
		return isComplete || isHeld, err
	})
	return isLost, err
}

// dropLostSummaries returns cause, unless that is a feed.ErrForeignCursor which no sibling can resolve either, as after
// a wipe or a repair. It then returns a cursor that repeats the blocks of the forked creators.
func (s *backend) dropLostSummaries(ctx context.Context, text string, cause error) (string, error) {
	if !errors.Is(cause, feed.ErrForeignCursor) {
		return "", cause
	}
	// Once this node holds all that its siblings do, a digest that fails here fails there.
	isSurveyComplete := s.Replica.StartSurvey()
	isComplete, err := s.waitUntil(ctx, time.Now().Add(quorum.MaxStaleness), documentScope, func() (bool, error) {
		return isSurveyComplete(), nil
	})
	if !isComplete {
		return "", cmp.Or(err, cause)
	}
	anchors, resolvable, err := s.listRequiredAnchors(text)
	if err != nil || resolvable == text {
		return "", cmp.Or(err, cause)
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.MaxStaleness)
	defer cancel()
	isAbsent, _ := await(ctx, func(done func(bool, error)) {
		s.Replica.AskSiblings(anchors, func(isAbsent bool) { done(isAbsent, nil) })
	})
	if !isAbsent {
		return "", cause
	}
	return resolvable, nil
}

// listRequiredAnchors returns the anchors that a node needs to resolve a cursor, and that cursor without the summaries
// whose anchors this node lacks.
func (s *backend) listRequiredAnchors(text string) (anchors []wire.Anchor, resolvable string, _ error) {
	parts := strings.SplitN(text, lacev1.CursorSeparator, lacev1.MaxJoinedCursors)
	for i, part := range parts {
		cursor, err := feed.DecodeCursor(part)
		if err != nil {
			return nil, "", err
		}
		forks := &cursor.Forks
		if _, isMatch := forks.MatchDigest(s.view); isMatch || len(forks.Creators) == 0 {
			continue
		}
		hasAnchor, err := forks.HasAnchorIn(s.view)
		if err != nil {
			return nil, "", err
		}
		anchors = append(anchors, wire.Anchor{Position: uint64(forks.Position), Checksum: uint64(forks.Anchor)})
		if !hasAnchor {
			cursor.DropSummary()
			parts[i] = cursor.Encode()
		}
	}
	return anchors, strings.Join(parts, lacev1.CursorSeparator), nil
}
