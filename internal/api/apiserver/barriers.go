package apiserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quorum"
)

// Two barriers keep a node from denying what its organization has shown:
//
//  1. Before a response, awaitSecondHolder waits until a sibling holds the blocks and documents that it shows.
//  2. Before a lookup whose result can be negative or claims to be complete, awaitSiblingFrontier waits until this
//     node holds what one sibling held after the request.
//
// Any two of the three nodes then include a holder of all that was shown. If a barrier is not passed in time, the
// answer is "unavailable", so that the client asks another node. Own records and idempotency keys need neither,
// because the sequencer reads them through its quorum. See journal/read-barriers.md.

const (
	barrierTimeout = time.Second
	// staleBarrierTimeout is that of awaitSiblingFrontier at a node that is known to lag.
	staleBarrierTimeout = 250 * time.Millisecond
	// streamHolderPeriod is how often a stream that waits for a second holder checks that the node is current.
	streamHolderPeriod = maxStaleSilence / 2
)

// scope selects the creators whose blocks an answer depends on. Every scope includes the roster updates and proofs.
type scope struct {
	// creators is sorted. It is empty in documentScope and graphScope.
	creators  []block.MemberID
	hasBlocks bool
}

// documentScope selects no creator, and graphScope all.
var documentScope, graphScope = scope{}, scope{hasBlocks: true}

// newScope selects creators, or all if there are none.
func newScope(creators ...block.MemberID) scope {
	return scope{slices.SortedFunc(slices.Values(creators), block.MemberID.Compare), true}
}

func (s scope) selectsCreator(creator block.MemberID) bool {
	_, isListed := slices.BinarySearchFunc(s.creators, creator, block.MemberID.Compare)
	return isListed || s.hasBlocks && len(s.creators) == 0
}

// awaitSiblingFrontier returns "unavailable" unless a later lookup may give a negative answer within selected.
func (s *backend) awaitSiblingFrontier(ctx context.Context, selected scope) error {
	// The wait for a peer outlasts that for the siblings, so it is the one to name.
	recoveryErr := s.waitForRecovery(ctx)
	if err := cmp.Or(s.checkRestoredDocuments(), recoveryErr); err != nil {
		return err
	}
	timeout := barrierTimeout
	if s.Replica.CheckCurrent() != nil {
		timeout = staleBarrierTimeout
	}
	err := s.runFrontierBarrier(ctx, timeout, selected)
	if err != nil || !selected.hasBlocks {
		return err
	}
	return s.checkGraphPresent()
}

// checkGraphPresent refuses answers from a graph that a restore has left empty for good. No peer returns it to a barred
// member, which then has own blocks in its log, and in its graph none, or only the older blocks of its archive.
func (s *backend) checkGraphPresent() error {
	self := s.Self.Member
	if !s.Replica.IsBarred(self) {
		return nil
	}
	switch status := s.Sequencer.Status(); {
	case !s.view.GetArchivedPart().IsGraphTruncated(self, status.Head.Sequence, status.ArchiveCheckpoint):
		return nil
	case status.IsRestored: // The own blocks that the restore has left out may be about to return.
		return connect.NewError(connect.CodeUnavailable, "the node was restored, and its graph lacks the own blocks")
	default:
		return connect.NewError(connect.CodeFailedPrecondition, "the node has no graph, and no peer returns it to a "+
			"barred member; only content can be read and erased until a backup with the graph is restored")
	}
}

// checkRestoredDocuments returns "unavailable" while the siblings, too, have only the documents of a backup.
func (s *backend) checkRestoredDocuments() error {
	if s.Sequencer.Status().MayLackDocuments {
		return connect.NewError(connect.CodeUnavailable,
			"the node was restored, and may lack roster updates and proofs until a peer reports")
	}
	return nil
}

// awaitCurrentMarks precedes a response that shows blocks. An unset mark denies a conviction or a revocation, so the
// node needs a sibling's documents, but may still be recovering its blocks.
func (s *backend) awaitCurrentMarks(ctx context.Context) error {
	if err := s.checkRestoredDocuments(); err != nil {
		return err
	}
	return s.runFrontierBarrier(ctx, barrierTimeout, documentScope)
}

// runFrontierBarrier ignores timeout for a returning caller. The barrier still fails once the node stops advancing.
func (s *backend) runFrontierBarrier(ctx context.Context, timeout time.Duration, selected scope) error {
	if isReturningCaller(ctx) {
		timeout = lacev1.MaxWait
	}
	return runBarrier(ctx, timeout, func(ctx context.Context) error {
		if !selected.hasBlocks {
			return s.Replica.AwaitSiblingFrontier(ctx, nil)
		}
		return s.Replica.AwaitSiblingFrontier(ctx, selected.selectsCreator)
	})
}

// awaitSecondHolder returns "unavailable" unless a sibling holds ids, which the node holds, and the documents by which
// their creators are barred.
func (s *backend) awaitSecondHolder(ctx context.Context, ids ...block.ID) error {
	if unconfirmed := s.Replica.SelectUnconfirmed(ids); len(unconfirmed) > 0 {
		err := s.runHolderBarrier(ctx, func(ctx context.Context) error {
			return s.Replica.AwaitSecondHolder(ctx, unconfirmed)
		})
		if err != nil {
			return err
		}
	}
	return s.awaitBarHolder(ctx, ids)
}

// awaitBarHolder is awaitDocumentHolder if the creator of one of ids is barred.
func (s *backend) awaitBarHolder(ctx context.Context, ids []block.ID) error {
	if slices.ContainsFunc(ids, func(id block.ID) bool { return s.Replica.IsBarred(id.Creator) }) {
		return s.awaitDocumentHolder(ctx)
	}
	return nil
}

// awaitDocumentHolder is awaitSecondHolder for the roster updates and proofs.
func (s *backend) awaitDocumentHolder(ctx context.Context) error {
	return s.runHolderBarrier(ctx, s.Replica.AwaitDocumentHolder)
}

// runHolderBarrier gives a stream more time, since its client would have to open another. A stream is silent
// meanwhile, so that time ends once the node is not current.
func (s *backend) runHolderBarrier(ctx context.Context, wait func(context.Context) error) error {
	if info, isCall := connect.CallInfoForServerContext(ctx); !isCall || info.Spec.StreamType == connect.StreamTypeUnary {
		return runBarrier(ctx, barrierTimeout, wait)
	}
	for deadline := time.Now().Add(quorum.MaxStaleness); ; {
		startedAt := time.Now()
		err := runBarrier(ctx, streamHolderPeriod, wait)
		hasTimedOut := err != nil && ctx.Err() == nil && time.Since(startedAt) >= streamHolderPeriod
		if !hasTimedOut || s.Replica.CheckCurrent() != nil || !time.Now().Before(deadline) {
			return err
		}
	}
}

func runBarrier(ctx context.Context, timeout time.Duration, wait func(context.Context) error) error {
	bounded, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	switch err := wait(bounded); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	default:
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
}

// barrierStream applies the barriers of a policy.
type barrierStream struct {
	connect.ServerStream
	ctx     context.Context
	backend *backend
	policy  policy
}

// Receive waits after the request is read, because unread data would fill the receive window that appends share.
func (b *barrierStream) Receive(message any) error {
	switch err := b.ServerStream.Receive(message); {
	case err != nil:
		return err
	case b.policy.needs == stateCurrent:
		return b.backend.awaitSiblingFrontier(b.ctx, graphScope)
	case b.policy.needs == stateDocumentsCurrent:
		return b.backend.awaitSiblingFrontier(b.ctx, documentScope)
	case b.policy.needs == stateMarksCurrent:
		return b.backend.awaitCurrentMarks(b.ctx)
	case b.policy.needs == stateRecovered:
		return b.backend.waitForRecovery(b.ctx)
	default:
		return nil
	}
}

func (b *barrierStream) Send(message any) error {
	if b.policy.showsDocuments {
		if err := b.backend.awaitDocumentHolder(b.ctx); err != nil {
			return err
		}
	}
	clearReturningMark(b.ctx)
	return b.ServerStream.Send(message)
}
