package apiserver

import (
	"testing"

	"connectrpc.com/connect/v2"
)

func TestExportOfAnOwnBlockWaitsUntilAPeerHoldsIt(t *testing.T) {
	f := newFixture(t)
	request := f.exposeRecords(3, 10)
	f.replica.isUnreplicated.Store(true)
	if _, err := f.verifyExport(request); connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("the export of a block that no peer holds has error %v, expected unavailable", err)
	}
	request.AllowUnreplicated = true
	_, err := f.verifyExport(request)
	f.check(err)
	request.AllowUnreplicated = false
	f.replica.isUnreplicated.Store(false)
	_, err = f.verifyExport(request)
	f.check(err)
}
