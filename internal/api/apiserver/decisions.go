package apiserver

import (
	"cmp"
	"context"
	"crypto/cipher"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/decisions"
)

func (s *decisionService) ImportDecision(
	ctx context.Context,
	request *lacev1.ImportDecisionRequest,
) (*lacev1.ImportDecisionResponse, error) {
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	if len(request.GetDisclosure()) == 0 {
		return nil, newInvalidArgument("disclosure is empty")
	}
	proposal, err := s.openProposal(ctx, &lacev1.Proposal{Disclosure: request.GetDisclosure()}, deadline)
	if err != nil {
		return nil, err
	}
	kind := request.GetKind()
	if kind == "" && proposal.record.Kind != nil {
		kind = *proposal.record.Kind
	}
	if err := cmp.Or(
		lacev1.CheckLimit("kind size in bytes", len(kind), block.MaxKindBytes), checkKind(getKinds(ctx), "kind", kind),
	); err != nil {
		return nil, err
	}
	if err := s.logIntent(ctx, "import", nil, proposal.ID); err != nil {
		return nil, err
	}
	result := s.decisions.Import(ctx, proposal.disclosure, kind)
	if connect.CodeOf(result.Err) == connect.CodeFailedPrecondition {
		// The refusal of an erased proposal rests on the absence of an own verdict from the graph.
		if result.Err = s.waitForAdoptedBlocks(ctx); result.Err == nil {
			result = s.decisions.Import(ctx, proposal.disclosure, kind)
		}
	}
	if result.Err == nil && result.IsDuplicate {
		// The block that keeps the proposal can be a verdict, which no entry may link to it.
		err = s.logOutcome(ctx, "import", "repeated", proposal.ID)
	} else {
		err = s.logAppend(ctx, "import", result, result.Err, proposal.ID)
	}
	if err != nil {
		return nil, err
	}
	current, err := s.evaluateIfCurrent(ctx, proposal.Proposal)
	if err != nil {
		return nil, err
	}
	kept, err := s.decisions.FindOwnRecord(ctx, result.ID)
	current.Record, current.Kind = result.ID, kept.Kind
	return &lacev1.ImportDecisionResponse{Decision: s.getStanding().describeDecision(current)}, err
}

func (s *decisionService) GetDecision(
	ctx context.Context,
	request *lacev1.GetDecisionRequest,
) (*lacev1.GetDecisionResponse, error) {
	deadline, err := parseWait(request.GetWait())
	if err != nil {
		return nil, err
	}
	proposal, err := s.readProposal(ctx, request.GetProposal(), deadline)
	if err != nil {
		return nil, err
	}
	current, err := s.evaluateIfCurrent(ctx, proposal.Proposal)
	if err != nil {
		return nil, err
	}
	kept := proposal.record
	if kept.ID.Sequence == 0 && s.authorize(ctx, auth.ReadContent) == nil {
		err = admission.GetCall(ctx).RunInSlot(ctx, admission.Record, func() (err error) {
			kept, err = s.decisions.FindRecord(ctx, proposal.Proposal)
			return err
		})
	}
	if kept.ID.Sequence != 0 && getKinds(ctx).Allows(*kept.Kind) {
		current.Record, current.Kind = kept.ID, kept.Kind
	}
	return &lacev1.GetDecisionResponse{
		Decision: s.getStanding().describeDecision(current), Terms: proposal.Terms, Trade: s.describeTrade(proposal.Proposal),
	}, err
}

// decisionFilter is the filter of one list or watch.
type decisionFilter struct {
	decisions.ListRequest
	party *memberFilter
}

// parseDecisionFilter also logs the access, since a list and a watch return rules and verdicts.
func (s *decisionService) parseDecisionFilter(
	ctx context.Context,
	request *lacev1.DecisionFilter,
) (_ *decisionFilter, err error) {
	filter := &decisionFilter{}
	if filter.Kinds, err = selectKinds(ctx, "filter.kind", request.GetKind()); err != nil {
		return nil, err
	}
	if request.GetOverdue() {
		filter.OverdueAt = time.Now()
	}
	for _, state := range request.GetStates() {
		if state < lacev1.DecisionState_DECISION_STATE_PENDING || state > lacev1.DecisionState_DECISION_STATE_EXPIRED {
			return nil, newInvalidArgument("filter.states has %v, which is no state of a decision", state)
		}
		filter.States = append(filter.States, decision.State(state))
	}
	var texts []string
	if request.GetParty() != "" {
		texts = []string{request.GetParty()}
	}
	if filter.party, err = s.newMemberFilter("filter.party", texts); err != nil {
		return nil, err
	}
	filter.Parties = filter.party.members
	return filter, s.logAccess(ctx, "list_decisions", "")
}

// pageBudget admits the elements of a response while they fit. The first always does.
type pageBudget struct{ capacityBytes, usedBytes int }

func (b *pageBudget) admit(element proto.Message) bool {
	size := proto.Size(element)
	if b.usedBytes > 0 && b.usedBytes+size > b.capacityBytes {
		return false
	}
	b.usedBytes += size
	return true
}

func (s *decisionService) ListDecisions(
	ctx context.Context,
	request *lacev1.ListDecisionsRequest,
) (*lacev1.ListDecisionsResponse, error) {
	limit, err := parsePageSize(request.GetLimit())
	if err != nil {
		return nil, err
	}
	start, err := s.parseListCursor(request)
	if err != nil {
		return nil, err
	}
	filter, err := s.parseDecisionFilter(ctx, request.GetFilter())
	if err != nil {
		return nil, err
	}
	response, members := &lacev1.ListDecisionsResponse{}, s.getStanding()
	var shown []block.ID
	var next uint64
	filter.StartSequence, filter.IsNewestFirst = start.sequence, request.GetNewestFirst()
	err = admission.GetCall(ctx).FillPage(ctx, admission.Index, 0, func(capacityBytes int) (int, error) {
		budget := pageBudget{capacityBytes: capacityBytes}
		next, response.HasMore, err = s.decisions.List(ctx, filter.ListRequest, limit, func(listed *decisions.Decision) bool {
			described := members.describeDecision(listed)
			if len(response.GetDecisions()) == limit || !budget.admit(described) {
				return false
			}
			response.Decisions, shown = append(response.Decisions, described), s.appendShown(shown, listed)
			return true
		})
		return budget.usedBytes, err
	})
	if err != nil {
		return nil, err
	}
	if filter.party.addMembers(s.Replica.Roster()) {
		return nil, errFilterOutdated
	}
	if response.Cursor, err = s.advanceListCursor(ctx, start, next); err != nil {
		return nil, err
	}
	response.LostRecordCount = s.decisions.CountLostRecords()
	return response, s.awaitSecondHolder(ctx, shown...)
}

func (s *decisionService) WatchDecisions(
	ctx context.Context,
	request *lacev1.WatchDecisionsRequest,
	stream lacev1.LaceServiceWatchDecisionsServerStream,
) error {
	filter, err := s.parseDecisionFilter(ctx, request.GetFilter())
	if err != nil {
		return err
	}
	cursor, err := s.unsealCursor(ctx, request.GetCursor())
	var cursorKey cipher.AEAD
	if err == nil && getKinds(ctx).IsLimited() {
		cursorKey, err = s.loadCursorCipher(ctx, true)
	}
	if err != nil {
		return err
	}
	changes, err := s.decisions.Watch(ctx, cursor, request.GetFromNow())
	if err != nil {
		return err
	}
	defer changes.Close()
	changes.Kinds, changes.IncludesTerms = filter.Kinds, request.GetIncludeTerms()
	send := func(response *lacev1.WatchDecisionsResponse, shown []block.ID) error {
		update := changes.TakeCursorUpdate(request.GetAcceptCursorSuffix() && s.isUpgradeFinalized())
		if cursorKey != nil {
			update.Text = sealCursor(cursorKey, update.Text)
		}
		if response.LostRecordCount = s.decisions.CountLostRecords(); update.IsSuffix {
			response.CursorSuffix = update.Text
		} else {
			response.Cursor = update.Text
		}
		if err := s.awaitCursorHolder(ctx, update.Heads); err != nil {
			return err
		}
		if err := s.awaitSecondHolder(ctx, shown...); err != nil {
			return err
		}
		return stream.Send(response)
	}
	if err := send(&lacev1.WatchDecisionsResponse{}, nil); err != nil {
		return err
	}
	for pulse := (heartbeat{sentAt: time.Now()}); ctx.Err() == nil; {
		staleness := s.checkCurrent()
		response, shown, hasMore, err := s.readChanges(ctx, changes, filter)
		isDue := len(response.GetChanges()) > 0
		if err == nil && !isDue {
			isDue, err = pulse.isDue(staleness)
		}
		if err == nil && isDue {
			pulse.sentAt = time.Now()
			err = send(response, shown)
		}
		admission.GetCall(ctx).ReleaseResponses()
		if err == nil && !hasMore {
			pulse.pauseAfterCursor(ctx, len(response.GetCursor()))
			err = changes.Wait(ctx)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// awaitCursorHolder waits for a second holder of the heads that a cursor names. It gives up if the siblings answer but
// do not store, as with full disks: a block that is no verdict must not hold back the decisions. If this node then loses
// its disk, the cursor is "unavailable" until the peers return the block.
func (s *decisionService) awaitCursorHolder(ctx context.Context, heads []block.ID) error {
	heads = slices.DeleteFunc(heads, func(head block.ID) bool { return head.Hash == block.Hash{} })
	if heads = s.Replica.SelectUnconfirmed(block.NewFrontier(heads)); len(heads) == 0 {
		return nil
	}
	err := runBarrier(ctx, barrierTimeout, func(ctx context.Context) error {
		return s.Replica.AwaitSecondHolder(ctx, heads)
	})
	if err != nil {
		return s.awaitSiblingFrontier(ctx, documentScope)
	}
	return nil
}

func (s *decisionService) readChanges(
	ctx context.Context,
	changes *decisions.Stream,
	filter *decisionFilter,
) (response *lacev1.WatchDecisionsResponse, shown []block.ID, hasMore bool, err error) {
	if err := s.authorize(ctx, auth.ReadContent); err != nil {
		return nil, nil, false, err
	}
	describer := changeDescriber{standing: s.getStanding(), now: time.Now()}
	if !filter.OverdueAt.IsZero() {
		filter.OverdueAt = describer.now
	}
	filter.party.addMembers(describer.roster)
	filter.Parties = filter.party.members
	changes.ResumeMembers(describer.isKnown, filter.Parties)
	if response = new(lacev1.WatchDecisionsResponse); changes.IsCurrent() {
		return response, nil, false, nil
	}
	hasSkippedUnknownParty, terms := false, termsReader{decisionService: s, changes: changes}
	err = admission.GetCall(
		ctx,
	).FillPage(
		ctx,
		admission.Index,
		terms.getMinPageBytes(),
		func(capacityBytes int) (int, error) {
			budget := pageBudget{capacityBytes: capacityBytes}
			hasMore, err = changes.Read(ctx, func(change *decisions.Change) bool {
				if proposal := change.Decision.Proposal; proposal != nil && !filter.Selects(&change.Decision) {
					unknown := describer.listUnknownParties(proposal)
					hasSkippedUnknownParty = hasSkippedUnknownParty || len(unknown) > 0
					if len(filter.Parties) == 0 || changes.DeferMembers(unknown) {
						return true
					}
				}
				described := describer.describeChange(change)
				if !terms.addTerms(ctx, change, described) || !budget.admit(described) {
					return false
				}
				terms.recordDelivery(change, described)
				response.Changes, shown = append(response.Changes, described), s.appendShown(shown, &change.Decision)
				return true
			})
			return budget.usedBytes, err
		},
	)
	if err == nil {
		err = terms.finishPage(ctx)
	}
	// An own record can reach this node before the admission of a party that it names.
	if err == nil && hasSkippedUnknownParty {
		err = s.awaitRosterForNames(ctx, filter.party.texts)
	}
	if err == nil && filter.party.addMembers(s.Replica.Roster()) {
		err = errFilterOutdated
	}
	return response, shown, hasMore, err
}

func (s standing) isKnown(id block.MemberID) bool {
	_, isKnown := s.roster.Member(id)
	return isKnown
}

func (s standing) listUnknownParties(proposal *decision.Proposal) []block.MemberID {
	if proposal.Rule == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(proposal.Rule.Parties), s.isKnown)
}
