package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/cli/importer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// lossyChain appends idempotently. It fails each call as its fields say.
type lossyChain struct {
	keys   []string
	owners map[string]string
	// losesRequest stores nothing, losesResponse stores the records and fails, and repeatsRequest answers a retry.
	losesRequest, losesResponse, repeatsRequest bool
}

// newFileOptions returns the options with which the command imports path without --name.
func (c *lossyChain) newFileOptions(path string) importer.Options {
	keyOwner := testnetwork.Must(loadKeyOwner(path, testnetwork.Must(os.Stat(path))))
	return importer.Options{Name: "records", KeyOwner: keyOwner, InitialHead: &block.ID{Sequence: uint64(len(c.keys))}}
}

func (c *lossyChain) StartBatchAppend(
	request *lacev1.BatchAppendRequest,
) func(context.Context) (*lacev1.BatchAppendResponse, error) {
	response := &lacev1.BatchAppendResponse{}
	if c.owners == nil {
		c.owners = map[string]string{}
	}
	for _, record := range request.GetRecords() {
		key := record.GetIdempotencyKey()
		isDuplicate := slices.Contains(c.keys, key)
		owner, isProbe := string(record.GetKeyOwner()), len(record.GetReferences()) > 0
		if isProbe || isDuplicate && owner != "" && owner != c.owners[key] {
			code := map[bool]string{true: "already_exists", false: "not_found"}[isDuplicate]
			response.Results = append(response.Results, &lacev1.AppendResult{Error: &lacev1.ItemError{Code: code}})
			continue
		}
		if !isDuplicate && !c.losesRequest {
			c.keys, c.owners[key] = append(c.keys, key), owner
		}
		id := block.ID{Sequence: uint64(slices.Index(c.keys, key) + 1)}
		receipt := &lacev1.AppendResponse{Id: id.String(), Duplicate: isDuplicate || c.repeatsRequest}
		response.Results = append(response.Results, &lacev1.AppendResult{Receipt: receipt})
	}
	var err error
	if c.losesRequest || c.losesResponse {
		response, err = nil, errors.New("connection lost")
	}
	return func(context.Context) (*lacev1.BatchAppendResponse, error) { return response, err }
}

func TestImportOwnsOnlyTheFirstBlockThatItMayHaveStored(t *testing.T) {
	const text = "{\"payload\":1}\n{\"payload\":2}\n"
	// Each run imports one of two equal files with the same base name.
	type run struct {
		fileIndex                               int
		fault                                   string
		isOnAnotherMachine, isExpectedToSucceed bool
	}
	for name, runs := range map[string][]run{
		"retry of the client": {{fault: "retry", isExpectedToSucceed: true}, {isExpectedToSucceed: true}, {fileIndex: 1}},
		"lost response":       {{fault: "response"}, {fileIndex: 1}, {isExpectedToSucceed: true}, {fileIndex: 1}},
		"lost request":        {{fault: "request"}, {fileIndex: 1, isExpectedToSucceed: true}, {}},
		"import elsewhere after a lost request": {
			{fault: "request"}, {fileIndex: 1, isOnAnotherMachine: true, isExpectedToSucceed: true}, {},
		},
		"earlier import elsewhere": {
			{fileIndex: 1, isOnAnotherMachine: true, isExpectedToSucceed: true}, {fault: "response"}, {fault: "retry"}, {},
		},
	} {
		t.Run(name, func(t *testing.T) {
			chain := &lossyChain{}
			homeDirectories := map[bool]string{false: t.TempDir(), true: t.TempDir()}
			paths := []string{filepath.Join(t.TempDir(), "records"), filepath.Join(t.TempDir(), "records")}
			for _, path := range paths {
				if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			for index, run := range runs {
				t.Setenv("HOME", homeDirectories[run.isOnAnotherMachine])
				t.Setenv("XDG_CACHE_HOME", "")
				chain.losesRequest, chain.losesResponse = run.fault == "request", run.fault == "response"
				chain.repeatsRequest = run.fault == "retry"
				options := chain.newFileOptions(paths[run.fileIndex])
				summary, err := importer.Import(t.Context(), chain, strings.NewReader(text), options)
				if hasSucceeded := err == nil && len(summary.Failures) == 0; hasSucceeded != run.isExpectedToSucceed {
					t.Fatalf("run %d = %+v, %v, expected success %t", index, summary, err, run.isExpectedToSucceed)
				}
			}
			if len(chain.keys) != 2 {
				t.Errorf("the chain has the keys %q, expected 2", chain.keys)
			}
		})
	}
}

func TestFileWithAUsedNameStoresNoRecordAtAnyPosition(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	chain, path := &lossyChain{}, filepath.Join(t.TempDir(), "records")
	for index, text := range []string{`{"payload":1,"idempotency_key":"k"}` + "\n" + `{"payload":2}`, `{"payload":3}`} {
		testnetwork.Must(0, os.WriteFile(path, []byte(text), 0o600))
		options := chain.newFileOptions(path)
		summary, err := importer.Import(t.Context(), chain, strings.NewReader(text), options)
		if err != nil || len(summary.Failures) != index || len(chain.keys) != 2 {
			t.Errorf(
				"import %d = %+v, %v, with the keys %q; expected %[1]d failures and 2 keys",
				index,
				summary,
				err,
				chain.keys,
			)
		}
	}
}

func TestFileIsRefusedAtTheFirstKeyThatAnEarlierReleaseHasUsed(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	chain := &lossyChain{keys: []string{"import/records/2"}}
	options := chain.newFileOptions(".")
	summary, err := importer.Import(t.Context(), chain, strings.NewReader("{\"payload\":1}\n{\"payload\":2}\n"), options)
	if err != nil || len(summary.Failures) != 1 || summary.Failures[0].Line != 2 {
		t.Errorf("Import = %+v, %v, expected a failure of line 2", summary, err)
	}
}

func TestRetriesOfTheClientCountAsAppended(t *testing.T) {
	const keyed = `{"payload":1,"idempotency_key":"k"}` + "\n"
	chain := &lossyChain{keys: []string{"import/records/1"}, repeatsRequest: true}
	options := importer.Options{Name: "records", InitialHead: &block.ID{Sequence: 1}}
	summary, err := importer.Import(
		t.Context(),
		chain,
		strings.NewReader(strings.Repeat(`{"payload":1}`+"\n"+keyed, 2)),
		options,
	)
	if err != nil || summary.AppendedCount != 2 || summary.DuplicateCount != 2 {
		t.Errorf("Import = %+v, %v, expected 2 appended records, an earlier one and a repeated one", summary, err)
	}
}

func TestFileOwnsNoDuplicateAtANodeThatIgnoresKeyOwners(t *testing.T) {
	chain := &lossyChain{keys: []string{"import/records/1"}, owners: map[string]string{"import/records/1": "any"}}
	options := importer.Options{Name: "records", KeyOwner: []byte("any")}
	summary, err := importer.Import(t.Context(), chain, strings.NewReader(`{"payload":1}`), options)
	if err != nil || len(summary.Failures) != 1 {
		t.Errorf("Import = %+v, %v, expected a failure", summary, err)
	}
}
