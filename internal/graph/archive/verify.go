package archive

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/yield"
	"github.com/salvora/blocklace/roster"
)

// Verification reads one segment from the store, past the cache. It checks every hash, credential and signature, that
// each block follows its predecessors, and that a Builder makes the same segment of those blocks. A pointer to a
// creator without forks is checked by its sequence only. It is not safe for concurrent use.
type Verification struct {
	// stored has the segment, and builder's base the segments before it.
	stored   Reader
	builder  *Builder
	manifest *Manifest
	state    *State
	members  *roster.Roster
	verifier block.Verifier

	// heads has the last hash of each branch in the verified groups.
	heads map[BranchKey]block.Hash
	// isResolved holds the blocks of forked creators that checkHeld has found.
	isResolved map[block.ID]bool
	// entries are the unverified ones of the stripes before stripeCount.
	entries     []Entry
	stripeCount int
	blockCount  uint64
}

// StartVerification begins to verify the segment that next has added to r, or replaced in it. Complete ends it.
func (r Reader) StartVerification(
	next Checkpoint,
	members *roster.Roster,
	verifier block.Verifier,
) (*Verification, error) {
	return r.startVerification(r.archive.NewReader(next), next.GetUpload().Serial, members, verifier)
}

func (r Reader) startVerification(
	stored Reader,
	serial uint32,
	members *roster.Roster,
	verifier block.Verifier,
) (_ *Verification, err error) {
	v := &Verification{
		stored: stored, members: members, verifier: verifier,
		heads: map[BranchKey]block.Hash{}, isResolved: map[block.ID]bool{},
	}
	if v.manifest, err = stored.LoadManifest(serial); err != nil {
		return nil, err
	}
	if v.state, err = stored.LoadState(serial); err != nil {
		return nil, err
	}
	if v.builder, err = r.NewBuilder(Upload{serial, v.manifest.ID}); err != nil {
		return nil, err
	}
	index, err := stored.loadIndex(serial, false)
	v.builder.storedIndex = index.indexDirectory
	return v, err
}

// ListNewHeads returns the heads of the segment's spans, or none if it replaces a segment with the same blocks.
func (v *Verification) ListNewHeads() (heads []block.ID) {
	if base := v.builder.base; v.state.Serial <= base.SegmentCount {
		if replaced, err := base.LoadState(v.state.Serial); err == nil && replaced.hasSameBlocks(v.state) {
			return nil
		}
	}
	for _, span := range v.manifest.Spans {
		heads = append(heads, span.Last)
	}
	return heads
}

// Advance verifies the next group, which takes about 15 ms, and reports whether there is another.
func (v *Verification) Advance() (hasMore bool, err error) {
	if len(v.entries) == 0 {
		if v.stripeCount == len(v.manifest.Stripes) {
			return false, nil
		}
		stripes := CutStripes(v.manifest.Stripes[v.stripeCount:], SelectAll)
		v.entries, err = v.stored.ReadStripes(v.manifest, stripes, SelectAll)
		v.stripeCount += len(stripes)
		return true, err
	}
	count := countWhile(v.entries, func(e *Entry) bool { return e.Position == v.entries[0].Position })
	if err := v.verifyGroup(v.entries[:count]); err != nil {
		return false, err
	}
	if v.entries = v.entries[count:]; len(v.entries) == 0 {
		v.entries = nil
	}
	if v.entries == nil ||
		slices.ContainsFunc(v.manifest.Stripes, func(s Stripe) bool { return s.End == v.builder.next }) {
		v.builder.EndStripe()
		v.builder.dropTiles()
	}
	return true, nil
}

func (v *Verification) verifyGroup(group []Entry) error {
	groupBytes := 0
	for i := range group {
		yield.ToPoller()
		hashed, err := group[i].hashRange()
		if err != nil {
			return err
		}
		if err = v.members.CheckRange(&hashed.Range); err == nil {
			err = v.members.VerifyCredentials(hashed.Credentials)
		}
		if err != nil {
			return fmt.Errorf("%w: range %s: %w", ErrInvalid, hashed.LastID(), err)
		}
		groupBytes, v.blockCount = groupBytes+hashed.EncodedSize(), v.blockCount+uint64(hashed.Count)
	}
	if limit := v.members.Settings().MaxGroupBytes; groupBytes > limit {
		return fmt.Errorf("%w: a group has %d bytes, and max_group_bytes is %d", ErrInvalid, groupBytes, limit)
	}
	if err := v.builder.AddGroup(group); err != nil {
		return err
	}
	checks := make([]block.SignatureCheck, len(group))
	for i := range group {
		entry := &group[i]
		if err := v.checkPredecessors(entry); err != nil {
			return err
		}
		credential, _ := v.builder.state.FindChain(entry.Creator).FindCredential(entry.Branch, entry.Last())
		checks[i] = block.SignatureCheck{Key: credential.Key, ID: entry.hashed.LastID(), Signature: entry.Signature}
	}
	if index := slices.Index(v.verifier.Verify(checks), false); index >= 0 {
		return fmt.Errorf("%w: block %s: %w", ErrInvalid, checks[index].ID, block.ErrInvalidSignature)
	}
	return nil
}

// checkPredecessors runs for each entry of a group in order, after the builder has added the group.
func (v *Verification) checkPredecessors(entry *Entry) error {
	key := entry.GetBranchKey()
	expected, isExtended := v.heads[key]
	if chain := v.builder.previous.FindChain(
		key.Creator,
	); !isExtended && chain != nil &&
		int(key.Number) < len(chain.Branches) {
		expected, isExtended = chain.Branches[key.Number].Head.Hash, true
	}
	if entry.First == 1 {
		expected, isExtended = v.members.NetworkID(), true
	}
	if !isExtended {
		if err := v.checkHeld(entry.ParentID()); err != nil {
			return err
		}
	} else if entry.PreviousHash != expected {
		return fmt.Errorf("%w: range %s does not continue its branch", ErrInvalid, entry.hashed.LastID())
	}
	v.heads[key] = entry.hashed.LastID().Hash
	for _, pointer := range entry.Pointers() {
		if err := v.checkHeld(pointer.ID); err != nil {
			return err
		}
	}
	return nil
}

// checkHeld checks that a block is in the verified groups, the current one or an earlier segment.
func (v *Verification) checkHeld(id block.ID) error {
	chain := v.builder.state.FindChain(id.Creator)
	if chain != nil && len(chain.Branches) == 1 && id.Sequence <= chain.Branches[MainBranch].Head.Sequence ||
		v.isResolved[id] {
		return nil
	}
	branch, err := v.builder.findBranch(id)
	if err != nil {
		return err
	}
	stored := v.state.FindChain(id.Creator)
	if chain != nil && stored != nil && int(branch) < min(len(chain.Branches), len(stored.Branches)) &&
		id.Sequence <= chain.Branches[branch].Head.Sequence {
		hash, err := v.stored.ReadHash(stored, branch, id.Sequence)
		if v.isResolved[id] = err == nil && hash == id.Hash; v.isResolved[id] || err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: block %s is not stored before its successors", ErrInvalid, id)
}

// compareManifest follows the last Advance. Unlike Complete, it holds after the repair of an earlier segment too.
func (v *Verification) compareManifest() error {
	if err := v.builder.completeManifest(); err != nil {
		return err
	}
	rebuilt := v.builder.manifest
	rebuilt.chainsPart = v.manifest.chainsPart
	part, sequences, err := v.stored.LocateManifest(rebuilt.Serial)
	if err != nil {
		return err
	}
	hasOtherSequence := func(head block.ID) bool { return sequences.Get(head.Creator) != head.Sequence }
	if sha256.Sum256(encode(rebuilt.code)) != part.hash || slices.ContainsFunc(rebuilt.Heads, hasOtherSequence) {
		return fmt.Errorf("%w: the manifest of segment %d does not describe its blocks", ErrInvalid, rebuilt.Serial)
	}
	return cmp.Or(v.builder.compareState(v.stored), v.builder.compareOwnRun(v.builder.storedIndex))
}

// Complete follows the last Advance. It checks the checkpoint, the index, and both copies of all the upload's metadata.
func (v *Verification) Complete() error {
	serial, segmentCount := v.builder.state.Serial, v.stored.SegmentCount
	if segmentCount != serial && segmentCount != v.builder.base.SegmentCount {
		return fmt.Errorf("%w: segment %d cannot make the segment count %d", ErrInvalid, serial, segmentCount)
	}
	rebuilt, err := v.builder.finish(segmentCount)
	if err != nil {
		return err
	}
	if rebuilt.Checkpoint != v.stored.Checkpoint {
		return fmt.Errorf("%w: the checkpoint does not follow from the blocks of segment %d", ErrInvalid, serial)
	}
	return v.stored.archive.runAll(
		func() error { return v.stored.scrubIndex(serial) },
		func() error { return v.stored.archive.checkCopies(rebuilt.parts...) },
	)
}
