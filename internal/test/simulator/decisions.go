package simulator

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/test/adversary"
)

// jointDecision is a proposal to all other members, with every block that may answer it.
type jointDecision struct {
	decision.Proposal
	honestAnswers    map[*Record]block.Verdict
	dishonestAnswers []decision.Answer
}

// decideJointly lets each honest member give one verdict, and each dishonest one another verdict to each of its peers.
func (i *injector) decideJointly(target *Node) func() {
	proposer := selectOne(i.random, i.Organizations...)
	heads := target.exposure.Frontier().HeadsOf(proposer.ID)
	if len(i.config.Dishonest) == 0 || len(heads) == 0 {
		return nil
	}
	added := &jointDecision{honestAnswers: map[*Record]block.Verdict{}}
	added.ID, added.TermsSalt = heads[0], block.Salt{byte(len(i.decisions)), byte(len(i.decisions) >> 8)}
	added.Rule = &decision.Rule{RequiredApprovals: 1 + i.random.IntN(len(i.Organizations)-1)}
	i.decisions = append(i.decisions, added)
	for _, o := range i.Organizations {
		verdicts := []block.Verdict{block.VerdictCommit, block.VerdictCancel}
		if o != proposer {
			verdicts = []block.Verdict{block.VerdictApprove, block.VerdictReject}
			added.Rule.Parties = append(added.Rule.Parties, o.ID)
		}
		switch {
		case !o.isHonest:
			i.sendVerdicts(added, o, verdicts)
		case i.random.IntN(4) > 0:
			record, verdict := o.NewRecord(0), selectOne(i.random, verdicts...)
			record.Request.Tags = []block.Tag{block.VerdictTag(added.TermsSalt, added.ID, o.ID, verdict)}
			added.honestAnswers[record] = verdict
			o.Append(record)
		}
	}
	slices.SortFunc(added.Rule.Parties, block.MemberID.Compare)
	return func() {}
}

// sendVerdicts extends the branch of sender that each of its peers holds with one of verdicts.
func (i *injector) sendVerdicts(joint *jointDecision, sender *Organization, verdicts []block.Verdict) {
	for _, peer := range sender.peers {
		heads := selectOne(i.random, peer.organization.Nodes...).exposure.Frontier().HeadsOf(sender.ID)
		if len(heads) == 0 {
			continue
		}
		verdict := selectOne(i.random, verdicts...)
		ranges, id := sender.GetIdentity().SignBranch(adversary.Branch{
			Parent: selectOne(i.random, heads...), BlockCount: 1,
			Tags: []block.Tag{block.VerdictTag(joint.TermsSalt, joint.ID, sender.ID, verdict)},
		})
		sender.sendRanges(ranges, peer.organization)
		joint.dishonestAnswers = append(joint.dishonestAnswers, decision.Answer{Block: id, Verdict: verdict})
	}
}

// evaluateDecision returns the state that follows from the node's exposed blocks, roster and proofs.
func (n *Node) evaluateDecision(joint *jointDecision) decision.State {
	candidates := slices.Clone(joint.dishonestAnswers)
	for record, verdict := range joint.honestAnswers {
		candidates = append(candidates, decision.Answer{Block: record.ID, Verdict: verdict})
	}
	graph, view := n.Core().Replica, n.Core().Store.Durable()
	var answers []decision.Answer
	for _, answer := range candidates {
		if answer.Block.Sequence == 0 || !n.IsExposing(answer.Block) {
			continue
		}
		answer.IsDisputed = graph.IsBarred(answer.Block.Creator)
		if member, _ := graph.Roster().Member(answer.Block.Creator); member.Revocation != nil {
			isVouched, err := view.IsChainAncestor(answer.Block, *member.Revocation)
			answer.IsDisputed = err != nil || !isVouched
		}
		answers = append(answers, answer)
	}
	return joint.Evaluate(answers, graph.IsBarred(joint.ID.Creator)).State
}

// compareDecisionStates requires the honest nodes to derive the same state of each decision.
func (s *Simulation) compareDecisionStates() error {
	nodes := s.ListHonestNodes()
	for _, joint := range s.decisions {
		expected := nodes[0].evaluateDecision(joint)
		for _, node := range nodes {
			if actual := node.evaluateDecision(joint); actual != expected {
				return fmt.Errorf("P3: proposal %v is %v at %v, and %v at %v", joint.ID, actual, node, expected, nodes[0])
			}
		}
	}
	return nil
}
