package decisions

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

// rowsPerYield take about 0.5 ms. On one core, each hop of a block or an append would otherwise wait for a time slice.
const rowsPerYield = 16

// batch is the work of one step, which takes effect with its checkpoint.
type batch struct {
	*Service
	matcher *Matcher
	// checkpoint is where the batch ends.
	checkpoint
	whole wholeCheckpoint
	// logEnd follows only blocks that the matcher has seen when the batch takes its matches.
	logEnd blockstore.GroupPosition

	// readSequence is the last own block that readRecords has passed, with or without a tag.
	readSequence uint64
	added        []*row
	// erased has the erased records of decisions, without their content.
	erased []*record
	// unreadErasure is the last block that has erased a record before the batch read it.
	unreadErasure uint64
	// lost has the records with tags that restores have lost, and adoptedErasure is the last erasure that one has adopted.
	lost           []block.ID
	adoptedErasure uint64
	// erasedLost has the lost records, with or without tags, that erasures have named.
	erasedLost []block.ID
	// reevaluated has the members whose standing has changed, or whose last good block has arrived.
	reevaluated []block.MemberID
	// isReevaluating is set while rows of such a member or of a vote pass are left, also from earlier batches.
	isReevaluating bool
	// due has the sequences of the rows on which new stamps can have voted.
	due []uint64
	// tagChanges are applied to the matcher once the transaction has succeeded.
	tagChanges []tagChange
}

type tagChange struct {
	sequence       uint64
	removed, added []uint64
}

func (b *batch) isEmpty() bool {
	return len(b.added)+len(b.erased)+len(b.lost)+len(b.erasedLost)+len(b.reevaluated)+len(b.due) == 0 &&
		b.adoptedErasure == 0 && !b.isReevaluating
}

// readRecords reads own blocks from firstSequence on. If it leaves a backlog, the position ends before that.
func (b *batch) readRecords(ctx context.Context, firstSequence uint64) (hasBacklog bool, _ error) {
	selected := selection{first: firstSequence, last: block.MaxSequence}
	for readCount := 0; !selected.isEmpty() && readCount < maxStepRecords; {
		records, next, err := b.chain.readNext(ctx, &selected, true)
		var erasedSequences []uint64
		for i := 0; i < len(records) && err == nil; i++ {
			erasedSequences, err = append(erasedSequences, records[i].ErasedSequences...), b.addRecord(records[i])
		}
		if err == nil { // Each read takes a round trip to a sibling.
			err = b.addErased(ctx, erasedSequences)
		}
		if err != nil {
			return false, err
		}
		readCount += len(records)
		selected.removeBefore(next)
	}
	b.readSequence = selected.first - 1
	if !selected.isEmpty() && b.position.heads[b.self].Sequence > b.recorded.Sequence {
		b.position.heads[b.self] = b.recorded
	}
	return !selected.isEmpty(), nil
}

func (b *batch) addRecord(source *record) error {
	b.recorded = source.ID
	if source.isLostByRestore() {
		b.position.loss = b.position.loss.extend(source.ID.Sequence, b.keptSequence)
		b.lostCount++
		b.lost = append(b.lost, source.ID)
	}
	if source.isAdoptedErasure() {
		b.adoptedErasure = source.ID.Sequence
	}
	if len(source.Tags) > 0 {
		b.keptSequence = source.ID.Sequence
	}
	if proposal := source.getKeptProposal(); proposal != nil {
		proposal.Terms = nil
		b.added = append(b.added, &row{
			record: source.ID, proposal: proposal, kind: new(source.Metadata.Kind),
			isKeptAgain: source.followsErasedImport(proposal),
		})
	}
	if source.State == sequencer.ContentErased && isDecisionRecord(&source.Content) {
		b.erased = append(b.erased, source)
		b.unreadErasure = max(b.unreadErasure, source.ErasureSequence)
	}
	return b.checkErasure(source, b.initialSequence)
}

// addErased adds those of the own records at sequences that belong to decisions, and are erased.
func (b *batch) addErased(ctx context.Context, sequences []uint64) error {
	return b.chain.visitRecords(ctx, slices.Sorted(slices.Values(sequences)), false, func(named *record) error {
		if named.State == sequencer.ContentErased && isDecisionRecord(&named.Content) {
			b.erased = append(b.erased, named)
		} else if named.isLostByRestore() {
			b.erasedLost = append(b.erasedLost, named.ID)
		}
		return nil
	})
}

// includeBlock reports whether the position includes id, after extending it by a barred member's branch.
func (b *batch) includeBlock(id block.ID) (bool, error) {
	if isIncluded, err := b.position.includes(b.view, id); isIncluded || err != nil {
		return isIncluded, err
	}
	group, err := b.view.LocateGroup(id)
	if errors.Is(err, blockstore.ErrNotFound) || group >= b.logEnd || !b.position.standing.isBarred(id.Creator) {
		return false, nil
	}
	return true, errors.Join(err, b.position.addFork(b.view, id))
}

func (b *batch) commit(ctx context.Context, matches []match) error {
	b.revision++
	return b.write(func(stored tables) error {
		if err := b.continueReevaluation(ctx, stored); err != nil {
			return err
		}
		if err := b.continueVotePass(ctx, stored); err != nil {
			return err
		}
		b.isReevaluating = len(stored.getReevaluations()) > 0
		if err := b.applyMatches(ctx, stored, matches); err != nil {
			return err
		}
		if err := b.insertAdded(ctx, stored); err != nil {
			return err
		}
		b.putCheckpoint(stored)
		stored.addLost(b.lost, b.adoptedErasure)
		stored.addLostErasures(b.erasedLost)
		return b.deleteErased(stored)
	})
}

// write runs one transaction, and then tells the matcher its changes.
func (b *batch) write(access func(tables) error) error {
	b.tagChanges = nil
	err := b.database.write(access)
	for i := 0; i < len(b.tagChanges) && err == nil; i++ {
		b.matcher.replaceExpected(b.tagChanges[i].sequence, b.tagChanges[i].removed, b.tagChanges[i].added)
	}
	return err
}

func (b *batch) deleteErased(stored tables) error {
	if len(b.erased) == 0 {
		return nil
	}
	bounds, isReevaluating := stored.getErasures(), len(stored.getReevaluations()) > 0
	bounds.lastOpenBlock = max(bounds.lastOpenBlock, b.unreadErasure)
	for _, erased := range b.erased {
		// Overlapping calls can name a record in two blocks. ErasureSequence is the first, or 0 without a block.
		sequence, erasureSequence := erased.ID.Sequence, erased.ErasureSequence
		bounds.lastRecord, bounds.lastBlock = max(bounds.lastRecord, sequence), max(bounds.lastBlock, erasureSequence)
		deleted, revision, err := stored.getRow(sequence)
		if deleted != nil && (!deleted.isFinal() || isReevaluating) {
			bounds.lastOpenBlock = max(bounds.lastOpenBlock, erasureSequence)
		}
		bounds.lastRevision = max(bounds.lastRevision, revision)
		if erasureSequence == 0 {
			stored.addNotice(Erased, erased.ID)
		} else if err == nil {
			err = stored.addErasure(erasureSequence, erased.ID, b.revision)
		}
		if err != nil {
			return err
		}
		awaited, err := stored.deleteRow(sequence)
		if err != nil {
			return err
		}
		b.tagChanges = append(b.tagChanges, tagChange{sequence: sequence, removed: awaited})
	}
	stored.putErasures(bounds)
	return nil
}

func (b *batch) insertAdded(ctx context.Context, stored tables) error {
	var lookups []lookup
	for _, added := range b.added {
		lookups = append(lookups, newLookup(added, b.listMembers(added.proposal)...))
	}
	return b.updateRows(ctx, stored, lookups)
}

// applyMatches also updates the due rows.
func (b *batch) applyMatches(ctx context.Context, stored tables, matches []match) error {
	sources := map[uint64][]block.ID{}
	for _, sequence := range b.due {
		sources[sequence] = nil
	}
	for _, m := range matches {
		sources[m.recordSequence] = append(sources[m.recordSequence], block.ID{Creator: m.member, Sequence: m.sequence})
	}
	rows, err := stored.getRows(slices.Sorted(maps.Keys(sources)))
	if err != nil {
		return err
	}
	lookups := make([]lookup, len(rows))
	var candidates []candidate
	for i, matched := range rows {
		// A sequence does not identify a block of a forked chain.
		var forked []block.MemberID
		for _, source := range sources[matched.record.Sequence] {
			if !b.view.HasForks(source.Creator) {
				candidates = append(candidates, candidate{matched, source})
			} else if !slices.Contains(forked, source.Creator) {
				forked = append(forked, source.Creator)
			}
		}
		lookups[i] = newLookup(matched, forked...)
	}
	// Each range is then loaded once, and a block after its ancestors.
	slices.SortFunc(candidates, func(a, b candidate) int { return a.source.Compare(b.source) })
	for _, c := range slices.Compact(candidates) {
		if c.row.answers, err = b.finder.addSource(c.row.proposal, c.row.answers, c.source); err != nil {
			return err
		}
		yield.ToPoller()
	}
	return b.updateRows(ctx, stored, lookups)
}

// candidate is a main-branch block, without its hash, that may answer the decision of row.
type candidate struct {
	row    *row
	source block.ID
}

// updateRows runs the lookups, and stores their rows as of the position.
func (b *batch) updateRows(ctx context.Context, stored tables, lookups []lookup) error {
	partLength := rowsPerYield
	if slices.ContainsFunc(lookups, b.finder.isArchived) { // Each part then waits for several requests.
		partLength = maxStepRecords
	}
	for part := range slices.Chunk(lookups, partLength) {
		// The tags are awaited before they are looked up, so that no verdict falls between the two.
		for _, l := range part {
			b.matcher.replaceExpected(l.row.record.Sequence, nil, l.listTagBits())
		}
		err := b.finder.runLookups(ctx, part)
		for i := 0; i < len(part) && err == nil; i++ {
			if err = b.storeRow(ctx, stored, part[i]); i%rowsPerYield == 0 {
				yield.ToPoller()
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) storeRow(ctx context.Context, stored tables, completed lookup) error {
	updated, sequence := completed.row, completed.row.record.Sequence
	if err := b.completeVotes(ctx, updated, b.position, completed.members); err != nil {
		return err
	}
	var included []foundAnswer
	for _, answer := range updated.answers {
		switch isIncluded, err := b.includeBlock(answer.Block); {
		case err != nil:
			return err
		case isIncluded:
			included = append(included, answer)
		default:
			b.matcher.addMatches(match{sequence, answer.Block.Creator, answer.Block.Sequence})
		}
	}
	updated.answers = included
	current, err := b.decide(updated, b.position)
	if err != nil {
		return err
	}
	updated.state, updated.isClosed = current.State, current.Closing != nil
	members := b.listMembers(updated.proposal)
	b.whole.recordChange(members)
	members = slices.DeleteFunc(members, func(member block.MemberID) bool {
		return !updated.awaits(member, b.position.standing)
	})
	awaited := newLookup(updated, members...).listTagBits()
	removed, err := stored.deleteRow(sequence)
	b.tagChanges = append(b.tagChanges, tagChange{sequence, append(removed, completed.listTagBits()...), awaited})
	stored.insertRow(updated, b.revision, awaited)
	return err
}
