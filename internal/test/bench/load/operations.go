package load

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const recordKind = "benchmark"

var errWrongAnswer = errors.New("wrong answer")

// reportWrongAnswer records a violation and returns the operation's error.
func (g *Generator) reportWrongAnswer(format string, arguments ...any) error {
	g.trial.Findings.AddViolation("organization %d: "+format, append([]any{g.options.Organization}, arguments...)...)
	return errWrongAnswer
}

func (g *Generator) newRecord(payload workload.Payload) *lacev1.AppendRequest {
	record := &lacev1.AppendRequest{Kind: recordKind, Payload: payload.Generate()}
	if g.options.OnPayload != nil {
		g.options.OnPayload(record.GetPayload())
	}
	return record
}

func (g *Generator) appendRecord(
	ctx context.Context,
	scheduled time.Duration,
	request workload.Request,
	reference target,
) error {
	r := &receipt{payload: request.Payload, scheduled: scheduled}
	message := g.newRecord(request.Payload)
	message.IdempotencyKey = rand.Text()
	if reference != (target{}) {
		id, err := g.resolveTarget(ctx, reference)
		if err != nil {
			return err
		}
		r.reference, message.References = &id, []string{id.String()}
	}
	var response *lacev1.AppendResponse
	isReferenceDropped := false
	err := retry(ctx, func() (err error) {
		response, err = g.options.Client.Append(ctx, message)
		if err != nil && r.reference != nil && g.isRefusedReference(err, r.reference.Creator) {
			r.reference, isReferenceDropped = nil, true
			message = &lacev1.AppendRequest{
				Kind:           recordKind,
				Payload:        message.GetPayload(),
				IdempotencyKey: message.GetIdempotencyKey(),
			}
			response, err = g.options.Client.Append(ctx, message)
		}
		return err
	})
	if err != nil {
		return err
	}
	return g.addReceipt(r, response, isReferenceDropped)
}

// appendBatch appends records without references in one call, and records the outcome of each.
func (g *Generator) appendBatch(ctx context.Context, scheduled time.Duration, requests []workload.Request) {
	batch := &lacev1.BatchAppendRequest{Records: make([]*lacev1.AppendRequest, len(requests))}
	for index, request := range requests {
		batch.Records[index] = g.newRecord(request.Payload)
		batch.Records[index].IdempotencyKey = rand.Text()
	}
	var response *lacev1.BatchAppendResponse
	batchErr := retry(ctx, func() (err error) {
		response, err = g.options.Client.BatchAppend(ctx, batch)
		for _, result := range response.GetResults() {
			err = cmp.Or(err, result.GetError().Err())
		}
		return err
	})
	for index, request := range requests {
		err := batchErr
		if err == nil {
			r := &receipt{payload: request.Payload, scheduled: scheduled}
			err = g.addReceipt(r, response.GetResults()[index].GetReceipt(), false)
		}
		g.recordOutcome(workload.Append, scheduled, err)
	}
}

func (g *Generator) isRefusedReference(err error, creator block.MemberID) bool {
	code := connect.CodeOf(err)
	return (code == connect.CodeFailedPrecondition || code == connect.CodeNotFound) &&
		!g.trial.Workload.IsHonest(g.trial.Organizations[creator])
}

func (g *Generator) addReceipt(r *receipt, response *lacev1.AppendResponse, isReferenceDropped bool) (err error) {
	r.id, err = block.ParseID(response.GetId())
	if err != nil || r.id.Creator != g.trial.MemberIDs[g.options.Organization] ||
		len(response.GetSignature()) != len(r.signature) ||
		r.id.Sequence <= g.trial.Sampling.GetHistoryHead(g.options.Organization) {
		return g.reportWrongAnswer("the receipt %v names no new own block or lacks a signature", response)
	}
	r.signature = block.Signature(response.GetSignature())
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if other := g.receiptsBySequence[r.id.Sequence]; other != nil {
		return g.reportWrongAnswer("two appends got the receipts %v and %v", other.id, r.id)
	}
	r.acknowledged = g.trial.Clock.Now()
	g.receipts = append(g.receipts, r)
	g.receiptsBySequence[r.id.Sequence] = r
	if isReferenceDropped {
		g.record.Counts.DroppedReferences++
	} else if r.reference != nil {
		g.record.Counts.References++
	}
	return nil
}

// resolveTarget returns the target's ID, which takes a request for a history block.
func (g *Generator) resolveTarget(ctx context.Context, t target) (block.ID, error) {
	if t.hasHash() {
		return block.ID(t), nil
	}
	return g.readBlock(ctx, t)
}

func (g *Generator) readBlock(ctx context.Context, t target) (block.ID, error) {
	var response *lacev1.GetBlockResponse
	err := retry(ctx, func() (err error) {
		response, err = g.options.Client.GetBlock(ctx, &lacev1.GetBlockRequest{Id: t.String()})
		return err
	})
	if err != nil {
		return block.ID{}, err
	}
	header, err := parseHeader(response.GetBlock())
	if err != nil {
		return block.ID{}, g.reportWrongAnswer("the answer for block %v is invalid: %v", t, err)
	}
	id := header.ID()
	if id.Creator != t.Creator || id.Sequence != t.Sequence || t.hasHash() && id.Hash != t.Hash {
		return block.ID{}, g.reportWrongAnswer("a read of block %v returned %v", t, id)
	}
	return id, nil
}

// scanChain reads length blocks from the target on, or the last length exposed blocks if fewer follow it.
func (g *Generator) scanChain(ctx context.Context, t target, length int) error {
	creator := g.trial.Organizations[t.Creator]
	g.mutex.Lock()
	last := min(t.Sequence+uint64(length)-1, g.exposedHeads[creator])
	g.mutex.Unlock()
	first := last - min(last, uint64(length)) + 1
	request := &lacev1.ListBlocksRequest{
		Filter: &lacev1.Filter{Creators: []string{t.Creator.String()}, FirstSequence: first, LastSequence: last},
	}
	var messages []*lacev1.Block
	err := retry(ctx, func() error {
		messages, request.Cursor = messages[:0], ""
		for hasMore := true; hasMore; {
			page, err := g.options.Client.ListBlocks(ctx, request)
			if err != nil {
				return err
			}
			messages, request.Cursor, hasMore = append(messages, page.GetBlocks()...), page.GetCursor(), page.GetHasMore()
		}
		if uint64(len(messages)) <= last-first {
			return fmt.Errorf(
				"the node listed %d of the blocks %d to %d of organization %d",
				len(messages),
				first,
				last,
				creator,
			)
		}
		return nil
	})
	if err != nil {
		return err
	}
	var previous block.Hash
	for i, message := range messages {
		header, err := parseHeader(message)
		if err != nil {
			return g.reportWrongAnswer("a scan returned an invalid block: %v", err)
		}
		isChained := header.Sequence == first+uint64(i) && header.Sequence <= last &&
			(i == 0 || header.PreviousHash == previous)
		if header.Creator != t.Creator || !isChained && g.trial.Workload.IsHonest(creator) {
			return g.reportWrongAnswer(
				"a scan of the blocks %d to %d of organization %d returned %v at index %d",
				first,
				last,
				creator,
				header.ID(),
				i,
			)
		}
		previous = header.Hash()
	}
	return nil
}

func (g *Generator) eraseContent(ctx context.Context, t target) error {
	id, err := g.resolveTarget(ctx, t)
	if err != nil {
		return err
	}
	err = retry(ctx, func() error {
		_, err := g.options.Client.Erase(ctx, &lacev1.EraseRequest{Ids: []string{id.String()}})
		return err
	})
	if err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	*g.erasures[id.Sequence] = erasure{isAcknowledged: true, acknowledged: g.trial.Clock.Now()}
	return nil
}

// readContent reads an own record. It must be erased if its erasure was acknowledged
// before the read began, and intact unless one was issued before the read ended.
func (g *Generator) readContent(ctx context.Context, t target) error {
	id, err := g.resolveTarget(ctx, t)
	if err != nil {
		return err
	}
	began := g.trial.Clock.Now()
	var response *lacev1.GetContentResponse
	err = retry(ctx, func() (err error) {
		response, err = g.options.Client.GetContent(ctx, &lacev1.GetContentRequest{Id: id.String()})
		return err
	})
	if err != nil {
		return err
	}
	g.mutex.Lock()
	r, state := g.receiptsBySequence[id.Sequence], g.erasures[id.Sequence]
	mustBeErased := state != nil && state.isAcknowledged && state.acknowledged < began
	g.mutex.Unlock()
	expected, isErasedInHistory := g.getPayload(r, id.Sequence)

	actual, isRight := response.GetPayload(), false
	switch response.GetState() {
	case lacev1.ContentState_CONTENT_STATE_AVAILABLE:
		isRight = !mustBeErased && !isErasedInHistory && bytes.Equal(actual, expected)
	case lacev1.ContentState_CONTENT_STATE_ERASED:
		isRight = (state != nil || isErasedInHistory) && len(actual) == 0
	case lacev1.ContentState_CONTENT_STATE_LOST:
		isRight = g.mayLoseData() && len(actual) == 0
	default:
	}
	if !isRight {
		return g.reportWrongAnswer("a read of %v at %v returned %v with %d bytes; the payload has %d bytes, and erased is %t",
			id, began, response.GetState(), len(actual), len(expected), mustBeErased || isErasedInHistory)
	}
	return nil
}

// mayLoseData reports whether faults destroy data on two of the organization's
// nodes, or the organization starts without part of its own history.
func (g *Generator) mayLoseData() bool {
	leaderCount, isDamaged := 0, map[int]bool{}
	for _, fault := range g.trial.Workload.Faults {
		if !fault.Action.DestroysData() || !fault.Organizations.Contains(g.options.Organization) {
			continue
		}
		if fault.Nodes.IsLeader {
			leaderCount++
			continue
		}
		for index := range network.NodeCount {
			if fault.Nodes.MayContain(index) {
				isDamaged[index] = true
			}
		}
	}
	for _, segment := range g.trial.Workload.History {
		if segment.MissingAt.Contains(g.options.Organization) && segment.Creators.Contains(g.options.Organization) {
			return true
		}
	}
	return leaderCount+len(isDamaged) >= 2
}

// parseHeader rebuilds a header from its API form, and checks that it hashes to its ID.
func parseHeader(message *lacev1.Block) (*block.Header, error) {
	id, err := block.ParseID(message.GetId())
	problems := []error{err}
	header := &block.Header{Creator: id.Creator, Sequence: id.Sequence, Empty: message.GetEmpty()}
	problems = append(problems, header.PreviousHash.UnmarshalText([]byte(message.GetPreviousHash())))
	if !header.Empty {
		problems = append(problems, header.Commitment.UnmarshalText([]byte(message.GetCommitment())))
	}
	for _, pointer := range message.GetPointers() {
		parsed := block.Pointer{Kind: block.PointerTip}
		if pointer.GetKind() == lacev1.PointerKind_POINTER_KIND_REFERENCE {
			parsed.Kind = block.PointerReference
		}
		problems = append(problems, parsed.ID.UnmarshalText([]byte(pointer.GetId())))
		header.Pointers = append(header.Pointers, parsed)
	}
	for _, text := range message.GetTags() {
		tag, err := block.ParseTag(text)
		header.Tags, problems = append(header.Tags, tag), append(problems, err)
	}
	if len(message.GetCredential()) > 0 {
		credential, _, err := block.DecodeCredential(message.GetCredential())
		header.Credential, problems = &credential, append(problems, err)
	}
	if err := errors.Join(append(problems, header.Validate())...); err != nil {
		return nil, fmt.Errorf("block %s: %w", message.GetId(), err)
	}
	if header.ID() != id {
		return nil, fmt.Errorf("block %v hashes to %v", id, header.Hash())
	}
	return header, nil
}
