package stamps

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

type fixture struct {
	*testing.T
	*Finder
	archive         *testgraph.Archive
	store           *blockstore.Store
	creator, notary *testnetwork.Chain
	stamps          []Stamp
}

func newFixture(t *testing.T) *fixture {
	network := testnetwork.New(1, 3)
	f := &fixture{T: t, archive: testgraph.NewArchive(network.Roster)}
	f.creator, f.notary, f.archive.Owner = network.Members[1].NewChain(), network.Members[2].NewChain(), network.Members[0].ID
	options := f.archive.NewStoreOptions(16 << 10)
	options.WindowBytes = 32 << 10
	f.store = testnetwork.Must(blockstore.Open(options))
	f.openFinder()
	t.Cleanup(func() { f.index.Close(); f.store.Close() })
	return f
}

// openFinder starts with no index and no cache.
func (f *fixture) openFinder() {
	if f.Finder != nil {
		f.index.Close()
	}
	f.Finder = NewFinder(f.store.Durable(), refindex.Open(refindex.Options{
		FS: vfs.Default, Directory: f.TempDir(), View: f.store.Durable(), AppendKeys: refindex.AppendReferenceAndTagKeys,
		IsOverloaded: func() bool { return false }, Logger: slog.New(slog.DiscardHandler),
	}))
}

func (f *fixture) expose(signed *block.HashedRange) {
	testnetwork.Must(0, testgraph.Store(f.store, [][]*block.HashedRange{{signed}}, time.Now()))
}

func (f *fixture) exposeBlocks(chain *testnetwork.Chain, count int) {
	for ; count > 0; count -= 256 {
		f.expose(chain.Extend(min(count, 256)))
	}
}

func (f *fixture) exposeStamp(target block.ID, minute block.Minute) block.ID {
	pointers := []block.Pointer{{ID: target, Kind: block.PointerReference}}
	header := f.notary.AppendHeader(block.Header{Pointers: pointers, Tags: block.NewStampTags(minute)})
	f.expose(f.notary.Publish())
	f.stamps = append(f.stamps, Stamp{f.notary.Head(), minute, &header})
	return f.notary.Head()
}

func (f *fixture) selectFirst(selects func(Stamp) bool) block.ID {
	if index := slices.IndexFunc(f.stamps, selects); index >= 0 {
		return f.stamps[index].ID
	}
	return block.ID{}
}

func (f *fixture) compareSearches(random *rand.Rand) {
	target, head := f.creator.IDAt(1+random.Uint64N(f.creator.Head().Sequence)), f.stamps[random.IntN(len(f.stamps))].ID
	if random.IntN(2) == 0 {
		head = f.notary.Head()
	}
	covers := func(s Stamp) bool { return s.Header.Pointers[0].ID.Sequence >= target.Sequence }
	expected := f.selectFirst(func(s Stamp) bool { return covers(s) && s.ID.Sequence <= head.Sequence })
	query := CoverQuery{Target: target, Head: head}
	if actual, err := f.FindFirstCover(f.Context(), query); actual.ID != expected || err != nil {
		f.Fatalf(
			"the first stamp of block %d is %d with error %v, expected %d",
			target.Sequence,
			actual.ID.Sequence,
			err,
			expected.Sequence,
		)
	}
	origin := f.stamps[random.IntN(len(f.stamps))]
	minute := origin.Minute + block.Minute(random.IntN(3))
	expected = f.selectFirst(func(s Stamp) bool {
		return s.ID.Sequence > origin.ID.Sequence && s.ID.Sequence <= head.Sequence && s.Minute == minute
	})
	if actual, err := f.FindCutoff(
		f.Context(),
		CutoffQuery{origin.ID, head, minute, false},
	); actual != expected ||
		err != nil {
		f.Fatalf(
			"the cutoff after %d is %d with error %v, expected %d",
			origin.ID.Sequence,
			actual.Sequence,
			err,
			expected.Sequence,
		)
	}
	if f.view.HasForks(head.Creator) { // FindNearest takes a stamp of any branch.
		return
	}
	nearest, err := f.FindNearest(f.Context(), NearestQuery{
		Target:        testnetwork.Must((&feed.Loader{View: f.view}).Load(target)),
		Selects:       func(block.MemberID) bool { return true },
		ExpectedCount: 9,
		RequiredCount: 1,
		MaxDistance:   50_000,
	})
	if hasCover := slices.ContainsFunc(f.stamps, covers); (len(nearest) == 1) != hasCover || err != nil {
		f.Fatalf(
			"block %d has %d nearest stamps with error %v, expected one: %t",
			target.Sequence,
			len(nearest),
			err,
			hasCover,
		)
	}
}

func TestSearchesAreExactWhileTheLogIsArchived(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f, random, floorCount := newFixture(t), rand.New(rand.NewPCG(seed, 0)), 0
			for round := range 300 {
				// A few of the chains' stretches exceed a short search.
				f.exposeBlocks(f.creator, 1+random.IntN(20)+random.IntN(100)/99*maxIndexedSuccessorCount)
				f.exposeBlocks(f.notary, random.IntN(20)+random.IntN(50)/49*(shortSearchChunkCount+2)*chunkLength)
				head := f.creator.Head().Sequence
				f.exposeStamp(f.creator.IDAt(head-random.Uint64N(min(head, 40))), block.Minute(100+round/5-random.IntN(3)))
				if f.compareSearches(random); round%20 == 19 && f.archive.AddSegment(f.store) {
					floorCount += f.archive.RaiseFloor(f.store, 2)
				}
			}
			for range 2 {
				for range 100 {
					f.compareSearches(random)
				}
				f.openFinder()
			}
			if floorCount < 3 {
				t.Errorf("%d segments are only in the archive, expected at least 3", floorCount)
			}
		})
	}
}

// exposeStamps stores count stamps in ranges of random lengths.
func (f *fixture) exposeStamps(random *rand.Rand, count int, draw func() (block.ID, block.Minute)) {
	for index := range count {
		target, minute := draw()
		pointers := []block.Pointer{{ID: target, Kind: block.PointerReference}}
		header := f.notary.AppendHeader(block.Header{Pointers: pointers, Tags: block.NewStampTags(minute)})
		if f.stamps = append(f.stamps, Stamp{f.notary.Head(), minute, &header}); random.IntN(40) == 0 || index == count-1 {
			f.expose(f.notary.Publish())
		}
	}
}

// The notary omits the creator for thousands of stamps, repeats a minute as often, and forks within ranges.
func TestSearchesAreExactOnEachBranchOfADishonestNotary(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	f.exposeBlocks(f.creator, 2*maxIndexedSuccessorCount)
	for range 3 {
		covered := uint64(1)
		f.exposeStamps(random, 4*spanLength, func() (block.ID, block.Minute) {
			if random.IntN(1500) == 0 {
				covered += random.Uint64N(f.creator.Head().Sequence - covered)
				return f.creator.IDAt(covered), 102
			}
			return f.creator.IDAt(1), block.Minute(100 + random.IntN(2))
		})
		for range 60 {
			f.compareSearches(random)
		}
		f.stamps = f.stamps[:spanLength/2+random.IntN(len(f.stamps)/4)]
		f.notary = f.notary.Fork(f.stamps[len(f.stamps)-1].ID.Sequence)
		f.exposeBlocks(f.notary, 1)
	}
}

func TestShortSearchEndsAndALongOneReadsTheChainOnce(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 0))
	f.exposeBlocks(f.creator, 2*maxIndexedSuccessorCount)
	f.exposeStamps(random, 6*spanLength, func() (block.ID, block.Minute) { return f.creator.IDAt(1), 1 })
	cover := f.exposeStamp(f.creator.Head(), 1)
	query := CoverQuery{Target: f.creator.IDAt(3), Head: cover, IsShort: true}
	_, coverErr := f.FindFirstCover(f.Context(), query)
	_, cutoffErr := f.FindCutoff(f.Context(), CutoffQuery{f.notary.IDAt(1), cover, 1, true})
	if !errors.Is(coverErr, ErrLongSearch) || !errors.Is(cutoffErr, ErrLongSearch) {
		t.Errorf("the short searches return %v and %v, expected ErrLongSearch", coverErr, cutoffErr)
	}
	query.IsShort = false
	if stamp, err := f.FindFirstCover(f.Context(), query); stamp.ID != cover {
		t.Error(cmp.Or(err, errors.New("the long search misses the stamp")))
	}
	main := branchKey{notary: cover.Creator}
	_, isParsed := f.chunks.get(chunkKey{main, getChunkIndex(4 * spanLength)})
	if _, isSummarized := f.summaries.get(chunkKey{main, 4}); isParsed || !isSummarized {
		t.Errorf("a span without a cover is parsed: %t, and summarized: %t; expected only a summary", isParsed, isSummarized)
	}
}

func TestIndexSparesTheChainOfAStoppedNotaryOrForAStoppedCreator(t *testing.T) {
	t.Parallel()
	for _, hasNotaryStopped := range []bool{false, true} {
		f := newFixture(t)
		if f.exposeBlocks(f.creator, 2); hasNotaryStopped {
			f.exposeBlocks(f.creator, maxIndexedSuccessorCount)
		}
		for range 4 * shortSearchChunkCount {
			if f.exposeBlocks(f.notary, chunkLength); !hasNotaryStopped {
				f.exposeStamp(f.creator.IDAt(1), 1)
			}
		}
		search := func(sequence uint64, expected block.ID) {
			query := CoverQuery{Target: f.creator.IDAt(sequence), Head: f.notary.Head()}
			if stamp, err := f.FindFirstCover(f.Context(), query); stamp.ID != expected || err != nil {
				t.Errorf("the first stamp of block %d is %v with error %v, expected %v", sequence, stamp.ID, err, expected)
			}
		}
		search(2, block.ID{})
		cover := f.exposeStamp(f.creator.Head(), 1)
		f.openFinder()
		search(2, cover)
		if _, isSummarized := f.summaries.get(chunkKey{branchKey{notary: cover.Creator}, 2}); isSummarized {
			t.Error("the search has read the notary's chain, expected that it takes the index")
		}
	}
}
