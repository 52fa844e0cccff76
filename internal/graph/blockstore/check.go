package blockstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

// checkBatchBlocks is how many blocks Check verifies at a time, on all cores.
const checkBatchBlocks = 1 << 15

// CheckProgress counts what Check has verified.
type CheckProgress struct {
	BlockCount, RangeCount uint64
	// TotalBlockCount is the number of blocks in the store.
	TotalBlockCount uint64
}

// Check verifies a store that has no concurrent writer: every checksum, hash,
// credential and signature, that each predecessor is stored no later than the
// group that needs it, and that the index finds each range. It rebuilds corrupt
// journals and indexes. If records are corrupt it returns ErrCorrupt, and Damage
// lists all of them. onProgress may be nil. Unlike the rest of the package, Check
// uses several goroutines.
func Check(
	ctx context.Context,
	s *Store,
	members *roster.Roster,
	onProgress func(CheckProgress),
) (CheckProgress, error) {
	c := checker{view: s.Durable(), members: members, passed: map[branchKey]uint64{}}
	c.progress.TotalBlockCount = s.countBlocks()
	if err := s.scrubAll(ctx); err != nil {
		return c.progress, err
	}
	if damage := s.Damage(); len(damage) > 0 {
		return c.progress, fmt.Errorf("%w: %d ranges, starting with blocks %d to %d of %s",
			ErrCorrupt, len(damage), damage[0].First, damage[0].Last, damage[0].Creator)
	}
	scanner, err := c.view.Scan(nil)
	for err == nil {
		if err = errors.Join(ctx.Err(), c.checkBatch(scanner)); onProgress != nil {
			onProgress(c.progress)
		}
		if c.isFinished {
			break
		}
	}
	if err == nil && c.progress.BlockCount != c.progress.TotalBlockCount {
		err = fmt.Errorf("the log holds %d blocks, but the heads imply %d", c.progress.BlockCount, c.progress.TotalBlockCount)
	}
	return c.progress, err
}

func (s *Store) countBlocks() (count uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, owner := range s.graph.sorted {
		for _, b := range owner.branches {
			if last := b.heads[durableLevel].sequence; last > 0 {
				count += last - b.first + 1
			}
		}
	}
	return count
}

type checker struct {
	view       View
	members    *roster.Roster
	progress   CheckProgress
	isFinished bool
	// passed gives the last sequence of each branch in the groups checked so far.
	passed map[branchKey]uint64
}

// checkedRange is a range of the current batch.
type checkedRange struct {
	signed block.Range
	branch uint32
	// isGroupEnd is set on the last range of a group.
	isGroupEnd bool
	hashed     *block.HashedRange
	// dependencies holds the branch and sequence of the parent and of each pointer target.
	dependencies []dependency
}

type dependency struct {
	key      branchKey
	sequence uint64
}

func (c *checker) checkBatch(scanner *Scanner) error {
	var batch []checkedRange
	blockCount := 0
	for blockCount < checkBatchBlocks {
		group, err := scanner.Next()
		if c.isFinished = errors.Is(err, io.EOF); c.isFinished {
			break
		} else if err != nil {
			return err
		}
		for i, signed := range group.Ranges {
			batch = append(batch, checkedRange{signed: signed, branch: group.Branches[i], isGroupEnd: i == len(group.Ranges)-1})
			blockCount += signed.Count
		}
	}
	var workers errgroup.Group
	for chunk := range slices.Chunk(batch, len(batch)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() error { return c.verifyRanges(chunk) })
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	if err := c.checkOrder(batch); err != nil {
		return err
	}
	c.progress.BlockCount += uint64(blockCount)
	c.progress.RangeCount += uint64(len(batch))
	return nil
}

func (c *checker) verifyRanges(ranges []checkedRange) error {
	checks := make([]block.SignatureCheck, len(ranges))
	for i := range ranges {
		r := &ranges[i]
		key, err := c.resolveRange(r)
		if err != nil {
			return fmt.Errorf("blocks %d to %d of %s: %w", r.signed.First, r.signed.Last(), r.signed.Creator, err)
		}
		checks[i] = block.SignatureCheck{Key: key, ID: r.hashed.LastID(), Signature: r.signed.Signature}
	}
	if index := slices.Index(c.members.Verifier().Verify(checks), false); index >= 0 {
		return fmt.Errorf("block %s: %w", checks[index].ID, block.ErrInvalidSignature)
	}
	return nil
}

// resolveRange hashes a range, looks up its dependencies and returns its key.
func (c *checker) resolveRange(r *checkedRange) (key block.PublicKey, err error) {
	if err = c.members.CheckRange(&r.signed); err != nil {
		return key, err
	}
	if r.hashed, err = block.HashRange(r.signed); err != nil {
		return key, err
	}
	for i := range r.hashed.Credentials {
		if err := c.members.VerifyCredential(&r.hashed.Credentials[i]); err != nil {
			return key, err
		}
	}
	predecessors := []block.ID{r.signed.ParentID()}
	for _, pointer := range r.signed.Pointers() {
		predecessors = append(predecessors, pointer.ID)
	}
	for _, id := range predecessors {
		number, err := c.view.findBranch(id)
		if err != nil {
			return key, fmt.Errorf("predecessor %s: %w", id, err)
		}
		r.dependencies = append(r.dependencies, dependency{branchKey{id.Creator, number}, id.Sequence})
	}
	credential, err := c.view.CredentialAt(r.hashed.LastID())
	if err != nil {
		return key, fmt.Errorf("look up block %s: %w", r.hashed.LastID(), err)
	}
	return credential.Key, nil
}

// checkOrder checks that no group depends on a later one.
func (c *checker) checkOrder(batch []checkedRange) error {
	start := 0
	for i := range batch {
		c.passed[branchKey{batch[i].signed.Creator, batch[i].branch}] = batch[i].signed.Last()
		if !batch[i].isGroupEnd {
			continue
		}
		for ; start <= i; start++ {
			for _, needed := range batch[start].dependencies {
				if needed.sequence > c.passed[needed.key] {
					return fmt.Errorf("range %s is stored before its predecessor, block %d of %s",
						batch[start].hashed.LastID(), needed.sequence, needed.key.creator)
				}
			}
		}
	}
	return nil
}

// scrubAll scrubs the whole durable log once.
func (s *Store) scrubAll(ctx context.Context) error {
	const stepBytes = 256 << 20
	var at position
	for {
		if isFinished, err := s.scrubFrom(&at, stepBytes); isFinished || err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}
