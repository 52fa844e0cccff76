package main

import (
	"context"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// failingService fails one GetStatus with each of codes, and then answers.
type failingService struct {
	lacev1.LaceServiceClient
	codes []connect.Code
}

func (s *failingService) GetStatus(context.Context, *lacev1.GetStatusRequest) (*lacev1.GetStatusResponse, error) {
	if len(s.codes) == 0 {
		return &lacev1.GetStatusResponse{Member: "member"}, nil
	}
	code := s.codes[0]
	s.codes = s.codes[1:]
	return nil, connect.NewError(code, "injected failure")
}

func TestReadMemberRetriesOnlyDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service := &failingService{codes: []connect.Code{connect.CodeUnavailable, connect.CodeUnavailable}}
		if member, err := readMember(t.Context(), service); err != nil || member != "member" {
			t.Errorf("readMember = %q, %v after an outage, expected the member", member, err)
		}
		service.codes = []connect.Code{connect.CodePermissionDenied}
		if _, err := readMember(t.Context(), service); connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("readMember returns %v, expected permission_denied", err)
		}
	})
}
