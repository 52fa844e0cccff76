package apiserver

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

// nodeState is how much a node knows about the blocks that it lacks.
type nodeState int

const (
	// stateAny suffices for calls that check for themselves before a negative answer, as waitUntil does.
	stateAny nodeState = iota
	// stateRecovered means that the node holds everything that its siblings held at its last start.
	stateRecovered
	// stateCurrent means that it has passed awaitSiblingFrontier for all creators.
	// It is for calls whose every answer claims to be complete.
	stateCurrent
	// stateDocumentsCurrent is stateCurrent for the roster and the proofs.
	stateDocumentsCurrent
	// stateMarksCurrent means that it has passed awaitCurrentMarks.
	stateMarksCurrent
)

const (
	// stateWait is short, because a client is better served by another node.
	stateWait         = 100 * time.Millisecond
	statePollInterval = 10 * time.Millisecond
	// maxStaleSilence is how long a wait or a stream without news lasts on a node that is not current.
	maxStaleSilence = time.Second
)

// checkCurrent returns "unavailable" if the node lags too far to keep a wait or a stream silent.
func (s *backend) checkCurrent() error {
	if err := s.checkRecovered(); err != nil {
		return err
	}
	if err := s.Replica.CheckCurrent(); err != nil {
		return connect.NewError(connect.CodeUnavailable, err.Error())
	}
	return s.checkGraphPresent()
}

func (s *backend) checkRecovered() error {
	if !s.Replica.IsRecovered() {
		return connect.NewError(connect.CodeUnavailable, "node is recovering: "+s.Replica.Status().WaitingFor)
	}
	return nil
}

func (s *backend) waitForRecovery(ctx context.Context) error {
	return waitForState(ctx, s.checkRecovered)
}

// waitForState repeats checkState for up to stateWait, until it passes.
func waitForState(ctx context.Context, checkState func() error) error {
	for waited := time.Duration(0); ; waited += statePollInterval {
		err := checkState()
		if err == nil || waited >= stateWait {
			return err
		}
		if !ctxtime.Sleep(ctx, statePollInterval) {
			return ctx.Err()
		}
	}
}

// heartbeat keeps a stream silent only while the node is current.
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
