package promises

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// The fixtures are traces of "lacecheck run --organizations 2 --rate 15 --duration 0s" with one fault.
const (
	// fixturePath has kill-one.
	fixturePath = "testdata/trace.jsonl.zst"
	// forkFixturePath has equivocate. To be small, it keeps only the calls for evidence and for single decisions,
	// and the audit's full listings.
	forkFixturePath = "testdata/forks.jsonl.zst"
	// tradeFixturePath has kill-one for 8 s. It keeps only the calls of the inbox, and one node's full listing.
	tradeFixturePath = "testdata/trades.jsonl.zst"
)

// fixture is a copy of a recorded trace.
type fixture struct {
	*testing.T
	events []trace.Event
}

func readFixture(t *testing.T, path string) *fixture {
	f := &fixture{T: t}
	for event, err := range trace.Read(path) {
		if err != nil {
			t.Fatal(err)
		}
		f.events = append(f.events, event)
	}
	return f
}

func (f *fixture) verify() (*Report, error) {
	return Verify(func(yield func(trace.Event, error) bool) {
		for _, event := range f.events {
			if !yield(event, nil) {
				return
			}
		}
	})
}

func decode[Message any](f *fixture, data []byte) (message Message) {
	if err := json.Unmarshal(data, &message); err != nil {
		f.Fatal(err)
	}
	return message
}

// findLast returns the last successful event of method whose session, request or response contains text.
func (f *fixture) findLast(method, text string) *trace.Event {
	for index, event := range slices.Backward(f.events) {
		if event.Method == method && event.Code == "" &&
			strings.Contains(event.Session+string(event.Request)+string(event.Response), text) {
			return &f.events[index]
		}
	}
	f.Fatalf("the fixture has no %s with %q", method, text)
	return nil
}

// insert adds event, timed after all others, before the last event.
func (f *fixture) insert(event trace.Event, delay time.Duration) {
	last := len(f.events) - 1
	event.Start = f.events[last].End + delay
	event.End = event.Start + time.Millisecond
	f.events[last].End = event.End
	f.events = slices.Insert(f.events, last, event)
}

func editResponse[Message any](f *fixture, event *trace.Event, edit func(*Message)) {
	message := decode[Message](f, event.Response)
	edit(&message)
	event.Response = trace.Encode(message)
}

func editListing(edit func(*trace.Page)) func(*fixture) {
	return func(f *fixture) { editResponse(f, f.findLast("ListBlocks", "/all"), edit) }
}

func editReceipt(edit func(*trace.Receipt)) func(*fixture) {
	return func(f *fixture) { editResponse(f, f.findLast("Append", `"duplicate":true`), edit) }
}

func editContent(state string, edit func(*trace.Content)) func(*fixture) {
	return func(f *fixture) { editResponse(f, f.findLast("GetContent", state), edit) }
}

// editWitnesses repeats the last GetWitnesses that has a witness, with an edited response.
func editWitnesses(edit func(*trace.Witnesses)) func(*fixture) {
	return func(f *fixture) {
		event := *f.findLast("GetWitnesses", "block_id")
		editResponse(f, &event, edit)
		f.insert(event, 0)
	}
}

func editDisclosure(edit func(*spec.Disclosure)) func(*fixture) {
	return func(f *fixture) {
		editResponse(f, f.findLast("Disclose", `"payload":true`), func(response *trace.Disclosed) {
			disclosure := decode[spec.Disclosure](f, response.Disclosure)
			edit(&disclosure)
			response.Disclosure = trace.Encode(disclosure)
		})
	}
}

// editBundle edits the last bundle that contains text.
func editBundle(text string, edit func(*spec.Bundle)) func(*fixture) {
	return func(f *fixture) { editResponse(f, f.findLast("Export", text), edit) }
}

func editExportRequest(edit func(*trace.Export)) func(*fixture) {
	return func(f *fixture) {
		event := f.findLast("Export", "interval")
		export := decode[trace.Export](f, event.Request)
		edit(&export)
		event.Request = trace.Encode(export)
	}
}

// eraseExportedRecord repeats the last export of an interval after an erasure of a record that it opens.
func eraseExportedRecord(f *fixture) {
	event := *f.findLast("Export", "interval")
	disclosures := decode[spec.Bundle](f, event.Response).Disclosures
	hasPayload := func(disclosure spec.Disclosure) bool { return disclosure.Payload != nil }
	opened := disclosures[slices.IndexFunc(disclosures, hasPayload)]
	f.insert(
		trace.Event{Method: "Erase", Node: event.Node, Request: trace.Encode(trace.Erasure{IDs: []spec.ID{opened.Block}})},
		0,
	)
	f.insert(event, time.Millisecond)
}

// discloseErasedRecord makes a bundle both open all requested parts of a record and prove its erasure.
func discloseErasedRecord(f *fixture) {
	_, disclosure := f.findErasedDisclosure()
	event := f.findLast("Export", `{"block":`+string(trace.Encode(disclosure.Block))+`,"key"`)
	if parts := decode[trace.Export](f, event.Request).Parts; parts != getOpenedParts(&disclosure) {
		f.Fatalf("the export requests %+v, expected all parts", parts)
	}
	editResponse(f, event, func(bundle *spec.Bundle) {
		bundle.Disclosures = slices.DeleteFunc(
			bundle.Disclosures,
			func(other spec.Disclosure) bool { return other.Block == disclosure.Block },
		)
		bundle.Disclosures = append(bundle.Disclosures, disclosure)
	})
}

// exportWithoutVerdicts adds an export of a proposal that has an exposed verdict, with only the range of the proposal.
func exportWithoutVerdicts(f *fixture) {
	list := f.findLast("ListVerdicts", "block_id")
	proposal := decode[trace.VerdictRequest](f, list.Request).Proposal
	disclosure := decode[spec.Disclosure](f, proposal.Disclosure)
	network, err := spec.ParseGenesis(decode[trace.Setup](f, f.findLast(trace.MethodSetup, "").Request).Genesis)
	if err != nil {
		f.Fatal(err)
	}
	bundle := spec.Bundle{
		Format:      "lace-bundle/1",
		Network:     network.ID,
		Decision:    &disclosure.Block,
		Disclosures: []spec.Disclosure{disclosure},
	}
	for _, attestation := range decode[trace.Page](f, f.findLast("ListBlocks", "/all").Response).Attestations {
		if bytes.HasPrefix(attestation.Encoding, disclosure.Block.Creator[:]) {
			bundle.Attestations = append(bundle.Attestations, attestation.Encoding)
		}
	}
	f.insert(
		trace.Event{
			Method:   "Export",
			Node:     list.Node,
			Request:  trace.Encode(trace.Export{Proposal: &proposal}),
			Response: trace.Encode(bundle),
		},
		0,
	)
}

func insertOverload(outcome trace.Overload) func(*fixture) {
	return func(f *fixture) {
		f.insert(trace.Event{Method: trace.MethodOverload, Response: trace.Encode(outcome)}, 0)
	}
}

// createStaleFrontier returns a copy of the last GetFrontier that lacks one creator.
func (f *fixture) createStaleFrontier() trace.Event {
	event := *f.findLast("GetFrontier", "")
	editResponse(f, &event, func(frontier *trace.Frontier) { frontier.Heads = frontier.Heads[1:] })
	return event
}

// findErasedDisclosure returns a disclosure of all parts of a record that was erased later.
func (f *fixture) findErasedDisclosure() (trace.Event, spec.Disclosure) {
	// The client that erases a plain record reads its salts first, and tries again afterwards.
	var request []byte
	for _, event := range f.events {
		if event.Method == "Disclose" && event.Code == "failed_precondition" {
			request = event.Request
		}
	}
	event := *f.findLast("Disclose", string(request))
	return event, decode[spec.Disclosure](f, decode[trace.Disclosed](f, event.Response).Disclosure)
}

// eraseDuplicate adds an erasure of the block of the last duplicate, and returns a copy of that Append.
func (f *fixture) eraseDuplicate() trace.Event {
	event := *f.findLast("Append", `"duplicate":true`)
	erasure := trace.Erasure{IDs: []spec.ID{decode[trace.Receipt](f, event.Response).ID}}
	f.insert(trace.Event{Method: "Erase", Node: event.Node, Request: trace.Encode(erasure)}, 0)
	return event
}

func (f *fixture) deleteEvents(matches func(trace.Event) bool) {
	f.events = slices.DeleteFunc(f.events, matches)
}

// traceMutation is a change to a fixture, with a part of the message that check must then have.
type traceMutation struct {
	check   Check
	message string
	doctor  func(*fixture)
}

var traceMutations = []traceMutation{
	{Durability, "no node exposes", func(f *fixture) {
		event := *f.findLast("Append", "")
		event.Request = trace.Encode(trace.Record{IdempotencyKey: "lost"})
		editResponse(f, &event, func(receipt *trace.Receipt) { receipt.ID.Sequence += 1000 })
		f.insert(event, 0)
	}},
	{
		Durability,
		"CONTENT_STATE_LOST",
		editContent(trace.StateAvailable, func(content *trace.Content) { content.State = "CONTENT_STATE_LOST" }),
	},
	{Durability, "did not disclose", func(f *fixture) {
		f.deleteEvents(func(event trace.Event) bool { return event.Method == "Disclose" && event.Node.Index == 2 })
	}},
	{Durability, "on 1 disks", func(f *fixture) {
		f.deleteEvents(func(event trace.Event) bool { return event.Method == trace.MethodScanDisk && event.Node.Index > 0 })
	}},
	{NoFork, "an earlier response had", editReceipt(func(receipt *trace.Receipt) { receipt.ID.Hash[0]++ })},
	{Idempotency, "same content: true", editReceipt(func(receipt *trace.Receipt) { receipt.ID.Sequence++ })},
	{Idempotency, "duplicate is not set", editReceipt(func(receipt *trace.Receipt) { receipt.Duplicate = false })},
	{Idempotency, "same content: false", func(f *fixture) {
		event := f.findLast("Append", `"duplicate":true`)
		event.Request = bytes.Replace(event.Request, []byte(`"kind":"`), []byte(`"kind":"other`), 1)
	}},
	{
		Idempotency,
		"no other content",
		func(f *fixture) { f.findLast("Append", `"duplicate":true`).Code = "already_exists" },
	},
	{
		Idempotency,
		"no such erased record",
		func(f *fixture) { f.findLast("Append", `"duplicate":true`).Code = "failed_precondition" },
	},
	{Idempotency, "a record but no receipt", func(f *fixture) {
		f.deleteEvents(func(event trace.Event) bool { return event.Method == "BatchAppend" })
	}},
	{Receipts, "did not sign", editReceipt(func(receipt *trace.Receipt) { receipt.Signature[0]++ })},
	{Receipts, "the references", func(f *fixture) {
		for index, event := range f.events {
			f.events[index].Request = bytes.ReplaceAll(event.Request, []byte(`"references":[`), []byte(`"ignored":[`))
		}
	}},
	{AppendOrder, "after sequence", func(f *fixture) {
		editResponse(
			f,
			f.findLast("BatchAppend", `"duplicate":false`),
			func(batch *trace.BatchResults) { slices.Reverse(batch.Results) },
		)
	}},
	{AppendOrder, "follows it in the chain", func(f *fixture) {
		event := f.findLast("BatchAppend", `"duplicate":false`)
		event.Start, event.End = 0, 1
	}},
	{Hashes, "hashes to", editListing(func(page *trace.Page) { page.Blocks[0].Commitment[0]++ })},
	{Signatures, "without a valid attestation", editListing(func(page *trace.Page) { page.Attestations = nil })},
	{Signatures, "signature of", editListing(func(page *trace.Page) {
		encoding := page.Attestations[0].Encoding
		encoding[len(encoding)-144-64]++
	})},
	{Signatures, "is invalid for", editListing(func(page *trace.Page) {
		encoding := page.Attestations[len(page.Attestations)-1].Encoding
		encoding[len(encoding)-64]++
	})},
	{Closure, "before its predecessor", editListing(func(page *trace.Page) {
		slices.SortStableFunc(page.Blocks, func(a, b trace.Block) int { return bytes.Compare(a.Creator[:], b.Creator[:]) })
	})},
	{Closure, "which depends on", func(f *fixture) { f.insert(f.createStaleFrontier(), 0) }},
	{NoRetraction, "that node had exposed", func(f *fixture) { f.insert(f.createStaleFrontier(), 0) }},
	{NoRetraction, "GetBlock", func(f *fixture) {
		event := *f.findLast("GetBlock", "")
		event.Code, event.Response = "not_found", nil
		f.insert(event, 0)
	}},
	{NoRetraction, "moves the head of a stream back", func(f *fixture) {
		editResponse(f, f.findLast("WatchFrontier", "heads"), func(frontier *trace.Frontier) {
			older := frontier.Heads[0]
			older.Sequence--
			frontier.Heads = append(frontier.Heads, older)
		})
	}},
	{NoRetraction, "WatchFrontier", func(f *fixture) {
		event := f.createStaleFrontier()
		event.Method = "WatchFrontier"
		f.insert(event, 0)
	}},
	{CatchUp, "before the node started", func(f *fixture) {
		stale := f.createStaleFrontier()
		f.insert(trace.Event{Method: trace.MethodStart, Node: stale.Node}, 0)
		f.insert(stale, 0)
	}},
	{Cursors, "after sequence", editListing(func(page *trace.Page) { page.Blocks = append(page.Blocks, page.Blocks[0]) })},
	{Cursors, "after sequence 0", editListing(func(page *trace.Page) { page.Blocks = page.Blocks[1:] })},
	{Cursors, "omits", func(f *fixture) {
		editResponse(f, f.findLast("ListBlocks", "/kind"), func(page *trace.Page) { page.Blocks = page.Blocks[1:] })
	}},
	{Visibility, "has exposed for", func(f *fixture) {
		current, stale := *f.findLast("GetFrontier", ""), f.createStaleFrontier()
		current.Node.Organization = 1 - current.Node.Organization
		f.insert(current, visibilityBound)
		f.insert(stale, 0)
	}},
	{Availability, "CPU 1ms, fsync 0s", func(f *fixture) {
		start := f.events[len(f.events)-1].End
		f.insert(trace.Event{Method: trace.MethodHostStall, Message: trace.StallCPU}, 0)
		f.insert(trace.Event{Method: trace.MethodQuorum}, 2*time.Second)
		f.findLast(trace.MethodQuorum, "").Start = start
	}},
	{Convergence, "expected at least", editListing(func(page *trace.Page) { page.Blocks = page.Blocks[:1] })},
	{NoFraming, "convicted", editListing(func(page *trace.Page) { page.Blocks[0].CreatorConvicted = true })},
	{NoFraming, "revoked", editListing(func(page *trace.Page) { page.Blocks[0].Revoked = true })},
	{NoFraming, "ListVerdicts", func(f *fixture) {
		editResponse(
			f,
			f.findLast("ListVerdicts", "block_id"),
			func(list *trace.Verdicts) { list.Verdicts[0].Revoked = true },
		)
	}},
	{NoFraming, "evidence", editListing(func(page *trace.Page) { page.Evidence = []trace.Evidence{{}} })},
	{
		Content,
		"differs from the appended",
		editContent(trace.StateAvailable, func(content *trace.Content) { content.Payload[0]++ }),
	},
	{
		Content,
		"no valid erasure",
		editContent(trace.StateAvailable, func(content *trace.Content) { content.State = trace.StateErased }),
	},
	{
		Commitments,
		"does not yield its digest",
		editDisclosure(func(disclosure *spec.Disclosure) { disclosure.Payload.Salt[0]++ }),
	},
	{Commitments, "does not yield the commitment", editDisclosure(func(disclosure *spec.Disclosure) {
		disclosure.Payload = nil
		disclosure.Digests[2][0]++
	})},
	{Erasure, "which was erased by", func(f *fixture) {
		event, _ := f.findErasedDisclosure()
		f.insert(event, 0)
	}},
	{Erasure, "of the erased", func(f *fixture) {
		event, disclosure := f.findErasedDisclosure()
		f.insert(
			trace.Event{
				Method:   trace.MethodScanDisk,
				Node:     event.Node,
				Response: trace.Encode(trace.DiskScan{Found: []spec.Hash{disclosure.Terms.Salt}}),
			},
			0,
		)
	}},
	{Erasure, "compared a request", func(f *fixture) {
		event := f.eraseDuplicate()
		record := decode[trace.Record](f, event.Request)
		record.Payload[0]++
		event.Request, event.Response, event.Code = trace.Encode(record), nil, "already_exists"
		f.insert(event, time.Millisecond)
	}},
	{Erasure, "a receipt for the erased", func(f *fixture) { f.insert(f.eraseDuplicate(), time.Millisecond) }},
	{Erasure, "erasure tag", func(f *fixture) {
		f.deleteEvents(func(event trace.Event) bool { return event.Method == trace.MethodScanDisk })
		read := f.findLast("GetContent", trace.StateAvailable)
		erasure := trace.Erasure{IDs: []spec.ID{decode[trace.Lookup](f, read.Request).ID}}
		f.insert(trace.Event{Method: "Erase", Node: read.Node, Request: trace.Encode(erasure)}, 0)
	}},
	{Privacy, "another member's record", func(f *fixture) {
		event := *f.findLast(trace.MethodScanDisk, "")
		event.Node.Organization = 1 - event.Node.Organization
		f.insert(event, 0)
	}},
	{
		Privacy,
		"another member's block",
		editContent(trace.StateHeldElsewhere, func(content *trace.Content) { content.Payload = []byte{1} }),
	},
	{Verdicts, "was not recorded", func(f *fixture) {
		editResponse(
			f,
			f.findLast("ListVerdicts", "block_id"),
			func(list *trace.Verdicts) { list.Verdicts[0].Verdict = "VERDICT_COMMIT" },
		)
	}},
	{Verdicts, "omits the verdict", func(f *fixture) { f.findLast("ListVerdicts", "block_id").Response = []byte("{}") }},
	{Verdicts, "lacks the tag", func(f *fixture) {
		swapVerdicts := strings.NewReplacer("VERDICT_APPROVE", "VERDICT_REJECT", "VERDICT_REJECT", "VERDICT_APPROVE")
		for index, event := range f.events {
			if strings.Contains(event.Method, "Verdict") && event.Code == "" {
				f.events[index].Request = []byte(swapVerdicts.Replace(string(event.Request)))
				f.events[index].Response = []byte(swapVerdicts.Replace(string(event.Response)))
			}
		}
	}},
	{Witnesses, "first descendant", editWitnesses(func(list *trace.Witnesses) { list.Witnesses[0].BlockID.Sequence++ })},
	{Witnesses, "first descendant", editWitnesses(func(list *trace.Witnesses) { list.Witnesses[0].BlockID.Sequence-- })},
	{Witnesses, "omits the witness", editWitnesses(func(list *trace.Witnesses) { list.Witnesses = nil })},
	{
		Exports,
		"is not attested",
		editBundle("interval", func(bundle *spec.Bundle) { bundle.Interval.LastBlock.Hash[0]++ }),
	},
	{
		Exports,
		"signature of",
		editBundle("interval", func(bundle *spec.Bundle) { bundle.Attestations[0][len(bundle.Attestations[0])-144-64]++ }),
	},
	{
		Exports,
		"matches no attested block",
		editBundle("interval", func(bundle *spec.Bundle) { bundle.Disclosures[0].Metadata.Salt[0]++ }),
	},
	{Exports, "is not proved", editBundle("erasures", func(bundle *spec.Bundle) { bundle.Erasures[0].Key[0]++ })},
	{Exports, "does not show the erasure", editBundle("erasures", func(bundle *spec.Bundle) { bundle.Erasures = nil })},
	{
		Exports,
		"opens {Metadata:false",
		editBundle("interval", func(bundle *spec.Bundle) { bundle.Disclosures = bundle.Disclosures[1:] }),
	},
	{Exports, "Payload:true} of", editExportRequest(func(export *trace.Export) { export.Parts.Payload = false })},
	{Exports, "expected {Metadata:true Terms:false Payload:false}", discloseErasedRecord},
	{Exports, "but the request was", editExportRequest(func(export *trace.Export) { export.FirstSequence++ })},
	{Exports, "the given disclosure", func(f *fixture) {
		exportWithoutVerdicts(f)
		editBundle("", func(bundle *spec.Bundle) { bundle.Disclosures = nil })(f)
	}},
	{Exports, "omits the verdict", exportWithoutVerdicts},
	{Exports, "exported no bundle", func(f *fixture) { f.findLast("Export", "").Code = "unavailable" }},
	{Erasure, "Export at", eraseExportedRecord},
	{Privacy, "which was not requested", editBundle("interval", func(bundle *spec.Bundle) {
		bundle.Interval.FirstSequence = bundle.Interval.LastBlock.Sequence
	})},
	{NoRetraction, "Export at", func(f *fixture) { f.findLast("Export", "").Code = "not_found" }},
	{Overload, "513 open streams", insertOverload(trace.Overload{OpenStreamCount: 513, IsServed: true})},
	{Overload, "refused 1 small", insertOverload(trace.Overload{RefusedSmallCallCount: 1, IsServed: true})},
	{Overload, "did not end stalled calls", insertOverload(trace.Overload{})},
	{Receipts, "StreamAppend (gRPC)", func(f *fixture) {
		editResponse(
			f,
			f.findLast("StreamAppend", "receipt"),
			func(batch *trace.BatchResults) { batch.Results = batch.Results[1:] },
		)
	}},
	{ErrorCodes, "internal", func(f *fixture) { f.findLast("GetBlock", "").Code = "internal" }},
	{Recovery, "exited", func(f *fixture) { f.insert(trace.Event{Method: trace.MethodFailure, Message: "exited"}, 0) }},
	{Recovery, "signing alarm", func(f *fixture) {
		editResponse(
			f,
			f.findLast("GetStatus", ""),
			func(status *trace.Status) { status.Cluster.Alarm = "beyond the committed sequence" },
		)
	}},
	{Recovery, "never acknowledged", func(f *fixture) {
		f.insert(
			trace.Event{Method: "Append", Request: trace.Encode(trace.Record{IdempotencyKey: "pending"}), Code: "unavailable"},
			0,
		)
	}},
}

func TestUnchangedTracesPass(t *testing.T) {
	for _, path := range []string{fixturePath, forkFixturePath} {
		f := readFixture(t, path)
		insertOverload(trace.Overload{OpenStreamCount: maxStreamCount, IsServed: true})(f) // The limit is allowed.
		report, err := f.verify()
		if err != nil {
			t.Fatal(err)
		}
		for check, outcome := range report.Outcomes {
			hasMutation := slices.ContainsFunc(
				slices.Concat(forkMutations, revocationMutations),
				func(test traceMutation) bool { return test.check == check },
			)
			if outcome.ViolationCount > 0 && (path == fixturePath || hasMutation) {
				t.Errorf("%s of %s: %+v", check, path, outcome)
			}
		}
	}
}

func TestEachCheckFailsOnMutatedTrace(t *testing.T) {
	// No fixture is as large as a quota, so TestChainBeyondTheQuotaFails covers that check.
	untested := slices.DeleteFunc(slices.Clone(Checks), func(check Check) bool { return check == Quota })
	for path, tests := range map[string][]traceMutation{
		fixturePath:      slices.Concat(traceMutations, faultMutations, decisionMutations, operationMutations),
		forkFixturePath:  slices.Concat(forkMutations, revocationMutations),
		tradeFixturePath: tradeMutations,
	} {
		original := readFixture(t, path)
		for _, test := range tests {
			untested = slices.DeleteFunc(untested, func(check Check) bool { return check == test.check })
			t.Run(string(test.check)+"/"+test.message, func(t *testing.T) {
				t.Parallel()
				test.run(&fixture{t, slices.Clone(original.events)})
			})
		}
	}
	if len(untested) > 0 {
		t.Errorf("no mutated trace covers %v", untested)
	}
}

func (d traceMutation) run(f *fixture) {
	d.doctor(f)
	report, err := f.verify()
	if err != nil {
		f.Fatal(err)
	}
	examples := report.Outcomes[d.check].Examples
	if !strings.Contains(strings.Join(examples, "\n"), d.message) {
		f.Errorf("violations are %q, expected one with %q", examples, d.message)
	}
}

func TestTruncatedTraceIsAnError(t *testing.T) {
	f := readFixture(t, fixturePath)
	f.events = f.events[:len(f.events)-1]
	if _, err := f.verify(); err == nil {
		t.Error("Verify accepted a trace without its last event")
	}
}
