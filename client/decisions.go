package client

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
)

// proposalWait is how long a node waits for the block of a proposal. A disclosure travels by the
// application's own channels and can overtake its block.
const proposalWait = 10 * time.Second

// Propose appends a record with terms. It returns the block ID and a disclosure of the metadata
// and terms, which the caller delivers to the counterparties. It needs the rights append and read_content.
func (c *Client) Propose(ctx context.Context, record *lacev1.AppendRequest) (*lacev1.Proposal, error) {
	if len(record.GetTerms()) == 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, "a proposal must have terms")
	}
	receipt, err := c.Append(ctx, record)
	if err != nil {
		return nil, err
	}
	return c.discloseProposal(ctx, receipt.GetId())
}

// Approve records this member's approval of the proposal that disclosure opens.
// record is the private content of the verdict's block and may be nil.
func (c *Client) Approve(
	ctx context.Context,
	disclosure []byte,
	record *lacev1.AppendRequest,
) (*lacev1.AppendResponse, error) {
	return c.recordVerdict(ctx, &lacev1.Proposal{Disclosure: disclosure}, lacev1.Verdict_VERDICT_APPROVE, record)
}

// Reject records this member's rejection of the proposal that disclosure opens. record may be nil.
func (c *Client) Reject(
	ctx context.Context,
	disclosure []byte,
	record *lacev1.AppendRequest,
) (*lacev1.AppendResponse, error) {
	return c.recordVerdict(ctx, &lacev1.Proposal{Disclosure: disclosure}, lacev1.Verdict_VERDICT_REJECT, record)
}

// Commit records that the own proposal id takes effect. record may be nil.
func (c *Client) Commit(ctx context.Context, id string, record *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	return c.recordVerdict(ctx, &lacev1.Proposal{Id: id}, lacev1.Verdict_VERDICT_COMMIT, record)
}

// Cancel withdraws the own proposal id. record may be nil.
func (c *Client) Cancel(ctx context.Context, id string, record *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	return c.recordVerdict(ctx, &lacev1.Proposal{Id: id}, lacev1.Verdict_VERDICT_CANCEL, record)
}

// Supersede withdraws the own proposal id and proposes record in the same block. It returns the new proposal.
func (c *Client) Supersede(ctx context.Context, id string, record *lacev1.AppendRequest) (*lacev1.Proposal, error) {
	receipt, err := c.recordVerdict(ctx, &lacev1.Proposal{Id: id}, lacev1.Verdict_VERDICT_SUPERSEDE, record)
	if err != nil {
		return nil, err
	}
	return c.discloseProposal(ctx, receipt.GetId())
}

// WaitForVerdicts returns the verdicts on proposal once each of members has one.
func (c *Client) WaitForVerdicts(
	ctx context.Context,
	proposal *lacev1.Proposal,
	members ...string,
) ([]*lacev1.MemberVerdict, error) {
	request := &lacev1.ListVerdictsRequest{Proposal: proposal, Members: members, Wait: durationpb.New(proposalWait)}
	for {
		response, err := c.ListVerdicts(ctx, request)
		if err != nil {
			return nil, err
		}
		if len(response.GetPendingMembers()) == 0 {
			return response.GetVerdicts(), nil
		}
	}
}

func (c *Client) recordVerdict(
	ctx context.Context,
	proposal *lacev1.Proposal,
	verdict lacev1.Verdict,
	record *lacev1.AppendRequest,
) (*lacev1.AppendResponse, error) {
	response, err := c.RecordVerdict(ctx, &lacev1.RecordVerdictRequest{
		Proposal: proposal, Verdict: verdict, Record: record, Wait: durationpb.New(proposalWait),
	})
	return response.GetReceipt(), err
}

func (c *Client) discloseProposal(ctx context.Context, id string) (*lacev1.Proposal, error) {
	response, err := c.Disclose(ctx, &lacev1.DiscloseRequest{Id: id, Parts: &lacev1.Parts{Metadata: true, Terms: true}})
	if err != nil {
		return nil, connect.Errorf(
			connect.CodeOf(err),
			"the proposal is recorded in block %s, but disclosing it failed: %v",
			id,
			err,
		).WithCause(
			err,
		)
	}
	return &lacev1.Proposal{Id: id, Disclosure: response.GetDisclosure()}, nil
}
