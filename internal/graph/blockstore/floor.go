package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sort"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/binenc"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/graph/archive"
)

// The floor file holds this twice, so that one damaged half loses nothing:
//
//	file header | floor.code | CRC-32C (4)
const floorName = "floor"

// archivedSegment is the segment number in the position of a group below the floor. The offset is its archive.Position.
const archivedSegment = 0

// floor is the end of an archive segment, all of whose past the store holds. Views read that past from the archive,
// and the rest from the local log, so that their log is:
//
//	archive segments 1 to state.Serial | local segments from firstSegment, less the blocks below the floor
//
// Both parts are in causal order, although no node need have stored the blocks in the archive's. A floor is immutable.
// The methods that say so accept nil, for a store that is all local. See journal/archive.md.
type floor struct {
	// reader has state's segment, whose manifest is manifest.
	reader   archive.Reader
	manifest archive.Reference
	state    *archive.State
	// headBranches gives the local branch that holds the head of each archived branch, by chain and branch.
	headBranches [][]uint32
	// The local segments up to lastSharedSegment hold blocks below the floor. Positions in them depend on the floor.
	firstSegment, lastSharedSegment uint32
	// base is the graph's checkpoint at the start of firstSegment.
	base []byte
	// generation changes with the positions below the floor. It is not stored.
	generation int

	// byLocal and byArchived list the same pieces, by ascending sequence.
	byLocal    map[branchKey][]piece
	byArchived map[archive.BranchKey][]piece
	// forkSpans bounds each creator's pieces on local fork branches.
	forkSpans map[block.MemberID]forkSpan
	// loadedForks is the only part that changes.
	loadedForks loadedForks
}

// piece is consecutive blocks that are on one local branch and on one archived branch. The two differ only for a
// creator that has forked, since each node calls the branch main that it has stored first.
type piece struct {
	local, archived uint32
	first, last     uint64
}

// cutPieces returns the pieces that end at or after sequence.
func cutPieces(pieces []piece, sequence uint64) []piece {
	return pieces[sort.Search(len(pieces), func(i int) bool { return pieces[i].last >= sequence }):]
}

// getFirstSegment accepts nil.
func (f *floor) getFirstSegment() uint32 {
	if f == nil {
		return 1
	}
	return f.firstSegment
}

// getLastSequence returns a local branch's last block below the floor, or 0. It accepts nil.
func (f *floor) getLastSequence(key branchKey) uint64 {
	if f == nil {
		return 0
	}
	if pieces := f.byLocal[key]; len(pieces) > 0 {
		return pieces[len(pieces)-1].last
	}
	return 0
}

// isShared reports whether a local segment is deleted or holds blocks below the floor. It accepts nil.
func (f *floor) isShared(segment uint32) bool {
	return f != nil && segment != archivedSegment && segment <= f.lastSharedSegment
}

var errFloorNotHeld = errors.New("the local log ends before the archived blocks that it has held")

// mapBranches derives the pieces from headBranches. The caller holds mu if g is in use.
func (f *floor) mapBranches(g *graph) error {
	f.byLocal, f.byArchived = map[branchKey][]piece{}, map[archive.BranchKey][]piece{}
	f.forkSpans = map[block.MemberID]forkSpan{}
	for chainIndex, archived := range f.state.Chains {
		owner := g.chains[archived.Creator]
		for number, local := range f.headBranches[chainIndex] {
			first, last := archived.Branches[number].First, archived.Branches[number].Head.Sequence
			if owner == nil || int(local) >= len(owner.branches) || owner.branches[local].heads[committedLevel].sequence < last {
				return errFloorNotHeld
			}
			for b := owner.branches[local]; last >= first; last = b.first - 1 {
				b = b.findAncestor(last)
				f.addPiece(archived.Creator, piece{b.number, uint32(number), max(b.first, first), last})
			}
		}
	}
	compare := func(a, b piece) int { return cmp.Compare(a.first, b.first) }
	for _, pieces := range f.byLocal {
		slices.SortFunc(pieces, compare)
	}
	for _, pieces := range f.byArchived {
		slices.SortFunc(pieces, compare)
	}
	return nil
}

func (f *floor) addPiece(creator block.MemberID, added piece) {
	local, archived := branchKey{creator, added.local}, archive.BranchKey{Creator: creator, Number: added.archived}
	f.byLocal[local], f.byArchived[archived] = append(f.byLocal[local], added), append(f.byArchived[archived], added)
	if added.local != mainBranch {
		span := cmp.Or(f.forkSpans[creator], forkSpan{first: added.first})
		f.forkSpans[creator] = forkSpan{first: min(span.first, added.first), last: max(span.last, added.last)}
	}
}

func (f *floor) code(c *binenc.Codec) {
	f.reader.Code(c)
	f.manifest.Code(c)
	f.state.Code(c)
	binenc.CodeList(c, &f.headBranches, math.MaxInt32, func(numbers *[]uint32) {
		binenc.CodeList(c, numbers, math.MaxInt32, func(number *uint32) {
			binenc.CodeNumber(c, number, math.MaxUint32, "branch")
		})
	})
	binenc.CodeNumber(c, &f.firstSegment, math.MaxUint32, "segment")
	binenc.CodeNumber(c, &f.lastSharedSegment, math.MaxUint32, "segment")
	c.CodePrefixed(&f.base, math.MaxInt32, "checkpoint length")
}

func (f *fileSet) getFirstSegment() uint32 { return f.floor.Load().getFirstSegment() }

func (f *fileSet) encodeFloor(encoded *floor) []byte {
	c := binenc.Codec{Output: f.appendHeader(nil, floorFile)}
	encoded.code(&c)
	return slices.Repeat(appendChecksum(c.Output, 0, 0), 2)
}

func (f *fileSet) writeFloor(written *floor) error {
	path := filepath.Join(f.directory, floorName)
	err := durable.ReplaceFile(f.fs, path, f.encodeFloor(written))
	if err != nil {
		_ = f.fs.Remove(path + temporarySuffix) // It may hold the last free bytes.
		return fmt.Errorf("write %s: %w", floorName, err)
	}
	return nil
}

// readFloor returns a floor without its pieces, or nil if the file is missing or both its halves are damaged.
func (f *fileSet) readFloor(source *archive.Archive) (loaded *floor, isDamaged bool, _ error) {
	data, err := durable.ReadFile(f.fs, filepath.Join(f.directory, floorName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, fmt.Errorf("read %s: %w", floorName, err)
	}
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		content, isIntact := stripChecksum(half, 0)
		if !isIntact || len(content) < fileHeaderBytes {
			isDamaged = true
			continue
		}
		if err := f.checkHeader(fileID{kind: floorFile}, content); err != nil {
			return nil, false, err
		}
		loaded = &floor{reader: source.NewReader(archive.Checkpoint{}), state: &archive.State{}}
		c := binenc.Codec{Input: binenc.NewReader(content[fileHeaderBytes:]), IsDecoding: true}
		loaded.code(&c)
		if err := c.Input.Finish(); err != nil {
			return nil, false, fmt.Errorf("%w: %s: %w", ErrIncompatible, floorName, err)
		}
	}
	return loaded, isDamaged, nil
}

// loadBase returns the graph before the first local segment.
func (f *fileSet) loadBase(current *floor) (*graph, error) {
	if current == nil {
		return newGraph(f.networkID), nil
	}
	return decodeCheckpoint(current.base, f.networkID, current.firstSegment-1)
}

// restartAtFloor makes the next Open discard the local log and continue from the archive's state, whose branches it
// adopts.
func (f *fileSet) restartAtFloor(at *floor) error {
	existing, err := f.listFiles(f.directory)
	if err != nil {
		return err
	}
	restarted := &floor{reader: at.reader, manifest: at.manifest, state: at.state, firstSegment: at.firstSegment}
	for _, id := range existing {
		restarted.firstSegment = max(restarted.firstSegment, id.segment+1)
	}
	restarted.firstSegment = max(restarted.firstSegment, at.lastSharedSegment+1)
	restarted.lastSharedSegment = restarted.firstSegment - 1
	g := newGraph(f.networkID)
	for _, archived := range at.state.Chains {
		restarted.headBranches = append(restarted.headBranches, g.addArchivedChain(archived))
	}
	for _, archived := range at.state.Chains {
		for number, source := range g.chains[archived.Creator].branches {
			for _, e := range archived.Branches[number].Edges {
				pointer := forkPointer{e.SourceSequence, branchKey{e.Target.Creator, e.Target.Number}, e.TargetSequence}
				g.groupEdges = append(g.groupEdges, pendingEdge{source, pointer})
			}
		}
	}
	g.addGroupEdges()
	restarted.base = g.appendCheckpoint(nil)
	return f.writeFloor(restarted)
}

// addArchivedChain returns the numbers of the added branches, which equal the archive's.
func (g *graph) addArchivedChain(archived *archive.Chain) (numbers []uint32) {
	owner := g.getOrCreateChain(archived.Creator)
	for number, source := range archived.Branches {
		if number != mainBranch {
			g.addFork(owner, source.Parent, source.First, archivedSegment)
			owner.forkSpans = []forkSpan{{segment: archivedSegment}}
		}
		added := owner.branches[number]
		g.setCommittedHead(added, head{source.Head.Sequence, source.Head.Hash})
		for _, change := range source.KeyChanges {
			added.keyChanges = append(added.keyChanges, keyChange{change.Sequence, change.Credential})
		}
		numbers = append(numbers, added.number)
	}
	return numbers
}
