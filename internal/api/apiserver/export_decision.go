package apiserver

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// rangeSet collects the ranges of a bundle. A bundle with two blocks at one sequence is invalid, so
// of a forked chain it takes only the branch that is added first.
type rangeSet struct {
	view blockstore.View
	// ends has the last block of each range, and latest the highest of those for each creator.
	ends   []block.ID
	latest map[block.MemberID]block.ID
	// firstSequences has the first added block of each range, by its end.
	firstSequences map[block.ID]uint64
	// isMinimal selects writeMinimalRanges.
	isMinimal bool
}

func newRangeSet(view blockstore.View) *rangeSet {
	return &rangeSet{view: view, latest: map[block.MemberID]block.ID{}, firstSequences: map[block.ID]uint64{}}
}

// add adds the range of a stored block, and reports false if that is on another branch.
func (r *rangeSet) add(stored feed.Block) (bool, error) {
	end := stored.Range.LastID()
	if first, isAdded := r.firstSequences[end]; isAdded {
		r.firstSequences[end] = min(first, stored.ID.Sequence)
		return true, nil
	}
	earlier, later := cmp.Or(r.latest[end.Creator], end), end
	if earlier.Sequence > later.Sequence {
		earlier, later = later, earlier
	}
	if isAncestor, err := r.view.IsChainAncestor(earlier, later); !isAncestor || err != nil {
		return false, err
	}
	r.ends, r.latest[end.Creator], r.firstSequences[end] = append(r.ends, end), later, stored.ID.Sequence
	return true, lacev1.CheckLimit("number of ranges in the bundle", len(r.ends), lacev1.MaxExportBlocks)
}

func (r *rangeSet) addBlock(id block.ID) (bool, error) {
	stored, err := (&feed.Loader{View: r.view}).Load(id)
	if err != nil {
		return false, err
	}
	return r.add(stored)
}

// visitRanges calls visit, which returns the stored range of a block, until those cover all added blocks. The archive
// or a repair can have replaced an added range by several shorter ones.
func (r *rangeSet) visitRanges(visit func(block.ID) (*block.HashedRange, error)) error {
	for _, end := range r.ends {
		for next := end; next.Sequence >= r.firstSequences[end]; {
			signed, err := visit(next)
			if err != nil {
				return err
			}
			next = signed.ParentID()
		}
	}
	return nil
}

func (e *exporter) writeRanges(ctx context.Context, ranges *rangeSet) error {
	if ranges.isMinimal {
		return e.writeMinimalRanges(ctx, ranges)
	}
	return ranges.visitRanges(func(id block.ID) (*block.HashedRange, error) {
		stored, err := e.waitForBlock(ctx, id, time.Time{})
		if err != nil {
			return nil, err
		}
		return stored.Range, e.writeAttestation(ctx, stored.Range)
	})
}

func (e *exporter) writeDecision(ctx context.Context, request *lacev1.ExportRequest) error {
	if err := e.authorizeParts(ctx); err != nil {
		return err
	}
	deadline := time.Now().Add(publicationWait)
	id, disclosure, err := e.parseProposal(ctx, request.GetProposal(), deadline)
	if err != nil {
		return err
	}
	if disclosure != nil && len(e.parts) > 0 {
		return newInvalidArgument("set either parts or proposal.disclosure")
	}
	if disclosure != nil {
		if _, err := e.authorizeDisclosure(ctx, disclosure); err != nil {
			return err
		}
	}
	stored, err := e.waitForBlock(ctx, id, deadline)
	if err != nil {
		return err
	}
	ranges := newRangeSet(e.view)
	if _, err := ranges.add(stored); err != nil {
		return err
	}
	if err := e.addDateProof(ctx, stored, ranges); err != nil {
		return err
	}
	// The references come first, because a call must not wait for a slot while it holds a record.
	if (disclosure == nil || disclosure.Terms == nil) && !slices.Contains(e.parts, block.PartTerms) {
		if err := e.addReferencingBlocks(ctx, id, ranges); err != nil {
			return err
		}
	}
	content, opened, err := e.readDecisionRecord(ctx, id)
	if err != nil {
		return err
	}
	disclosure = cmp.Or(disclosure, opened)
	commitDisclosure, err := e.addVerdicts(ctx, disclosure, request.GetCommitDisclosure(), ranges)
	if err != nil {
		return err
	}
	// The first response ends the request's own reservation.
	responses := &admission.GetCall(ctx).Responses
	heldBytes := len(request.GetProposal().GetDisclosure()) + len(request.GetCommitDisclosure()) + len(ranges.ends)*idBytes
	if missing := responses.GetMissingBytes(int64(heldBytes)); missing > 0 {
		if _, err := responses.Reserve(ctx, missing); err != nil {
			return err
		}
	}
	e.members = e.Replica.Roster()
	if e.file, err = bundle.NewWriter(&e.output, bundle.NewDecision(e.members, id)); err != nil {
		return err
	}
	for _, written := range []*block.Disclosure{disclosure, commitDisclosure} {
		if written != nil {
			if err := e.file.WriteDisclosure(written); err != nil {
				return err
			}
		}
	}
	if err := e.writeDecisionStatus(ctx, &content, disclosure, ranges); err != nil {
		return err
	}
	if err := e.writeRanges(ctx, ranges); err != nil {
		return err
	}
	return e.file.Close()
}

// readDecisionRecord returns the state of an own record without its content, and a disclosure of the
// requested parts if there are any.
func (e *exporter) readDecisionRecord(ctx context.Context, id block.ID) (sequencer.Content, *block.Disclosure, error) {
	var content sequencer.Content
	if id.Creator != e.Self.Member && len(e.parts) == 0 {
		return content, nil, nil
	}
	if id.Creator != e.Self.Member && slices.Equal(e.parts, []block.Part{block.PartTerms}) {
		if kept, err := e.discloseKept(ctx, id); kept != nil || err != nil {
			return content, kept, err
		}
	}
	content, err := e.readContent(ctx, id)
	if err != nil {
		return content, nil, err
	}
	if content.State == sequencer.ContentLost && slices.Contains(e.parts, block.PartTerms) {
		kept, err := e.discloseKept(ctx, id)
		return content, kept, err
	}
	disclosure := e.discloseParts(&content, e.parts)
	content.Record.Terms, content.Record.Payload = block.Opening{}, block.Opening{}
	if len(e.parts) == 0 {
		admission.GetCall(ctx).ReleaseResponses()
	}
	return content, disclosure, nil
}

// discloseKept opens the terms of a proposal from the own record that keeps a copy. It returns nil if there is none.
func (e *exporter) discloseKept(ctx context.Context, id block.ID) (*block.Disclosure, error) {
	kept, record, err := e.decisions.FindKept(ctx, id, getKinds(ctx))
	if kept != nil {
		e.unlogged = append(e.unlogged, record.ID)
	}
	return kept, err
}

// addReferencingBlocks adds the tagged blocks that reference id, except stamps.
func (e *exporter) addReferencingBlocks(ctx context.Context, id block.ID, ranges *rangeSet) error {
	if err := e.awaitSiblingFrontier(ctx, graphScope); err != nil {
		return err
	}
	reader := feed.NewReader(e.view, e.references, feed.Cursor{}, feed.Filter{References: &id})
	return admission.GetCall(ctx).RunInSlot(ctx, admission.Index, func() error {
		for {
			blocks, hasMore, err := reader.Read(ctx, lacev1.DefaultPageSize)
			for i := 0; i < len(blocks) && err == nil; i++ {
				if tags := blocks[i].Header.Tags; len(tags) > 0 && !block.IsStamp(tags) &&
					!e.hasVoidAdmission(blocks[i].ID.Creator) {
					_, err = ranges.add(blocks[i])
				}
			}
			if err = cmp.Or(err, ctx.Err()); err != nil || !hasMore {
				return err
			}
		}
	})
}

// addVerdicts adds the verdicts if disclosure, which may be nil, opens the terms. It returns the
// disclosure of the commit, from commitDocument or the own record, or nil.
func (e *exporter) addVerdicts(
	ctx context.Context,
	disclosure *block.Disclosure,
	commitDocument []byte,
	ranges *rangeSet,
) (commit *block.Disclosure, err error) {
	if disclosure == nil || disclosure.Terms == nil {
		if len(commitDocument) > 0 {
			return nil, newInvalidArgument("commit_disclosure needs the terms of the proposal")
		}
		return nil, nil
	}
	proposal, err := decision.OpenProposal(disclosure)
	if err != nil {
		return nil, newInvalidArgument("proposal: %v", err)
	}
	var named []block.ID
	if len(commitDocument) > 0 {
		if commit, err = e.verifyDisclosure(ctx, commitDocument, time.Now().Add(publicationWait)); err != nil {
			return nil, err
		}
		if named, err = listNamedApprovals(commit); err != nil {
			return nil, err
		}
	}
	current, err := e.evaluateIfCurrent(ctx, proposal)
	if err != nil {
		return nil, err
	}
	// Of a forked member's verdicts, an approval that the commit names selects the branch, or else one that counts.
	isInBundle := map[block.ID]bool{}
	for _, isSelected := range []func(*decisions.Answer) bool{
		func(answer *decisions.Answer) bool {
			return answer.IsNamed || current.HasNotaries() && current.IsFinal() && current.Closing != nil &&
				answer.Block == current.Closing.Block
		},
		func(answer *decisions.Answer) bool { return !answer.IsNamed && answer.Counts() },
		func(answer *decisions.Answer) bool {
			return !answer.Counts() && !e.hasVoidAdmission(answer.Block.Creator)
		},
	} {
		for _, answer := range current.Answers {
			if answer.MarkIfNamed(named); isSelected(&answer) {
				if isInBundle[answer.Block], err = ranges.addBlock(answer.Block); err != nil {
					return nil, err
				}
			}
		}
	}
	if err := e.addVotes(ctx, current, isInBundle, ranges); err != nil {
		return nil, err
	}
	closing := current.Closing
	switch hasCommit := closing != nil && closing.Verdict == block.VerdictCommit && isInBundle[closing.Block]; {
	case commit != nil && (!hasCommit || commit.Block != closing.Block):
		return nil, newInvalidArgument("commit_disclosure opens block %s, which is not the proposal's commit", commit.Block)
	case commit != nil || !hasCommit || proposal.ID.Creator != e.Self.Member || len(e.parts) == 0:
		return commit, nil
	}
	// The commit's metadata shows whether it met the deadline.
	parts := slices.DeleteFunc(slices.Clone(e.parts), func(part block.Part) bool { return part == block.PartPayload })
	return e.discloseCommit(ctx, closing.Block, parts...)
}

func listNamedApprovals(commit *block.Disclosure) ([]block.ID, error) {
	if commit.Terms == nil {
		return nil, newInvalidArgument("commit_disclosure does not open the terms of block %s", commit.Block)
	}
	envelope, err := decision.DecodeEnvelope(commit.Block.Creator, commit.Terms.Content)
	if err != nil {
		return nil, newInvalidArgument("commit_disclosure: %v", err)
	}
	return envelope.Approvals, nil
}

// discloseCommit returns nil if all of parts are erased or lost. The access log covers it by the entry of its proposal,
// because an entry with both IDs would outlive their erasure.
func (e *exporter) discloseCommit(ctx context.Context, id block.ID, parts ...block.Part) (*block.Disclosure, error) {
	page, err := e.listRecords(ctx,
		sequencer.RecordFilter{FirstSequence: id.Sequence, LastSequence: id.Sequence, IncludesContent: true})
	if err != nil || len(page.Records) == 0 || page.Records[0].ID != id {
		return nil, err
	}
	// A commit that names no kind belongs to its decision.
	if commit := &page.Records[0]; commit.Metadata.Kind != decisions.DefaultKind && commit.IsHiddenFrom(getKinds(ctx)) {
		return nil, nil //nolint:nilnil // The bundle leaves it unopened.
	}
	return openParts(&page.Records[0], parts), nil
}

// writeDecisionStatus shows that an own record is erased or lost.
func (e *exporter) writeDecisionStatus(
	ctx context.Context,
	content *sequencer.Content,
	disclosure *block.Disclosure,
	ranges *rangeSet,
) error {
	if content.State == sequencer.ContentLost && disclosure == nil {
		return e.file.WriteLoss(content.ID)
	}
	hasTag, err := e.hasErasureTag(ctx, content)
	if err != nil {
		return err
	}
	if !hasTag {
		// The request can bring content that the member has erased.
		if content.State == sequencer.ContentErased &&
			(disclosure == nil || disclosure.Terms == nil && disclosure.Payload == nil) {
			return e.file.WriteUnprovedErasure(content.ID)
		}
		return nil
	}
	erasure, err := e.waitForErasure(ctx, content.ErasureSequence)
	if err != nil {
		return err
	}
	if isAdded, err := ranges.add(erasure); !isAdded || err != nil {
		return err
	}
	return e.file.WriteErasure(content.ID, content.Record.Metadata.Salt)
}

// hasErasureTag reports whether a block proves that content is erased, or soon will. A barred member signs no block,
// not even for an erasure that was acknowledged before, and a stolen key can have signed another at that sequence.
func (e *exporter) hasErasureTag(ctx context.Context, content *sequencer.Content) (bool, error) {
	switch {
	case content.State != sequencer.ContentErased || content.ErasureSequence == 0:
		return false, nil
	case !e.Replica.IsBarred(e.Self.Member):
		return true, nil
	case e.view.Head(e.Self.Member).Sequence < content.ErasureSequence:
		return false, nil
	}
	if e.lastErasure.ID.Sequence != content.ErasureSequence {
		var err error
		if e.lastErasure, err = e.waitForErasure(ctx, content.ErasureSequence); err != nil {
			return false, err
		}
	}
	tag := block.ErasureTag(content.Record.Metadata.Salt, content.ID.Sequence)
	return slices.Contains(e.lastErasure.Header.Tags, tag), nil
}

// writeSubjects lets a verifier read the verdicts among records, which follow the interval's block at
// firstSequence. It adds each proposal's range, and its terms if the period has them outside the interval.
func (e *exporter) writeSubjects(ctx context.Context, records []sequencer.Content, firstSequence uint64) error {
	for i := range records {
		envelope, err := decision.DecodeEnvelope(e.Self.Member, records[i].Record.Terms.Content)
		isOpened := slices.Contains(e.selectParts(&records[i]), block.PartTerms)
		if err != nil || envelope.Subject == nil || envelope.Verdict == 0 || !isOpened {
			continue
		}
		subject := *envelope.Subject
		isOwn := subject.Creator == e.Self.Member
		if isOwn && subject.Sequence >= firstSequence {
			continue
		}
		stored, err := e.waitForBlock(ctx, subject, time.Time{})
		if connect.CodeOf(err) == connect.CodeNotFound {
			continue
		} else if err != nil {
			return err
		}
		if isVoid, err := e.isUnderVoidRootKey(stored.Range); err != nil {
			return err
		} else if isVoid {
			continue
		}
		isAdded, err := e.subjects.add(stored)
		if isAdded && err == nil && envelope.Copy == nil && e.period != nil {
			err = e.writeSubjectTerms(ctx, subject)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeSubjectTerms opens the terms of a proposal if the own record that keeps them belongs to the period and the kind.
func (e *exporter) writeSubjectTerms(ctx context.Context, subject block.ID) (err error) {
	var disclosure *block.Disclosure
	record := decisions.KeptRecord{ID: subject}
	if subject.Creator != e.Self.Member {
		if disclosure, record, err = e.decisions.FindKept(ctx, subject, getKinds(ctx)); disclosure == nil {
			return err
		}
	}
	filter := *e.period
	filter.FirstSequence, filter.LastSequence = record.ID.Sequence, record.ID.Sequence
	filter.IncludesContent = disclosure == nil
	page, err := e.listRecords(ctx, filter)
	if err != nil || len(page.Records) == 0 {
		return err
	}
	if disclosure != nil {
		e.unlogged = append(e.unlogged, record.ID)
	} else if disclosure = e.discloseParts(&page.Records[0], []block.Part{block.PartTerms}); disclosure == nil {
		return nil
	}
	return e.file.WriteDisclosure(disclosure)
}
