package decision

import (
	"fmt"
	"iter"

	"github.com/salvora/blocklace/block"
)

// Proposal is what a disclosure of the terms tells its holder about a block.
type Proposal struct {
	ID block.ID
	// TermsSalt is the key of the verdict tags.
	TermsSalt block.Salt
	// Rule is nil if any member may answer and the proposer alone judges the answers.
	Rule *Rule
	// Trade is nil unless the proposal is that of a trade.
	Trade *TradeLabel
	// Terms are the application's bytes.
	Terms []byte
	// Supersedes is the proposer's earlier proposal that this one states to replace, or nil. Only the
	// state of that proposal shows that it is withdrawn.
	Supersedes *block.ID
}

// OpenProposal reads the proposal from a disclosure that the caller has verified.
func OpenProposal(disclosure *block.Disclosure) (*Proposal, error) {
	if disclosure.Terms == nil {
		return nil, fmt.Errorf("disclosure does not open the terms of block %s", disclosure.Block)
	}
	envelope, err := DecodeEnvelope(disclosure.Block.Creator, disclosure.Terms.Content)
	if err != nil {
		return nil, fmt.Errorf("terms of block %s: %w", disclosure.Block, err)
	}
	proposal := &Proposal{
		ID:        disclosure.Block,
		TermsSalt: disclosure.Terms.Salt,
		Rule:      envelope.Rule,
		Trade:     envelope.Trade,
		Terms:     envelope.Terms,
	}
	if envelope.Verdict == block.VerdictSupersede && envelope.Subject.Creator == proposal.ID.Creator {
		proposal.Supersedes = envelope.Subject
	}
	return proposal, nil
}

// GetNotaries returns those of the rule, if there is one.
func (p *Proposal) GetNotaries() []block.MemberID {
	if p.Rule == nil {
		return nil
	}
	return p.Rule.Notaries
}

// HasNotaries reports whether only the votes of notaries close the decision.
func (p *Proposal) HasNotaries() bool { return len(p.GetNotaries()) > 0 }

// MayAnswer reports whether verdicts of member are part of the decision.
func (p *Proposal) MayAnswer(member block.MemberID) bool {
	return member == p.ID.Creator || p.Rule == nil || p.Rule.HasParty(member)
}

// IsReversible reports whether an approval that follows verdict on its branch is an answer too. That holds for a rejection
// under notaries, because a bundle could omit it, and would then prove another outcome than the nodes have.
func (p *Proposal) IsReversible(verdict block.Verdict) bool {
	return verdict == block.VerdictReject && p.HasNotaries()
}

// IsReversal reports whether later is an answer although earlier precedes it on its branch.
func (p *Proposal) IsReversal(earlier, later block.Verdict) bool {
	return later == block.VerdictApprove && p.IsReversible(earlier)
}

// ComputeTags returns the tag of each verdict that one of members may give.
func (p *Proposal) ComputeTags(members ...block.MemberID) []block.Tag {
	tags := make([]block.Tag, 0, 2*len(members)+1)
	for _, tag := range p.IterateTags(members) {
		tags = append(tags, tag)
	}
	return tags
}

// IterateTags yields the tags of ComputeTags with their members.
func (p *Proposal) IterateTags(members []block.MemberID) iter.Seq2[block.MemberID, block.Tag] {
	return func(yield func(block.MemberID, block.Tag) bool) {
		computeTag := block.NewVerdictTagger(p.TermsSalt, p.ID)
		for _, member := range members {
			for verdict := block.VerdictApprove; verdict <= block.VerdictSupersede; verdict++ {
				if p.MayAnswer(member) && verdict.IsAllowed(p.ID, member) && !yield(member, computeTag(member, verdict)) {
					return
				}
			}
		}
	}
}

// FindVerdict returns the verdict that a block gives on the proposal.
func (p *Proposal) FindVerdict(header *block.Header) (block.Verdict, bool) {
	if !p.MayAnswer(header.Creator) {
		return 0, false
	}
	return header.FindVerdict(p.TermsSalt, p.ID)
}
