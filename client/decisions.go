package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
)

// proposalWait is how long a node waits for the block of a proposal. A disclosure travels by the
// application's own channels and can overtake its block.
const proposalWait = 10 * time.Second

// ErrRefused is the cause of the error with which [Client.WaitForVerdicts] reports a rejection, or
// the withdrawal of the proposal.
var ErrRefused = errors.New("proposal is refused")

// RecordProposal appends a proposal. It adds an idempotency key if the record has none.
func (c *Client) RecordProposal(
	ctx context.Context,
	request *lacev1.RecordProposalRequest,
) (*lacev1.RecordProposalResponse, error) {
	return c.LaceServiceClient.RecordProposal(ctx, &lacev1.RecordProposalRequest{
		Record: c.withIdempotencyKey(request.GetRecord()), Rule: request.GetRule(), Parts: request.GetParts(),
	})
}

// Propose is ProposeWithRule for a proposal that names no parties.
func (c *Client) Propose(ctx context.Context, record *lacev1.AppendRequest) (*lacev1.Proposal, error) {
	return c.ProposeWithRule(ctx, record, nil)
}

// ProposeWithRule appends a record with terms. It returns the block ID and a disclosure of the terms
// and the rule, which the caller delivers to the parties.
func (c *Client) ProposeWithRule(
	ctx context.Context,
	record *lacev1.AppendRequest,
	rule *lacev1.Rule,
) (*lacev1.Proposal, error) {
	response, err := c.RecordProposal(ctx, &lacev1.RecordProposalRequest{Record: record, Rule: rule})
	if err != nil {
		return nil, err
	}
	return &lacev1.Proposal{Id: response.GetReceipt().GetId(), Disclosure: response.GetDisclosure()}, nil
}

// Approve records this member's approval of the proposal that disclosure opens, and keeps its terms.
// record is the private content of the verdict's block and may be nil.
func (c *Client) Approve(
	ctx context.Context,
	disclosure []byte,
	record *lacev1.AppendRequest,
) (*lacev1.AppendResponse, error) {
	response, err := c.recordVerdict(ctx, &lacev1.Proposal{Disclosure: disclosure}, lacev1.Verdict_VERDICT_APPROVE, record)
	return response.GetReceipt(), err
}

// Reject is Approve for a rejection.
func (c *Client) Reject(
	ctx context.Context,
	disclosure []byte,
	record *lacev1.AppendRequest,
) (*lacev1.AppendResponse, error) {
	response, err := c.recordVerdict(ctx, &lacev1.Proposal{Disclosure: disclosure}, lacev1.Verdict_VERDICT_REJECT, record)
	return response.GetReceipt(), err
}

// Commit records that the own proposal id takes effect. It fails unless the rule is met. record may be nil.
func (c *Client) Commit(ctx context.Context, id string, record *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	response, err := c.recordVerdict(ctx, &lacev1.Proposal{Id: id}, lacev1.Verdict_VERDICT_COMMIT, record)
	return response.GetReceipt(), err
}

// Cancel withdraws the own proposal id. record may be nil.
func (c *Client) Cancel(ctx context.Context, id string, record *lacev1.AppendRequest) (*lacev1.AppendResponse, error) {
	response, err := c.recordVerdict(ctx, &lacev1.Proposal{Id: id}, lacev1.Verdict_VERDICT_CANCEL, record)
	return response.GetReceipt(), err
}

// Supersede withdraws the own proposal id and proposes record, under the same rule, in the same block.
// It returns the new proposal.
func (c *Client) Supersede(ctx context.Context, id string, record *lacev1.AppendRequest) (*lacev1.Proposal, error) {
	response, err := c.recordVerdict(ctx, &lacev1.Proposal{Id: id}, lacev1.Verdict_VERDICT_SUPERSEDE, record)
	if err != nil {
		return nil, err
	}
	return &lacev1.Proposal{Id: response.GetReceipt().GetId(), Disclosure: response.GetDisclosure()}, nil
}

func (c *Client) recordVerdict(
	ctx context.Context,
	proposal *lacev1.Proposal,
	verdict lacev1.Verdict,
	record *lacev1.AppendRequest,
) (*lacev1.RecordVerdictResponse, error) {
	return c.RecordVerdict(ctx, &lacev1.RecordVerdictRequest{
		Proposal: proposal, Verdict: verdict, Record: record, Wait: durationpb.New(proposalWait),
	})
}

// WaitForVerdicts returns the verdicts on proposal once each of members has approved it or, as its
// proposer, committed it. At the first refusal it returns them with an error that wraps ErrRefused.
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
		if refusing := response.GetRefusingMembers(); len(refusing) > 0 {
			refusal := connect.Errorf(connect.CodeFailedPrecondition, "%v by %s", ErrRefused, strings.Join(refusing, ", "))
			return response.GetVerdicts(), refusal.WithCause(ErrRefused)
		}
		if len(response.GetPendingMembers()) == 0 {
			return response.GetVerdicts(), nil
		}
	}
}

// Decisions yields every decision that ListDecisions returns for filter, which may be nil, page after
// page. It stops after the first error.
func (c *Client) Decisions(ctx context.Context, filter *lacev1.DecisionFilter) iter.Seq2[*lacev1.Decision, error] {
	return c.listDecisions(ctx, filter, false)
}

// NewestDecisions is Decisions in the reverse order.
func (c *Client) NewestDecisions(
	ctx context.Context,
	filter *lacev1.DecisionFilter,
) iter.Seq2[*lacev1.Decision, error] {
	return c.listDecisions(ctx, filter, true)
}

func (c *Client) listDecisions(
	ctx context.Context,
	filter *lacev1.DecisionFilter,
	isNewestFirst bool,
) iter.Seq2[*lacev1.Decision, error] {
	return func(yield func(*lacev1.Decision, error) bool) {
		request := &lacev1.ListDecisionsRequest{Filter: filter, NewestFirst: isNewestFirst}
		for hasMore := true; hasMore; {
			page, err := c.ListDecisions(ctx, request)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, listed := range page.GetDecisions() {
				if !yield(listed, nil) {
					return
				}
			}
			request.Cursor, hasMore = page.GetCursor(), page.GetHasMore()
		}
	}
}

// FollowDecisions yields the responses of WatchDecisions. When a node fails it resumes on another from
// the last cursor, so each change arrives exactly once. It stops after the first error.
func (c *Client) FollowDecisions(
	ctx context.Context,
	request *lacev1.WatchDecisionsRequest,
) iter.Seq2[*lacev1.WatchDecisionsResponse, error] {
	return func(yield func(*lacev1.WatchDecisionsResponse, error) bool) {
		request := proto.CloneOf(cmp.Or(request, new(lacev1.WatchDecisionsRequest)))
		request.AcceptCursorSuffix = true
		var cursor strings.Builder
		open := func(ctx context.Context, service lacev1.LaceServiceClient) (receiver[lacev1.WatchDecisionsResponse], error) {
			stream, err := service.WatchDecisions(ctx, request)
			return kindCheckingStream{stream, request}, err
		}
		followStream(ctx, c, open, func(response *lacev1.WatchDecisionsResponse, err error) bool {
			if err == nil {
				completeCursor(&response.Cursor, &response.CursorSuffix, &cursor)
				request.Cursor = response.GetCursor()
			}
			return yield(response, err)
		})
	}
}
