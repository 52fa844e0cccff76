package simulation

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/base/jsonfile"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// decisionBlock is a simulated member's block in a decision with a running organization.
type decisionBlock struct {
	// after is zero in a proposal, which has the other two fields instead.
	after      block.ID
	scheduled  time.Duration
	commitment block.Hash
	// tag is zero in a proposal, which gets a random one.
	tag       block.Tag
	published chan block.ID
}

// AddParticipants adds the simulated members to participants. They keep publishing until release is called.
func (s *Simulation) AddParticipants(participants map[int]trial.Participant) (release func()) {
	for _, c := range s.creators {
		participants[c.organization] = c
	}
	s.isDeciding.Store(true)
	return func() { s.isDeciding.Store(false) }
}

// Propose implements trial.Participant. Nobody reads a simulated member's payloads.
func (c *creator) Propose(
	ctx context.Context,
	scheduled time.Duration,
	party int,
	_ workload.Payload,
) (proposal trial.Proposal, _ error) {
	rule := &decision.Rule{Parties: []block.MemberID{c.simulation.trial.MemberIDs[party]}, RequiredApprovals: 1}
	terms := (&decision.Envelope{Rule: rule, Terms: []byte(trial.DecisionTerms)}).Encode()
	record, err := block.NewRecord(rand.Reader, block.Metadata{}, terms, nil)
	if err == nil {
		proposal.ID, err = c.submit(ctx, &decisionBlock{scheduled: scheduled, commitment: record.Commitment(c.keys.ID)})
	}
	if err == nil {
		proposal.Disclosure, err = jsonfile.Encode(record.Disclose(proposal.ID, block.PartTerms))
	}
	return proposal, err
}

// Answer implements trial.Participant.
func (c *creator) Answer(
	ctx context.Context,
	proposal trial.Proposal,
	verdict block.Verdict,
	after block.ID,
	_ workload.Payload,
) (block.ID, error) {
	var disclosure block.Disclosure
	if err := jsonfile.Decode(proposal.Disclosure, &disclosure); err != nil {
		return block.ID{}, err
	}
	tag := block.VerdictTag(disclosure.Terms.Salt, proposal.ID, c.keys.ID, verdict)
	return c.submit(ctx, &decisionBlock{after: after, tag: tag})
}

func (c *creator) submit(ctx context.Context, submitted *decisionBlock) (block.ID, error) {
	submitted.published = make(chan block.ID, 1)
	c.mutex.Lock()
	c.decisionBlocks = append(c.decisionBlocks, submitted)
	c.mutex.Unlock()
	select {
	case id := <-submitted.published:
		return id, nil
	case <-ctx.Done():
		return block.ID{}, ctx.Err()
	}
}

// appendDueDecisions takes the proposals, and the verdicts whose predecessors the hub holds.
func (c *creator) appendDueDecisions(appends []scheduledAppend, now time.Duration) []scheduledAppend {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.decisionBlocks = slices.DeleteFunc(c.decisionBlocks, func(due *decisionBlock) bool {
		at := due.scheduled
		if due.after.Sequence > 0 {
			if c.simulation.store.Committed().Head(due.after.Creator).Sequence < due.after.Sequence {
				return false
			}
			at = now
		}
		appends = append(appends, scheduledAppend{at: at, decision: due})
		return true
	})
	return appends
}

// complete replaces the random commitment or tag of header.
func (d *decisionBlock) complete(header *block.Header) {
	if d.after.Sequence == 0 {
		header.Commitment = d.commitment
	} else {
		header.Tags[0] = d.tag
	}
}
