package decisions

import (
	"context"
	"errors"
	"sync"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

func (n *node) checkErasable(ctx context.Context, ids []block.ID, awaitVerdicts func() error) error {
	return n.CheckErasable(
		ctx,
		ErasureRequest{IDs: ids, AwaitVerdicts: func(context.Context) error { return awaitVerdicts() }},
	)
}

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
		if err := n.checkErasable(t.Context(), ids, awaitAnswers); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("error is %v, expected failed_precondition", err)
		}
	}
	must(t, n.checkErasable(t.Context(), ids[:99], awaitAnswers))
	testnetwork.Must(n.decideOn(answered, block.VerdictCancel))
	must(t, n.checkErasable(t.Context(), ids, awaitAnswers))
}

func TestCopyOfAnOpenProposalIsErasableOnlyWithAbandon(t *testing.T) {
	for name, scenario := range map[string]struct {
		// parties is nil for a proposal without a rule.
		parties             []int
		isImported          bool
		verdict, otherParty block.Verdict
		isRefused           bool
	}{
		"approval":                     {parties: []int{0, 2}, verdict: block.VerdictApprove, isRefused: true},
		"approval without a rule":      {verdict: block.VerdictApprove, isRefused: true},
		"import of a party":            {parties: []int{0}, isImported: true, isRefused: true},
		"import and approval":          {isImported: true, verdict: block.VerdictApprove, isRefused: true},
		"import and rejection":         {parties: []int{0}, isImported: true, verdict: block.VerdictReject},
		"import of a third party":      {parties: []int{2}, isImported: true},
		"rejection":                    {verdict: block.VerdictReject},
		"rejection by the other party": {parties: []int{0, 2}, verdict: block.VerdictApprove, otherParty: block.VerdictReject},
	} {
		t.Run(name, func(t *testing.T) {
			n := newWorld(t, 3).startNode()
			var rule *decision.Rule
			if scenario.parties != nil {
				rule = n.newRule(len(scenario.parties), scenario.parties...)
			}
			proposal := n.proposeAs(1, rule)
			n.receive(n.chains[1])
			var kept []block.ID
			if scenario.isImported {
				kept = append(kept, n.Import(t.Context(), proposal, "").ID)
			}
			if scenario.verdict != 0 {
				kept = append(kept, testnetwork.Must(n.decideOn(proposal, scenario.verdict)).ID) // which stays unpublished
			}
			if scenario.otherParty != 0 {
				answer(n.chains[2], proposal, scenario.otherParty)
			}
			// The other members' verdicts arrive only with a sibling's frontier.
			awaitVerdicts := func() error { n.receive(n.chains[1:]...); return nil }
			err := n.checkErasable(t.Context(), kept, awaitVerdicts)
			if isRefused := connect.CodeOf(err) == connect.CodeFailedPrecondition; isRefused != scenario.isRefused ||
				!isRefused && err != nil {
				t.Errorf("the check returns %v, expected a refusal: %t", err, scenario.isRefused)
			}
			must(t, n.CheckErasable(t.Context(), ErasureRequest{IDs: kept, Abandons: true}))
			answer(n.chains[1], proposal, block.VerdictCancel)
			must(t, n.checkErasable(t.Context(), kept, awaitVerdicts))
		})
	}
}

func TestAbandonKeepsAnOwnOpenProposal(t *testing.T) {
	n := newWorld(t, 2).startNode()
	request := ErasureRequest{IDs: []block.ID{n.propose(n.newRule(1, 1)).Block}, Abandons: true}
	if err := n.CheckErasable(t.Context(), request); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("error is %v, expected failed_precondition", err)
	}
}

func TestAbandonChecksOwnProposalsAfterAFailedSearch(t *testing.T) {
	n := newWorld(t, 2).startNode()
	ids, _ := n.appendUntagged(1)
	proposal := n.propose(n.newRule(1, 1))
	request := ErasureRequest{IDs: append(ids, proposal.Block), Abandons: true}
	request.AwaitVerdicts = func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	if err := n.CheckErasable(t.Context(), request); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("error is %v, expected failed_precondition", err)
	}
	n.stopTracker()
	testnetwork.Must(n.decideOn(proposal, block.VerdictCancel))
	must(t, n.CheckErasable(t.Context(), request))
}

func TestWorkOfAnErasureIsIndependentOfOtherMembers(t *testing.T) {
	for _, memberCount := range []int{10, 100} {
		n := newWorld(t, memberCount).startNode()
		for _, chain := range n.chains[1:] {
			for range memberCount {
				chain.AppendHeader(block.Header{Tags: drawDecoyTag()})
			}
		}
		own, foreign := n.propose(nil), n.proposeAs(1, n.newRule(1, 0))
		ids := []block.ID{
			own.Block,
			testnetwork.Must(n.decideOn(own, block.VerdictCancel)).ID,
			testnetwork.Must(n.decideOn(foreign, block.VerdictApprove)).ID,
			n.chain.append(t.Context(), sequencer.AppendRequest{Terms: []byte("terms")}).ID,
		}
		answer(n.chains[1], foreign, block.VerdictCommit)
		n.receive(n.chains...)
		n.waitForTracker()
		n.stopTracker()
		n.own.records[ids[3].Sequence-1].IsUndisclosed = true
		// A use of the index or of the barrier would panic.
		n.own.readCount, n.finder.index = 0, nil
		if must(t, n.checkErasable(t.Context(), ids, nil)); n.own.readCount > 2 {
			t.Errorf("among %d members, the check takes %d reads of the own chain, expected 2", memberCount, n.own.readCount)
		}
	}
}

func TestErasureLooksUpOtherMembersOnlyWhileAnyOfThemMayAnswer(t *testing.T) {
	for _, size := range []struct{ memberCount, blockCount int }{{10, 10}, {10, 100}, {100, 100}} {
		n := newWorld(t, size.memberCount).startNode()
		for _, chain := range n.chains[1:] {
			for range size.blockCount {
				chain.AppendHeader(block.Header{Tags: drawDecoyTag()})
			}
		}
		n.stopTracker() // No stored state clears a record.
		expectKeyCount := func(description string, erased *block.Disclosure, expected int) {
			n.receive(n.chains...)
			n.finder.keyCount.Store(0)
			must(t, n.checkErasable(t.Context(), []block.ID{erased.Block}, func() error { return nil }))
			if count := int(n.finder.keyCount.Load()); count != expected {
				t.Errorf("at the size %+v, %s takes %d keys, expected %d", size, description, count, expected)
			}
		}
		const closingKeyCount, answerKeyCount = 3, 2
		_, disclosed := n.appendUntagged(1)
		for name, erased := range map[string]*block.Disclosure{"disclosed record": disclosed, "proposal": n.propose(nil)} {
			expectKeyCount("an open "+name, erased, closingKeyCount+answerKeyCount*(size.memberCount-1))
			answer(n.chains[1], erased, block.VerdictApprove)
			testnetwork.Must(n.decideOn(erased, block.VerdictCancel))
			expectKeyCount("a closed "+name, erased, closingKeyCount)
		}
		ruled := n.propose(n.newRule(1, 1))
		testnetwork.Must(n.decideOn(ruled, block.VerdictCancel))
		expectKeyCount("a closed proposal with one party", ruled, closingKeyCount)
	}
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
		"untagged": func(ctx context.Context) error { return n.checkErasable(ctx, untagged, awaitAnswers) },
		"tagged":   func(ctx context.Context) error { return n.checkErasable(ctx, tagged, awaitAnswers) },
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
	if err := n.checkErasable(ctx, ids, awaitAnswers); !errors.Is(err, ErrCheckAdvanced) {
		t.Fatalf("the first attempt returns %v, expected ErrCheckAdvanced", err)
	}
	n.chain.Sequencer = n.own
	testnetwork.Must(0, n.checkErasable(t.Context(), ids, awaitAnswers))
	answer(n.chains[1], first, block.VerdictApprove)
	n.receive(n.chains...)
	otherErr := n.checkErasable(t.Context(), append(untagged, ids...), awaitAnswers)
	n.EndCheck(ErasureRequest{IDs: ids})
	for _, err := range []error{otherErr, n.checkErasable(t.Context(), ids, awaitAnswers)} {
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
	if err := n.checkErasable(ctx, ids, awaitAnswers); err == nil {
		t.Fatal("the abandoned check succeeds, expected its interruption")
	}
	n.chain.Sequencer = n.own
	answer(n.chains[1], first, block.VerdictApprove)
	n.receive(n.chains...)
	if err := n.checkErasable(t.Context(), ids, awaitAnswers); connect.CodeOf(err) != connect.CodeFailedPrecondition {
		t.Errorf("the next request returns %v, expected failed_precondition", err)
	}
}
