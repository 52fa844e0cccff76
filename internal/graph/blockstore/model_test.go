package blockstore

import (
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

const testDirectory = "graph"

var network = testnetwork.New(1, 4)

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newOptions(fileSystem vfs.FS, segmentBytes int64) Options {
	return Options{FS: fileSystem, Directory: testDirectory, NetworkID: network.ID, SegmentBytes: segmentBytes}
}

func openStore(t testing.TB, fileSystem vfs.FS, segmentBytes int64) *Store {
	t.Helper()
	store, err := Open(newOptions(fileSystem, segmentBytes))
	requireNoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func flushAndSync(store *Store) error {
	if err := store.Flush(); err != nil {
		return err
	}
	return store.Sync()
}

func appendRanges(t testing.TB, store *Store, ranges ...*block.HashedRange) {
	t.Helper()
	requireNoError(t, store.Append(ranges, time.Unix(1, 0)))
}

// model is a random sequence of groups with forks, key rotations and pointers.
// Tests compare a store with a prefix of it.
type model struct {
	groups [][]*block.HashedRange
	blocks map[block.ID]modelBlock
}

type modelBlock struct {
	groupIndex int
	hashed     *block.HashedRange
	chain      *testnetwork.Chain
	isMain     bool
}

func newModel(seed uint64, groupCount int) *model { return newModelWithForks(seed, groupCount, true) }

func newModelWithForks(seed uint64, groupCount int, hasForks bool) *model {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &model{blocks: map[block.ID]modelBlock{}}
	var chains []*testnetwork.Chain
	for _, member := range network.Members {
		chains = append(chains, member.NewChain())
	}
	for groupIndex := range groupCount {
		var group []*block.HashedRange
		for range 1 + random.IntN(2)*random.IntN(4) {
			index := random.IntN(len(chains))
			if head := chains[index].Head(); hasForks && head.Sequence > 0 && head.Creator != network.Members[0].ID &&
				random.IntN(8) == 0 {
				chains, index = append(chains, chains[index].Fork(random.Uint64N(head.Sequence))), len(chains)
			}
			chain := chains[index]
			var tips []block.ID
			if tip := chains[random.IntN(len(chains))].Head(); tip.Sequence > 0 && tip.Creator != chain.Head().Creator {
				tips = append(tips, tip)
			}
			for range 1 + random.IntN(4) {
				if random.IntN(20) == 0 {
					chain.RotateKey()
				}
				chain.Append(tips...)
				tips = nil
			}
			hashed := chain.Publish()
			for sequence := hashed.First; sequence <= hashed.Last(); sequence++ {
				m.blocks[chain.IDAt(sequence)] = modelBlock{groupIndex, hashed, chain, index < len(network.Members)}
			}
			group = append(group, hashed)
		}
		m.groups = append(m.groups, group)
	}
	return m
}

func getGroupTime(groupIndex int) time.Time { return time.Unix(1_800_000_000, int64(groupIndex)) }

func (m *model) appendGroups(store *Store, start, end int) error {
	for i := start; i < end; i++ {
		if err := store.Append(m.groups[i], getGroupTime(i)); err != nil {
			return err
		}
	}
	return nil
}

// writeStore writes all groups to a new store and closes it.
func (m *model) writeStore(t testing.TB, fileSystem vfs.FS, segmentBytes int64) {
	t.Helper()
	store := openStore(t, fileSystem, segmentBytes)
	requireNoError(t, m.appendGroups(store, 0, len(m.groups)))
	requireNoError(t, store.Close())
}

func (m *model) getFrontier(groupCount int) block.Frontier {
	var heads []block.ID
	for _, group := range m.groups[:groupCount] {
		for _, hashed := range group {
			heads = append(slices.DeleteFunc(heads, func(id block.ID) bool { return id == hashed.ParentID() }), hashed.LastID())
		}
	}
	return block.NewFrontier(heads)
}

// countGroups returns the length of the prefix that a view's frontier matches.
func (m *model) countGroups(t testing.TB, view View) int {
	t.Helper()
	frontier, count := view.ListAllHeads(), 0
	for _, id := range frontier {
		count = max(count, m.blocks[id].groupIndex+1)
	}
	if expected := m.getFrontier(count); !slices.Equal(frontier, expected) {
		t.Fatalf("frontier is %v, expected that of %d groups, %v", frontier, count, expected)
	}
	return count
}

func (m *model) isAncestor(ancestor, descendant block.ID) bool {
	return ancestor.Creator == descendant.Creator && ancestor.Sequence <= descendant.Sequence &&
		m.blocks[descendant].chain.IDAt(ancestor.Sequence) == ancestor
}

// requireView checks that a view holds exactly the first groupCount groups.
func (m *model) requireView(t testing.TB, view View, groupCount int) {
	t.Helper()
	if actual := m.countGroups(t, view); actual != groupCount {
		t.Fatalf("view holds %d groups, expected %d", actual, groupCount)
	}
	for id, expected := range m.blocks {
		isHeld, err := view.Contains(id)
		if err != nil || isHeld != (expected.groupIndex < groupCount) {
			t.Fatalf("Contains(%s) of group %d is %t, %v with %d groups", id, expected.groupIndex, isHeld, err, groupCount)
		}
		stored, err := view.ReadRange(id)
		if !isHeld {
			if !errors.Is(err, ErrNotFound) {
				t.Fatalf("ReadRange(%s) gave error %v, expected ErrNotFound", id, err)
			}
			continue
		}
		if err != nil || !reflect.DeepEqual(stored.Range, expected.hashed.Range) ||
			!stored.Times.List(stored.Count)[0].Equal(getGroupTime(expected.groupIndex)) {
			t.Fatalf("ReadRange(%s) is %v, %v; expected %v", id, stored, err, expected.hashed.Range)
		}
		if credential, err := view.CredentialAt(id); err != nil || credential != expected.chain.CredentialAt(id.Sequence) {
			t.Fatalf("CredentialAt(%s) gave a wrong credential or error %v", id, err)
		}
		if hash, err := view.HashAt(id.Creator, id.Sequence); (err == nil && hash == id.Hash) != expected.isMain {
			t.Fatalf("HashAt of %s is %s, %v; isMain is %t", id, hash, err, expected.isMain)
		}
	}
	m.requireScan(t, must(view.Scan(nil)), nil, 0, groupCount)
}

// requireScan checks that a scanner returns the groups from start up to but
// excluding end, without the ranges that held covers, and then io.EOF.
func (m *model) requireScan(t testing.TB, scanner *Scanner, held block.Frontier, start, end int) {
	t.Helper()
	held = m.listImplied(held)
	for i := start; i < end; i++ {
		expected := Group{}
		for _, hashed := range m.groups[i] {
			heldThrough := hashed.First - 1
			for j, hash := range hashed.Hashes {
				id := block.ID{Creator: hashed.Creator, Sequence: hashed.First + uint64(j), Hash: hash}
				if slices.ContainsFunc(held, func(head block.ID) bool { return m.isAncestor(id, head) }) {
					heldThrough = id.Sequence
				}
			}
			if heldThrough < hashed.Last() {
				expected.Times = append(expected.Times, StoredTimes{last: getGroupTime(i).UnixNano()})
				expected.Ranges, expected.HeldThrough = append(
					expected.Ranges,
					hashed.Range,
				), append(
					expected.HeldThrough,
					heldThrough,
				)
			}
		}
		if len(expected.Ranges) == 0 {
			continue
		}
		actual, err := scanner.Next()
		actual.Branches = nil
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("group %d is %v, %v; expected %v", i, actual, err, expected)
		}
	}
	if group, err := scanner.Next(); !errors.Is(err, io.EOF) {
		t.Fatalf("scan continues after %d groups with %v, %v", end, group, err)
	}
}

// repairDamage supplies each gap as a neighbor might store it, with other boundaries and signatures than the lost ones.
func (m *model) repairDamage(t testing.TB, store *Store) {
	t.Helper()
	for len(store.Damage()) > 0 {
		requireNoError(t, store.EndDamagedSegment())
		repair, err := store.StartRepair(network.Roster, true)
		requireNoError(t, err)
		for gaps := repair.ListGaps(3); len(gaps) > 0; gaps = repair.ListGaps(3) {
			for _, gap := range gaps {
				chain, sequence := m.blocks[gap.Last].chain, gap.Last.Sequence
				signed := chain.SignRange(max(sequence, 3)-2, min(sequence+sequence%4, chain.Head().Sequence))
				requireNoError(t, repair.Fill(gap, []block.Range{signed.Range}))
			}
		}
		requireNoError(t, repair.Finish())
	}
}

// listImplied returns ids and the blocks of forked creators that they point to, directly or through such blocks.
func (m *model) listImplied(ids block.Frontier) block.Frontier {
	// The store lists a pointer only if its target's creator has forked in an earlier group.
	firstForks := map[block.MemberID]int{}
	for id, stored := range m.blocks {
		if first, isForked := firstForks[id.Creator]; !stored.isMain && (!isForked || stored.groupIndex < first) {
			firstForks[id.Creator] = stored.groupIndex
		}
	}
	implied := slices.Clone(ids)
	for i := 0; i < len(implied); i++ {
		head := implied[i]
		for sequence := uint64(1); sequence <= head.Sequence; sequence++ {
			source := m.blocks[m.blocks[head].chain.IDAt(sequence)]
			for pointerSequence, pointer := range source.hashed.Pointers() {
				first, isForked := firstForks[pointer.ID.Creator]
				if pointerSequence == sequence && isForked && first < source.groupIndex && !slices.Contains(implied, pointer.ID) {
					implied = append(implied, pointer.ID)
				}
			}
		}
	}
	return implied
}
