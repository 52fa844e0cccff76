package blockstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"slices"
	"sync"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/roster"
)

// checkBatchBlocks is how many blocks Check verifies at a time, on all cores.
const checkBatchBlocks = 1 << 15

// CheckProgress counts what Check has verified.
type CheckProgress struct {
	BlockCount, RangeCount uint64
	// TotalBlockCount is the number of blocks above the floor.
	TotalBlockCount uint64
}

// maxProblemCount bounds a CheckReport.
const maxProblemCount = 1000

// CheckReport is the result of Check.
type CheckReport struct {
	CheckProgress
	// Problems describes each damaged file and invalid range.
	Problems []string
	// Floor authenticates the archive that holds the older blocks, which Check omits. It is zero if all are local.
	Floor archive.Checkpoint
}

// Check verifies a store that is not open, and writes nothing: every checksum, hash, credential and signature, that
// each predecessor is stored no later than the group that needs it, and that the index finds each range. It continues
// past damage. onProgress may be nil. Unlike the rest of the package, Check uses several goroutines.
func Check(
	ctx context.Context,
	options Options,
	members *roster.Roster,
	onProgress func(CheckProgress),
) (CheckReport, error) {
	c := checker{members: members, passed: map[branchKey]uint64{}}
	options.FS, options.onProblem = &overlayFS{base: options.FS, files: map[string]*overlayFile{}}, c.addProblem
	if _, err := options.FS.Stat(options.Directory); errors.Is(err, fs.ErrNotExist) {
		return CheckReport{Problems: []string{options.Directory + " is missing"}}, nil
	}
	s, err := Open(options)
	if err != nil {
		return c.report, err
	}
	c.view, c.report.TotalBlockCount = s.Durable(), countBlocks(s)
	if current := s.files.floor.Load(); current != nil {
		c.report.TotalBlockCount -= current.state.CountBlocks()
		for key := range current.byLocal {
			c.passed[key] = current.getLastSequence(key)
		}
	}
	c.report.Floor, _ = s.GetFloor()
	err = scrubAll(ctx, s)
	c.isComplete = len(s.Damage()) == 0
	for number := s.files.getFirstSegment(); number <= s.active.number && err == nil; number++ {
		err = c.checkSegment(ctx, number, onProgress)
	}
	if err == nil && c.isComplete && c.report.BlockCount != c.report.TotalBlockCount {
		c.addProblem(
			fmt.Sprintf("the log holds %d blocks, but the heads imply %d", c.report.BlockCount, c.report.TotalBlockCount),
		)
	}
	return c.report, errors.Join(err, s.Close())
}

// Inspect passes a store that is not open to read, and writes nothing.
func Inspect(options Options, read func(View) error) error {
	options.FS = &overlayFS{base: options.FS, files: map[string]*overlayFile{}}
	s, err := Open(options)
	if err != nil {
		return err
	}
	return errors.Join(read(s.Durable()), s.Close())
}

func (c *checker) addProblem(problem string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.report.Problems) < maxProblemCount {
		c.report.Problems = append(c.report.Problems, problem)
	}
}

// checkSegment verifies the ranges of a segment, up to its first corrupt record.
func (c *checker) checkSegment(ctx context.Context, number uint32, onProgress func(CheckProgress)) (err error) {
	scanner := c.view.newScanner()
	scanner.cursor = position{segment: number}
	for err == nil {
		var batch []checkedRange
		batch, err = readBatch(scanner, number)
		c.checkBatch(batch)
		if onProgress != nil {
			onProgress(c.report.CheckProgress)
		}
		err = cmp.Or(ctx.Err(), err)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, ErrCorrupt) {
		return nil // the store has reported the damage
	}
	return err
}

func countBlocks(s *Store) (count uint64) {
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
	view    View
	members *roster.Roster
	mu      sync.Mutex // guards report.Problems
	report  CheckReport
	// isComplete is false if segments are damaged, so that the order of the rest cannot be checked.
	isComplete bool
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

// readBatch returns the next whole groups of a segment, and io.EOF at its end.
func readBatch(scanner *Scanner, number uint32) (batch []checkedRange, err error) {
	for blockCount := 0; blockCount < checkBatchBlocks; {
		if err := scanner.fillQueue(); err != nil || scanner.selectedSegment != number {
			return batch, cmp.Or(err, io.EOF)
		}
		group, err := scanner.Next()
		if err != nil {
			return batch, err
		}
		for i, signed := range group.Ranges {
			batch = append(batch, checkedRange{signed: signed, branch: group.Branches[i], isGroupEnd: i == len(group.Ranges)-1})
			blockCount += signed.Count
		}
	}
	return batch, nil
}

func (c *checker) checkBatch(batch []checkedRange) {
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(batch, len(batch)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() { c.verifyRanges(chunk) })
	}
	workers.Wait()
	if c.isComplete {
		c.checkOrder(batch)
	}
	for i := range batch {
		c.report.BlockCount += uint64(batch[i].signed.Count)
	}
	c.report.RangeCount += uint64(len(batch))
}

func (c *checker) verifyRanges(ranges []checkedRange) {
	var checks []block.SignatureCheck
	for i := range ranges {
		r := &ranges[i]
		key, err := c.resolveRange(r)
		if err == nil {
			checks = append(checks, block.SignatureCheck{Key: key, ID: r.hashed.LastID(), Signature: r.signed.Signature})
		} else if !errors.Is(err, ErrCorrupt) {
			c.addProblem(fmt.Sprintf("blocks %d to %d of %s: %v", r.signed.First, r.signed.Last(), r.signed.Creator, err))
		}
	}
	for index, isValid := range c.members.Verifier().Verify(checks) {
		if !isValid {
			c.addProblem(fmt.Sprintf("block %s: %v", checks[index].ID, block.ErrInvalidSignature))
		}
	}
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
		if errors.Is(err, ErrCorrupt) {
			continue
		} else if err != nil {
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
func (c *checker) checkOrder(batch []checkedRange) {
	start := 0
	for i := range batch {
		c.passed[branchKey{batch[i].signed.Creator, batch[i].branch}] = batch[i].signed.Last()
		if !batch[i].isGroupEnd {
			continue
		}
		for ; start <= i; start++ {
			for _, needed := range batch[start].dependencies {
				if needed.sequence > c.passed[needed.key] {
					c.addProblem(fmt.Sprintf("range %s is stored before its predecessor, block %d of %s",
						batch[start].hashed.LastID(), needed.sequence, needed.key.creator))
				}
			}
		}
	}
}

// scrubAll scrubs the whole durable log once.
func scrubAll(ctx context.Context, store *Store) error {
	const stepBytes = 256 << 20
	whole := scrubber{store: store}
	for {
		isFinished, err := whole.advance(stepBytes)
		if isFinished || err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
}
