package archive

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/yield"
)

// forkBlockCost and minBlockCost are what a block counts toward the size of a segment at least. They bound the memory
// of its hashes.
const (
	forkBlockCost = 256
	minBlockCost  = 32
)

// GetCost returns what a main-branch range counts toward the size of a group or a segment.
func GetCost(signed *block.Range) int { return max(signed.EncodedSize(), signed.Count*minBlockCost) }

// Builder encodes one segment from groups of ranges that are known to be valid. Its result is a function of its calls,
// so another node can check it. It hashes only the ranges with credentials, those of forks, and each branch's last.
// After an error it must be discarded. It is not safe for concurrent use.
type Builder struct {
	// base has the segments before this one, and previous is their state.
	base            Reader
	previous, state *State
	manifest        Manifest
	spans           map[BranchKey]*openSpan
	forkBlocks      forkBlocks
	hasForks        bool
	// edges holds the highest target of the state's edges between two branches.
	edges map[[2]BranchKey]uint64

	// next is the position of the next group. stripe has the entries since the last EndStripe.
	next   Position
	stripe []openEntry
	// tiles has the encoded stripes, of which droppedBytes precede it.
	tiles            []byte
	droppedBytes     int
	cost, stripeCost int
	// postings are those of the tileCount encoded tiles, and those of stripe, whose values are still 0.
	indexSeed UploadID
	hasher    *keyHasher
	postings  []posting
	tileCount uint32
	// storedIndex is set by a verification.
	storedIndex *indexDirectory
}

// openEntry has the postings from firstPosting up to endPosting.
type openEntry struct {
	Entry
	firstPosting, endPosting int
}

type openSpan struct {
	first uint64
	last  Entry
}

// setLast copies entry, whose memory the caller of AddGroup may use again.
func (s *openSpan) setLast(entry *Entry) {
	bodies, times := append(s.last.Bodies[:0], entry.Bodies...), append(s.last.Times[:0], entry.Times[len(entry.Times)-1])
	s.last = Entry{Range: entry.Range, Times: times}
	s.last.Bodies = bodies
}

// NewBuilder starts the segment of upload, which follows or replaces those of r.
func (r Reader) NewBuilder(upload Upload) (*Builder, error) {
	if upload.Serial == 0 || upload.Serial > MaxSerial {
		return nil, fmt.Errorf("%w: serial %d is outside 1 to %d", ErrInvalid, upload.Serial, MaxSerial)
	}
	previous, err := r.LoadState(upload.Serial - 1)
	if err != nil {
		return nil, err
	}
	b := &Builder{
		base: r, previous: previous, state: previous.clone(), manifest: Manifest{Upload: upload},
		spans: map[BranchKey]*openSpan{}, forkBlocks: forkBlocks{}, edges: map[[2]BranchKey]uint64{},
		next: GetPosition(upload.Serial, 0),
	}
	if b.indexSeed = r.indexSeed; r.SegmentCount == 0 {
		b.indexSeed = upload.ID
	}
	b.state.Serial, b.hasher = upload.Serial, newKeyHasher(b.indexSeed)
	for _, chain := range previous.Chains {
		b.hasForks = b.hasForks || len(chain.Branches) > 1
		for number := range chain.Branches {
			for _, edge := range chain.Branches[number].Edges {
				b.edges[[2]BranchKey{{chain.Creator, uint32(number)}, edge.Target}] = edge.TargetSequence
			}
		}
	}
	return b, nil
}

// GetPreviousState returns the state that the segment continues.
func (b *Builder) GetPreviousState() *State { return b.previous }

// GetCosts returns the size of the segment so far, and of its open stripe.
func (b *Builder) GetCosts() (segment, stripe int) { return b.cost, b.stripeCost }

// HasRoom reports whether the segment can take another group.
func (b *Builder) HasRoom() bool { return b.next.GetSerial() == b.manifest.Serial }

// Reserve avoids the copies of growing buffers, for a segment of byteCount that continues like its first stripe.
func (b *Builder) Reserve(byteCount int) {
	b.tiles = slices.Grow(b.tiles, byteCount)
	b.postings = slices.Grow(b.postings, len(b.postings)*max(byteCount-b.cost, 0)/max(b.cost, 1))
}

// AddGroup adds causally closed ranges of new blocks, each of which follows its parent. It may reorder group, but keeps each
// branch in order. It retains the entries' memory until EndStripe.
func (b *Builder) AddGroup(group []Entry) error {
	if !b.HasRoom() {
		return fmt.Errorf("%w: a segment has at most %d groups", ErrInvalid, MaxGroupCount)
	}
	for i := range group {
		if err := b.addEntry(&group[i]); err != nil {
			return err
		}
	}
	if b.next++; !b.hasForks {
		return nil
	}
	slices.SortFunc(group, func(a, b Entry) int { return compareEntries(&a, &b) })
	for i := range group {
		if err := b.addEdges(&group[i]); err != nil {
			return err
		}
	}
	return nil
}

func compareEntries(a, b *Entry) int {
	return cmp.Or(a.GetBranchKey().compare(b.GetBranchKey()), cmp.Compare(a.First, b.First))
}

// findBranch returns the branch of a block that the segment or an earlier one holds.
func (b *Builder) findBranch(id block.ID) (uint32, error) {
	if !b.hasForks {
		return MainBranch, nil
	}
	if branch, isFound := b.forkBlocks[id.Hash]; isFound {
		return branch, nil
	}
	if chain := b.previous.FindChain(id.Creator); chain != nil {
		return b.base.FindForkBranch(chain, id)
	}
	return MainBranch, nil
}

func (b *Builder) addEntry(entry *Entry) error {
	index, isKnown := b.state.searchChain(entry.Creator)
	if !isKnown {
		main := Branch{First: 1, FirstSerial: b.state.Serial, Head: block.ID{Creator: entry.Creator}}
		b.state.Chains = slices.Insert(b.state.Chains, index, &Chain{Creator: entry.Creator, Branches: []Branch{main}})
	}
	chain := b.state.Chains[index]
	if err := b.assignBranch(chain, entry); err != nil {
		return err
	}
	extended, cost := &chain.Branches[entry.Branch], GetCost(&entry.Range)
	extended.Head.Sequence, entry.Position = entry.Last(), b.next
	if entry.Branch != MainBranch {
		cost += entry.Count * forkBlockCost
		chain.addForkSpan(forkSpan{b.state.Serial, entry.First, entry.Last()})
		if err := b.forkBlocks.add(entry); err != nil {
			return err
		}
	}
	firstPosting := len(b.postings)
	if b.base.archive.visitKeys(&entry.Range, func(_ uint64, key Key) {
		b.postings = append(b.postings, newPosting(b.hasher.computeFingerprint(key), 0))
	}) {
		hashed, err := entry.hashRange()
		if err != nil {
			return err
		}
		for i, sequence := range hashed.CredentialSequences {
			extended.KeyChanges = append(extended.KeyChanges, KeyChange{sequence, hashed.Credentials[i]})
		}
	}
	b.stripe = append(b.stripe, openEntry{*entry, firstPosting, len(b.postings)})
	b.cost, b.stripeCost = b.cost+cost, b.stripeCost+cost
	return nil
}

// assignBranch sets entry.Branch to its parent's branch if the parent is that branch's head, and else to a new one.
func (b *Builder) assignBranch(chain *Chain, entry *Entry) (err error) {
	parent := entry.ParentID()
	if entry.Branch, err = b.findBranch(parent); err != nil {
		return err
	}
	if int(entry.Branch) >= len(chain.Branches) || parent.Sequence > chain.Branches[entry.Branch].Head.Sequence {
		return fmt.Errorf("%w: block %s does not precede its successor", ErrInvalid, parent)
	}
	if parent.Sequence < chain.Branches[entry.Branch].Head.Sequence {
		fork := Branch{Parent: entry.Branch, First: entry.First, FirstSerial: b.state.Serial, Head: parent}
		entry.Branch, chain.Branches, b.hasForks = uint32(len(chain.Branches)), append(chain.Branches, fork), true
	}
	return nil
}

func (c *Chain) addForkSpan(added forkSpan) {
	if len(c.forkSpans) == 0 || c.forkSpans[len(c.forkSpans)-1].serial != added.serial {
		c.forkSpans = append(c.forkSpans, added)
	}
	span := &c.forkSpans[len(c.forkSpans)-1]
	span.first, span.last = min(span.first, added.first), max(span.last, added.last)
}

func (b *Builder) addEdges(entry *Entry) error {
	source := &b.state.FindChain(entry.Creator).Branches[entry.Branch]
	for sequence, pointer := range entry.Pointers() {
		if chain := b.state.FindChain(pointer.ID.Creator); chain == nil || len(chain.Branches) == 1 {
			continue
		}
		number, err := b.findBranch(pointer.ID)
		if err != nil {
			return err
		}
		target := BranchKey{pointer.ID.Creator, number}
		if key := [2]BranchKey{entry.GetBranchKey(), target}; pointer.ID.Sequence > b.edges[key] {
			b.edges[key], source.Edges = pointer.ID.Sequence, append(source.Edges, Edge{sequence, target, pointer.ID.Sequence})
		}
	}
	return nil
}

// EndStripe encodes the groups since its last call, if there are any.
func (b *Builder) EndStripe() {
	if len(b.stripe) == 0 {
		return
	}
	sorted := make([]*openEntry, len(b.stripe))
	for i := range sorted {
		sorted[i] = &b.stripe[i]
	}
	slices.SortFunc(sorted, func(a, b *openEntry) int { return compareEntries(&a.Entry, &b.Entry) })
	stripe, start, first := Stripe{End: b.next}, len(b.tiles), sorted[0].First
	for i, entry := range sorted {
		b.tiles = entry.appendEncoding(b.tiles)
		for index := entry.firstPosting; index < entry.endPosting; index++ {
			b.postings[index] |= newPosting(0, b.tileCount)
		}
		data, rest := b.tiles[start:], sorted[i+1:]
		isBranchEnd := len(rest) == 0 || rest[0].GetBranchKey() != entry.GetBranchKey()
		if !isBranchEnd && len(data)+rest[0].EncodedSize() <= maxTileBytes {
			continue
		}
		yield.ToPoller()
		stored := extent{b.droppedBytes + start, len(data), sha256.Sum256(data)}
		stripe.Tiles, b.tileCount = append(
			stripe.Tiles,
			Tile{entry.GetBranchKey(), first, entry.Last(), stored},
		), b.tileCount+1
		if b.spans[entry.GetBranchKey()] == nil {
			b.spans[entry.GetBranchKey()] = &openSpan{first: first}
		}
		if isBranchEnd {
			b.spans[entry.GetBranchKey()].setLast(&entry.Entry)
		}
		if start = len(b.tiles); len(rest) > 0 {
			first = rest[0].First
		}
	}
	clear(b.stripe)
	b.manifest.Stripes, b.stripe, b.stripeCost = append(b.manifest.Stripes, stripe), b.stripe[:0], 0
}

// dropTiles frees the encoded stripes of a builder that only checks a segment.
func (b *Builder) dropTiles() { b.droppedBytes, b.tiles = b.droppedBytes+len(b.tiles), b.tiles[:0] }

// completeManifest sets the hashes of the heads, and all of the manifest but its chains.
func (b *Builder) completeManifest() error {
	b.EndStripe()
	if len(b.spans) == 0 {
		return fmt.Errorf("%w: segment %d has no block", ErrInvalid, b.state.Serial)
	}
	b.manifest.Spans = nil
	for _, key := range slices.SortedFunc(maps.Keys(b.spans), BranchKey.compare) {
		span := b.spans[key]
		yield.ToPoller()
		hashed, err := span.last.hashRange()
		if err != nil {
			return err
		}
		b.state.FindChain(key.Creator).Branches[key.Number].Head = hashed.LastID()
		unixMilli := max(span.last.Times[len(span.last.Times)-1].UnixMilli, 0)
		b.manifest.Spans = append(
			b.manifest.Spans,
			Span{key.Number, span.first, hashed.LastID(), hashed.Signature, unixMilli},
		)
	}
	b.manifest.Heads = b.state.listMainHeads()
	return nil
}

// Segment is the objects of an upload, and the checkpoint that includes them.
type Segment struct {
	Checkpoint   Checkpoint
	archive      *Archive
	tiles, index []byte
	parts        []Reference
	// encodings has the content of each part.
	encodings [][]byte
}

// Finish returns the segment as the last one. The base's segments from its serial on are dropped. It may
// be repeated after ErrUnavailable.
func (b *Builder) Finish() (*Segment, error) { return b.finish(b.state.Serial) }

// FinishRepair returns the segment in place of the base's one with its serial, which must have the same blocks.
func (b *Builder) FinishRepair() (*Segment, error) {
	segment, err := b.finish(max(b.base.SegmentCount, b.state.Serial))
	if err == nil {
		err = b.compareState(b.base)
	}
	return segment, err
}

func (b *Builder) finish(segmentCount uint32) (*Segment, error) {
	err := b.completeManifest()
	if err == nil && b.state.Serial < segmentCount {
		err = b.compareState(b.base)
	}
	if err != nil {
		return nil, err
	}
	s := &Segment{Checkpoint: b.base.Checkpoint, archive: b.base.archive, tiles: b.tiles}
	var directory extent
	if s.index, directory, err = b.encodeIndex(b.storedIndex); err != nil {
		return nil, err
	}
	addPart := func(encoding []byte) Reference {
		part := Reference{b.manifest.Upload, len(s.parts), len(encoding), sha256.Sum256(encoding)}
		s.parts, s.encodings = append(s.parts, part), append(s.encodings, encoding)
		return part
	}
	b.manifest.chainsPart = b.previous.chainsPart
	if chains := encode(b.state.codeChains); sha256.Sum256(chains) != b.previous.chainsPart.hash {
		b.manifest.chainsPart = addPart(chains)
	}
	update := catalogUpdate{
		base: b.base, segmentCount: segmentCount, addPart: addPart,
		manifest: child{addPart(encode(b.manifest.code)), listSequences(b.manifest.Heads), directory},
	}
	if b.state.Serial <= b.base.SegmentCount {
		s.Checkpoint.RewriteCount++
	}
	s.Checkpoint.SegmentCount, s.Checkpoint.indexSeed = segmentCount, b.indexSeed
	s.Checkpoint.root, err = update.apply()
	return s, err
}

// compareState checks that the complete segment ends in the same blocks as the one of r with its serial.
func (b *Builder) compareState(r Reader) error {
	recorded, err := r.LoadState(b.state.Serial)
	if err == nil && !b.state.hasSameBlocks(recorded) {
		err = fmt.Errorf("%w: the blocks of segment %d do not lead to its recorded heads", ErrInvalid, b.state.Serial)
	}
	return err
}

// listSuffixes names the objects: the tiles, the index, and the copies of each part.
func (s *Segment) listSuffixes() []string {
	suffixes := []string{tilesSuffix, indexSuffix}
	for _, part := range s.parts {
		for copyIndex := range copyCount {
			suffixes = append(suffixes, part.getSuffix(copyIndex))
		}
	}
	return suffixes
}

// Store writes the objects. It may be repeated.
func (s *Segment) Store() error {
	suffixes, contents := s.listSuffixes(), [][]byte{s.tiles, s.index}
	for _, encoding := range s.encodings {
		contents = append(contents, slices.Repeat([][]byte{encoding}, copyCount)...)
	}
	err := s.archive.runEach(len(suffixes), func(index int) error {
		return s.archive.write(s.Checkpoint.GetUpload(), suffixes[index], contents[index])
	})
	// The next segment starts from these, which would take three requests in sequence.
	for index := 0; index < len(s.parts) && err == nil; index++ {
		s.archive.addCached(s.parts[index].hash, s.encodings[index], s.parts[index].length)
	}
	return err
}

// Release frees the content. Only Delete may follow.
func (s *Segment) Release() { s.tiles, s.index, s.encodings = nil, nil, nil }

// Delete removes the objects. No checkpoint may have included them, or ever include them.
func (s *Segment) Delete() error {
	for _, suffix := range s.listSuffixes() {
		if err := s.archive.store.Delete(s.archive.ctx, s.archive.getName(s.Checkpoint.GetUpload(), suffix)); err != nil {
			return err
		}
	}
	return nil
}
