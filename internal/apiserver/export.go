package apiserver

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/bundle"
	"github.com/salvora/blocklace/internal/auth"
	"github.com/salvora/blocklace/internal/feed"
	"github.com/salvora/blocklace/internal/sequencer"
)

const (
	// maxExportBytes limits the evidence in a bundle, so that its encoding fits a response.
	maxExportBytes = 64 << 20
	// disclosureOverheadBytes is about what a disclosure adds to the content that it opens.
	disclosureOverheadBytes = 512
	// publicationWait is how long an export waits for an acknowledged own block to be exposed.
	publicationWait = 2 * time.Second
)

func (s *service) Export(ctx context.Context, request *lacev1.ExportRequest) (*lacev1.ExportResponse, error) {
	isInterval := request.GetFirstSequence() != 0 || request.GetLastSequence() != 0
	if request.GetOffender() != "" && !isInterval && request.GetProposal() == nil {
		return s.exportEquivocation(ctx, request.GetOffender())
	}
	if request.GetOffender() != "" || isInterval == (request.GetProposal() != nil) {
		return nil, newInvalidArgument("set exactly one of proposal, offender and the pair of first_sequence and last_sequence")
	}
	export := &exporter{service: s, parts: parseParts(request.GetParts()), attested: map[block.ID]bool{}}
	if len(export.parts) > 0 {
		if _, err := s.authorize(ctx, auth.ReadContent); err != nil {
			return nil, err
		}
	}
	if _, err := getCallMemory(ctx).exports.reserve(ctx, 1); err != nil {
		return nil, err
	}
	var err error
	if isInterval {
		err = export.addInterval(ctx, request.GetFirstSequence(), request.GetLastSequence())
	} else {
		err = export.addDecision(ctx, request.GetProposal())
	}
	if err != nil {
		return nil, err
	}
	encoding, err := export.bundle.Encode()
	if err != nil {
		return nil, err
	}
	detail := fmt.Sprintf("parts %v", export.parts)
	if isInterval {
		detail += fmt.Sprintf(" of sequences %d to %d", request.GetFirstSequence(), request.GetLastSequence())
	}
	return &lacev1.ExportResponse{Bundle: encoding}, s.logAccess(ctx, "export", detail, export.opened...)
}

func (s *service) exportEquivocation(ctx context.Context, name string) (*lacev1.ExportResponse, error) {
	offender, err := s.resolveMember("offender", name)
	if err != nil {
		return nil, err
	}
	for _, proof := range s.Replica.Evidence() {
		if proof.Offender() == offender {
			encoding, err := bundle.NewEquivocation(s.Replica.Roster(), proof).Encode()
			if err != nil {
				return nil, err
			}
			return &lacev1.ExportResponse{Bundle: encoding}, s.logAccess(ctx, "export", "proof against "+offender.String())
		}
	}
	return nil, connect.Errorf(connect.CodeNotFound, "node holds no proof against member %s", offender)
}

// exporter builds one bundle.
type exporter struct {
	*service
	parts  []block.Part
	bundle *bundle.Bundle
	// attested holds the last block of each range in the bundle.
	attested  map[block.ID]bool
	byteCount int
	// opened lists the own records that the bundle discloses.
	opened []block.ID
	// erasureSequences lists the own blocks that hold the tags of the bundle's erasures.
	erasureSequences []uint64
}

func (e *exporter) addDecision(ctx context.Context, proposal *lacev1.Proposal) error {
	id, disclosure, err := e.parseProposal(ctx, proposal, time.Now().Add(publicationWait))
	if err != nil {
		return err
	}
	if disclosure != nil && len(e.parts) > 0 {
		return newInvalidArgument("set either parts or proposal.disclosure")
	}
	decision, err := e.waitForBlock(ctx, id, time.Now().Add(publicationWait))
	if err != nil {
		return err
	}
	e.bundle = bundle.NewDecision(e.Replica.Roster(), id)
	if err := e.attest(decision.Range); err != nil {
		return err
	}
	if disclosure != nil {
		e.bundle.AddDisclosure(disclosure)
	}
	if id.Creator == e.Self.Member || len(e.parts) > 0 {
		content, err := e.readContent(ctx, id)
		if err == nil {
			err = e.addRecord(&content)
		}
		if err != nil {
			return err
		}
	}
	if err := e.attestAnswers(ctx, decision); err != nil {
		return err
	}
	return e.attestErasures(ctx)
}

// attestAnswers adds the tagged blocks that reference decision. A bundle with two blocks at one
// sequence is invalid, so of a forked chain it adds only the branch that comes first in the log.
func (e *exporter) attestAnswers(ctx context.Context, decision feed.Block) error {
	lastAttested := map[block.MemberID]block.ID{decision.ID.Creator: decision.Range.LastID()}
	return visitAll(ctx, feed.NewReader(e.view, e.references, feed.Cursor{}, feed.Filter{References: &decision.ID}), func(answer feed.Block) error {
		last := answer.Range.LastID()
		if len(answer.Header.Tags) == 0 || e.attested[last] {
			return nil
		}
		if previous, found := lastAttested[last.Creator]; found {
			if isAncestor, err := e.view.IsChainAncestor(previous, last); !isAncestor || err != nil {
				return err
			}
		}
		lastAttested[last.Creator] = last
		return e.attest(answer.Range)
	})
}

func (e *exporter) addInterval(ctx context.Context, first, last uint64) error {
	if first == 0 || last < first {
		return newInvalidArgument("interval is %d to %d, expected 1 <= first_sequence <= last_sequence", first, last)
	}
	if err := lacev1.CheckLimit("number of blocks in the interval", int(min(last-first, block.MaxSequence))+1, lacev1.MaxExportBlocks); err != nil {
		return err
	}
	end, err := e.waitForSequence(ctx, e.Self.Member, last, time.Now().Add(publicationWait))
	if err != nil {
		return err
	}
	e.bundle = bundle.NewInterval(e.Replica.Roster(), first, end.ID)
	chain := feed.Filter{Creators: []block.MemberID{e.Self.Member}, FirstSequence: first, LastSequence: last}
	if err := visitAll(ctx, feed.NewReader(e.view, nil, feed.Cursor{}, chain), func(own feed.Block) error { return e.attest(own.Range) }); err != nil {
		return err
	}
	filter := sequencer.RecordFilter{FirstSequence: first, LastSequence: last, IncludesContent: hasErasablePart(e.parts)}
	for {
		records, err := e.listRecords(ctx, filter)
		for i := 0; i < len(records.Records) && err == nil; i++ {
			err = e.addRecord(&records.Records[i])
		}
		if err != nil {
			return err
		}
		if !records.HasMore {
			return e.attestErasures(ctx)
		}
		filter.FirstSequence = records.NextSequence
	}
}

// addRecord adds the requested parts of an own record and, if it is erased, the means to verify that.
func (e *exporter) addRecord(content *sequencer.Content) error {
	if content.State == sequencer.ContentErased {
		e.bundle.AddErasure(content.ID, content.Record.Metadata.Salt)
		e.erasureSequences = append(e.erasureSequences, content.ErasureSequence)
	}
	if !content.State.HasMetadata() {
		return nil
	}
	disclosure, size := discloseContent(content, e.parts), 0
	for _, opening := range disclosure.Openings() {
		if opening != nil {
			size = max(size, disclosureOverheadBytes) + len(opening.Content)
		}
	}
	if size > 0 {
		e.bundle.AddDisclosure(disclosure)
		e.opened = append(e.opened, content.ID)
	}
	return e.countBytes(size)
}

func (e *exporter) attestErasures(ctx context.Context) error {
	slices.Sort(e.erasureSequences)
	for _, sequence := range slices.Compact(e.erasureSequences) {
		erasure, err := e.waitForSequence(ctx, e.Self.Member, sequence, time.Now().Add(publicationWait))
		if connect.CodeOf(err) == connect.CodeNotFound {
			return connect.Errorf(connect.CodeUnavailable, "node does not yet expose own block %d, which records an erasure", sequence)
		}
		if err == nil {
			err = e.attest(erasure.Range)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *exporter) attest(signed *block.HashedRange) error {
	if e.attested[signed.LastID()] {
		return nil
	}
	e.attested[signed.LastID()] = true
	attestation, err := feed.Attest(e.view, signed)
	if err != nil {
		return err
	}
	e.bundle.AddAttestation(&attestation)
	return e.countBytes(signed.EncodedSize() + block.CredentialSize)
}

func (e *exporter) countBytes(size int) error {
	e.byteCount += size
	return lacev1.CheckLimit("bundle size in bytes", e.byteCount, maxExportBytes)
}
