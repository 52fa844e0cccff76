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
	"github.com/salvora/blocklace/roster"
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
	// parts are opened of the records of kind, or of all if that is empty, and otherKindParts of the others.
	parts, otherKindParts []block.Part
	kind                  string
	output                chunkWriter
	file                  *bundle.Writer
	// members is the roster whose amendments the bundle holds. It is read after the blocks of the claim.
	members *roster.Roster
	// subjects has the ranges of the proposals that the verdicts of an interval answer, of lost blocks around it, and
	// of its stamps.
	subjects           *rangeSet
	allowsUnreplicated bool
	// period selects the records outside an interval whose terms may be opened. It is nil if there are none.
	period *sequencer.RecordFilter
	// notaries, unless it is empty, selects the stamps of a dated bundle.
	notaries []block.MemberID
	// lastErasure is the block that hasErasureTag has loaded last.
	lastErasure feed.Block

	// detail describes the export in the access log.
	detail   string
	isLogged bool
	// unlogged lists the own records that are being disclosed and are not yet in the access log.
	unlogged []block.ID
	// unmarked lists those of them that need markDisclosed.
	unmarked []uint64
}

func (s *decisionService) Export(
	ctx context.Context,
	request *lacev1.ExportRequest,
	stream lacev1.LaceServiceExportServerStream,
) error {
	admission.GetCall(ctx).Responses.MaxWait = exportMemoryWait
	e := &exporter{decisionService: s, parts: request.GetParts().List(), subjects: newRangeSet(s.view)}
	e.allowsUnreplicated = request.GetAllowUnreplicated()
	if from, before := request.GetPeriodFrom(), request.GetPeriodBefore(); from != nil || before != nil {
		if !from.IsValid() || !before.IsValid() || !from.AsTime().Before(before.AsTime()) {
			return newInvalidArgument("set both period_from and a later period_before, or neither")
		}
		e.period = &sequencer.RecordFilter{
			RecordedFrom:   from.AsTime(),
			RecordedBefore: before.AsTime(),
			Kind:           request.GetKind(),
			AllowedKinds:   getKinds(ctx),
		}
	}
	if _, err := selectKinds(ctx, "kind", request.GetKind()); err != nil {
		return err
	}
	e.output = chunkWriter{stream: stream, beforeSend: func() error { return e.logDisclosures(ctx) }}
	e.detail = fmt.Sprintf("parts %v", e.parts)
	isInterval := request.GetFirstSequence() != 0 || request.GetLastSequence() != 0
	if e.kind = request.GetKind(); e.kind != "" {
		e.otherKindParts, e.parts = e.parts, append(request.GetKindParts().List(), e.parts...)
		e.detail += fmt.Sprintf(", and %v of one kind", request.GetKindParts().List())
	}
	err := e.parseDating(request)
	switch isDecision := request.GetProposal() != nil; {
	case err != nil:
	case e.kind == "" && request.GetKindParts() != nil, e.kind != "" && !isInterval:
		err = newInvalidArgument("kind_parts needs kind, and kind an interval")
	case e.kind != "" && hasErasablePart(e.otherKindParts):
		err = newInvalidArgument("with kind, parts may open only the metadata")
	case request.GetOffender() != "" && !isInterval && !isDecision:
		err = e.writeEquivocation(request.GetOffender())
	case request.GetOffender() != "" || isInterval == isDecision:
		err = newInvalidArgument("set exactly one of proposal, offender and the pair of first_sequence and last_sequence")
	case isInterval:
		err = e.writeInterval(ctx, request.GetFirstSequence(), request.GetLastSequence())
	default:
		err = e.writeDecision(ctx, request)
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
	ids, unmarked := e.unlogged, e.unmarked
	e.isLogged, e.unlogged, e.unmarked = true, nil, nil
	if err := e.logAccess(ctx, "export", e.detail, ids...); err != nil {
		return err
	}
	return e.markDisclosed(ctx, unmarked)
}

func (e *exporter) authorizeParts(ctx context.Context) (err error) {
	if len(e.parts) > 0 {
		err = e.authorize(ctx, auth.ReadContent)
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
			e.members = e.Replica.Roster()
			if err := cmp.Or(e.checkRootKey(&proof.First), e.checkRootKey(&proof.Second)); err != nil {
				return err
			}
			encoding, err := bundle.NewEquivocation(e.members, proof).Encode()
			if err == nil {
				_, err = e.output.Write(encoding)
			}
			return err
		}
	}
	return connect.Errorf(connect.CodeNotFound, "node holds no proof against member %s", offender)
}

func (e *exporter) writeInterval(ctx context.Context, first, last uint64) error {
	if err := e.authorizeParts(ctx); err != nil {
		return err
	}
	if first == 0 || last < first {
		return newInvalidArgument("interval is %d to %d, expected 1 <= first_sequence <= last_sequence", first, last)
	}
	err := lacev1.CheckLimit(
		"number of blocks in the interval",
		int(min(last-first, block.MaxSequence))+1,
		lacev1.MaxExportBlocks,
	)
	if err != nil {
		return err
	}
	e.detail += fmt.Sprintf(" of sequences %d to %d", first, last)
	end, err := e.waitForSequence(ctx, e.Self.Member, last, time.Now().Add(publicationWait))
	if err != nil {
		return err
	}
	if err := e.addDateProof(ctx, end, e.subjects); err != nil {
		return err
	}
	e.members = e.Replica.Roster()
	if e.file, err = bundle.NewWriter(&e.output, bundle.NewInterval(e.members, first, end.ID)); err != nil {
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
			err = e.writeAttestation(ctx, signed)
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
			err = e.writeAttestation(ctx, erasure.Range)
		}
		if err != nil {
			return err
		}
		attestedSequence = erasure.Range.Last()
	}
	if err := e.writeRanges(ctx, e.subjects); err != nil {
		return err
	}
	return e.file.Close()
}

// writeRecords writes the disclosures, the erasures and the losses of an interval. It returns the
// sequences, in ascending order, of the blocks that hold the tags of those erasures.
func (e *exporter) writeRecords(ctx context.Context, first, last uint64) ([]uint64, error) {
	erased := sequencer.RecordFilter{FirstSequence: first, LastSequence: last}
	// isDisclosed keeps a record that is erased between the two passes from appearing as both.
	isDisclosed := make([]bool, last-first+1)
	lost, err := e.addLostAround(ctx, first, last)
	if err != nil {
		return nil, err
	}
	if len(e.parts) > 0 {
		// The second pass then covers only the span in which the first found erased or lost records.
		erased = sequencer.RecordFilter{}
		disclosed := sequencer.RecordFilter{
			FirstSequence:   first,
			LastSequence:    last,
			IncludesContent: hasErasablePart(e.parts),
		}
		err := e.visitRecords(ctx, disclosed, func(records []sequencer.Content) error {
			for i := range records {
				sequence, state := records[i].ID.Sequence, records[i].State
				if state == sequencer.ContentErased || state == sequencer.ContentLost {
					erased.FirstSequence, erased.LastSequence = cmp.Or(erased.FirstSequence, sequence), sequence
				} else {
					isDisclosed[sequence-first] = true
				}
			}
			if err := e.writeDisclosures(records); err != nil || !slices.Contains(e.parts, block.PartTerms) {
				return err
			}
			return e.writeSubjects(ctx, records, first)
		})
		if err != nil {
			return nil, err
		}
		if erased.FirstSequence == 0 {
			return nil, e.writeLosses(lost)
		}
	}
	erasureSequences := map[uint64]struct{}{}
	var unproved []block.ID
	err = e.visitRecords(ctx, erased, func(records []sequencer.Content) error {
		for i := range records {
			record := &records[i]
			if isDisclosed[record.ID.Sequence-first] {
				continue
			}
			if record.State == sequencer.ContentLost {
				lost = append(lost, record.ID)
			}
			hasTag, err := e.hasErasureTag(ctx, record)
			if err != nil {
				return err
			}
			if hasTag {
				erasureSequences[record.ErasureSequence] = struct{}{}
				if err := e.file.WriteErasure(record.ID, record.Record.Metadata.Salt); err != nil {
					return err
				}
			} else if record.State == sequencer.ContentErased {
				unproved = append(unproved, record.ID)
			}
		}
		return nil
	})
	if err == nil {
		err = e.writeLosses(lost)
	}
	for i := 0; i < len(unproved) && err == nil; i++ {
		err = e.file.WriteUnprovedErasure(unproved[i])
	}
	return slices.Sorted(maps.Keys(erasureSequences)), err
}

// addLostAround attests and returns the nearest lost blocks outside an interval of a period. They have no time, and a
// wrong clock can have put records of the period there.
func (e *exporter) addLostAround(ctx context.Context, first, last uint64) ([]block.ID, error) {
	// With the terms, an import can disclose such a block. A period's first and last bundles open only metadata.
	if e.period == nil || slices.Contains(e.parts, block.PartTerms) {
		return nil, nil
	}
	lost, err := await(ctx, func(done func([]block.ID, error)) { e.Sequencer.ListLostAround(first, last, done) })
	if err != nil {
		return nil, err
	}
	for _, id := range lost {
		stored, err := e.waitForBlock(ctx, id, time.Now().Add(publicationWait))
		if err == nil {
			_, err = e.subjects.add(stored)
		}
		if err != nil {
			return nil, err
		}
	}
	return lost, nil
}

func (e *exporter) writeLosses(ids []block.ID) error {
	for _, id := range ids {
		if err := e.file.WriteLoss(id); err != nil {
			return err
		}
	}
	return nil
}

// visitRecords passes each page of records to visit, and holds its size in the response budget meanwhile. It omits
// the kinds that the caller may not read, so the bundle shows those records as withheld even if they are erased.
func (e *exporter) visitRecords(
	ctx context.Context,
	filter sequencer.RecordFilter,
	visit func([]sequencer.Content) error,
) error {
	call, allowed := admission.GetCall(ctx), getKinds(ctx)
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
			records.Records = slices.DeleteFunc(records.Records, func(record sequencer.Content) bool {
				return record.IsHiddenFrom(allowed)
			})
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

// openParts opens those of parts that a record still has, and returns nil if there is none.
func openParts(content *sequencer.Content, parts []block.Part) *block.Disclosure {
	disclosure := discloseContent(content, parts)
	if !content.State.HasMetadata() || disclosure.Openings() == [block.PartCount]*block.Opening{} {
		return nil
	}
	return disclosure
}

// discloseParts is openParts with an entry in the access log.
func (e *exporter) discloseParts(content *sequencer.Content, parts []block.Part) *block.Disclosure {
	disclosure := openParts(content, parts)
	if disclosure != nil {
		e.unlogged, e.unmarked = append(e.unlogged, content.ID), appendUnmarked(e.unmarked, content, disclosure)
	}
	return disclosure
}

// selectParts returns the parts that an interval opens of content.
func (e *exporter) selectParts(content *sequencer.Content) []block.Part {
	if e.kind != "" && content.Metadata.Kind != e.kind {
		return e.otherKindParts
	}
	return e.parts
}

// writeDisclosures opens the requested parts of records.
func (e *exporter) writeDisclosures(records []sequencer.Content) error {
	// One entry of the access log then covers the page.
	var disclosures []*block.Disclosure
	for i := range records {
		if disclosure := e.discloseParts(&records[i], e.selectParts(&records[i])); disclosure != nil {
			disclosures = append(disclosures, disclosure)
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

func (e *exporter) writeAttestation(ctx context.Context, signed *block.HashedRange) error {
	if err := e.waitForReplication(ctx, signed.LastID()); err != nil {
		return err
	}
	if err := e.awaitSecondHolder(ctx, signed.LastID()); err != nil {
		return err
	}
	attestation, err := feed.Attest(e.view, signed)
	if err == nil {
		err = e.checkRootKey(&attestation)
	}
	if err != nil {
		return err
	}
	return e.file.WriteAttestation(&attestation)
}
