package pack

import (
	"errors"
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/roster"
)

var (
	// ErrInvalid reports a pack that no honest node sends.
	ErrInvalid = errors.New("invalid pack")
	// ErrNotClosed reports a pack that depends on a block, a roster update or a
	// format version that this node lacks. Its sender may be honest.
	ErrNotClosed = errors.New("pack has a missing dependency")
)

// Pack is a decoded and hashed pack. Only Close establishes that it may be stored.
type Pack struct {
	verifier   block.Verifier
	ranges     []packedRange
	blockCount int
	index      blockIndex
	// unresolved lists the pointer targets that were neither in the pack nor in
	// the store during Verify.
	unresolved []block.ID
}

type packedRange struct {
	*block.HashedRange
	// parentIndex is the earlier range that holds the parent block, or noRange.
	parentIndex int
	// parentKey is the key in effect at the parent block.
	parentKey signingKey
	// checkedKey is the key under which the signature was checked, if isChecked.
	checkedKey         block.PublicKey
	isChecked, isValid bool
	// isHeld means that the store is known to hold the whole range.
	isHeld bool
}

// signingKey is the key that a chain requires at some block.
type signingKey struct {
	key       block.PublicKey
	certainty certainty
}

type certainty uint8

const (
	// keyUnknown: the store has no block of the creator yet.
	keyUnknown certainty = iota
	// keyLikely: the parent is not held yet, and the key is that of the stored head.
	keyLikely
	keyCertain
)

// getKeyAt returns the key in effect at one of the range's blocks.
func (r *packedRange) getKeyAt(sequence uint64) signingKey {
	key := r.parentKey
	for i, credentialSequence := range r.CredentialSequences {
		if credentialSequence <= sequence {
			key = signingKey{r.Credentials[i].Key, keyCertain}
		}
	}
	return key
}

// Verify decodes and hashes a pack, verifies its credentials, checks each
// signature under the most likely key, and resolves the pointers that it can. It
// may run before earlier packs are committed, and concurrently with them. The
// result aliases data. Errors wrap ErrInvalid or ErrNotClosed.
func Verify(data []byte, members *roster.Roster, verifier block.Verifier, view blockstore.View) (*Pack, error) {
	return verify(data, members, verifier, view, false)
}

// VerifyWithoutArchive is Verify, but leaves the pointers to unread archived blocks to Close or RemoveWaitingRanges.
func VerifyWithoutArchive(
	data []byte, members *roster.Roster, verifier block.Verifier, view blockstore.View,
) (*Pack, error) {
	return verify(data, members, verifier, view, true)
}

func verify(
	data []byte, members *roster.Roster, verifier block.Verifier, view blockstore.View, defersReads bool,
) (*Pack, error) {
	if limit := members.Settings().MaxGroupBytes; len(data) == 0 || len(data) > limit {
		return nil, fmt.Errorf("%w: %d bytes, expected 1 to %d", ErrInvalid, len(data), limit)
	}
	p := &Pack{verifier: verifier, index: blockIndex{}}
	d, _ := decoderPool.Get().(*decoder)
	defer d.release()
	err := p.decode(d, data, members)
	if errors.Is(err, roster.ErrMissingDependency) || errors.Is(err, block.ErrUnsupportedVersion) {
		return nil, fmt.Errorf("%w: %w", ErrNotClosed, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	p.prefetchOverlaps(view)
	for i := range p.ranges {
		if p.resolveParentKey(&p.ranges[i], view) != nil {
			p.predictParentKey(&p.ranges[i], view)
		}
	}
	if err := p.checkSignatures(); err != nil {
		return nil, err
	}
	// An open store never loses a block. Close meets read errors again.
	for i := range p.ranges {
		if r := &p.ranges[i]; r.Last() <= view.Head(r.Creator).Sequence {
			r.isHeld, _ = view.Contains(r.LastID())
		}
	}
	// Each target is looked up once: a silent creator's last block is the target
	// of many pointers, and finding an old block reads and hashes its range.
	isSeen := map[block.ID]bool{}
	targets := slices.DeleteFunc(view.RemoveRecentBlocks(d.targets), func(id block.ID) bool {
		if p.index.find(&id) != noRange || isSeen[id] {
			return true
		}
		isSeen[id] = true
		isDeferred := defersReads && view.IsUnread(id)
		if isDeferred {
			p.unresolved = append(p.unresolved, id)
		}
		return isDeferred
	})
	for batch := range slices.Chunk(targets, blockstore.MaxPrefetchCount) {
		_ = view.PrefetchHashes(batch)
		for _, id := range batch {
			if isHeld, _ := view.Contains(id); !isHeld {
				p.unresolved = append(p.unresolved, id)
			}
		}
	}
	return p, nil
}

// decode fills in the ranges and the index.
func (p *Pack) decode(d *decoder, data []byte, members *roster.Roster) error {
	if err := d.decodePack(data, members.Settings().MaxGroupBytes); err != nil {
		return err
	}
	p.ranges = make([]packedRange, len(d.ranges))
	for i, hashed := range d.ranges {
		err := members.CheckRange(&hashed.Range)
		if err == nil {
			err = members.VerifyCredentials(hashed.Credentials)
		}
		if err == nil {
			p.ranges[i].parentIndex, err = p.index.add(hashed, i)
		}
		if err != nil {
			return fmt.Errorf("range %d: %w", i, err)
		}
		p.ranges[i].HashedRange, p.blockCount = hashed, p.blockCount+hashed.Count
	}
	return nil
}

// prefetchOverlaps joins the reads for the ranges that start below the floor. After a skip to the archive, the first
// pack has one for each creator.
func (p *Pack) prefetchOverlaps(view blockstore.View) {
	var compared []block.ID
	for i := range p.ranges {
		if r := &p.ranges[i]; view.IsBelowFloor(r.Creator, r.First) {
			lastBeforeHead := min(r.Last(), view.Head(r.Creator).Sequence-1)
			compared = append(compared, r.ParentID(), block.ID{Creator: r.Creator, Sequence: lastBeforeHead})
		}
	}
	if len(compared) > 0 {
		_ = view.PrefetchHashes(compared) // The reads meet an error again.
	}
}

// resolveParentKey sets r.parentKey from the pack or from the stored parent. It
// returns blockstore.ErrNotFound if the parent is in neither.
func (p *Pack) resolveParentKey(r *packedRange, view blockstore.View) error {
	switch {
	case r.parentKey.certainty == keyCertain || r.First == 1: // block 1 carries a credential
	case r.parentIndex != noRange:
		r.parentKey = p.ranges[r.parentIndex].getKeyAt(r.First - 1)
	default:
		credential, err := view.CredentialAt(r.ParentID())
		if err != nil {
			return err
		}
		r.parentKey = signingKey{credential.Key, keyCertain}
	}
	return nil
}

func (p *Pack) predictParentKey(r *packedRange, view blockstore.View) {
	if credential, err := view.CredentialAt(view.Head(r.Creator)); err == nil {
		r.parentKey = signingKey{credential.Key, keyLikely}
	}
}

// checkSignatures checks, in one batch, each signature that has not been checked
// under its range's current key. A failure is an error only under a certain key.
func (p *Pack) checkSignatures() error {
	var checks []block.SignatureCheck
	var checked []*packedRange
	for i := range p.ranges {
		r := &p.ranges[i]
		if key := r.getKeyAt(r.Last()); key.certainty != keyUnknown && (!r.isChecked || r.checkedKey != key.key) {
			checks = append(checks, block.SignatureCheck{Key: key.key, ID: r.LastID(), Signature: r.Signature})
			checked = append(checked, r)
		}
	}
	if len(checks) > 0 {
		for i, isValid := range p.verifier.Verify(checks) {
			checked[i].checkedKey, checked[i].isChecked, checked[i].isValid = checks[i].Key, true, isValid
		}
	}
	for i := range p.ranges {
		if r := &p.ranges[i]; !r.isValid && r.getKeyAt(r.Last()).certainty == keyCertain {
			return fmt.Errorf("%w: block %s: %w", ErrInvalid, r.LastID(), block.ErrInvalidSignature)
		}
	}
	return nil
}

// BlockCount returns the number of blocks in the pack, held ones included.
func (p *Pack) BlockCount() int { return p.blockCount }

// IsSigned reports whether the signature of a range is verified, under a key that its chain has or is about to have.
func (p *Pack) IsSigned(index int) bool { return p.ranges[index].isValid }

// Ranges returns all ranges of the pack, untrimmed and possibly sampled. Their signatures are only
// known to be valid once Close has succeeded.
func (p *Pack) Ranges() []*block.HashedRange {
	ranges := make([]*block.HashedRange, len(p.ranges))
	for i := range p.ranges {
		ranges[i] = p.ranges[i].HashedRange
	}
	return ranges
}
