package apiserver

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/replica"
)

// One rule covers every negative answer, such as "not_found", the end of a list or a silent stream: the
// node gives it only if it was current before the lookup. Otherwise it answers "unavailable", so that the
// client asks a sibling. Blocks that the node holds are served in any state. Own records and idempotency
// keys need no such check, because the sequencer reads them through its quorum.

// nodeState is how much a node knows about the blocks that it lacks.
type nodeState int

const (
	// stateAny suffices for calls that check for themselves before a negative answer, as waitUntil does.
	stateAny nodeState = iota
	// stateRecovered means that the node holds everything that its siblings held at its last start.
	stateRecovered
	// stateCurrent means that it holds what its neighbors reported within replica.MaxStaleness.
	// It is for calls whose every answer claims to be complete.
	stateCurrent
	// stateDocumentsCurrent is stateCurrent for the roster and the proofs.
	stateDocumentsCurrent
)

const (
	// stateWait is short, because a client is better served by another node.
	stateWait         = 100 * time.Millisecond
	statePollInterval = 10 * time.Millisecond
	// maxStaleSilence is how long a wait or a stream without news lasts on a node that is not current.
	maxStaleSilence = time.Second
)

// checkCurrent returns "unavailable" unless a lookup that follows it may give a negative answer.
func (s *backend) checkCurrent(ctx context.Context) error { return s.checkState(ctx, stateCurrent) }

func (s *backend) checkState(ctx context.Context, state nodeState) error {
	if state != stateAny && !s.Replica.IsRecovered() {
		return connect.NewError(connect.CodeUnavailable, "node is recovering: "+s.Replica.Status().WaitingFor)
	}
	var err error
	if state == stateCurrent {
		err = s.Replica.CheckCurrent()
	}
	if state == stateDocumentsCurrent {
		err = s.Replica.CheckDocumentsCurrent()
	}
	if err != nil && (!errors.Is(err, replica.ErrIsolated) || !acceptsIsolated(ctx)) {
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return nil
}

func acceptsIsolated(ctx context.Context) bool {
	info, isCall := connect.CallInfoForServerContext(ctx)
	return isCall && info.RequestHeader().Get(lacev1.AcceptIsolatedHeader) == "true"
}

// waitForState is checkState with a wait of up to stateWait.
func (s *backend) waitForState(ctx context.Context, state nodeState) error {
	for waited := time.Duration(0); ; waited += statePollInterval {
		err := s.checkState(ctx, state)
		if err == nil || waited >= stateWait {
			return err
		}
		if !ctxtime.Sleep(ctx, statePollInterval) {
			return ctx.Err()
		}
	}
}

// heartbeat applies the rule to a stream.
type heartbeat struct {
	// sentAt is the time of the last response. It is zero before the first.
	sentAt time.Time
}

// isDue reports whether a stream that has no news must send a response. It fails if the stream must end
// instead. staleness is the result of checkCurrent before the stream looked for news.
func (h *heartbeat) isDue(staleness error) (bool, error) {
	silence := time.Since(h.sentAt)
	if staleness != nil && silence > maxStaleSilence {
		return false, staleness
	}
	return silence > lacev1.HeartbeatInterval, nil
}
