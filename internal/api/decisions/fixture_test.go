package decisions

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/internal/api/statecopy"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/graph/stamps"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// world is a network whose member 0 has the nodes under test. The test decides which blocks each node holds.
type world struct {
	// maxDueRows is that of the Options.
	maxDueRows int

	testing.TB
	*testnetwork.Network
	chains []*testnetwork.Chain
	own    *fakeSequencer
	roster atomic.Pointer[roster.Roster]
	proofs atomic.Pointer[[]*block.EquivocationProof]

	isOverloaded, isRecovering, isUpgrading, areMissingBlocksLost atomic.Bool
}

func newWorld(t testing.TB, memberCount int) *world {
	w := &world{TB: t, Network: testnetwork.New(1, memberCount)}
	for _, member := range w.Members {
		w.chains = append(w.chains, member.NewChain())
	}
	w.own = &fakeSequencer{chain: w.chains[0], keys: map[string]uint64{}, erasedByBlock: map[uint64]uint64{}}
	w.roster.Store(w.Network.Roster)
	w.proofs.Store(new([]*block.EquivocationProof))
	return w
}

// fakeReplica gives all nodes the same standing.
type fakeReplica struct{ *world }

func (r fakeReplica) Roster() *roster.Roster               { return r.roster.Load() }
func (r fakeReplica) Evidence() []*block.EquivocationProof { return *r.proofs.Load() }
func (r fakeReplica) IsOverloaded() bool                   { return r.isOverloaded.Load() }
func (r fakeReplica) IsRecovered() bool                    { return !r.isRecovering.Load() }

func (w *world) convict(member int) {
	proof := &block.EquivocationProof{First: w.chains[member].Attest(1, 1)}
	w.proofs.Store(new(append(slices.Clip(*w.proofs.Load()), proof)))
}

func (w *world) revoke(lastGood block.ID) {
	current := w.roster.Load()
	amendment := w.Amend(current, roster.Change{Revoke: &roster.Revocation{LastGood: lastGood}})
	w.roster.Store(testnetwork.Must(current.Apply(amendment)))
}

func (w *world) newRule(requiredApprovals int, parties ...int) *decision.Rule {
	rule := &decision.Rule{RequiredApprovals: requiredApprovals}
	for _, party := range parties {
		rule.Parties = append(rule.Parties, w.Members[party].ID)
	}
	slices.SortFunc(rule.Parties, block.MemberID.Compare)
	return rule
}

// proposeAs appends a proposal of another member.
func (w *world) proposeAs(member int, rule *decision.Rule) *block.Disclosure {
	terms := (&decision.Envelope{Rule: rule, Terms: []byte("terms")}).Encode()
	proposed := testnetwork.Must(block.NewRecord(rand.Reader, block.Metadata{}, terms, nil))
	w.chains[member].AppendHeader(block.Header{Commitment: proposed.Commitment(w.Members[member].ID)})
	return proposed.Disclose(w.chains[member].Head(), block.PartTerms)
}

func answer(chain *testnetwork.Chain, proposal *block.Disclosure, verdict block.Verdict) block.ID {
	tag := block.VerdictTag(proposal.Terms.Salt, proposal.Block, chain.Head().Creator, verdict)
	chain.AppendHeader(block.Header{Tags: []block.Tag{tag}})
	return chain.Head()
}

// fakeSequencer is the own chain that the nodes share.
type fakeSequencer struct {
	mutex     sync.Mutex
	chain     *testnetwork.Chain
	records   []sequencer.Content
	keys      map[string]uint64
	readCount int
	// erasedByBlock has the record that the tag of each erasure names.
	erasedByBlock map[uint64]uint64
	// heldSequence, unless it is 0, ends the blocks that the node has had space for.
	heldSequence atomic.Uint64
	// history counts the restores.
	history atomic.Uint64
}

func (s *fakeSequencer) Append(requests []sequencer.AppendRequest, done func([]sequencer.AppendResult)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := requests[0]
	if sequence := s.keys[request.IdempotencyKey]; sequence != 0 && request.IdempotencyKey != "" {
		original := s.records[sequence-1]
		result := sequencer.AppendResult{ID: original.ID, Err: sequencer.ErrKeyConflict}
		if slices.Equal(original.Tags, request.Tags) && slices.Equal(original.References, request.References) &&
			bytes.Equal(original.Record.Terms.Content, request.Terms) {
			result.IsDuplicate, result.Err = true, nil
		}
		done([]sequencer.AppendResult{result})
		return
	}
	metadata := block.Metadata{Kind: request.Kind}
	added := testnetwork.Must(block.NewRecord(rand.Reader, metadata, request.Terms, nil))
	digests := added.Digests(s.chain.Head().Creator)
	s.chain.AppendHeader(block.Header{Commitment: digests.Commitment(s.chain.Head().Creator), Tags: request.Tags})
	s.records = append(s.records, sequencer.Content{
		ID: s.chain.Head(), State: sequencer.ContentAvailable, Record: *added, Digests: digests,
		Key: ownchain.HashKey(request.IdempotencyKey), Tags: request.Tags, References: request.References,
		TermsBytes: len(request.Terms), Metadata: metadata,
	})
	s.keys[request.IdempotencyKey] = s.chain.Head().Sequence
	done([]sequencer.AppendResult{{ID: s.chain.Head()}})
}

func (s *fakeSequencer) ListRecords(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if held := s.heldSequence.Load(); held != 0 && (filter.LastSequence == 0 || filter.LastSequence > held) {
		done(sequencer.RecordPage{}, sequencer.ErrUnavailable)
		return
	}
	first, last := filter.FirstSequence, min(cmp.Or(filter.LastSequence, block.MaxSequence), uint64(len(s.records)))
	if filter.IdempotencyKey != "" {
		last = s.keys[filter.IdempotencyKey]
		first = max(last, 1)
	}
	s.readCount++
	if listed := filter.Sequences; len(listed) > 0 {
		// A short page exercises the continuation of a read.
		page := sequencer.RecordPage{HasMore: len(listed) > 40, NextSequence: listed[min(40, len(listed)-1)]}
		for _, sequence := range listed[:min(40, len(listed))] {
			page.Records = append(page.Records, s.records[sequence-1])
		}
		done(page, nil)
		return
	}
	// Short pages exercise the continuation of a read.
	end := max(first, min(last+1, first+40))
	page := sequencer.RecordPage{NextSequence: end, HasMore: end <= last, LastSequence: last}
	if first <= last {
		page.Records = slices.Clone(s.records[first-1 : end-1])
	}
	page.Records = slices.DeleteFunc(page.Records, func(content sequencer.Content) bool {
		return filter.IsTagged && len(content.Tags) == 0 && content.State.HasMetadata()
	})
	done(page, nil)
}

func (s *fakeSequencer) LookUpMark(name string, done func(sequencer.MarkLookup, error)) {
	digest := sha256.Sum256([]byte(name))
	done(sequencer.MarkLookup{Suffix: block.TagSuffix(digest[:])}, nil)
}

func (s *fakeSequencer) erase(id block.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chain.AppendHeader(block.Header{Empty: true, Tags: drawDecoyTag()})
	s.erasedByBlock[s.chain.Head().Sequence] = id.Sequence
	s.markErased(id.Sequence, s.chain.Head().Sequence)
	s.records = append(s.records,
		sequencer.Content{ID: s.chain.Head(), State: sequencer.ContentEmpty, ErasedSequences: []uint64{id.Sequence}})
}

func (s *fakeSequencer) markErased(sequence, erasureSequence uint64) {
	erased := &s.records[sequence-1]
	erased.State, erased.Record.Terms = sequencer.ContentErased, block.Opening{}
	erased.ErasureSequence = cmp.Or(erased.ErasureSequence, erasureSequence)
}

type node struct {
	*world
	*Service
	store      *blockstore.Store
	index      *refindex.Index
	directory  string
	statesFS   vfs.FS
	indexFS    vfs.FS
	budget     diskspace.Budget
	fetchState statecopy.Fetcher
}

func (w *world) startNode() *node {
	n := &node{world: w, directory: w.TempDir(), statesFS: vfs.Default, indexFS: vfs.Default}
	n.store = testnetwork.Must(
		blockstore.Open(blockstore.Options{FS: vfs.Default, Directory: n.directory + "/graph", NetworkID: w.ID}),
	)
	n.start()
	w.Cleanup(func() {
		n.stop()
		must(w, n.store.Close())
	})
	return n
}

func (n *node) start() {
	matcher, logger := NewMatcher(n.Members[0].ID), slog.New(slog.DiscardHandler)
	n.index = refindex.Open(refindex.Options{
		FS: n.indexFS, Directory: n.directory + "/references", View: n.store.Durable(), AppendKeys: matcher.AppendKeys,
		IsOverloaded: func() bool { return false }, Logger: logger,
	})
	n.Service = Start(Options{
		Self: n.Members[0].ID, Store: n.store, Replica: fakeReplica{n.world}, Sequencer: n.own,
		Index: n.index, Matcher: matcher, Stamps: stamps.NewFinder(n.store.Durable(), n.index),
		FS: n.statesFS, Directory: n.directory + "/decisions", Logger: logger,
		Space: &n.budget, FetchState: n.fetchState, GetHistory: n.own.history.Load, maxDueRows: n.world.maxDueRows,
		IsUpgradeFinalized: func() bool { return !n.isUpgrading.Load() },
		AreBlocksLost:      func(context.Context, ...block.ID) (bool, error) { return n.areMissingBlocksLost.Load(), nil },
	})
	if timeout := n.tracker.catchUpTimeout; timeout != 2*time.Second {
		n.Fatalf("catchUpTimeout is %v, expected the documented 2s", timeout)
	}
	n.tracker.catchUpTimeout = time.Minute // A test that expects errNotCaughtUp restores maxLag.
}

func (n *node) stop() {
	n.Close()
	must(n, n.index.Close())
}

// receive stores the blocks of each chain that the node lacks.
func (n *node) receive(chains ...*testnetwork.Chain) {
	var group []*block.HashedRange
	for _, chain := range chains {
		first := chain.Head().Sequence + 1
		for first > 1 && !testnetwork.Must(n.view.Contains(chain.IDAt(first-1))) {
			first--
		}
		for ; first <= chain.Head().Sequence; first += 256 {
			group = append(group, chain.SignRange(first, min(first+255, chain.Head().Sequence)))
		}
	}
	if len(group) > 0 {
		must(n, testgraph.Store(n.store, [][]*block.HashedRange{group}, time.Now()))
	}
}

func (n *node) propose(rule *decision.Rule) *block.Disclosure {
	result := n.Propose(n.Context(), sequencer.AppendRequest{Terms: []byte("terms")}, rule, PartyNames{})
	must(n, result.Err)
	return testnetwork.Must(n.chain.readRecord(n.Context(), result.ID.Sequence)).getKeptDisclosure()
}

func (n *node) decideOn(proposal *block.Disclosure, verdict block.Verdict) (sequencer.AppendResult, error) {
	return n.RecordVerdict(n.Context(), VerdictRequest{Disclosure: proposal, Verdict: verdict})
}

func (n *node) evaluate(disclosure *block.Disclosure) *Decision {
	return testnetwork.Must(n.Evaluate(n.Context(), testnetwork.Must(decision.OpenProposal(disclosure))))
}

// waitForTracker returns once the tracker has seen the node's blocks and standing.
func (n *node) waitForTracker() {
	n.waitUntil("the tracker catches up", func() bool {
		_, err := n.tracker.catchUp(n.Context())
		return err == nil
	})
}

func (w *world) waitUntil(description string, isMet func() bool) {
	for deadline := time.Now().Add(2 * time.Minute); !isMet(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatal("timed out waiting until", description)
		}
	}
}

// readChanges returns up to limit changes after cursor, and the cursor that follows them.
func (n *node) readChanges(cursor string, limit int) ([]Change, string) {
	n.waitForTracker()
	changes, cursor, err := n.tryReadChanges(cursor, limit)
	must(n, err)
	return changes, cursor
}

func (n *node) tryReadChanges(cursor string, limit int) (changes []Change, next string, _ error) {
	stream, err := n.Watch(n.Context(), cursor, false)
	if err != nil {
		return nil, "", err
	}
	defer stream.Close()
	for hasMore, isFull := true, false; hasMore && !isFull && err == nil; {
		hasMore, err = stream.Read(n.Context(), func(change *Change) bool {
			isFull = len(changes) == limit
			if !isFull {
				changes = append(changes, *change)
			}
			return !isFull
		})
	}
	return changes, stream.TakeCursorUpdate(false).Text, err
}
