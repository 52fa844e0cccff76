package archive

import (
	"fmt"
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
)

// A catalog page has up to 64 children. Two levels cover 2 billion blocks, and four a year at 45,000 blocks/s.
const fanOutBits = 6

// Sequences gives the length of each creator's main branch at the end of a segment.
type Sequences struct {
	creators []block.MemberID // sorted
	values   []uint64
}

// Get returns 0 for a creator without blocks.
func (s Sequences) Get(creator block.MemberID) uint64 {
	if index, isFound := slices.BinarySearchFunc(s.creators, creator, block.MemberID.Compare); isFound {
		return s.values[index]
	}
	return 0
}

func listSequences(heads []block.ID) (s Sequences) {
	for _, head := range heads {
		s.creators, s.values = append(s.creators, head.Creator), append(s.values, head.Sequence)
	}
	return s
}

// child is a manifest, or a page and the sequences of its last manifest.
type child struct {
	part Reference
	Sequences
	// index is the directory of a manifest's upload.
	index extent
}

// page is immutable. It is stored as the creators of its last child, and each child's growth per creator.
type page struct{ children []child }

func (p *page) code(c *binenc.Codec) {
	var creators []block.MemberID
	if !c.IsDecoding {
		creators = p.children[len(p.children)-1].creators
	}
	codeList(c, &creators, func(creator *block.MemberID) { c.CodeArray(creator[:]) })
	reached := make([]uint64, len(creators))
	binenc.CodeList(c, &p.children, 1<<fanOutBits, func(next *child) {
		next.part.Code(c)
		next.index.code(c)
		for i, creator := range creators {
			var growth uint64
			if !c.IsDecoding {
				growth = next.Get(creator) - reached[i]
			}
			c.CodeInteger(&growth)
			reached[i] += growth
		}
		if c.IsDecoding {
			next.Sequences = Sequences{creators, slices.Clone(reached)}
		}
	})
	if c.IsDecoding && len(p.children) == 0 {
		c.Input.Failf("a catalog page is empty")
	}
}

func (r Reader) loadPage(part Reference) (*page, error) {
	const memoryFactor = 5
	return loadPart(r, part, memoryFactor, (*page).code)
}

// getHeight returns the number of pages between a checkpoint and a manifest.
func getHeight(segmentCount uint32) (height int) {
	for height = 1; uint64(segmentCount) > 1<<(height*fanOutBits); {
		height++
	}
	return height
}

// getChildIndex returns which child of a page at level, from 1 above the manifests, leads to a segment.
func getChildIndex(serial uint32, level int) int {
	return int(serial-1) >> ((level - 1) * fanOutBits) % (1 << fanOutBits)
}

// listPath returns the pages from the root to a segment's manifest, and that manifest.
func (r Reader) listPath(serial uint32) (path []Reference, manifest child, err error) {
	if serial == 0 || serial > r.SegmentCount {
		return nil, child{}, fmt.Errorf("%w: serial %d is outside 1 to %d", ErrInvalid, serial, r.SegmentCount)
	}
	manifest.part = r.root
	for level := getHeight(r.SegmentCount); level > 0; level-- {
		loaded, err := r.loadPage(manifest.part)
		if err != nil {
			return nil, child{}, err
		}
		index := getChildIndex(serial, level)
		if index >= len(loaded.children) {
			return nil, child{}, fmt.Errorf("%w: the catalog lacks segment %d", ErrInvalid, serial)
		}
		path, manifest = append(path, manifest.part), loaded.children[index]
	}
	return path, manifest, nil
}

// LocateManifest returns a segment's manifest without reading it, and the sequences at its end.
func (r Reader) LocateManifest(serial uint32) (Reference, Sequences, error) {
	_, manifest, err := r.listPath(serial)
	return manifest.part, manifest.Sequences, err
}

// FindSerial returns the first segment whose end satisfies a monotonic predicate, or SegmentCount+1.
func (r Reader) FindSerial(isReached func(Sequences) bool) (uint32, error) {
	if r.SegmentCount == 0 {
		return 1, nil
	}
	part, precedingCount := r.root, uint32(0)
	for range getHeight(r.SegmentCount) {
		loaded, err := r.loadPage(part)
		if err != nil {
			return 0, err
		}
		index := countWhile(loaded.children, func(next *child) bool { return !isReached(next.Sequences) })
		if index == len(loaded.children) {
			return r.SegmentCount + 1, nil
		}
		part, precedingCount = loaded.children[index].part, precedingCount<<fanOutBits+uint32(index)
	}
	return precedingCount + 1, nil
}

// catalogUpdate copies the pages on the path to one segment.
type catalogUpdate struct {
	base     Reader
	manifest child
	// segmentCount is that of the new catalog.
	segmentCount uint32
	// addPart stores a page in the new upload.
	addPart func(encoding []byte) Reference
}

// apply returns the new root.
func (u *catalogUpdate) apply() (Reference, error) {
	var children []child
	height := getHeight(u.segmentCount)
	if u.segmentCount > 1 { // Otherwise nothing of the base remains, and it may be lost.
		root, err := u.base.loadPage(u.base.root)
		baseHeight := getHeight(u.base.SegmentCount)
		for ; baseHeight > height && err == nil; baseHeight-- {
			root, err = u.base.loadPage(root.children[0].part)
		}
		if err != nil {
			return Reference{}, err
		}
		if children = root.children; baseHeight < height {
			children = []child{{part: u.base.root, Sequences: children[len(children)-1].Sequences}}
		}
	}
	root, err := u.writePage(children, height)
	return root.part, err
}

func (u *catalogUpdate) writePage(children []child, level int) (_ child, err error) {
	serial, replacement := u.manifest.part.Serial, u.manifest
	index := getChildIndex(serial, level)
	if level > 1 {
		below := &page{}
		if index < len(children) {
			below, err = u.base.loadPage(children[index].part)
		}
		if err == nil {
			replacement, err = u.writePage(below.children, level-1)
		}
		if err != nil {
			return child{}, err
		}
	}
	written := page{append(slices.Clone(children[:index]), replacement)}
	if serial < u.segmentCount {
		written.children = append(written.children, children[index+1:]...)
	}
	last := written.children[len(written.children)-1]
	return child{part: u.addPart(encode(written.code)), Sequences: last.Sequences}, nil
}
