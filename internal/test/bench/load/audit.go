package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/bench/result"
	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

const (
	auditReaderCount     = 16
	signatureBatchLength = 256
)

// ErrUnverifiable reports an exposed block that no valid signature covers.
var ErrUnverifiable = errors.New("exposed block does not verify")

// ListVerifiedBlocks calls visit for each of a creator's blocks beyond the history,
// with its signing key, after checking it against a signature and the genesis file.
func ListVerifiedBlocks(
	ctx context.Context,
	t *trial.Trial,
	service lacev1.LaceServiceClient,
	creator int,
	visit func(*block.Header, block.PublicKey),
) error {
	request := &lacev1.ListBlocksRequest{
		Filter: &lacev1.Filter{
			Creators:      []string{t.MemberIDs[creator].String()},
			FirstSequence: t.Sampling.GetHistoryHead(creator) + 1,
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

// Audit checks every receipt against the organization's chain, reads back the
// contents until ctx ends, and returns the record. Call it after Run has returned.
func (g *Generator) Audit(ctx context.Context) *result.Client {
	pointers, err := g.auditChain(ctx)
	if errors.Is(err, ErrUnverifiable) {
		g.trial.Findings.AddViolation("organization %d: %v", g.options.Organization, err)
	} else if err != nil {
		g.trial.Findings.AddViolation(
			"organization %d does not serve its chain after the run: %v",
			g.options.Organization,
			err,
		)
	}
	g.auditContents(ctx)
	g.summarizeReceipts(pointers)
	return g.record
}

// auditChain returns the pointers of the receipts' blocks, by sequence.
func (g *Generator) auditChain(ctx context.Context) (map[uint64][]block.Pointer, error) {
	pointers := map[uint64][]block.Pointer{}
	var checks []block.SignatureCheck
	recordCount := 0
	err := ListVerifiedBlocks(
		ctx,
		g.trial,
		g.options.Client,
		g.options.Organization,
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
		if _, isPresent := pointers[r.id.Sequence]; !isPresent && !g.mayLoseData() {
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

// auditContents reads the appended and the erased records in random order, so
// that an audit that runs out of time has still covered the whole run evenly.
func (g *Generator) auditContents(ctx context.Context) {
	targets := make([]target, 0, len(g.receipts))
	for _, r := range g.receipts {
		targets = append(targets, target(r.id))
	}
	for sequence := range g.erasures {
		if g.receiptsBySequence[sequence] == nil {
			targets = append(targets, target{Creator: g.trial.MemberIDs[g.options.Organization], Sequence: sequence})
		}
	}
	g.trial.Workload.NewRandom(
		"audit",
	).Shuffle(
		len(targets),
		func(i, j int) { targets[i], targets[j] = targets[j], targets[i] },
	)

	var nextIndex, verifiedCount atomic.Int64
	var group sync.WaitGroup
	for range auditReaderCount {
		group.Go(func() {
			for i := nextIndex.Add(1) - 1; i < int64(len(targets)) && ctx.Err() == nil; i = nextIndex.Add(1) - 1 {
				began := time.Now()
				err := g.readContent(ctx, targets[i])
				if err == nil {
					verifiedCount.Add(1)
				} else if time.Since(began) > workload.CompletionTimeout && !g.mayLoseData() {
					g.trial.Findings.AddViolation(
						"organization %d does not serve the content of %v after the run: %v",
						g.options.Organization,
						targets[i],
						err,
					)
				}
			}
		})
	}
	group.Wait()
	g.record.Counts.VerifiedContents = int(verifiedCount.Load())
}

// summarizeReceipts fills the record's samples, marks and highest sequences.
func (g *Generator) summarizeReceipts(pointers map[uint64][]block.Pointer) {
	for _, r := range g.receipts {
		sample := result.Sample{Sequence: r.id.Sequence, Scheduled: r.scheduled, Acknowledged: r.acknowledged}
		g.trial.RecordAppend(g.record, sample, pointers[r.id.Sequence])
	}
}
