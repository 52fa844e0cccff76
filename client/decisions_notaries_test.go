package client

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// notaryIgnoringNode answers without a disclosure that has the request's notaries.
type notaryIgnoringNode struct{ *fakeNode }

func (notaryIgnoringNode) RecordProposal(
	context.Context,
	*lacev1.RecordProposalRequest,
) (*lacev1.RecordProposalResponse, error) {
	return &lacev1.RecordProposalResponse{}, nil
}

func (notaryIgnoringNode) RecordVerdict(
	context.Context,
	*lacev1.RecordVerdictRequest,
) (*lacev1.RecordVerdictResponse, error) {
	return &lacev1.RecordVerdictResponse{}, nil
}

func TestProposalFailsIfTheNodeIgnoresItsNotaries(t *testing.T) {
	cluster := startCluster(t, func(n *fakeNode) lacev1.LaceServiceHandler { return notaryIgnoringNode{n} })
	api := cluster.newClient(t, Options{})
	for _, rule := range []*lacev1.Rule{{}, {Notaries: []string{"notary"}}} {
		_, proposalErr := api.RecordProposal(t.Context(), &lacev1.RecordProposalRequest{Rule: rule})
		_, supersessionErr := api.RecordVerdict(t.Context(), &lacev1.RecordVerdictRequest{Rule: rule})
		for _, err := range []error{proposalErr, supersessionErr} {
			if isRefused := connect.CodeOf(err) == connect.CodeFailedPrecondition; isRefused != (len(rule.GetNotaries()) > 0) {
				t.Errorf("the call with rule %v returns %v, expected failed_precondition only with notaries", rule, err)
			}
		}
	}
}
