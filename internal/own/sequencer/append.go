package sequencer

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/kindset"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/stagetrace"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// maxUnpublishedBlocks refuses appends while publication cannot keep up.
const maxUnpublishedBlocks = 1 << 18

// appendBatch is one call of Append. A record is undecided until its result has an ID or an error.
type appendBatch struct {
	operation *operation
	records   []appendRecord
	results   []AppendResult
	// signers has the signer of each result that gets a receipt.
	signers        []crypto.Signer
	signatureCount int
	done           func([]AppendResult)
	order          uint64
}

type appendRecord struct {
	item         ownchain.Item
	metadata     block.Metadata
	content      []byte
	keyOwner     string
	allowedKinds kindset.Set
	// duplicateOf is the block that has used the idempotency key.
	duplicateOf                                uint64
	keepsOrder, omitsSignature, returnsContent bool
}

func (b *appendBatch) isUndecided(i int) bool {
	return b.results[i].Err == nil && b.results[i].ID.Sequence == 0
}

// Append appends one block per request, in order, and reports each result once
// the block and its record are durable on two nodes. A request that fails does
// not affect the others. Append does not retain the requests' memory.
func (s *Sequencer) Append(requests []AppendRequest, done func([]AppendResult)) {
	s.AppendBatches([]Batch{{Requests: requests, Done: done}})
}

// AppendBatches is Append for each batch. Those that need not wait for a referenced block share a log entry.
func (s *Sequencer) AppendBatches(batches []Batch) {
	admitted := make([]*appendBatch, 0, len(batches))
	for _, batch := range batches {
		if prepared := s.prepareBatch(batch.Requests, batch.Done); prepared != nil {
			prepared.operation.abandoned, prepared.order = batch.Abandoned, batch.Order
			admitted = append(admitted, prepared)
		}
	}
	if s.executor.Post(func() error { return s.startBatches(admitted) }) {
		return
	}
	for _, batch := range admitted {
		batch.operation.fail(newUnavailableError(s.Status().WaitingFor))
	}
}

// prepareBatch runs on the caller's goroutine. It returns nil if it has refused the requests.
func (s *Sequencer) prepareBatch(requests []AppendRequest, done func([]AppendResult)) *appendBatch {
	requestCount := len(requests)
	failAll := func(err error) { done(slices.Repeat([]AppendResult{{Err: err}}, requestCount)) }
	size := 0
	for i := range requests {
		size += len(requests[i].Terms) + len(requests[i].Payload)
	}
	if len(requests) > MaxBatchRecords || size > MaxBatchBytes {
		failAll(fmt.Errorf("%w: the batch has %d records of %d bytes; the limits are %d and %d",
			ErrInvalid, len(requests), size, MaxBatchRecords, MaxBatchBytes))
		return nil
	}
	contentBytes := size
	for i := range requests {
		size += requestOverheadBytes + 64*(len(requests[i].References)+len(requests[i].Tags))
	}
	request := s.operations.admit(min(size, 2*MaxBatchBytes), failAll)
	if request == nil {
		return nil
	}
	request.contentBytes = int64(contentBytes)
	request.passage.Start(s.stages)
	batch := &appendBatch{
		operation: request,
		records:   make([]appendRecord, len(requests)),
		results:   make([]AppendResult, len(requests)),
		done:      done,
	}
	now, trackingNonce := s.executor.Now(), s.getTrackingNonce()
	for i := range requests {
		batch.records[i], batch.results[i].Err = s.appender.prepareRecord(&requests[i], now, trackingNonce)
	}
	return batch
}

func (s *Sequencer) startBatches(batches []*appendBatch) error {
	refusal := s.checkReady()
	if refusal == nil && !s.space.mayAppend() {
		refusal = errLowSpace
	}
	if err := s.node.CheckSites(); refusal == nil && err != nil {
		refusal = fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	for _, batch := range batches {
		if refusal != nil {
			batch.operation.fail(fmt.Errorf("%w; %w", refusal, ErrNotSubmitted))
		}
		if batch.operation.IsFinished() {
			continue
		}
		batch.operation.passage.Enter(stagetrace.AppendReferences)
		if err := s.appender.start(batch); err != nil {
			return err
		}
	}
	return nil
}

// signReceipts completes a batch whose results are decided.
func (s *Sequencer) signReceipts(batch *appendBatch) {
	batch.operation.passage.Enter(stagetrace.AppendSigning)
	if s.confirmer.MaySign() {
		s.receipts.enqueue(batch)
	} else {
		batch.operation.fail(s.checkReady())
	}
}

// appender takes a batch from its requests to committed blocks: it checks the
// references, proposes the records, and compares each retry with its original.
type appender struct {
	member       block.MemberID
	executor     *cluster.Executor
	node         clusterNode
	chain        *ownchain.Chain
	graph        Graph
	keys         *keySelector
	random       io.Reader
	getStoreHead func() block.ID
	reservations *quotaReservations
	proposer     *proposer
	pointers     *pointerChecker
	repairer     *repairer
	// onResolved receives a batch in which every result has an ID or an error.
	onResolved func(*appendBatch)
}

// prepareRecord salts and hashes a record on the caller's goroutine. trackingNonce is from getTrackingNonce.
func (a *appender) prepareRecord(request *AppendRequest, now time.Time, trackingNonce *uint64) (appendRecord, error) {
	metadata := block.Metadata{Kind: request.Kind, RecordedAt: now, EffectiveAt: request.EffectiveAt}
	if err := validateRequest(request, &metadata); err != nil {
		return appendRecord{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	record := request.Record
	if record == nil {
		var err error
		if record, err = block.NewRecord(a.random, metadata, request.Terms, request.Payload); err != nil {
			return appendRecord{}, err
		}
		if trackingNonce != nil && len(request.Tags) == 0 {
			record.Metadata.Salt = bindCluster(record.Metadata.Salt, *trackingNonce)
		}
		record.Metadata.Salt = bindKeyOwner(record.Metadata.Salt, request.KeyOwner)
	}
	item, content := ownchain.NewRecordItem(a.member, record)
	item.Key = ownchain.HashKey(request.IdempotencyKey)
	item.Header.Tags = slices.Clone(request.Tags)
	for _, id := range request.References {
		pointer := block.Pointer{ID: id, Kind: block.PointerReference}
		if !slices.Contains(item.Header.Pointers, pointer) {
			item.Header.Pointers = append(item.Header.Pointers, pointer)
		}
	}
	return appendRecord{
		item: item, metadata: metadata, content: content, keyOwner: request.KeyOwner, keepsOrder: request.KeepsOrder,
		returnsContent: request.ReturnsContent,
		omitsSignature: request.OmitsSignature,
		allowedKinds:   request.AllowedKinds,
	}, nil
}

func validateRequest(request *AppendRequest, metadata *block.Metadata) error {
	for _, limit := range []struct {
		name           string
		value, maximum int
	}{
		{"bytes of terms and payload", len(request.Terms) + len(request.Payload), MaxRecordBytes},
		{"references", len(request.References), block.MaxPointers},
		{"tags", len(request.Tags), block.MaxTags},
		{"bytes of idempotency key", len(request.IdempotencyKey), MaxIdempotencyKeyBytes},
	} {
		if limit.value > limit.maximum {
			return fmt.Errorf("%d %s exceed the limit of %d", limit.value, limit.name, limit.maximum)
		}
	}
	for _, id := range request.References {
		if id.Sequence < 1 || id.Sequence > block.MaxSequence {
			return fmt.Errorf("reference %s has no valid sequence", id)
		}
	}
	return metadata.Validate()
}

func (a *appender) start(batch *appendBatch) error {
	if a.chain.Head().Sequence > a.getStoreHead().Sequence+maxUnpublishedBlocks {
		batch.operation.refuse(fmt.Sprintf("more than %d own blocks are not yet published", maxUnpublishedBlocks))
		return nil
	}
	if _, err := a.keys.getSigner(a.chain.Head().Sequence + 1); err == nil {
		return a.checkRecords(batch)
	}
	// This node may not have applied the rotation that retired the key.
	a.node.AwaitBarrier(batch.operation, func() error {
		if _, err := a.keys.getSigner(a.chain.Head().Sequence + 1); err != nil {
			batch.operation.fail(err)
			return nil
		}
		return a.checkRecords(batch)
	})
	return nil
}

func (a *appender) checkRecords(batch *appendBatch) (err error) {
	var references []block.ID
	quotaErr, roomBytes, costBytes := a.graph.CheckQuota(), a.graph.GetQuotaRoom().RecordBytes, int64(0)
	for i := range batch.records {
		// A retry that is recognized here leaves no copy of its content in the log.
		record := &batch.records[i]
		record.item.Key, record.duplicateOf, err = a.chain.FindAllowedKey(record.item.Key, record.allowedKinds)
		if err != nil {
			return err
		}
		if header := &record.item.Header; record.duplicateOf == 0 && quotaErr == nil && batch.isUndecided(i) {
			if cost := quota.EstimateBlockCost(len(header.Pointers), len(header.Tags)); costBytes+cost <= roomBytes {
				costBytes += cost
			} else {
				quotaErr = fmt.Errorf("one request may now take %d bytes of it", roomBytes)
			}
		}
		if record.duplicateOf == 0 && quotaErr != nil && batch.isUndecided(i) {
			batch.results[i].Err = fmt.Errorf("%w: %w", ErrQuotaExhausted, quotaErr)
		} else if record.duplicateOf == 0 {
			record.item.KeyCheckedSequence = a.chain.Head().Sequence
			for _, pointer := range record.item.Header.Pointers {
				references = append(references, pointer.ID)
			}
		}
	}
	if !a.reservations.reserve(batch.operation, costBytes, roomBytes) {
		return nil
	}
	askSiblings := func() error {
		return a.checkReferences(batch.operation, references, func(errs map[block.ID]error) error {
			a.proposeRecords(batch, errs, standingCheck{})
			return nil
		})
	}
	creators, err := a.listCreatorsForSibling(references)
	if err != nil {
		return err
	}
	if len(creators) == 0 {
		return askSiblings()
	}
	a.proposeRecords(batch, nil, standingCheck{creators: creators, onRefused: askSiblings})
	return nil
}

// checkReferences calls done with the error of each ID that no block may point to.
func (a *appender) checkReferences(request *operation, ids []block.ID, done func(map[block.ID]error) error) error {
	if len(ids) == 0 {
		return done(nil)
	}
	slices.SortFunc(ids, block.ID.Compare)
	var own, foreign []block.ID
	for _, id := range slices.Compact(ids) {
		if id.Creator == a.member {
			own = append(own, id)
		} else {
			foreign = append(foreign, id)
		}
	}
	return awaitOwnBlocks(a.node, a.chain, request, own, func() error {
		errs := map[block.ID]error{}
		return a.executor.ForEach(len(own), func(i int) error {
			isHeld, err := a.chain.Contains(own[i])
			if !isHeld {
				errs[own[i]] = fmt.Errorf("%w: %s", ErrUnknownReference, own[i])
			}
			return err
		}, func() error {
			return a.pointers.checkReferences(foreign, func(foreignErrs []error) error {
				for i, id := range foreign {
					errs[id] = foreignErrs[i]
				}
				return done(errs)
			})
		})
	})
}

func (a *appender) proposeRecords(batch *appendBatch, referenceErrs map[block.ID]error, standing standingCheck) {
	batch.operation.passage.Enter(stagetrace.AppendCommit)
	var proposal ownchain.Proposal
	var proposed []int
	var retryableErr error
	for i := range batch.records {
		record := &batch.records[i]
		if record.duplicateOf != 0 {
			continue
		}
		for _, pointer := range record.item.Header.Pointers {
			if batch.isUndecided(i) {
				batch.results[i].Err = referenceErrs[pointer.ID]
			}
		}
		if errors.Is(batch.results[i].Err, ErrUnavailable) {
			retryableErr = batch.results[i].Err
		} else if record.keepsOrder && batch.isUndecided(i) {
			batch.results[i].Err = retryableErr
		}
		if batch.isUndecided(i) {
			proposed = append(proposed, i)
			proposal.Items = append(proposal.Items, record.item.Encode())
			proposal.Contents = append(proposal.Contents, record.content)
		}
	}
	if len(proposed) == 0 {
		// The comparison must reflect every acknowledged erasure, as it does after a proposal.
		a.node.AwaitBarrier(batch.operation, func() error { return a.resolveDuplicates(batch) })
		return
	}
	pending := a.proposer.propose(batch.operation, proposal, func(outcomes []ownchain.Outcome) error {
		for position, i := range proposed {
			outcome := &outcomes[position]
			batch.results[i].ID = outcome.ID
			batch.records[i].duplicateOf = outcome.DuplicateOf
			if outcome.Err != nil {
				batch.results[i].Err = fmt.Errorf("%w: %w", ErrInvalid, outcome.Err)
			}
			if record := &batch.records[i]; record.returnsContent && outcome.ID.Sequence != 0 {
				batch.results[i].Content = &Content{
					ID: outcome.ID, State: ContentAvailable,
					Record: record.item.GetRecord(record.content), Digests: record.item.GetDigests(a.member),
				}
			}
		}
		return a.resolveDuplicates(batch)
	})
	pending.order, pending.standing = batch.order, standing
}

// resolveDuplicates compares each retry with the original.
func (a *appender) resolveDuplicates(batch *appendBatch) error {
	var readErr error
	return a.executor.ForEach(len(batch.records), func(i int) (err error) {
		record, result := &batch.records[i], &batch.results[i]
		if readErr != nil || batch.operation.IsFinished() {
			return nil
		}
		if result.Err != nil && result.ID.Sequence == 0 {
			// The references of a retry were checked if this node had not yet applied the original.
			record.duplicateOf, err = a.chain.FindKey(record.item.Key)
			if record.duplicateOf != 0 {
				result.Err = nil
			}
		}
		if err == nil && batch.isUndecided(i) {
			readErr = a.compareWithOriginal(record, result)
		}
		return err
	}, func() error {
		if readErr != nil {
			return a.repairer.retryAfterRepair(readErr, batch.operation, func() error { return a.resolveDuplicates(batch) })
		}
		batch.operation.passage.Enter(stagetrace.AppendAgreement)
		a.onResolved(batch)
		return nil
	})
}

func (a *appender) compareWithOriginal(record *appendRecord, result *AppendResult) error {
	original, err := a.chain.ReadContent(record.duplicateOf, true)
	if err != nil {
		return err
	}
	if original.IsHiddenFrom(record.allowedKinds) { // It was applied after checkRecords, so a retry passes it.
		result.Err = newUnavailableError("the latest records")
		return nil
	}
	item, _, err := a.chain.ReadItem(record.duplicateOf)
	if err != nil {
		return err
	}
	result.ID, result.IsKeyErased = original.ID, original.State == ContentErased || original.State == ContentLost
	switch {
	case !record.mayBeRetryOf(&original, &item):
		result.Err = fmt.Errorf("%w: it created block %s", ErrKeyConflict, original.ID)
	case bindKeyOwner(item.Metadata.Salt, record.keyOwner) != item.Metadata.Salt:
		result.Err = fmt.Errorf("%w: it created block %s", ErrKeyOwnerConflict, original.ID)
	case original.State == ContentErased:
		const format = "%w: it created block %s; this request's content is neither compared nor stored"
		result.Err = fmt.Errorf(format, ErrKeyErased, original.ID)
	case original.State == ContentLost:
		const format = "%w: it created block %s, whose content is lost; this request's content is not stored"
		result.Err = fmt.Errorf(format, ErrKeyErased, original.ID)
	default:
		result.IsDuplicate = true
	}
	return nil
}

// mayBeRetryOf compares what remains of the original. Nothing that could identify
// erased terms or an erased payload is kept, so only their sizes are compared.
func (r *appendRecord) mayBeRetryOf(original *Content, item *ownchain.Item) bool {
	// A record that was erased before it was loaded has no sizes.
	if item.ContentBytes != 0 && (item.ContentBytes != r.item.ContentBytes || item.TermsBytes != r.item.TermsBytes) {
		return false
	}
	header := &item.Header
	references := slices.DeleteFunc(
		header.Pointers,
		func(pointer block.Pointer) bool { return pointer.Kind != block.PointerReference },
	)
	hasSameHeader := slices.Equal(r.item.Header.Pointers, references) && slices.Equal(r.item.Header.Tags, header.Tags)
	hasSameMetadata := r.metadata.Kind == original.Metadata.Kind &&
		r.metadata.EffectiveAt.UnixMicro() == original.Metadata.EffectiveAt.UnixMicro()
	retried := r.item.GetRecord(r.content)
	hasSameContent := bytes.Equal(retried.Terms.Content, original.Record.Terms.Content) &&
		bytes.Equal(retried.Payload.Content, original.Record.Payload.Content)
	return hasSameHeader && hasSameMetadata && (hasSameContent || original.State != ContentAvailable)
}
