package bundle

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
)

// reportInterval follows the previous hashes from the last block, so it misses no block.
func (e *evidence) reportInterval(interval Interval) (*IntervalReport, error) {
	report := &IntervalReport{Counts: newCounts()}
	proposals := e.indexProposalsByTag(interval.LastBlock.Creator)
	for id := interval.LastBlock; id.Sequence >= interval.FirstSequence; {
		attested, err := e.findBlock(id)
		if err != nil {
			return nil, fmt.Errorf("interval: %w", err)
		}
		entry := IntervalBlock{Block: e.reportBlock(attested)}
		entry.Verdict, entry.Proposal = findVerdict(attested.header, proposals)
		report.Blocks = append(report.Blocks, entry)
		report.Counts[entry.Status]++
		report.PreviousHash = attested.header.PreviousHash
		id.Sequence, id.Hash = id.Sequence-1, attested.header.PreviousHash
	}
	slices.Reverse(report.Blocks)
	return report, nil
}

// chainNotes collects the notes on consecutive blocks of one member, which may span several bundles.
type chainNotes struct {
	noteSet
	isAnswered map[block.ID]bool
	required   Requirement
}

func newChainNotes(required Requirement) chainNotes {
	return chainNotes{noteSet{}, map[block.ID]bool{}, required}
}

func (n chainNotes) checkBlock(e *evidence, entry *IntervalBlock) {
	n.checkRecord(&entry.Block)
	attested := e.blocks[entry.ID]
	n.addIf(n.required.isWithheld(&entry.Block, attested.header), NoteWithheld, entry.ID)
	unreadableCount := 0
	for _, tag := range attested.header.Tags {
		isMetadataDigest := attested.disclosure != nil && block.Hash(tag) == attested.disclosure.Digests[block.PartMetadata]
		if !e.isErasureTag[tag] && tag != inbox.KeyMarker && !isMetadataDigest {
			unreadableCount++
		}
	}
	if entry.Proposal != nil || attested.hasRandomTag() {
		unreadableCount--
	}
	n.addIf(unreadableCount > 0 && !attested.isStamp, NoteUnreadableTag, entry.ID)
	if entry.Proposal != nil {
		n.checkVerdictTime(attested, e.blocks[*entry.Proposal], entry.Verdict)
		n.addIf(n.isAnswered[*entry.Proposal], NoteRepeatedVerdict, entry.ID)
		n.isAnswered[*entry.Proposal] = true
	}
}

// hasRandomTag reports whether the opened terms are those of a proposal, an import or an inbox key. A verdict of the
// first release has no envelope, but a reference.
func (b *attestedBlock) hasRandomTag() bool {
	return b.envelope != nil && b.envelope.Verdict == 0 &&
		(decision.HasEnvelope(b.disclosure.Terms.Content) || len(b.header.ListReferences()) == 0)
}

// indexProposalsByTag maps the tag of each verdict that member may give to its readable proposal.
// A verdict is then found although its own terms are withheld, erased or name another subject.
func (e *evidence) indexProposalsByTag(member block.MemberID) map[block.Tag]*decision.Proposal {
	proposals := map[block.Tag]*decision.Proposal{}
	for _, attested := range e.blocks {
		if attested.proposal == nil {
			continue
		}
		for _, tag := range attested.proposal.ComputeTags(member) {
			proposals[tag] = attested.proposal
		}
	}
	return proposals
}

// findVerdict returns the verdict of the block's first tag that is in proposals.
func findVerdict(header *block.Header, proposals map[block.Tag]*decision.Proposal) (block.Verdict, *block.ID) {
	for _, tag := range header.Tags {
		if proposal := proposals[tag]; proposal != nil {
			verdict, _ := proposal.FindVerdict(header)
			return verdict, &proposal.ID
		}
	}
	return 0, nil
}
