package client

import (
	"context"
	"encoding/hex"
	"iter"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/base/ctxtime"
)

const (
	// A trade that no watch wakes is submitted again after minPollInterval, or minRetryInterval if it has no decision yet.
	// Each doubles up to maxPollInterval.
	minRetryInterval, minPollInterval, maxPollInterval = 250 * time.Millisecond, 16 * time.Second, time.Minute
	// maxUnclaimedChanges is the size of each of the two generations of settlement.unclaimed.
	maxUnclaimedChanges = 32 << 10
)

// TradeUpdate is the first or a changed result of SubmitTrade.
type TradeUpdate struct {
	Trade *lacev1.Trade
	// Status is nil if the nodes have refused the trade with Err.
	Status *lacev1.SubmitTradeResponse
	Err    error
}

// IsFinal reports whether no update of the trade follows.
func (u *TradeUpdate) IsFinal() bool {
	state := u.Status.GetState()
	return u.Err != nil ||
		state >= lacev1.TradeState_TRADE_STATE_COMMITTED && state != lacev1.TradeState_TRADE_STATE_VOTING
}

// SettleTrades enables the inbox, and submits each of trades whenever the counterparty has answered, until its update is
// final. It outlasts outages, and ends once all updates are final, or with an error. A trade whose terms differ stays
// open meanwhile. trades runs on a goroutine of its own, and may wait for further ones until ctx ends.
//
// Every step is idempotent, so after a restart pass the open trades again. The token needs the rights append, decide and
// read_content.
func (c *Client) SettleTrades(ctx context.Context, trades iter.Seq[*lacev1.Trade]) iter.Seq2[*TradeUpdate, error] {
	return func(yield func(*TradeUpdate, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// This also ends the call for a wrong token or an upgrade that is not finalized.
		_, err := c.EnableInbox(ctx, &lacev1.EnableInboxRequest{})
		for err != nil && isRetryable(err) && ctxtime.Sleep(ctx, minRetryInterval) {
			_, err = c.EnableInbox(ctx, &lacev1.EnableInboxRequest{})
		}
		if err != nil {
			yield(nil, err)
			return
		}
		s := &settlement{
			client: c, events: make(chan func() (*TradeUpdate, error)),
			byReference: map[string][]*openTrade{}, byDecision: map[string][]*openTrade{},
		}
		input := make(chan *lacev1.Trade)
		go func() {
			defer close(input)
			for trade := range trades {
				select {
				case input <- trade:
				case <-ctx.Done():
					return
				}
			}
		}()
		go s.keepWatching(ctx, s.watchInbox)
		go s.keepWatching(ctx, s.watchDecisions)
		if err := s.run(ctx, input, func(update *TradeUpdate) bool { return yield(update, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

// openTrade is a trade without a final update.
type openTrade struct {
	trade         *lacev1.Trade
	referenceHash string
	status        *lacev1.SubmitTradeResponse
	// isDue is set if the trade is in the queue, or is to enter it when its call ends.
	isDue, isRunning, isFinal bool
	idleCount                 int
	poll                      *time.Timer
}

// settlement is the state of one SettleTrades call. All but events belongs to the goroutine of run.
type settlement struct {
	client *Client
	events chan func() (*TradeUpdate, error)

	queue                   []*openTrade
	runningCount            int
	byReference, byDecision map[string][]*openTrade
	// unclaimed has recently changed decisions of no known trade, which a call in progress may yet return.
	unclaimed [2]map[string]bool
}

func (s *settlement) run(ctx context.Context, input <-chan *lacev1.Trade, yield func(*TradeUpdate) bool) error {
	for input != nil || len(s.byReference) > 0 {
		// Open trades go first, so that an overloaded organization finishes some.
		for ; len(s.queue) > 0 && s.runningCount < maxConcurrentAttempts; s.queue = s.queue[1:] {
			s.startCall(ctx, s.queue[0])
		}
		admitted := input
		if s.runningCount == maxConcurrentAttempts {
			admitted = nil
		}
		select {
		case trade, isOpen := <-admitted:
			if isOpen {
				s.addTrade(trade)
			} else {
				input = nil
			}
		case event := <-s.events:
			if update, err := event(); err != nil || update != nil && !yield(update) {
				return err
			}
		case <-ctx.Done():
			return describeContextError(ctx, nil)
		}
	}
	return nil
}

// post runs event on the goroutine of run.
func (s *settlement) post(ctx context.Context, event func() (*TradeUpdate, error)) {
	select {
	case s.events <- event:
	case <-ctx.Done():
	}
}

// postChange is post for an event without a result.
func (s *settlement) postChange(ctx context.Context, change func()) {
	s.post(ctx, func() (_ *TradeUpdate, _ error) {
		change()
		return
	})
}

func (s *settlement) addTrade(trade *lacev1.Trade) {
	reference, _ := decision.ParseTradeReference(trade.GetReference()) // The node reports the error.
	hash := inbox.HashReference(reference)
	added := &openTrade{trade: trade, referenceHash: hex.EncodeToString(hash[:])}
	s.byReference[added.referenceHash] = append(s.byReference[added.referenceHash], added)
	s.wakeTrades(added)
}

func (s *settlement) wakeTrades(trades ...*openTrade) {
	for _, open := range trades {
		if !open.isDue && !open.isRunning && !open.isFinal {
			s.queue = append(s.queue, open)
		}
		open.isDue = true
	}
}

func (s *settlement) startCall(ctx context.Context, open *openTrade) {
	if open.poll != nil {
		open.poll.Stop()
	}
	open.isDue, open.isRunning = false, true
	s.runningCount++
	go func() {
		status, err := s.client.SubmitTrade(ctx, &lacev1.SubmitTradeRequest{Trade: open.trade})
		s.post(ctx, func() (*TradeUpdate, error) {
			if isFatal(err) {
				return nil, err
			}
			return s.finishCall(ctx, open, status, err), nil
		})
	}()
}

// isFatal reports whether every further call would fail like the one that returned err.
func isFatal(err error) bool {
	fatalCodes := []connect.Code{
		connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeUnimplemented,
		connect.CodeCanceled, connect.CodeDeadlineExceeded,
	}
	return err != nil && slices.Contains(fatalCodes, connect.CodeOf(err))
}

// finishCall returns nil unless the result is new.
func (s *settlement) finishCall(
	ctx context.Context,
	open *openTrade,
	status *lacev1.SubmitTradeResponse,
	err error,
) (update *TradeUpdate) {
	isDue, id := open.isDue, status.GetDecisionId()
	open.isDue, open.isRunning = false, false
	s.runningCount--
	if err != nil && !isRetryable(err) || err == nil && !proto.Equal(status, open.status) {
		update = &TradeUpdate{Trade: open.trade, Status: status, Err: err}
		removeTrade(s.byDecision, open.status.GetDecisionId(), open)
		if open.isFinal = update.IsFinal(); open.isFinal {
			removeTrade(s.byReference, open.referenceHash, open)
			return update
		}
		if open.status, open.idleCount = status, 0; id != "" {
			s.byDecision[id] = append(s.byDecision[id], open)
		}
		isDue = isDue || s.unclaimed[0][id] || s.unclaimed[1][id]
	}
	if isDue {
		s.wakeTrades(open)
		return update
	}
	interval := minPollInterval
	if id == "" {
		interval = minRetryInterval
	}
	if interval <<= open.idleCount; interval < maxPollInterval {
		open.idleCount++
	}
	open.poll = time.AfterFunc(min(interval, maxPollInterval), func() { s.postChange(ctx, func() { s.wakeTrades(open) }) })
	return update
}

func removeTrade(trades map[string][]*openTrade, key string, removed *openTrade) {
	trades[key] = slices.DeleteFunc(trades[key], func(open *openTrade) bool { return open == removed })
	if len(trades[key]) == 0 {
		delete(trades, key)
	}
}

// keepWatching repeats watch, which returns only with an error.
func (s *settlement) keepWatching(ctx context.Context, watch func(context.Context) error) {
	err := watch(ctx)
	for !isFatal(err) && ctxtime.Sleep(ctx, time.Second) {
		err = watch(ctx)
	}
	s.post(ctx, func() (*TradeUpdate, error) { return nil, err })
}

func (s *settlement) watchInbox(ctx context.Context) error {
	for response, err := range s.client.FollowInbox(ctx, &lacev1.WatchInboxRequest{}) {
		if err != nil {
			return err
		}
		s.postChange(ctx, func() {
			for _, entry := range response.GetEntries() {
				s.wakeTrades(s.byReference[entry.GetReferenceHash()]...)
			}
		})
	}
	return nil
}

func (s *settlement) watchDecisions(ctx context.Context) error {
	isFirst := true
	for response, err := range s.client.FollowDecisions(ctx, &lacev1.WatchDecisionsRequest{FromNow: true}) {
		if err != nil {
			return err
		}
		if isFirst { // The stream lacks the changes before it.
			s.postChange(ctx, func() {
				for _, trades := range s.byReference {
					s.wakeTrades(trades...)
				}
			})
		}
		isFirst = false
		s.postChange(ctx, func() {
			for _, change := range response.GetChanges() {
				s.handleChange(change)
			}
		})
	}
	return nil
}

func (s *settlement) handleChange(change *lacev1.DecisionChange) {
	id, state := change.GetDecision().GetId(), change.GetDecision().GetState()
	if id == "" || state == lacev1.DecisionState_DECISION_STATE_PENDING || state == change.GetPreviousState() {
		return
	}
	// The own approval of the counterparty's proposal is no news.
	self, _, _ := strings.Cut(change.GetDecision().GetRecordId(), ":")
	if state == lacev1.DecisionState_DECISION_STATE_APPROVED && !strings.HasPrefix(id, self) {
		return
	}
	if trades := s.byDecision[id]; len(trades) > 0 {
		s.wakeTrades(trades...)
		return
	}
	if len(s.unclaimed[0])%maxUnclaimedChanges == 0 {
		s.unclaimed = [2]map[string]bool{{}, s.unclaimed[0]}
	}
	s.unclaimed[0][id] = true
}
