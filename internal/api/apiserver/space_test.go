package apiserver

import (
	"testing"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/internal/base/diskspace"
)

func TestReadsLeavePartOfAFullDisksReserveToAdministration(t *testing.T) {
	f, space := newFixture(t), &diskspace.Budget{}
	f.server.backend.Space, f.server.backend.Reload = space, func() error { return nil }
	space.SetMeasurement(diskspace.Measurement{AvailableBytes: 2048, ReserveBytes: 4096, IsLow: true})
	request := &lacev1.GetContentRequest{Id: f.chains[0].Append().String()}
	for range 2 {
		f.check(getError(f.api.GetContent(t.Context(), request)))
	}
	f.expectCode("a read without space", getError(f.api.GetContent(t.Context(), request)), connect.CodeUnavailable)
	f.check(getError(f.api.Reload(t.Context(), &lacev1.ReloadRequest{})))
	space.SetMeasurement(diskspace.Measurement{AvailableBytes: 8192, ReserveBytes: 4096})
	f.check(getError(f.api.GetContent(t.Context(), request)))
}
