// Package feed reads stored blocks in causal order from a cursor.
//
// A cursor is a frontier: it stands for its heads, their ancestors in the same chains, and the forks in their past. It
// does not depend on the order or the range boundaries of one log, so any node that holds its heads resumes from it
// without repeating or omitting a block. ForkSummary describes what keeps it small beside thousands of forks that no
// block points to.
package feed

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockorder"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
)

const (
	// maxReadSteps bounds the groups and ranges that one Read loads.
	maxReadSteps = 50_000
	// maxReadBytes bounds the ranges that one Read passes, and with them the size of its result.
	maxReadBytes = 8 << 20
	// maxUnselectedBytes bounds the other creators' ranges that one Read loads.
	maxUnselectedBytes = 8 << 20
)

// Block is a stored block with the signed range that covers it.
type Block struct {
	ID        block.ID
	Header    *block.Header
	Range     *block.HashedRange
	ExposedAt time.Time
}

func getBlock(stored *blockorder.Range, sequence uint64) Block {
	return Block{
		ID:        stored.GetID(sequence),
		Header:    stored.GetHeader(sequence),
		Range:     stored.HashedRange,
		ExposedAt: stored.GetStoredAt(sequence),
	}
}

// Loader reads blocks by ID. It keeps the last range, so that neighboring blocks cost one read.
type Loader struct {
	View   blockstore.View
	latest *blockorder.Range
}

// Load returns the stored block id, or an error that wraps blockstore.ErrNotFound.
func (l *Loader) Load(id block.ID) (Block, error) {
	// ReadRange first reads and hashes an old block's range to compare the hash, which this does anyway.
	if !l.holds(id) && !l.View.HasForks(id.Creator) {
		if err := l.keepRange(l.View.ReadRangeAt(id.Creator, id.Sequence)); err != nil {
			return Block{}, err
		}
	}
	if !l.holds(id) {
		if err := l.keepRange(l.View.ReadRange(id)); err != nil {
			return Block{}, err
		}
	}
	return getBlock(l.latest, id.Sequence), nil
}

func (l *Loader) holds(id block.ID) bool {
	return l.latest != nil && l.latest.First <= id.Sequence && id.Sequence <= l.latest.Last() &&
		l.latest.GetID(id.Sequence) == id
}

func (l *Loader) keepRange(stored blockstore.StoredRange, err error) error {
	if err == nil {
		l.latest, err = blockorder.NewRange(l.View, stored.Range, stored.Times)
	}
	return err
}

// Attest returns the self-contained proof of a stored range.
func Attest(view blockstore.View, signed *block.HashedRange) (block.Attestation, error) {
	credential, err := view.CredentialAt(signed.LastID())
	return block.Attestation{Range: signed.Range, Credential: credential}, err
}

// Filter selects the blocks that meet all of its conditions. The zero value selects every block.
type Filter struct {
	Creators []block.MemberID
	// FirstSequence and LastSequence are inclusive; 0 is unbounded.
	FirstSequence, LastSequence uint64
	// References selects the blocks with a reference to this block.
	References *block.ID
}

func (f *Filter) selectsCreator(creator block.MemberID) bool {
	return len(f.Creators) == 0 || slices.Contains(f.Creators, creator)
}

func (f *Filter) selectsSequence(sequence uint64) bool {
	return sequence >= f.FirstSequence && (f.LastSequence == 0 || sequence <= f.LastSequence)
}

// Reader returns the blocks after a cursor. It holds no resource that needs closing.
type Reader struct {
	view   blockstore.View
	filter Filter
	// tracked selects the creators whose blocks the reader passes, whether or not it returns them.
	tracked  Filter
	progress progress
	// queue holds loaded runs whose blocks are not passed yet.
	queue      []blockorder.Run
	scanner    *blockstore.Scanner
	references *referenceQuery
	// unselectedBytes counts the ranges that this Read has loaded only to order the selected ones.
	unselectedBytes int
	// earliestStop follows every block that the reader has passed. stop is nil, or the argument of SetStop.
	earliestStop blockstore.GroupPosition
	stop         *Position
}

// NewReader returns a reader of the blocks that filter selects and that follow cursor. view must
// contain the heads of cursor. index is used only if filter.References is set.
func NewReader(view blockstore.View, index *refindex.Index, cursor Cursor, filter Filter) *Reader {
	r := &Reader{view: view, filter: filter, tracked: Filter{Creators: filter.Creators}}
	// A cursor implies selected forks through the forks of any creator, so those must be passed in order too.
	if forked := view.ListForked(); len(filter.Creators) > 0 && slices.ContainsFunc(forked, filter.selectsCreator) {
		r.tracked.Creators = slices.Concat(filter.Creators, forked)
	}
	r.progress = newProgress(view, cursor, &r.tracked)
	_, r.earliestStop = view.GetDigest(nil)
	if filter.References != nil {
		r.references = newReferenceQuery(index, cursor)
	}
	return r
}

// Cursor returns the cursor that resumes after the blocks returned so far.
func (r *Reader) Cursor() Cursor { return r.buildCursor(r.progress.heads.ToFrontier()) }

func (r *Reader) buildCursor(heads block.Frontier) Cursor {
	cursor := Cursor{Heads: heads, IsReduced: r.progress.isReduced, Forks: r.progress.forks}
	if r.references != nil {
		cursor.Hint = r.references.getHint()
	}
	return cursor
}

// ReleaseBuffers frees what the reader has read ahead. The next Read resumes from the cursor.
func (r *Reader) ReleaseBuffers() { r.scanner, r.queue = nil, nil }

// Read returns up to limit blocks. hasMore is false if it reached the current end of the store;
// a later call returns the blocks stored since. After an error the reader must not be used.
func (r *Reader) Read(ctx context.Context, limit int) (blocks []Block, hasMore bool, err error) {
	if r.view.CountRewrites() != r.progress.rewriteCount {
		r.ReleaseBuffers() // the scanner's offsets may be outdated
		_, r.earliestStop = r.view.GetDigest(nil)
	}
	if err := r.progress.resume(); err != nil {
		return nil, false, err
	}
	if r.references != nil {
		blocks, hasMore, err = r.readReferences(ctx, limit)
	} else {
		blocks, hasMore, err = r.readLog(limit)
	}
	if err == nil {
		err = r.progress.compact(!hasMore)
	}
	return blocks, hasMore, err
}

func (r *Reader) readLog(limit int) (blocks []Block, hasMore bool, err error) {
	load, err := r.selectSource()
	if err != nil {
		return nil, false, err
	}
	var previous *blockorder.Range
	r.unselectedBytes = 0
	for stepCount, byteCount := 0, 0; ; stepCount++ {
		if len(r.queue) == 0 {
			if r.unselectedBytes > maxUnselectedBytes {
				return blocks, true, nil
			}
			if err := load(); errors.Is(err, io.EOF) {
				return blocks, false, nil
			} else if err != nil {
				return nil, false, err
			}
		}
		if len(blocks) == limit || stepCount == maxReadSteps || byteCount > maxReadBytes {
			return blocks, true, nil
		}
		if len(r.queue) > 0 {
			if current := r.queue[0].Range; current != previous {
				byteCount += len(current.Bodies)
				previous = current
			}
			blocks = r.passRun(blocks, limit)
		}
	}
}

// passRun appends the selected blocks of the first queued run, until blocks has limit elements.
func (r *Reader) passRun(blocks []Block, limit int) []Block {
	current := &r.queue[0]
	parent := current.Range.GetID(current.First - 1)
	for ; current.First <= current.Last && len(blocks) < limit; current.First++ {
		if r.filter.selectsCreator(current.Range.Creator) && r.filter.selectsSequence(current.First) {
			blocks = append(blocks, getBlock(current.Range, current.First))
		}
	}
	r.progress.advance(parent, current.Range.GetID(current.First-1))
	if current.First > current.Last {
		r.queue = r.queue[1:]
	}
	return blocks
}

// selectSource returns the function that refills the queue, or returns io.EOF. One creator without
// a fork is read through the index; everything else in log order.
func (r *Reader) selectSource() (func() error, error) {
	if r.scanner != nil {
		return r.loadGroup, nil
	}
	if creators := r.filter.Creators; len(creators) == 1 && !r.progress.isReduced && !r.view.HasForks(creators[0]) {
		head := r.view.Head(creators[0])
		return func() error { return r.loadChainRange(head) }, nil
	}
	scanner, err := r.progress.scan(r.tracked.Creators)
	if err != nil {
		return nil, err
	}
	r.scanner, r.queue = scanner, nil
	return r.loadGroup, nil
}

func (r *Reader) loadGroup() error {
	if _, err := r.scanner.Peek(); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	r.progress.passGroupsBefore(r.scanner.GetPosition())
	if r.stop != nil && r.scanner.GetPosition() >= r.stop.group {
		return io.EOF
	}
	readNext := r.scanner.Next
	if len(r.tracked.Creators) > 0 {
		readNext = r.scanner.NextWhole
	}
	group, err := readNext()
	for index := range group.Ranges {
		if !r.tracked.selectsCreator(group.Ranges[index].Creator) {
			r.unselectedBytes += len(group.Ranges[index].Bodies)
		}
	}
	if err == nil {
		r.earliestStop = max(r.earliestStop, r.progress.position+1)
		r.queue, err = blockorder.OrderGroup(r.view, group, r.tracked.selectsCreator)
	}
	return err
}

// loadChainRange queues the next range of the only chain of a creator, which ends in head.
func (r *Reader) loadChainRange(head block.ID) error {
	first, last := max(r.filter.FirstSequence, 1), head.Sequence
	for passed := range r.progress.heads {
		first = max(first, passed.Sequence+1)
	}
	if r.filter.LastSequence != 0 {
		last = min(last, r.filter.LastSequence)
	}
	if first > last {
		return io.EOF
	}
	stored, err := r.view.ReadRangeAt(head.Creator, first)
	if err != nil {
		return err
	}
	signed, err := blockorder.NewRange(r.view, stored.Range, stored.Times)
	if err != nil {
		return err
	}
	if first > 1 {
		r.progress.advanced = nil
		r.progress.heads = blockorder.HeadSet{signed.GetID(first - 1): {}}
	}
	r.queue = append(r.queue, blockorder.Run{Range: signed, First: first, Last: min(last, signed.Last())})
	return nil
}
