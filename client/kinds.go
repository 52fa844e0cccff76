package client

import (
	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"github.com/salvora/blocklace/api/lacev1"
)

var errKindsIgnored = connect.NewError(connect.CodeUnavailable,
	"the node runs the previous release, which ignores filter.kind and include_terms")

// checkKindsApplied refuses a response from a node that has ignored what request says about kinds and terms.
func checkKindsApplied(request, response proto.Message) error {
	var shown []*lacev1.Decision
	switch request := request.(type) {
	case *lacev1.ListDecisionsRequest:
		if page, _ := response.(*lacev1.ListDecisionsResponse); request.GetFilter().GetKind() != "" {
			shown = page.GetDecisions()
		}
	case *lacev1.WatchDecisionsRequest:
		if page, _ := response.(*lacev1.WatchDecisionsResponse); request.GetIncludeTerms() ||
			request.GetFilter().GetKind() != "" {
			for _, change := range page.GetChanges() {
				shown = append(shown, change.GetDecision())
			}
		}
	}
	for _, decision := range shown {
		if decision.GetId() != "" && decision.Kind == nil {
			return errKindsIgnored
		}
	}
	return nil
}

// kindCheckingStream applies checkKindsApplied to each response.
type kindCheckingStream struct {
	receiver[lacev1.WatchDecisionsResponse]
	request *lacev1.WatchDecisionsRequest
}

func (s kindCheckingStream) Receive() (*lacev1.WatchDecisionsResponse, error) {
	response, err := s.receiver.Receive()
	if err != nil {
		return nil, err
	}
	return response, checkKindsApplied(s.request, response)
}
