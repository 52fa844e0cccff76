package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

const (
	// publicationWait is how long an export waits for an acknowledged own block to be exposed.
	publicationWait = 2 * time.Second
	// exportMemoryWait is how long an export waits for the memory of a page. It exceeds the wait of
	// other calls, because a refusal at any page discards the whole export.
	exportMemoryWait = 30 * time.Second
	// idBytes is the size of a block.ID in memory.
	idBytes = 48
)

// exporter streams one bundle. It holds one page of records or one range at a time.
type exporter struct {
	*decisionService
	parts  []block.Part
	output chunkWriter
	file   *bundle.Writer

	// detail describes the export in the access log.
	detail   string
	isLogged bool
	// unlogged lists the own records that are being disclosed and are not yet in the access log.
	unlogged []block.ID
}

func (s *decisionService) Export(
	ctx context.Context,
	request *lacev1.ExportRequest,
	stream lacev1.LaceServiceExportServerStream,
) error {
	admission.GetCall(ctx).Responses.MaxWait = exportMemoryWait
	e := &exporter{decisionService: s, parts: parseParts(request.GetParts())}
	e.output = chunkWriter{stream: stream, beforeSend: func() error { return e.logDisclosures(ctx) }}
	e.detail = fmt.Sprintf("parts %v", e.parts)
	isInterval := request.GetFirstSequence() != 0 || request.GetLastSequence() != 0
	var err error
	switch isDecision := request.GetProposal() != nil; {
	case request.GetOffender() != "" && !isInterval && !isDecision:
		err = e.writeEquivocation(request.GetOffender())
	case request.GetOffender() != "" || isInterval == isDecision:
		err = newInvalidArgument("set exactly one of proposal, offender and the pair of first_sequence and last_sequence")
	case isInterval:
		err = e.writeInterval(ctx, request.GetFirstSequence(), request.GetLastSequence())
	default:
		err = e.writeDecision(ctx, request.GetProposal())
	}
	if err != nil {
		return err
	}
	return e.output.sendChunk()
}

// logDisclosures logs the export before its first byte is sent, and each record before any of its own.
func (e *exporter) logDisclosures(ctx context.Context) error {
	if e.isLogged && len(e.unlogged) == 0 {
		return nil
	}
	ids := e.unlogged
	e.isLogged, e.unlogged = true, nil
	return e.logAccess(ctx, "export", e.detail, ids...)
}

func (e *exporter) authorizeParts(ctx context.Context) (err error) {
	if len(e.parts) > 0 {
		_, err = e.authorize(ctx, auth.ReadContent)
	}
	return err
}

func (e *exporter) writeEquivocation(name string) error {
	offender, err := e.resolveMember("offender", name)
	if err != nil {
		return err
	}
	e.detail = "proof against " + offender.String()
	for _, proof := range e.Replica.Evidence() {
		if proof.Offender() == offender {
			encoding, err := bundle.NewEquivocation(e.Replica.Roster(), proof).Encode()
			if err == nil {
				_, err = e.output.Write(encoding)
			}
			return err
		}
	}
	return connect.Errorf(connect.CodeNotFound, "node holds no proof against member %s", offender)
}

func (e *exporter) writeDecision(ctx context.Context, proposal *lacev1.Proposal) error {
	if err := e.authorizeParts(ctx); err != nil {
		return err
	}
	id, disclosure, err := e.parseProposal(ctx, proposal, time.Now().Add(publicationWait))
	if err != nil {
		return err
	}
	if disclosure != nil && len(e.parts) > 0 {
		return newInvalidArgument("set either parts or proposal.disclosure")
	}
	rangeEnds, err := e.findDecisionRanges(ctx, id)
	if err != nil {
		return err
	}
	var content sequencer.Content
	if id.Creator == e.Self.Member || len(e.parts) > 0 {
		if content, err = e.readContent(ctx, id); err != nil {
			return err
		}
	}
	// While the call holds its record, it must not queue behind calls that wait for that memory.
	call := admission.GetCall(ctx)
	if len(e.parts) == 0 {
		content.Record.Terms, content.Record.Payload = block.Opening{}, block.Opening{}
		call.ReleaseResponses()
	}
	// The first response ends the request's own reservation.
	missing := call.Responses.GetMissingBytes(int64(len(proposal.GetDisclosure()) + len(rangeEnds)*idBytes))
	if missing > 0 {
		if _, err := call.Responses.Reserve(ctx, missing); err != nil {
			return err
		}
	}
	if e.file, err = bundle.NewWriter(&e.output, bundle.NewDecision(e.Replica.Roster(), id)); err != nil {
		return err
	}
	if disclosure != nil {
		err = e.file.WriteDisclosure(disclosure)
	} else {
		err = e.writeDisclosures([]sequencer.Content{content})
	}
	if err != nil {
		return err
	}
	if content.State == sequencer.ContentErased {
		erasure, err := e.waitForErasure(ctx, content.ErasureSequence)
		if err != nil {
			return err
		}
		if last := erasure.Range.LastID(); !slices.Contains(rangeEnds, last) {
			rangeEnds = append(rangeEnds, last)
		}
		if err := e.file.WriteErasure(id, content.Record.Metadata.Salt); err != nil {
			return err
		}
	}
	for _, last := range rangeEnds {
		stored, err := e.waitForBlock(ctx, last, time.Time{})
		if err == nil {
			err = e.writeAttestation(stored.Range)
		}
		if err != nil {
			return err
		}
	}
	return e.file.Close()
}

// findDecisionRanges returns the last block of the range of decision, and of each range with a tagged
// block that references it. A bundle with two blocks at one sequence is invalid, so of a forked chain
// it takes only the branch that comes first in the log.
func (e *exporter) findDecisionRanges(ctx context.Context, id block.ID) ([]block.ID, error) {
	decision, err := e.waitForBlock(ctx, id, time.Now().Add(publicationWait))
	if err != nil {
		return nil, err
	}
	rangeEnds := []block.ID{decision.Range.LastID()}
	latest := map[block.MemberID]block.ID{id.Creator: rangeEnds[0]}
	addAnswer := func(answer feed.Block) error {
		last := answer.Range.LastID()
		previous, found := latest[last.Creator]
		if len(answer.Header.Tags) == 0 || previous == last {
			return nil
		}
		if found {
			if isAncestor, err := e.view.IsChainAncestor(previous, last); !isAncestor || err != nil {
				return err
			}
		}
		latest[last.Creator], rangeEnds = last, append(rangeEnds, last)
		return lacev1.CheckLimit("number of ranges that answer the decision", len(rangeEnds), lacev1.MaxExportBlocks)
	}
	err = admission.GetCall(ctx).RunInSlot(ctx, admission.Index, func() error {
		return visitAll(ctx, feed.NewReader(e.view, e.references, feed.Cursor{}, feed.Filter{References: &id}), addAnswer)
	})
	return rangeEnds, err
}

func (e *exporter) writeInterval(ctx context.Context, first, last uint64) error {
	if err := e.authorizeParts(ctx); err != nil {
		return err
	}
	if first == 0 || last < first {
		return newInvalidArgument("interval is %d to %d, expected 1 <= first_sequence <= last_sequence", first, last)
	}
	if err := lacev1.CheckLimit(
		"number of blocks in the interval",
		int(min(last-first, block.MaxSequence))+1,
		lacev1.MaxExportBlocks,
	); err != nil {
		return err
	}
	e.detail += fmt.Sprintf(" of sequences %d to %d", first, last)
	end, err := e.waitForSequence(ctx, e.Self.Member, last, time.Now().Add(publicationWait))
	if err != nil {
		return err
	}
	if e.file, err = bundle.NewWriter(&e.output, bundle.NewInterval(e.Replica.Roster(), first, end.ID)); err != nil {
		return err
	}
	erasureSequences, err := e.writeRecords(ctx, first, last)
	if err != nil {
		return err
	}
	var attestedSequence uint64
	for next := first; next <= last; next = attestedSequence + 1 {
		stored, err := e.view.ReadRangeAt(e.Self.Member, next)
		if err != nil {
			return err
		}
		signed, err := e.view.HashStoredRange(stored.Range)
		if err == nil {
			err = e.writeAttestation(signed)
		}
		if err != nil {
			return err
		}
		attestedSequence = signed.Last()
	}
	for _, sequence := range erasureSequences {
		if sequence <= attestedSequence {
			continue
		}
		erasure, err := e.waitForErasure(ctx, sequence)
		if err == nil {
			err = e.writeAttestation(erasure.Range)
		}
		if err != nil {
			return err
		}
		attestedSequence = erasure.Range.Last()
	}
	return e.file.Close()
}

// writeRecords writes the disclosures and then the erasures of an interval. It returns the
// sequences, in ascending order, of the blocks that hold the tags of those erasures.
func (e *exporter) writeRecords(ctx context.Context, first, last uint64) ([]uint64, error) {
	erased := sequencer.RecordFilter{FirstSequence: first, LastSequence: last}
	// isDisclosed keeps a record that is erased between the two passes from appearing as both.
	isDisclosed := make([]bool, last-first+1)
	if len(e.parts) > 0 {
		// The second pass then covers only the span in which the first found erased records.
		erased = sequencer.RecordFilter{}
		disclosed := sequencer.RecordFilter{
			FirstSequence:   first,
			LastSequence:    last,
			IncludesContent: hasErasablePart(e.parts),
		}
		err := e.visitRecords(ctx, disclosed, func(records []sequencer.Content) error {
			for i := range records {
				if sequence := records[i].ID.Sequence; records[i].State == sequencer.ContentErased {
					erased.FirstSequence, erased.LastSequence = cmp.Or(erased.FirstSequence, sequence), sequence
				} else {
					isDisclosed[sequence-first] = true
				}
			}
			return e.writeDisclosures(records)
		})
		if err != nil || erased.FirstSequence == 0 {
			return nil, err
		}
	}
	erasureSequences := map[uint64]struct{}{}
	err := e.visitRecords(ctx, erased, func(records []sequencer.Content) error {
		for i := range records {
			if record := &records[i]; record.State == sequencer.ContentErased && !isDisclosed[record.ID.Sequence-first] {
				erasureSequences[record.ErasureSequence] = struct{}{}
				if err := e.file.WriteErasure(record.ID, record.Record.Metadata.Salt); err != nil {
					return err
				}
			}
		}
		return nil
	})
	return slices.Sorted(maps.Keys(erasureSequences)), err
}

// visitRecords passes each page of records to visit, and holds its size in the response budget meanwhile.
func (e *exporter) visitRecords(
	ctx context.Context,
	filter sequencer.RecordFilter,
	visit func([]sequencer.Content) error,
) error {
	call := admission.GetCall(ctx)
	for hasMore := true; hasMore; {
		var records sequencer.RecordPage
		// The slot bounds the records that wait for their reservation. Only other exports need it.
		err := call.RunInSlot(ctx, admission.RecordBatch, func() (err error) {
			if err := e.authorizeParts(ctx); err != nil {
				return err
			}
			if records, err = e.listRecords(ctx, filter); err != nil {
				return err
			}
			var size int64
			for i := range records.Records {
				size += measureDisclosure(&records.Records[i])
			}
			_, err = call.Responses.Reserve(ctx, size)
			return err
		})
		if err == nil {
			err = visit(records.Records)
		}
		if err != nil {
			return err
		}
		call.ReleaseResponses()
		hasMore, filter.FirstSequence = records.HasMore, records.NextSequence
	}
	return nil
}

// writeDisclosures opens the requested parts that records still have.
func (e *exporter) writeDisclosures(records []sequencer.Content) error {
	var disclosures []*block.Disclosure
	for i := range records {
		if !records[i].State.HasMetadata() {
			continue
		}
		if disclosure := discloseContent(&records[i], e.parts); disclosure.Openings() != [block.PartCount]*block.Opening{} {
			disclosures, e.unlogged = append(disclosures, disclosure), append(e.unlogged, disclosure.Block)
		}
	}
	for _, disclosure := range disclosures {
		if err := e.file.WriteDisclosure(disclosure); err != nil {
			return err
		}
	}
	return nil
}

// waitForErasure returns the own block at sequence, which records an erasure.
func (e *exporter) waitForErasure(ctx context.Context, sequence uint64) (feed.Block, error) {
	erasure, err := e.waitForSequence(ctx, e.Self.Member, sequence, time.Now().Add(publicationWait))
	if connect.CodeOf(err) == connect.CodeNotFound {
		err = connect.Errorf(
			connect.CodeUnavailable,
			"node does not yet expose own block %d, which records an erasure",
			sequence,
		)
	}
	return erasure, err
}

func (e *exporter) writeAttestation(signed *block.HashedRange) error {
	attestation, err := feed.Attest(e.view, signed)
	if err != nil {
		return err
	}
	return e.file.WriteAttestation(&attestation)
}
