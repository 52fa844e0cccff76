package decisions

import (
	"context"
	"errors"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// appendUntagged appends count records with terms, and returns their IDs and the disclosure of the last.
func (n *node) appendUntagged(count int) (ids []block.ID, last *block.Disclosure) {
	for range count {
		ids = append(ids, n.chain.append(n.Context(), sequencer.AppendRequest{Terms: []byte("terms")}).ID)
	}
	appended := testnetwork.Must(n.chain.readRecord(n.Context(), ids[count-1].Sequence))
	return ids, appended.Record.Disclose(appended.ID, block.PartTerms)
}

func TestAnsweredRecordWithoutATagIsErasableOnceClosed(t *testing.T) {
	n := newWorld(t, 3).startNode()
	ids, answered := n.appendUntagged(100)
	answer(n.chains[2], answered, block.VerdictApprove)
	// The answer arrives only with a sibling's frontier.
	awaitAnswers := sync.OnceValue(func() error { n.receive(n.chains...); return nil })
	for range 2 {
		if err := n.CheckUnanswered(t.Context(), ids, awaitAnswers); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("error is %v, expected failed_precondition", err)
		}
	}
	must(t, n.CheckUnanswered(t.Context(), ids[:99], awaitAnswers))
	testnetwork.Must(n.decideOn(answered, block.VerdictCancel))
	must(t, n.CheckUnanswered(t.Context(), ids, awaitAnswers))
	// A record without terms needs neither the graph nor its content.
	must(t, n.CheckUnanswered(t.Context(), []block.ID{n.chain.append(t.Context(), sequencer.AppendRequest{}).ID}, nil))
}

// interruptingSequencer calls cancel at the second read of content, which it leaves unanswered.
type interruptingSequencer struct {
	Sequencer
	readCount int
	cancel    context.CancelCauseFunc
	cause     error
}

func (s *interruptingSequencer) ListRecords(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error)) {
	if filter.IncludesContent && len(filter.Sequences) > 1 {
		if s.readCount++; s.readCount == 2 {
			s.cancel(s.cause)
			return
		}
	}
	s.Sequencer.ListRecords(filter, done)
}

func TestRetriesOfAnErasureContinueItsSearch(t *testing.T) {
	n := newWorld(t, 2).startNode()
	untagged, answered := n.appendUntagged(120) // three pages
	answer(n.chains[1], answered, block.VerdictApprove)
	var tagged []block.ID
	for range 119 {
		tagged = append(tagged, n.propose(nil).Block)
	}
	tagged = append(tagged, n.propose(n.newRule(1, 1)).Block)
	n.receive(n.chains...)
	n.Service.stop() // the tracker reads too
	n.worker.Wait()
	awaitAnswers := func() error { return nil }
	for name, check := range map[string]func(context.Context) error{
		"untagged": func(ctx context.Context) error { return n.CheckUnanswered(ctx, untagged, awaitAnswers) },
		"tagged":   func(ctx context.Context) error { return n.CheckErasable(ctx, tagged, awaitAnswers) },
	} {
		attemptCount, err := 0, ErrCheckAdvanced
		for ; errors.Is(err, ErrCheckAdvanced) && attemptCount < 5; attemptCount++ {
			ctx, cancel := context.WithCancelCause(t.Context())
			n.chain.Sequencer = &interruptingSequencer{Sequencer: n.own, cancel: cancel, cause: ErrCheckTimeout}
			err = check(ctx)
			cancel(nil)
		}
		if attemptCount < 3 || connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("%s: attempt %d returns %v, expected failed_precondition from the last page", name, attemptCount, err)
		}
	}
}

func TestProgressOfACheckServesOnlyItsOwnRequest(t *testing.T) {
	n := newWorld(t, 2).startNode()
	first := n.propose(nil)
	ids := []block.ID{first.Block}
	for range 119 {
		ids = append(ids, n.propose(nil).Block)
	}
	untagged, _ := n.appendUntagged(1)
	n.receive(n.chains...)
	n.stopTracker()
	awaitAnswers := func() error { return nil }
	ctx, cancel := context.WithCancelCause(t.Context())
	n.chain.Sequencer = &interruptingSequencer{Sequencer: n.own, cancel: cancel, cause: ErrCheckTimeout}
	if err := n.CheckErasable(ctx, ids, awaitAnswers); !errors.Is(err, ErrCheckAdvanced) {
		t.Fatalf("the first attempt returns %v, expected ErrCheckAdvanced", err)
	}
	n.chain.Sequencer = n.own
	testnetwork.Must(0, n.CheckErasable(t.Context(), ids, awaitAnswers))
	answer(n.chains[1], first, block.VerdictApprove)
	n.receive(n.chains...)
	otherErr := n.CheckErasable(t.Context(), append(untagged, ids...), awaitAnswers)
	n.EndCheck(ids)
	for _, err := range []error{otherErr, n.CheckErasable(t.Context(), ids, awaitAnswers)} {
		if connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("a later request returns %v, expected failed_precondition", err)
		}
	}
}

func TestAbandonedCheckKeepsNoProgress(t *testing.T) {
	n := newWorld(t, 2).startNode()
	first := n.propose(nil)
	ids := []block.ID{first.Block}
	for range 119 {
		ids = append(ids, n.propose(nil).Block)
	}
	n.receive(n.chains...)
	n.stopTracker()
	awaitAnswers := func() error { return nil }
	ctx, cancel := context.WithCancelCause(t.Context())
	n.chain.Sequencer = &interruptingSequencer{Sequencer: n.own, cancel: cancel, cause: context.Canceled}
	if err := n.CheckErasable(ctx, ids, awaitAnswers); err == nil {
		t.Fatal("the abandoned check succeeds, expected its interruption")
	}
	n.chain.Sequencer = n.own
	answer(n.chains[1], first, block.VerdictApprove)
	n.receive(n.chains...)
	if err := n.CheckErasable(t.Context(), ids, awaitAnswers); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("the next request returns %v, expected failed_precondition", err)
	}
}
