package apiserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/stamps"
)

const (
	// The stamps of a new block arrive within usualStampDelay, even at the peak. An export waits for up to maxStampWait.
	usualStampDelay, maxStampWait = 2500 * time.Millisecond, 5 * time.Second
	stampPollInterval             = 50 * time.Millisecond
	// maxLinkedBlockCount limits the blocks that link one to its stamp, or a proposal to its closing block.
	maxLinkedBlockCount = lacev1.MaxExportBlocks / 2
)

// parseDating reads the fields of a request that ask for stamps.
func (e *exporter) parseDating(request *lacev1.ExportRequest) (err error) {
	switch e.output.isDated = request.GetDated(); {
	case len(request.GetNotaries()) > 0 && !request.GetDated():
		return newInvalidArgument("notaries needs dated")
	case request.GetDated() && request.GetOffender() != "":
		return newInvalidArgument("dated needs a proposal or an interval, not an offender")
	}
	e.notaries, err = e.resolveMembers("notaries", request.GetNotaries())
	slices.SortFunc(e.notaries, block.MemberID.Compare)
	e.notaries = slices.Compact(e.notaries)
	return err
}

// addDateProof adds the stamps that cover target to ranges, if the request is dated.
func (e *exporter) addDateProof(ctx context.Context, target feed.Block, ranges *rangeSet) error {
	if !e.output.isDated {
		return nil
	}
	covers, err := e.waitForStamps(ctx, target)
	if err != nil {
		return err
	}
	if addedCount, err := ranges.addCovers(target.ID, covers); addedCount > 0 || err != nil {
		return err
	}
	return connect.Errorf(connect.CodeFailedPrecondition,
		"no stamp of a selected notary in good standing covers block %s within %d blocks of its chain; "+
			"for an older one, date an interval that ends later", target.ID, maxLinkedBlockCount)
}

// addVotes adds the stamps of the closing block and the approvals, if the notaries have voted for that closing. It also adds
// the proposer's blocks before the closing one, which show that it is the first.
func (e *exporter) addVotes(
	ctx context.Context,
	current *decisions.Decision,
	isInBundle map[block.ID]bool,
	ranges *rangeSet,
) error {
	if !current.HasNotaries() || !current.IsFinal() || current.State == decision.Expired {
		return nil
	}
	closing := current.Closing.Block
	if isInBundle[closing] && closing.Sequence <= current.ID.Sequence+maxLinkedBlockCount {
		if _, err := ranges.addSuccessors(current.ID, closing); err != nil {
			return err
		}
	}
	for _, answer := range current.Answers {
		isNeeded := answer.Block == closing || answer.Verdict == block.VerdictApprove && current.State == decision.Committed
		if !isNeeded || !isInBundle[answer.Block] {
			continue
		}
		covers, err := e.waitForVotes(ctx, answer.Block, current.Rule)
		if err == nil {
			_, err = ranges.addCovers(answer.Block, covers)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// waitForVotes returns the timely stamps of an answer. A majority closes the decision before the other notaries have
// stamped it, but a proof needs all.
func (e *exporter) waitForVotes(ctx context.Context, answer block.ID, rule *decision.Rule) ([]stamps.Cover, error) {
	target, err := e.decisions.LoadProposal(answer)
	if err != nil {
		return nil, err
	}
	query := e.newStampQuery(target, rule.Notaries)
	query.ExpectedCount = len(slices.DeleteFunc(slices.Clone(rule.Notaries), e.Replica.IsBarred))
	query.RequiredCount = query.ExpectedCount
	for age := max(time.Since(target.ExposedAt), 0); ; age += stampPollInterval {
		covers, err := e.stamps.FindNearest(ctx, query)
		if err != nil || len(covers) == query.ExpectedCount || age >= maxStampWait {
			return slices.DeleteFunc(
				covers,
				func(cover stamps.Cover) bool { return cover.Minute >= rule.GetDeadlineMinute() },
			), err
		}
		if !ctxtime.Sleep(ctx, stampPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// waitForStamps waits only for those of a new block.
func (e *exporter) waitForStamps(ctx context.Context, target feed.Block) ([]stamps.Cover, error) {
	for age := max(time.Since(target.ExposedAt), 0); ; age += stampPollInterval {
		isLast := age >= maxStampWait
		if isLast {
			if err := e.awaitSiblingFrontier(ctx, newScope(e.notaries...)); err != nil {
				return nil, err
			}
		}
		var covers []stamps.Cover
		err := admission.GetCall(ctx).RunInSlot(ctx, admission.Index, func() (err error) {
			covers, err = e.stamps.FindNearest(ctx, e.newStampQuery(target, e.notaries))
			return err
		})
		if isLast || err != nil || len(covers) > 0 && (len(covers) == len(e.notaries) ||
			len(e.notaries) == 0 && age >= usualStampDelay) {
			return covers, err
		}
		if !ctxtime.Sleep(ctx, stampPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// newStampQuery selects the stamps of notaries, or of any member if that is empty. It omits barred members, since a
// verifier knows of no conviction.
func (e *exporter) newStampQuery(target feed.Block, notaries []block.MemberID) stamps.NearestQuery {
	return stamps.NearestQuery{
		Target: target, MaxDistance: maxLinkedBlockCount,
		ExpectedCount: cmp.Or(len(notaries), maxListedMembers), RequiredCount: len(notaries)/2 + 1,
		Selects: func(member block.MemberID) bool {
			return (len(notaries) == 0 || slices.Contains(notaries, member)) && !e.Replica.IsBarred(member)
		},
	}
}

// addCovers adds each stamp with the blocks that link its reference to target, unless those are on another branch.
func (r *rangeSet) addCovers(target block.ID, covers []stamps.Cover) (addedCount int, _ error) {
	r.isMinimal = true
	for _, cover := range covers {
		isAdded, err := r.addSuccessors(target, cover.Reference)
		if err != nil {
			return 0, err
		}
		if isAdded {
			if _, err := r.addBlock(cover.ID); err != nil {
				return 0, err
			}
			addedCount++
		}
	}
	return addedCount, nil
}

// addSuccessors adds the blocks after first up to last, and reports false if those are on another branch.
func (r *rangeSet) addSuccessors(first, last block.ID) (bool, error) {
	loader := feed.Loader{View: r.view}
	for id := last; id.Sequence > first.Sequence; {
		stored, err := loader.Load(id)
		if err != nil {
			return false, err
		}
		stored.ID.Sequence, id = max(stored.Range.First, first.Sequence), stored.Range.ParentID()
		if isAdded, err := r.add(stored); !isAdded || err != nil {
			return false, err
		}
	}
	return true, nil
}

// writeMinimalRanges omits the blocks before the added ones, and joins adjacent ranges under the later signature.
func (e *exporter) writeMinimalRanges(ctx context.Context, ranges *rangeSet) error {
	slices.SortFunc(ranges.ends, block.ID.Compare)
	var joined *block.HashedRange
	for _, end := range ranges.ends {
		first := ranges.firstSequences[end]
		var parts []*block.HashedRange
		for id := end; id.Sequence >= first; id = parts[len(parts)-1].ParentID() {
			stored, err := e.waitForBlock(ctx, id, time.Time{})
			if err != nil {
				return err
			}
			parts = append(parts, stored.Range.TrimBefore(first))
		}
		for _, part := range slices.Backward(parts) {
			if joined != nil {
				if longer := joined.Join(part, e.members.Settings().MaxBlocksPerSignature); longer != nil {
					part = longer
				} else if err := e.writeAttestation(ctx, joined); err != nil {
					return err
				}
			}
			joined = part
		}
	}
	if joined == nil {
		return nil
	}
	return e.writeAttestation(ctx, joined)
}
