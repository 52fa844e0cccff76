package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

// ErrRepairMismatch reports ranges that do not restore the lost blocks. The store is unchanged, and another neighbor
// may have the blocks.
var ErrRepairMismatch = errors.New("ranges do not restore the lost blocks")

// Gap is consecutive blocks of one branch that a Repair lacks.
type Gap struct {
	First uint64
	Last  block.ID
}

// Repair rewrites one damaged segment from its intact records and from neighbors' ranges, which may have any
// boundaries. It follows each branch back from the hash in the manifest, so it trusts neither source. Its memory is a
// small multiple of the segment's size. It is not safe for concurrent use.
type Repair struct {
	store   *Store
	members *roster.Roster
	number  uint32
	// endGraph is the graph at the end of the segment.
	endGraph *graph
	spans    []*repairedSpan
	byGap    map[Gap]*repairedSpan
	// intact holds the log's remaining records by the hash of their last block.
	intact map[block.Hash]*repairedRange
}

// repairedSpan is the blocks of one branch in the segment.
type repairedSpan struct {
	descriptor
	// ranges covers the blocks after missing, last first.
	ranges       []*repairedRange
	missing      block.ID
	startsBranch bool
}

type repairedRange struct {
	*block.HashedRange
	span *repairedSpan
	// storedAt is, for a fetched range, that of a later block.
	storedAt     int64
	earlierTimes []byte
	// offset is that of the intact record, or 0 if the range was fetched and its signature is unverified.
	offset uint32
}

func (s *repairedSpan) getGap() Gap { return Gap{s.getFirst(), s.missing} }

func (s *repairedSpan) isComplete() bool { return s.missing.Sequence < s.getFirst() }

// StartRepair begins the repair of the first damaged segment. It returns nil if there is none, or if that one awaits
// EndDamagedSegment. Without usesIntactRecords all blocks count as lost.
func (s *Store) StartRepair(members *roster.Roster, usesIntactRecords bool) (*Repair, error) {
	if err := s.Sync(); err != nil {
		return nil, err
	}
	damage := s.Damage()
	if len(damage) == 0 || !s.isSealed(damage[0]) {
		return nil, nil
	}
	r := &Repair{store: s, members: members, number: damage[0], byGap: map[Gap]*repairedSpan{}}
	g, loadedThrough, err := s.files.loadGraph(r.number - 1)
	if err != nil {
		return nil, err
	}
	if loadedThrough < r.number-1 {
		return nil, s.truncateAtReopen(loadedThrough+1, "its manifest is lost too")
	}
	spans, err := s.files.applyManifest(r.number, g)
	if err != nil {
		return nil, err
	}
	if spans == nil || !s.isContinued(r.number, g.digest) {
		return nil, s.truncateAtReopen(r.number, "its manifest is lost too")
	}
	if usesIntactRecords {
		if err := r.readIntactRecords(); err != nil {
			return nil, err
		}
	}
	r.endGraph = g
	for _, d := range spans {
		r.addSpan(d, g.chains[d.creator].branches[d.branch].first)
	}
	return r, nil
}

// addSpan adds the blocks of a branch that starts at firstSequence.
func (r *Repair) addSpan(d descriptor, firstSequence uint64) {
	span := &repairedSpan{descriptor: d, missing: block.ID{Creator: d.creator, Sequence: d.last, Hash: d.lastHash}}
	span.startsBranch = firstSequence == d.getFirst()
	r.spans = append(r.spans, span)
	r.addIntactRanges(span)
}

func (s *logState) isSealed(number uint32) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	first := s.recent[0].number
	return number < first || s.recent[number-first].isSealed
}

func (r *Repair) readIntactRecords() error {
	data, err := r.store.files.readAll(fileID{r.number, logFile})
	r.intact = map[block.Hash]*repairedRange{}
	var decoded record
	for offset := uint32(fileHeaderBytes); int(offset) < len(data); {
		if !isPlausibleRecord(data[offset:]) || !decoded.decode(data[offset:], position{r.number, offset}) {
			offset++
			continue
		}
		if hashed, err := block.HashRange(decoded.signed); err == nil {
			r.intact[hashed.LastID().Hash] = &repairedRange{
				HashedRange:  hashed,
				storedAt:     decoded.storedAt,
				earlierTimes: decoded.earlierTimes,
				offset:       offset,
			}
		}
		offset += decoded.length
	}
	return err
}

// addIntactRanges extends a span backward as far as the intact records go, and lists the gap that remains.
func (r *Repair) addIntactRanges(span *repairedSpan) {
	for !span.isComplete() {
		found := r.intact[span.missing.Hash]
		if found == nil {
			r.byGap[span.getGap()] = span
			return
		}
		span.prepend(*found)
	}
}

func (s *repairedSpan) prepend(added repairedRange) {
	added.HashedRange, added.span = added.TrimBefore(s.getFirst()), s
	s.ranges, s.missing = append(s.ranges, &added), added.ParentID()
}

// ListGaps returns up to limit gaps, at most one per branch. The repair is complete once there is none.
func (r *Repair) ListGaps(limit int) (gaps []Gap) {
	for _, span := range r.spans {
		if len(gaps) == limit {
			break
		}
		if !span.isComplete() {
			gaps = append(gaps, span.getGap())
		}
	}
	return gaps
}

// Fill takes ranges that cover the end of a gap, last first, as View.ReadChain returns them. It ignores a gap that is
// no longer listed.
func (r *Repair) Fill(gap Gap, ranges []block.Range) error {
	span := r.byGap[gap]
	if span == nil {
		return nil
	}
	for _, received := range ranges {
		if span.isComplete() || received.First > span.missing.Sequence {
			continue // intact records have supplied these blocks
		}
		delete(r.byGap, span.getGap())
		err := r.addFetchedRange(span, received)
		r.addIntactRanges(span)
		if err != nil {
			return fmt.Errorf("%w: blocks %d to %d of %s: %w",
				ErrRepairMismatch, received.First, received.Last(), received.Creator, err)
		}
	}
	if span.getGap() == gap {
		return fmt.Errorf("%w: no range holds block %s", ErrRepairMismatch, gap.Last)
	}
	return nil
}

// addFetchedRange prepends the blocks of received up to span.missing, under a signature that covers them.
func (r *Repair) addFetchedRange(span *repairedSpan, received block.Range) error {
	if err := r.members.CheckRange(&received); err != nil {
		return err
	}
	hashed, err := block.HashRange(received)
	if err != nil {
		return err
	}
	if hash, _ := hashed.HashAt(span.missing.Sequence); hash != span.missing.Hash || hashed.Creator != span.creator {
		return fmt.Errorf("block %s is not among them", span.missing)
	}
	added := repairedRange{HashedRange: hashed.TrimBefore(span.getFirst()), storedAt: span.storedAt}
	var next *repairedRange
	if len(span.ranges) > 0 {
		next = span.ranges[len(span.ranges)-1]
		added.storedAt = next.storedAt
	}
	if hashed.Last() > span.missing.Sequence {
		added.HashedRange, err = r.resolveOverlap(span, added.HashedRange, next)
		if err == nil && next != nil && added.Last() == next.Last() {
			added.earlierTimes = next.earlierTimes
		}
	}
	if err == nil {
		span.prepend(added)
	}
	return err
}

// resolveOverlap handles a range whose signature lies beyond span.missing, in next or, if that is nil,
// the next segment.
func (r *Repair) resolveOverlap(
	span *repairedSpan,
	hashed *block.HashedRange,
	next *repairedRange,
) (*block.HashedRange, error) {
	if next != nil && hashed.Last() < next.Last() {
		if hash, _ := next.HashAt(hashed.Last()); hash == hashed.LastID().Hash {
			next.HashedRange = next.TrimBefore(hashed.Last() + 1)
			return hashed, nil
		}
	}
	cut := hashed.Range
	cut.Count, cut.Signature = int(span.missing.Sequence+1-cut.First), span.signature
	cut.Bodies = cut.Bodies[:len(cut.Bodies)-len(hashed.TrimBefore(span.missing.Sequence+1).Bodies)]
	if next == nil {
		return block.HashRange(cut)
	}
	cut.Count, cut.Signature, cut.Bodies = cut.Count+next.Count, next.Signature, slices.Concat(cut.Bodies, next.Bodies)
	joined, err := block.HashRange(cut)
	if err := cmp.Or(err, r.members.CheckRange(&cut)); err != nil {
		return nil, err
	}
	span.ranges = span.ranges[:len(span.ranges)-1]
	return joined, nil
}

// Finish verifies the fetched signatures and replaces the segment's files. No gap may remain. After
// ErrRepairMismatch the repair must start again.
func (r *Repair) Finish() error {
	s := r.store
	groups, err := r.formVerifiedGroups(func(key branchKey, sequence uint64) (block.Credential, bool) {
		return r.endGraph.chains[key.creator].branches[key.number].findCredential(sequence)
	})
	if err != nil {
		return err
	}
	s.rebuildMu.Lock()
	defer s.rebuildMu.Unlock()
	g, loadedThrough, err := s.files.loadGraph(r.number - 1)
	if err == nil && loadedThrough < r.number-1 {
		err = fmt.Errorf("segment %d: %w", loadedThrough+1, ErrCorrupt)
	}
	if err != nil {
		return err
	}
	rewritten, logData := r.encodeSegment(g, groups)
	if g.digest != r.endGraph.digest {
		return fmt.Errorf("%w: segment %d is incomplete", ErrRepairMismatch, r.number)
	}
	if err := s.rewriteSegment(rewritten, logData); err != nil {
		return err
	}
	if len(g.forked) > 0 {
		s.forkReorderingCount.Add(1)
	}
	s.mu.Lock()
	s.damage = slices.DeleteFunc(s.damage, func(number uint32) bool { return number == r.number })
	s.mu.Unlock()
	s.logger.Info("repaired a segment", "segment", r.number)
	return nil
}

// formVerifiedGroups is formGroups with a check of the fetched signatures.
func (r *Repair) formVerifiedGroups(
	findCredential func(key branchKey, sequence uint64) (block.Credential, bool),
) ([][]*repairedRange, error) {
	r.intact = nil
	groups, err := r.formGroups()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrRepairMismatch, err)
	}
	var checks []block.SignatureCheck
	for _, group := range groups {
		for _, fetched := range group {
			if fetched.offset == 0 {
				credential, _ := findCredential(branchKey{fetched.Creator, fetched.span.branch}, fetched.Last())
				checks = append(checks,
					block.SignatureCheck{Key: credential.Key, ID: fetched.LastID(), Signature: fetched.Signature})
			}
		}
	}
	if index := slices.Index(r.members.Verifier().Verify(checks), false); index >= 0 {
		return nil, fmt.Errorf("%w: block %s: %w", ErrRepairMismatch, checks[index].ID, block.ErrInvalidSignature)
	}
	return groups, nil
}

// encodeSegment applies groups to g, the graph before the segment.
func (r *Repair) encodeSegment(g *graph, groups [][]*repairedRange) (*segment, []byte) {
	encoded, logData := newSegment(r.number), r.store.files.appendHeader(nil, logFile)
	for groupIndex, group := range groups {
		for index, next := range group {
			span := next.span
			header := recordHeader{
				flags:  span.flags & (flagFork | flagListsForkPointers),
				branch: span.branch, parentBranch: span.parentBranch,
			}
			header.setTimes(StoredTimes{next.storedAt, next.earlierTimes})
			for len(span.forkPointers) > 0 && span.forkPointers[0].sourceSequence <= next.Last() {
				header.addForkPointers(span.forkPointers[0])
				span.forkPointers = span.forkPointers[1:]
			}
			isGroupEnd := index == len(group)-1
			logData = encoded.appendRewrittenRecord(
				logData, g, header, next.HashedRange, isGroupEnd, isGroupEnd && groupIndex == len(groups)-1)
		}
	}
	return encoded, logData
}

// Abandon gives up a segment with blocks that no neighbor holds. It fails the store and returns the failure; the next
// Open discards the log from the segment's first corrupt record on, like a rollback.
func (r *Repair) Abandon() error {
	return r.store.truncateAtReopen(r.number, "no neighbor holds its blocks")
}

// maxArchivedChainBytes keeps a ReadChain below the floor to a few requests, and so within its neighbor's timeout.
const maxArchivedChainBytes = 32 << 10

// ReadChain returns the ranges that hold a gap's blocks, last first, up to maxCount ranges and maxBytes but at least
// one.
func (v View) ReadChain(gap Gap, maxCount, maxBytes int) (ranges []block.Range, err error) {
	number, at, err := v.locate(gap.Last)
	for err == nil {
		var stored record
		stored, err = v.store.readRecord(at)
		if at.archived != nil {
			maxBytes = min(maxBytes, maxArchivedChainBytes)
		}
		maxBytes -= stored.signed.EncodedSize()
		if err != nil || maxBytes < 0 && len(ranges) > 0 {
			break
		}
		ranges = append(ranges, stored.signed)
		if stored.signed.First <= max(gap.First, 1) || len(ranges) == maxCount {
			break
		}
		if number == mainBranch {
			at, err = v.locateMain(gap.Last.Creator, stored.signed.First-1)
		} else {
			number, at, err = v.locate(stored.signed.ParentID())
		}
	}
	if len(ranges) > 0 {
		return ranges, nil
	}
	return nil, err
}
