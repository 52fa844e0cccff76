package cli

import (
	"context"
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// countingEraser has fixed answers.
type countingEraser struct {
	erasableCount, erasedCount uint32
	countErr                   error
}

func (e countingEraser) CountErasable(
	context.Context,
	*lacev1.CountErasableRequest,
) (*lacev1.CountErasableResponse, error) {
	if e.countErr != nil {
		return nil, e.countErr
	}
	return &lacev1.CountErasableResponse{Count: e.erasableCount}, nil
}

func (e countingEraser) Erase(context.Context, *lacev1.EraseRequest) (*lacev1.EraseResponse, error) {
	return &lacev1.EraseResponse{ErasedCount: e.erasedCount}, nil
}

func TestErasureCountsTheRecordsOfALostResponse(t *testing.T) {
	for name, api := range map[string]countingEraser{
		"a repeated request": {erasableCount: 2},
		"an earlier release": {erasedCount: 2, countErr: connect.NewError(connect.CodeUnimplemented, "unknown procedure")},
	} {
		if response, err := eraseRecords(t.Context(), api, &lacev1.EraseRequest{}); response.GetErasedCount() != 2 {
			t.Errorf("%s counts %d records, expected 2: %v", name, response.GetErasedCount(), err)
		}
	}
}
