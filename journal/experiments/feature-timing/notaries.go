//go:build ignore

package main

import (
	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/client"
)

func newNotaryFeatures(own *client.Client, oldestID string, writeFile func([]byte) string, genesis string) []feature {
	newRequest := func(id string) *lacev1.ExportRequest {
		return &lacev1.ExportRequest{Proposal: &lacev1.Proposal{Id: id}, Dated: true, Notaries: []string{"org-2"}}
	}
	export := func(id string) trial {
		return trial{
			func(s service) { must(countExportBytes(ctx, s, newRequest(id))) },
			[]any{"export", id, "--dated", "--notaries=org-2"},
		}
	}
	// The stamp of a batch's first record references its last.
	proveBatch := func(scale int) (id string, file []byte) {
		id = appendRecords(own, scale*400, 16)[0]
		return id, must(own.ExportBundle(ctx, newRequest(id)))
	}
	return []feature{
		{"Notary: Export, oldest", func(int) trial { return export(oldestID) }},
		{"Notary: Export, just appended", func(int) trial { return export(appendRecords(own, 1, 16)[0]) }},
		{"Notary: Export, 400 to the stamp", func(scale int) trial {
			id, _ := proveBatch(scale)
			return export(id)
		}},
		{"Notary: Verify, 400 to the stamp", func(scale int) trial {
			_, file := proveBatch(scale)
			return trial{
				command: []any{"verify", writeFile(file), "--genesis", genesis, "--before=2100-01-01", "--notaries=org-2"},
			}
		}},
	}
}
