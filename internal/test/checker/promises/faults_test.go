package promises

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

// isolate cuts all links to node, or stops all its neighbors.
func (f *fixture) isolate(node trace.Node, method string) {
	for organization := range 2 {
		for _, other := range listNodes(organization) {
			if link := (trace.Link{From: other, To: node}); link.Exists() {
				f.insert(trace.Event{Method: method, Node: other, Request: trace.Encode([]trace.Link{link})}, 0)
			}
		}
	}
}

// repeatInIsolation repeats the last call of method once its node is isolated.
func repeatInIsolation(method, isolationMethod string) func(*fixture) {
	return func(f *fixture) {
		event := *f.findLast(method, "")
		f.isolate(event.Node, isolationMethod)
		f.insert(event, 2*cutDelay)
	}
}

// insertNewReceipt repeats the last append that created a block, at the node of its organization with index.
func (f *fixture) insertNewReceipt(index int) {
	event := *f.findLast("Append", `"duplicate":false`)
	event.Node.Index = index
	f.insert(event, time.Second)
}

// insertAtAppender adds an event for node 0 of the organization that insertNewReceipt uses.
func (f *fixture) insertAtAppender(method string, request any) (organization int) {
	organization = f.findLast("Append", `"duplicate":false`).Node.Organization
	f.insert(trace.Event{Method: method, Node: trace.Node{Organization: organization}, Request: trace.Encode(request)}, 0)
	return organization
}

func listLinks(from, to int) (links []trace.Link) {
	for _, node := range listNodes(from) {
		links = append(links, trace.Link{From: node, To: trace.Node{Organization: to, Index: node.Index}})
	}
	return links
}

// faultMutations is like traceMutations, for the faults that the fixture lacks.
var faultMutations = []traceMutation{
	{Freshness, "GetFrontier", repeatInIsolation("GetFrontier", trace.MethodCut)},
	{Freshness, "GetFrontier", repeatInIsolation("GetFrontier", trace.MethodSuspend)},
	{Freshness, "down, cut off or ahead", func(f *fixture) { f.insert(f.createStaleFrontier(), 2*cutDelay) }},
	{Freshness, "its organization had shown", func(f *fixture) { // A sibling has shown the block 1 ms earlier.
		stale := *f.findLast("GetFrontier", "")
		current := stale
		current.Node.Index = (stale.Node.Index + 1) % trace.NodesPerOrganization
		editResponse(f, &current, func(frontier *trace.Frontier) { frontier.Heads[0].Sequence += 1000 })
		f.insert(current, 0)
		f.insert(stale, time.Millisecond)
	}},
	{Freshness, "the silence of WatchFrontier", func(f *fixture) {
		event := *f.findLast("GetFrontier", "")
		event.Method = "WatchFrontier"
		f.insert(event, 0)
		start := f.findLast("WatchFrontier", "").Start
		f.isolate(event.Node, trace.MethodCut)
		event.Code, event.Response = trace.CodeTransport, nil
		f.insert(event, silenceBound+deliveryDelay+time.Second)
		f.events[len(f.events)-2].Start = start
	}},
	{Visibility, "has exposed for", func(f *fixture) {
		current := *f.findLast("GetFrontier", "")
		refused := trace.Event{Method: "GetFrontier", Node: current.Node, Code: "unavailable"}
		current.Node.Organization = 1 - current.Node.Organization
		editResponse(f, &current, func(frontier *trace.Frontier) { frontier.Heads[0].Sequence += 1000 })
		f.insert(current, 0)
		f.insert(current, visibilityBound+time.Second)
		f.insert(refused, 0)
	}},
	{Fencing, "has replaced", func(f *fixture) {
		f.insertAtAppender(trace.MethodReturn, nil)
		f.insertNewReceipt(trace.SecondProcessIndex)
	}},
	{Fencing, "after its clone", func(f *fixture) {
		f.insertAtAppender(trace.MethodClone, nil)
		f.insertNewReceipt(trace.SecondProcessIndex)
		f.insertNewReceipt(0)
	}},
	{Restore, "could report", func(f *fixture) {
		organization := f.findLast("Append", `"duplicate":false`).Node.Organization
		f.insertAtAppender(trace.MethodCut, listLinks(1-organization, organization))
		f.insertAtAppender(trace.MethodRestore, trace.Restore{Holder: 1 - organization})
		f.insertNewReceipt(0)
	}},
	{Durability, "CONTENT_STATE_LOST", func(f *fixture) { // The backup has the record.
		read := *f.findLast("GetContent", trace.StateAvailable)
		f.insert(trace.Event{Method: trace.MethodBackup, Node: read.Node}, 0)
		f.insert(trace.Event{Method: trace.MethodRestore, Node: read.Node}, 0)
		read.Response = trace.Encode(trace.Content{State: trace.StateLost})
		f.insert(read, 0)
	}},
	{Erasure, "backup at", func(f *fixture) {
		event, disclosure := f.findErasedDisclosure()
		scan := trace.DiskScan{Found: []spec.Hash{disclosure.Payload.Salt}}
		f.insert(trace.Event{Method: trace.MethodBackup, Node: event.Node, Response: trace.Encode(scan)}, 0)
	}},
	{Exports, "no other organization can hold", func(f *fixture) {
		for organization := range 2 {
			cut := trace.Event{
				Method:  trace.MethodCut,
				End:     -time.Second,
				Request: trace.Encode(listLinks(organization, 1-organization)),
			}
			setupIndex := slices.IndexFunc(f.events, func(event trace.Event) bool { return event.Method == trace.MethodSetup })
			f.events = slices.Insert(f.events, setupIndex+1, cut)
		}
	}},
	{Exports, "as lost", editBundle("interval", func(bundle *spec.Bundle) {
		bundle.Lost, bundle.Erasures = []spec.ID{bundle.Disclosures[0].Block}, nil
		bundle.Disclosures = bundle.Disclosures[1:]
	})},
}

func editEvidence(edit func(*trace.Page)) func(*fixture) {
	return func(f *fixture) { editResponse(f, f.findLast("ListEvidence", "proof"), edit) }
}

// editForkListing edits the last full listing, given the index of its last block of the dishonest member.
func editForkListing(edit func(page *trace.Page, index int)) func(*fixture) {
	return func(f *fixture) {
		editResponse(f, f.findLast("ListBlocks", `"creator_convicted":true`), func(page *trace.Page) {
			for index, block := range slices.Backward(page.Blocks) {
				if block.CreatorConvicted {
					edit(page, index)
					return
				}
			}
		})
	}
}

// forkMutations is like traceMutations, for the fixture with a dishonest member.
var forkMutations = []traceMutation{
	{Evidence, "lists no proof", editEvidence(func(page *trace.Page) { page.Evidence = nil })},
	{Evidence, "lists no proof", func(f *fixture) {
		event := *f.findLast("ListEvidence", "proof")
		f.deleteEvents(func(other trace.Event) bool {
			return other.Node == event.Node && (other.Method == "ListEvidence" || other.Method == "WatchBlocks")
		})
		event.Response = []byte("{}")
		f.insert(event, visibilityBound)
	}},
	{Evidence, "invalid proof", editEvidence(func(page *trace.Page) { page.Evidence[0].Proof[20]++ })},
	{Evidence, "invalid proof", editEvidence(func(page *trace.Page) { page.Evidence[0].Offender[0]++ })},
	{
		Evidence,
		"does not mark",
		editForkListing(func(page *trace.Page, index int) { page.Blocks[index].CreatorConvicted = false }),
	},
	{
		Cursors,
		"after sequence",
		editForkListing(func(page *trace.Page, index int) { page.Blocks = append(page.Blocks, page.Blocks[index]) }),
	},
	{Closure, "before its predecessor", editForkListing(func(page *trace.Page, index int) {
		page.Blocks = slices.Delete(page.Blocks, index, index+1)
	})},
	{Verdicts, "inconsistent flags", editDecision(`"disputed":true`, func(d *trace.Decision) {
		for index := range d.Verdicts {
			d.Verdicts[index].Disputed = false
		}
	})},
	{Decisions, "knew to be barred", func(f *fixture) {
		for _, event := range f.events {
			if event.Method == "RecordVerdict" && event.Code == "" && event.Node.Organization == 0 &&
				decode[trace.VerdictRequest](f, event.Request).Verdict == trace.VerdictCommit {
				f.insert(event, 0)
			}
		}
	}},
}
