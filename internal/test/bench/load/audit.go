package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
)

const (
	auditReaderCount     = 64
	signatureBatchLength = 256
	nodeAnswerTimeout    = 2 * time.Second
	// maxContentReadsPerNode lets the audit of a busy organization end in seconds on a small machine.
	maxContentReadsPerNode = 10_000
)

// ErrUnverifiable reports an exposed block that no valid signature covers.
var ErrUnverifiable = errors.New("exposed block does not verify")

// ListVerifiedBlocks calls visit for each of a creator's blocks from firstSequence on,
// with its signing key, after checking it against a signature and the genesis file.
func ListVerifiedBlocks(
	ctx context.Context,
	t *trial.Trial,
	service lacev1.LaceServiceClient,
	creator int,
	firstSequence uint64,
	visit func(*block.Header, block.PublicKey),
) error {
	request := &lacev1.ListBlocksRequest{
		Filter: &lacev1.Filter{
			Creators:      []string{t.MemberIDs[creator].String()},
			FirstSequence: firstSequence,
		},
		IncludeAttestations: true,
	}
	for {
		page, err := service.ListBlocks(ctx, request)
		if err != nil {
			return fmt.Errorf("list the blocks of organization %d: %w", creator, err)
		}
		signingKeys := map[block.Hash]block.PublicKey{}
		for _, message := range page.GetAttestations() {
			attestation, _, err := block.DecodeAttestation(message.GetEncoding())
			if err != nil {
				return fmt.Errorf("%w: %w", ErrUnverifiable, err)
			}
			verified, err := t.Roster.VerifyAttestation(&attestation)
			if err != nil {
				return fmt.Errorf("%w: %w", ErrUnverifiable, err)
			}
			for _, hash := range verified.Hashes {
				signingKeys[hash] = attestation.Credential.Key
			}
		}
		for _, message := range page.GetBlocks() {
			header, err := parseHeader(message)
			if err != nil {
				return fmt.Errorf("%w: %w", ErrUnverifiable, err)
			}
			key, isSigned := signingKeys[header.Hash()]
			if !isSigned {
				return fmt.Errorf("%w: no attestation covers %v", ErrUnverifiable, header.ID())
			}
			visit(header, key)
		}
		if !page.GetHasMore() {
			return nil
		}
		request.Cursor = page.GetCursor()
	}
}

// Audit checks every receipt against the organization's chain, reads back contents, and returns the record. Call it
// after Run has returned. The run is invalid if ctx ends first.
func (g *Generator) Audit(ctx context.Context) *result.Client {
	var pointers map[uint64][]block.Pointer
	err := retry(ctx, func() error {
		service, err := g.findCurrentNode(ctx)
		if err == nil {
			pointers, err = g.auditChain(ctx, service)
		}
		if errors.Is(err, ErrUnverifiable) {
			g.trial.Findings.AddViolation("organization %d: %v", g.options.Organization, err)
			return nil
		}
		return err
	})
	if err == nil {
		err = g.auditContents(ctx)
	}
	if err != nil {
		g.trial.Findings.AddInvalid("the audit of organization %d timed out: %v", g.options.Organization, err)
	}
	g.auditWatchers()
	g.summarizeReceipts(pointers)
	return g.record
}

// findCurrentNode returns a node that exposes the chain up to the last receipt. What is missing at any other node may
// only be late.
func (g *Generator) findCurrentNode(ctx context.Context) (service lacev1.LaceServiceClient, err error) {
	sequence, _ := g.GetProgress()
	if sequence == 0 || g.mayLoseData() {
		return g.options.Client, nil
	}
	last := target{Creator: g.trial.MemberIDs[g.options.Organization], Sequence: sequence}
	for offset := range g.options.Nodes {
		// Each machine starts with its own node, which spreads the work.
		service = g.options.Nodes[(g.options.NodeIndexes[0]+offset)%len(g.options.Nodes)]
		call, cancel := context.WithTimeout(ctx, nodeAnswerTimeout)
		_, err = service.GetBlock(call, &lacev1.GetBlockRequest{Id: last.String()})
		cancel()
		if err == nil {
			return service, nil
		}
	}
	return nil, fmt.Errorf("no node exposes its acknowledged block %d, which is late or lost: %w", sequence, err)
}

// auditChain returns the pointers of the receipts' blocks, by sequence.
func (g *Generator) auditChain(
	ctx context.Context, service lacev1.LaceServiceClient,
) (map[uint64][]block.Pointer, error) {
	pointers := map[uint64][]block.Pointer{}
	var checks []block.SignatureCheck
	recordCount := 0
	err := ListVerifiedBlocks(
		ctx,
		g.trial,
		service,
		g.options.Organization,
		g.trial.Sampling.GetHistoryHead(g.options.Organization)+1,
		func(header *block.Header, key block.PublicKey) {
			if !header.Empty {
				recordCount++
			}
			r := g.receiptsBySequence[header.Sequence]
			if r == nil || r.id != header.ID() {
				return
			}
			pointers[header.Sequence] = header.Pointers
			checks = append(checks, block.SignatureCheck{Key: key, ID: r.id, Signature: r.signature})
			if r.reference != nil &&
				!slices.Contains(header.Pointers, block.Pointer{ID: *r.reference, Kind: block.PointerReference}) {
				g.trial.Findings.AddViolation(
					"organization %d: block %v lacks its reference to %v",
					g.options.Organization,
					r.id,
					*r.reference,
				)
			}
		},
	)
	if err != nil {
		return pointers, err
	}
	g.record.ChainRecordCount = recordCount
	for _, r := range g.receipts {
		if _, isPresent := pointers[r.id.Sequence]; isPresent {
			continue
		}
		r.isLost = true
		if !g.mayLoseData() {
			g.trial.Findings.AddViolation(
				"organization %d: block %v, acknowledged at %v, is not in the chain",
				g.options.Organization,
				r.id,
				r.acknowledged,
			)
		}
	}
	for batch := range slices.Chunk(checks, signatureBatchLength) {
		for i, isValid := range g.trial.Roster.Verifier().Verify(batch) {
			if !isValid {
				g.trial.Findings.AddViolation(
					"organization %d: the receipt of %v has an invalid signature",
					g.options.Organization,
					batch[i].ID,
				)
			}
		}
	}
	g.record.Counts.VerifiedReceipts = len(checks)
	return pointers, nil
}

// auditContents reads the appended and the erased records, or a random sample of them. It returns an
// error if ctx ends first.
func (g *Generator) auditContents(ctx context.Context) error {
	targets := make([]target, 0, len(g.receipts))
	for _, r := range g.receipts {
		if !r.isLost {
			targets = append(targets, target(r.id))
		}
	}
	for sequence := range g.erasures {
		if g.receiptsBySequence[sequence] == nil {
			targets = append(targets, target{Creator: g.trial.MemberIDs[g.options.Organization], Sequence: sequence})
		}
	}
	random := g.trial.Workload.NewRandom("audit")
	random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
	targets = targets[:min(len(targets), maxContentReadsPerNode*len(g.options.NodeIndexes))]

	var verifiedCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(auditReaderCount)
	for _, next := range targets {
		group.Go(func() error {
			err := g.readContent(ctx, next)
			if err == nil {
				verifiedCount.Add(1)
			} else if !errors.Is(err, errWrongAnswer) {
				return fmt.Errorf("read the content of %v: %w", next, err)
			}
			return nil
		})
	}
	err := group.Wait()
	g.record.Counts.VerifiedContents = int(verifiedCount.Load())
	return err
}

// summarizeReceipts fills the record's samples, marks and highest sequences.
func (g *Generator) summarizeReceipts(pointers map[uint64][]block.Pointer) {
	for _, r := range g.receipts {
		sample := result.Sample{Sequence: r.id.Sequence, Scheduled: r.scheduled, Acknowledged: r.acknowledged}
		g.trial.RecordAppend(g.record, sample, pointers[r.id.Sequence])
	}
}
