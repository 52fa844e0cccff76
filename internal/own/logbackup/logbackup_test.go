package logbackup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/test/faultystore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var (
	testNetwork = testnetwork.New(1, 1)
	testMember  = testNetwork.Members[0]
	errStore    = errors.New("the store fails")
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// retainingStore is a bucket with versions: retained has every object that it was ever given.
type retainingStore struct {
	*faultystore.Store
	retained *faultystore.Store
}

func (s retainingStore) Put(ctx context.Context, name string, data []byte) error {
	return errors.Join(s.retained.Put(ctx, name, data), s.Store.Put(ctx, name, data))
}

// fixture is one log, and the stores of its backup.
type fixture struct {
	*testing.T
	chain     *ownchain.Chain
	objects   retainingStore
	heads     *faultystore.Store
	location  Location
	clusterID clusterid.ID
	term      uint64
	now       time.Time
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, objects: retainingStore{faultystore.New(), faultystore.New()}, heads: faultystore.New()}
	f.location = Location{Objects: f.objects, Heads: f.heads, Directory: "member", Key: []byte("the archive key")}
	f.clusterID, f.now = clusterid.ID{Time: 1, Nonce: 1}, time.Unix(1_900_000_000, 0)
	f.openEmptyChain()
	return f
}

func (f *fixture) openEmptyChain() {
	f.chain = testnetwork.Must(ownchain.Open(ownchain.Options{
		FS: simdisk.New(0).FS(), Directory: "own", NetworkID: testNetwork.ID, Member: testMember.ID,
	}))
}

func (f *fixture) commit(proposal *ownchain.Proposal) {
	entry := &raftpb.Entry{
		Term:  new(uint64(1)),
		Index: new(f.chain.AppliedIndex() + 1),
		Data:  ownchain.EncodeEntry(proposal),
	}
	log := f.chain.Log()
	requireNoError(f.T, log.Append([]*raftpb.Entry{entry}))
	requireNoError(f.T, f.chain.Apply(entry, func(outcome ownchain.Outcome) { requireNoError(f.T, outcome.Err) }))
	requireNoError(f.T, log.BeginWrite(f.chain.AppliedOffset()).Run())
	log.EndWrite()
}

func getPayload(sequence uint64) []byte { return fmt.Appendf(nil, "payload %d.", sequence) }

// appendRecords commits one entry. Each payload ends in paddingBytes zeros.
func (f *fixture) appendRecords(count, paddingBytes int) {
	var proposal ownchain.Proposal
	for i := range uint64(count) {
		sequence := f.chain.Head().Sequence + i + 1
		metadata, payload := block.Metadata{Kind: "test", RecordedAt: f.now}, getPayload(sequence)
		payload = append(payload, make([]byte, paddingBytes)...)
		record := testnetwork.Must(block.NewRecord(rand.NewChaCha8([32]byte{byte(sequence)}), metadata, nil, payload))
		item, content := ownchain.NewRecordItem(testMember.ID, record)
		if sequence == 1 {
			item.Header.Credential = &testMember.Credential
		}
		proposal.Items, proposal.Contents = append(proposal.Items, item.Encode()), append(proposal.Contents, content)
	}
	f.commit(&proposal)
}

func (f *fixture) erase(sequences ...uint64) {
	item := ownchain.Item{Kind: ownchain.ItemErasure, ErasedSequences: sequences}
	f.commit(&ownchain.Proposal{Items: [][]byte{item.Encode()}, Contents: [][]byte{nil}})
}

// leader is a writer in one term.
type leader struct {
	*writer
	fixture *fixture
	term    uint64
}

func (f *fixture) electLeader() *leader {
	f.term++
	return &leader{&writer{
		Location: &f.location, logger: slog.New(slog.DiscardHandler), prefix: f.location.getWriterPrefix(f.clusterID, f.term),
		readMembership: func() ([]byte, error) { return []byte("membership"), nil },
	}, f, f.term}
}

func (f *fixture) takeSnapshot() Snapshot {
	f.now = f.now.Add(RoundInterval)
	return Snapshot{f.chain.TakeSnapshot(), f.clusterID, f.term, func(error) bool { return false }}
}

func (l *leader) tryRound() (isComplete bool, _ error) {
	snapshot := l.fixture.takeSnapshot()
	return l.runRound(l.fixture.Context(), snapshot, l.fixture.now)
}

func (l *leader) completeRound() {
	l.fixture.Helper()
	if isComplete, err := l.tryRound(); !isComplete || err != nil {
		l.fixture.Fatalf("a round returns %t and %v, expected a complete backup", isComplete, err)
	}
}

func readLog(writeFiles func(raftlog.CreateFunc) error) ([]byte, error) {
	var log bytes.Buffer
	err := writeFiles(func(name string, _ int64) (io.Writer, error) {
		if name == "log" {
			return &log, nil
		}
		return io.Discard, nil
	})
	return log.Bytes(), err
}

func (f *fixture) restoreLog() ([]byte, error) {
	reader, err := Open(f.Context(), f.location)
	if err != nil {
		return nil, err
	}
	return readLog(func(create raftlog.CreateFunc) error { return reader.WriteFiles(f.Context(), create) })
}

// checkRestore compares the backup with that of `lace backup`.
func (f *fixture) checkRestore() {
	f.Helper()
	expected := testnetwork.Must(readLog(f.chain.TakeSnapshot().WriteFiles))
	if restored, err := f.restoreLog(); err != nil || !bytes.Equal(restored, expected) || len(expected) == 0 {
		f.Fatalf("the restored log of %d bytes differs from the expected one of %d: %v", len(restored), len(expected), err)
	}
}

// listReadableKeys returns the keys of records that the archive key gives with each stored head and every retained object.
func (f *fixture) listReadableKeys() map[key]bool {
	keys := map[key]bool{}
	for _, name := range f.heads.ListAll() {
		location := f.location
		location.Objects, location.Heads = f.objects.retained, faultystore.New()
		data := testnetwork.Must(f.heads.Get(f.Context(), name, 0, parseHeadLength(name)))
		requireNoError(f.T, location.Heads.Put(f.Context(), name, data))
		reader := testnetwork.Must(Open(f.Context(), location))
		for element, err := range reader.head.keys.list(f.Context(), reader.objects, 0) {
			requireNoError(f.T, err)
			keys[element.key] = true
		}
	}
	return keys
}

func (f *fixture) getRecordKey(sequence uint64) key {
	reader := testnetwork.Must(Open(f.Context(), f.location))
	return testnetwork.Must(reader.head.keys.get(f.Context(), reader.objects, sequence-1)).key
}

func TestRestoredLogEqualsTheNodesAndNoObjectIsLeftOver(t *testing.T) {
	f := newFixture(t)
	writer := f.electLeader()
	for round := range 2*maxRecentCount + 3 {
		f.appendRecords(7, 0)
		if round%50 == 9 {
			f.erase(uint64(round))
			f.appendRecords(2, 900<<10)
		}
		writer.completeRound()
	}
	writer.completeRound()
	f.checkRestore()
	reader := testnetwork.Must(Open(t.Context(), f.location))
	if data, err := reader.ReadMembership(t.Context()); string(data) != "membership" {
		t.Errorf("ReadMembership returns %q and %v", data, err)
	}
	h := reader.head
	expectedCount := int(h.chunks.count()+h.keys.count()/fanOut) + len(h.recent) + 1
	if count, headCount := len(f.objects.ListAll()), len(f.heads.ListAll()); count != expectedCount || headCount != 1 {
		t.Errorf("the stores have %d objects and %d heads, expected %d and 1", count, headCount, expectedCount)
	}
}

func TestBacklogDelaysNoErasure(t *testing.T) {
	f := newFixture(t)
	writer := f.electLeader()
	f.appendRecords(2, 0)
	writer.completeRound()
	for range maxRoundBytes>>20 + 2 {
		f.appendRecords(1, 1<<20)
	}
	f.erase(1, f.chain.Head().Sequence)
	if isComplete, err := writer.tryRound(); isComplete || err != nil || f.getRecordKey(1) != (key{}) {
		t.Fatalf("a round returns %t and %v, expected an incomplete backup without the key of block 1", isComplete, err)
	}
	writer.completeRound()
	f.checkRestore()
}

func TestRetainedObjectsOpenNoErasedRecord(t *testing.T) {
	f := newFixture(t)
	writer := f.electLeader()
	f.appendRecords(2*fanOut+5, 0)
	writer.completeRound()
	erased := []uint64{1, fanOut + 1, 2*fanOut + 5}
	var erasedKeys []key
	for _, sequence := range erased {
		erasedKeys = append(erasedKeys, f.getRecordKey(sequence))
	}
	f.erase(erased...)
	writer.completeRound()
	readable := f.listReadableKeys()
	if slices.ContainsFunc(erasedKeys, func(each key) bool { return readable[each] }) || !readable[f.getRecordKey(2)] {
		t.Error("the key of an erased record is readable, or that of block 2 is not")
	}
	reader := testnetwork.Must(Open(t.Context(), f.location))
	for chunk, err := range reader.objects.getAll(t.Context(), reader.listChunks(t.Context()), 1) {
		if err != nil || bytes.Contains(chunk, []byte("payload")) {
			t.Errorf("a chunk has a payload in plaintext, or fails with %v", err)
		}
	}
	f.checkRestore()
}

func TestTreeKeepsItsElementsAcrossLevels(t *testing.T) {
	all, count := objects{faultystore.New(), "tree"}, uint64(fanOut*fanOut+fanOut+3)
	cleared := []uint64{0, fanOut*fanOut - 1, fanOut * fanOut, count - 1}
	var elements tree
	changes := newUpdate(all)
	for index := range count {
		elements.append(t.Context(), changes, reference{length: int(index + 1)})
	}
	requireNoError(t, changes.uploads.Wait())
	requireNoError(t, errors.Join(elements.clear(t.Context(), changes, cleared), changes.uploads.Wait()))
	var index uint64
	for element, err := range elements.list(t.Context(), all, 0) {
		expected := reference{length: int(index + 1)}
		if slices.Contains(cleared, index) {
			expected.length = 0
		}
		if element != expected || err != nil ||
			index%4099 == 0 && testnetwork.Must(elements.get(t.Context(), all, index)) != expected {
			t.Fatalf("element %d has length %d, expected %d: %v", index, element.length, expected.length, err)
		}
		index++
	}
	if index != count || elements.count() != count || len(changes.superseded) != 4 {
		t.Errorf("%d of %d elements are listed, and %d pages superseded, expected 4", index, count, len(changes.superseded))
	}
}

// A deposed leader's last round, whose snapshot precedes the election, runs at any later time.
func TestFaultsAndLeaderChangesLoseNoCompleteRound(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var mutex sync.Mutex
		faults := rand.New(rand.NewPCG(seed, 1))
		setFaultPercent := func(percent int) {
			hook := func(faultystore.Operation, string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if faults.IntN(100) >= percent {
					return nil
				}
				return []error{errStore, faultystore.ErrLostReply}[faults.IntN(2)]
			}
			f.objects.SetHook(hook)
			f.heads.SetHook(hook)
		}
		writer, erasedKeys := f.electLeader(), map[key]bool{}
		var lateRounds []func()
		f.appendRecords(fanOut, 0)
		writer.completeRound()
		completeEnd := f.chain.AppliedOffset()
		for range 60 {
			f.appendRecords(1+random.IntN(40), 0)
			if sequence := 1 + random.Uint64N(fanOut); random.IntN(2) == 0 && f.getRecordKey(sequence) != (key{}) {
				erasedKeys[f.getRecordKey(sequence)] = true
				f.erase(sequence)
			}
			setFaultPercent(10)
			switch random.IntN(6) {
			case 0:
				deposed, snapshot := writer, f.takeSnapshot()
				lateRounds = append(lateRounds, func() { _, _ = deposed.runRound(t.Context(), snapshot, f.now) })
				writer = f.electLeader()
			case 1:
				for _, runLateRound := range lateRounds {
					runLateRound()
				}
				lateRounds = nil
			default:
				if isComplete, err := writer.tryRound(); isComplete && err == nil {
					completeEnd = f.chain.AppliedOffset()
				}
			}
			setFaultPercent(0)
			if log, err := f.restoreLog(); err != nil || int64(len(log)) < completeEnd {
				t.Fatalf("seed %d restores %d bytes, expected %d: %v", seed, len(log), completeEnd, err)
			}
		}
		f.now = f.now.Add(refreshInterval)
		writer.completeRound()
		f.checkRestore()
		readable := f.listReadableKeys()
		if slices.ContainsFunc(slices.Collect(maps.Keys(erasedKeys)), func(each key) bool { return readable[each] }) {
			t.Fatalf("seed %d leaves the key of an erased record", seed)
		}
	}
}

func TestDeposedLeaderDeletesNothingThatItsSuccessorNeeds(t *testing.T) {
	f := newFixture(t)
	deposed := f.electLeader()
	f.appendRecords(fanOut, 0)
	deposed.completeRound()
	f.erase(1)
	lateSnapshot, successor := f.takeSnapshot(), f.electLeader()
	requireNoError(t, successor.load(t.Context(), f.takeSnapshot()))
	_, err := deposed.runRound(t.Context(), lateSnapshot, f.now)
	requireNoError(t, err)
	successor.completeRound()
	f.checkRestore()
}

func TestBackupIsNotReplacedWithAnotherKeyOrLog(t *testing.T) {
	f := newFixture(t)
	f.appendRecords(5, 0)
	f.electLeader().completeRound()
	heads, archiveKey := f.heads.ListAll(), f.location.Key
	f.location.Key = []byte("another key")
	if _, err := f.electLeader().tryRound(); !errors.Is(err, ErrWrongKey) {
		t.Errorf("a round with another key returns %v, expected ErrWrongKey", err)
	}
	f.location.Key, f.clusterID.Time = archiveKey, 2
	f.openEmptyChain()
	for range 3 { // The log is shorter, then as long, and then longer.
		f.appendRecords(3, 0)
		if _, err := f.electLeader().tryRound(); err == nil || !strings.Contains(err.Error(), "entries that the log lacks") {
			t.Errorf("a round with another log returns %v", err)
		}
	}
	if !slices.Equal(f.heads.ListAll(), heads) {
		t.Fatal("the head was replaced")
	}
	f.heads.Lose(heads[0])
	f.electLeader().completeRound()
	f.checkRestore()
}

func TestDamagedBackupFailsItsRestoreAndIsWrittenAgain(t *testing.T) {
	f := newFixture(t)
	writer := f.electLeader()
	f.appendRecords(fanOut, 0)
	writer.completeRound()
	for _, damage := range []func(string){f.objects.Lose, func(name string) { f.objects.FlipBit(name, 0.5) }} {
		for _, name := range f.objects.ListAll() {
			damage(name)
		}
		if _, err := f.restoreLog(); !errors.Is(err, ErrDamaged) {
			t.Errorf("the restore returns %v, expected ErrDamaged", err)
		}
		f.now = f.now.Add(maxScrubInterval)
		if _, err := writer.tryRound(); !errors.Is(err, ErrDamaged) {
			t.Errorf("the round returns %v, expected ErrDamaged", err)
		}
		writer.completeRound()
		f.checkRestore()
	}
}

func TestVerifyAndTheScrubFindEachDamagedObject(t *testing.T) {
	for index, objectCount := 0, 1; index < objectCount; index++ {
		f := newFixture(t)
		writer := f.electLeader()
		f.appendRecords(1, chunkBytes)
		for range 4 {
			f.appendRecords(fanOut, 0)
			writer.completeRound()
		}
		objectCount = len(f.objects.ListAll())
		if count, err := Verify(t.Context(), f.location); int(count) != objectCount || err != nil {
			t.Fatalf("Verify returns %d and %v, expected %d objects", count, err, objectCount)
		}
		f.objects.FlipBit(f.objects.ListAll()[index], 0.5)
		if _, err := Verify(t.Context(), f.location); !errors.Is(err, ErrDamaged) {
			t.Errorf("Verify returns %v, expected ErrDamaged", err)
		}
		var err error
		for count := 0; count < objectCount && err == nil; count += scrubStepCount {
			f.now = f.now.Add(maxScrubInterval)
			_, err = writer.tryRound()
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("a pass of the scrub returns %v, expected ErrDamaged", err)
		}
	}
}

func TestVerifyTakesNoSupersededObjectForLost(t *testing.T) {
	f := newFixture(t)
	writer := f.electLeader()
	f.appendRecords(fanOut, 0)
	writer.completeRound()
	earlier := writer.head
	f.erase(1)
	writer.completeRound()
	writer.completeRound()
	if err := earlier.verifyObject(t.Context(), f.location.getObjects(earlier), 0); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the superseded page gives %v, expected ErrDamaged", err)
	}
	requireNoError(t, f.location.verifyCurrentObject(t.Context(), earlier, 0))
}

func TestEveryNodeReportsTheAgeOfTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.appendRecords(1, 0)
		startService := func(isLeader bool) *Service {
			snapshot := f.takeSnapshot()
			service := NewService(Options{
				Location: f.location, Logger: slog.New(slog.DiscardHandler),
				TakeSnapshot:   func(context.Context) (Snapshot, bool, error) { return snapshot, isLeader, nil },
				ReadMembership: func() ([]byte, error) { return nil, nil },
			})
			go service.Run(t.Context())
			return service
		}
		services := []*Service{startService(true), startService(false)}
		checkAges := func(minAge, maxAge time.Duration) {
			t.Helper()
			time.Sleep(5 * time.Minute)
			for index, service := range services {
				if status := service.GetStatus(); status.Age < minAge || status.Age > maxAge {
					t.Errorf("node %d reports %+v, expected an age from %v to %v", index, status, minAge, maxAge)
				}
			}
		}
		checkAges(0, refreshInterval+RoundInterval)
		f.heads.SetHook(func(operation faultystore.Operation, _ string) error {
			return map[faultystore.Operation]error{faultystore.Put: errStore}[operation]
		})
		checkAges(4*time.Minute, 6*time.Minute)
		f.heads.SetHook(nil)
		checkAges(0, refreshInterval+RoundInterval)
	})
}

func TestDamagedHeadIsReplacedIfAnEarlierOneProvesTheKey(t *testing.T) {
	f := newFixture(t)
	writer := f.electLeader()
	f.appendRecords(5, 0)
	writer.completeRound()
	f.appendRecords(1, 0)
	// The leader stops before it deletes the earlier head.
	requireNoError(t, writer.writeHead(t.Context(), f.takeSnapshot(), f.now))
	f.heads.FlipBit(writer.name, 0.5)
	f.erase(1)

	heads, archiveKey, clusterID := f.heads.ListAll(), f.location.Key, f.clusterID
	f.location.Key = []byte("another key")
	if _, err := f.electLeader().tryRound(); !errors.Is(err, ErrWrongKey) {
		t.Errorf("a round with another key returns %v, expected ErrWrongKey", err)
	}
	f.location.Key, f.clusterID.Time = archiveKey, clusterID.Time+1
	if _, err := f.electLeader().tryRound(); !errors.Is(err, ErrWrongKey) {
		t.Errorf("a round of another cluster returns %v, expected ErrWrongKey", err)
	}
	f.clusterID = clusterID
	f.electLeader().completeRound()
	f.checkRestore()
	if remaining := f.heads.ListAll(); len(heads) != 2 || len(remaining) != 1 || slices.Contains(heads, remaining[0]) {
		t.Errorf("the heads were %q and are %q, expected two and then a new one", heads, remaining)
	}
}
