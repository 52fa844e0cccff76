package matching

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/decision"
	"github.com/salvora/blocklace/inbox"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/graph/stamps"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func must[T any](value T, err error) T { return testnetwork.Must(value, err) }

// fakeChain is an own chain without erasure tags, of a node that never leads.
type fakeChain struct {
	mutex   sync.Mutex
	chain   *testnetwork.Chain
	records []sequencer.Content
	keys    map[string]uint64
	lost    []block.ID
	// lostByMark has the lost blocks by their last tag.
	lostByMark map[block.TagSuffix][]block.ID
}

func (c *fakeChain) Status() sequencer.Status { return sequencer.Status{Role: sequencer.RoleFollower} }

func (c *fakeChain) ListLostAround(context.Context, uint64) ([]block.ID, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lost, nil
}

// loseLastRecord stands for a restore from a backup that lacks only that record.
func (c *fakeChain) loseLastRecord() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	last := c.chain.Head()
	mark := *c.records[last.Sequence-1].Tags[1].GetSuffix()
	c.lostByMark[mark] = append(c.lostByMark[mark], last)
	c.records[last.Sequence-1], c.lost = sequencer.Content{ID: last, State: sequencer.ContentLost}, []block.ID{last}
	maps.DeleteFunc(c.keys, func(_ string, sequence uint64) bool { return sequence == last.Sequence })
}

func (c *fakeChain) Append(_ context.Context, request sequencer.AppendRequest) sequencer.AppendResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sequence := c.keys[request.IdempotencyKey]; sequence != 0 {
		return sequencer.AppendResult{ID: c.records[sequence-1].ID, Err: sequencer.ErrKeyConflict}
	}
	metadata := block.Metadata{Kind: request.Kind, RecordedAt: time.Now()}
	record := cmp.Or(request.Record, must(block.NewRecord(rand.Reader, metadata, request.Terms, request.Payload)))
	digests := record.Digests(c.chain.Head().Creator)
	c.chain.AppendHeader(block.Header{Commitment: digests.Commitment(c.chain.Head().Creator), Tags: request.Tags})
	c.records = append(c.records, sequencer.Content{
		ID: c.chain.Head(), State: sequencer.ContentAvailable, Record: *record, Metadata: metadata, Digests: digests,
		Tags: request.Tags,
	})
	c.keys[request.IdempotencyKey] = c.chain.Head().Sequence
	return sequencer.AppendResult{ID: c.chain.Head()}
}

func (c *fakeChain) ListRecords(_ context.Context, filter sequencer.RecordFilter) (sequencer.RecordPage, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	first, last := max(
		filter.FirstSequence,
		1,
	), min(
		cmp.Or(filter.LastSequence, block.MaxSequence),
		uint64(len(c.records)),
	)
	if filter.IdempotencyKey != "" {
		last = c.keys[filter.IdempotencyKey]
		first = max(last, 1)
	}
	page := sequencer.RecordPage{NextSequence: max(first, last+1), LastSequence: last}
	for sequence := first; sequence <= last; sequence++ {
		if len(filter.Sequences) == 0 || slices.Contains(filter.Sequences, sequence) {
			page.Records = append(page.Records, c.records[sequence-1])
		}
	}
	return page, nil
}

func (c *fakeChain) EraseRecords(_ context.Context, ids []block.ID) error {
	for _, id := range ids {
		c.changeRecord(id, func(record *sequencer.Content) { record.State = sequencer.ContentErased })
	}
	return nil
}

func (c *fakeChain) changeRecord(id block.ID, change func(*sequencer.Content)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change(&c.records[id.Sequence-1])
}

// callbackChain implements decisions.Sequencer.
type callbackChain struct{ chain *fakeChain }

func (c callbackChain) Append(requests []sequencer.AppendRequest, done func([]sequencer.AppendResult)) {
	done([]sequencer.AppendResult{c.chain.Append(context.Background(), requests[0])})
}

func (c callbackChain) ListRecords(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error)) {
	done(c.chain.ListRecords(context.Background(), filter))
}

func (c callbackChain) LookUpMark(name string, done func(sequencer.MarkLookup, error)) {
	c.chain.mutex.Lock()
	defer c.chain.mutex.Unlock()
	digest := sha256.Sum256([]byte(name))
	mark := block.TagSuffix(digest[:])
	done(sequencer.MarkLookup{Suffix: mark, Lost: c.chain.lostByMark[mark]}, nil)
}

type fakeReplica struct{ roster atomic.Pointer[roster.Roster] }

func (r *fakeReplica) Roster() *roster.Roster               { return r.roster.Load() }
func (r *fakeReplica) Evidence() []*block.EquivocationProof { return nil }
func (r *fakeReplica) IsRecovered() bool                    { return true }
func (r *fakeReplica) IsOverloaded() bool                   { return false }

func (r *fakeReplica) IsBarred(id block.MemberID) bool {
	member, isKnown := r.Roster().Member(id)
	return isKnown && member.Revocation != nil
}

// fixture is a node of the member with the lowest ID. The test plays the others, and decides which blocks the node holds.
type fixture struct {
	testing.TB
	*Service
	network *testnetwork.Network
	replica fakeReplica
	own     *fakeChain
	store   *blockstore.Store
	peers   []*peer
}

// peer is another member, which may be dishonest.
type peer struct {
	*testnetwork.Chain
	id  block.MemberID
	key *ecdh.PrivateKey
}

func newFixture(t testing.TB, memberCount int) *fixture {
	f, directory := &fixture{TB: t, network: testnetwork.New(1, memberCount)}, t.TempDir()
	members := slices.Clone(f.network.Members)
	slices.SortFunc(members, func(a, b *testnetwork.Member) int { return a.ID.Compare(b.ID) })
	self, logger := members[0].ID, slog.New(slog.DiscardHandler)
	f.own = &fakeChain{chain: members[0].NewChain(), keys: map[string]uint64{}}
	f.own.lostByMark = map[block.TagSuffix][]block.ID{}
	for _, member := range members[1:] {
		f.peers = append(f.peers, &peer{Chain: member.NewChain(), id: member.ID})
	}
	f.replica.roster.Store(f.network.Roster)
	f.store = must(
		blockstore.Open(blockstore.Options{FS: vfs.Default, Directory: directory + "/graph", NetworkID: f.network.ID}),
	)
	matcher, finalized := decisions.NewMatcher(self), new(protocol.Finalized)
	finalized.Raise(protocol.V5)
	index := refindex.Open(refindex.Options{
		FS: vfs.Default, Directory: directory + "/references", View: f.store.Durable(), AppendKeys: matcher.AppendKeys,
		IsOverloaded: f.replica.IsOverloaded, Logger: logger,
	})
	decided := decisions.Start(decisions.Options{
		Self: self, Store: f.store, Replica: &f.replica, Sequencer: callbackChain{f.own}, Index: index, Matcher: matcher,
		Stamps: stamps.NewFinder(f.store.Durable(), index),
		FS:     vfs.Default, Directory: directory + "/decisions", Logger: logger, GetHistory: func() uint64 { return 0 },
		IsUpgradeFinalized: func() bool { return true },
	})
	f.Service = Start(Options{
		Self: self, View: f.store.Durable(), Replica: &f.replica, Chain: f.own, Index: index, Decisions: decided,
		Finalized: finalized, FS: vfs.Default, Directory: directory + "/inbox", Logger: logger,
		RotationInterval: DefaultRotationInterval,
	})
	t.Cleanup(func() {
		f.Close()
		decided.Close()
		f.check(cmp.Or(index.Close(), f.store.Close()))
	})
	return f
}

// startFixture returns a fixture in which every member has a key.
func startFixture(t testing.TB, memberCount int) *fixture {
	f := newFixture(t, memberCount)
	must(f.EnableInbox(t.Context(), false))
	for _, other := range f.peers {
		other.publishKey()
	}
	f.receiveAll()
	return f
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// receiveAll stores the blocks of all chains that the node lacks.
func (f *fixture) receiveAll() { f.receiveAt(time.Now()) }

func (f *fixture) receiveAt(storedAt time.Time) {
	f.own.mutex.Lock()
	defer f.own.mutex.Unlock()
	for _, other := range append(slices.Clip(f.peers), &peer{Chain: f.own.chain}) {
		head := other.Head()
		for first := f.options.View.Head(head.Creator).Sequence + 1; first <= head.Sequence; first += 256 {
			signed := other.SignRange(first, min(first+255, head.Sequence))
			f.check(testgraph.Store(f.store, [][]*block.HashedRange{{signed}}, storedAt))
		}
	}
}

func (p *peer) publishKey() {
	p.key = must(ecdh.X25519().GenerateKey(rand.Reader))
	p.AppendHeader(block.Header{Tags: inbox.NewKeyTags(p.key.PublicKey())})
}

func newTrade(terms string) *inbox.Trade {
	label := decision.TradeLabel{Kind: "settlement", Reference: decision.NewTradeReference()}
	return &inbox.Trade{TradeLabel: label, Terms: []byte(terms)}
}

// derivePair returns the key with which proposer addresses the own key that the chain has last.
func (f *fixture) derivePair(proposer *peer) *inbox.PairKey {
	f.own.mutex.Lock()
	defer f.own.mutex.Unlock()
	var public block.Tag
	for i := range f.own.records {
		if tags := f.own.records[i].Tags; inbox.IsKeyRecord(tags) {
			public = tags[1]
		}
	}
	route := inbox.Route{Network: f.network.ID, Proposer: proposer.id, Party: f.options.Self}
	return must(inbox.DerivePairKey(proposer.key, public, route))
}

// newProposal returns the header of a proposal of trade under key, and its record.
func newProposal(key *inbox.PairKey, proposer block.MemberID, trade *inbox.Trade) (block.Header, *block.Record) {
	record, tags, err := key.NewProposal(rand.Reader, block.Metadata{}, trade)
	return block.Header{Commitment: must(record, err).Commitment(proposer), Tags: tags[:]}, record
}

// proposeAs appends a proposal to the node's member, and returns its disclosure.
func (f *fixture) proposeAs(proposer *peer, trade *inbox.Trade) *block.Disclosure {
	header, record := newProposal(f.derivePair(proposer), proposer.id, trade)
	proposer.AppendHeader(header)
	return record.Disclose(proposer.Head(), block.PartTerms)
}

func (p *peer) answer(proposal *block.Disclosure, verdict block.Verdict) {
	p.AppendHeader(block.Header{Tags: []block.Tag{block.VerdictTag(proposal.Terms.Salt, proposal.Block, p.id, verdict)}})
}

// retry repeats call while the node is behind, as on a loaded machine.
func retry[T any](f *fixture, call func() (T, error)) T {
	f.Helper()
	result, err := call()
	for deadline := time.Now().Add(time.Minute); errors.Is(err, errBehind) && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
		result, err = call()
	}
	f.check(err)
	return result
}

// submit takes the steps of one SubmitTrade call, and returns the last.
func (f *fixture) submit(counterparty *peer, trade *inbox.Trade) *Step {
	f.Helper()
	for {
		step := retry(f, func() (*Step, error) { return f.PlanStep(f.Context(), counterparty.id, trade) })
		if step.Proposal != nil {
			result := f.own.Append(f.Context(), *step.Proposal)
			step.Decision = must(result.ID, result.Err)
		} else if step.Disclosure != nil && step.Verdict == 0 {
			f.check(f.options.Decisions.Import(f.Context(), step.Disclosure, "").Err)
		} else if step.Disclosure != nil {
			request := decisions.VerdictRequest{Disclosure: step.Disclosure, Verdict: step.Verdict, IsFromOwnRecord: step.IsKept}
			must(f.options.Decisions.RecordVerdict(f.Context(), request))
		}
		if step.State != 0 {
			return step
		}
	}
}

func (f *fixture) expectStep(counterparty *peer, trade *inbox.Trade, expected TradeState, decisionID block.ID) {
	f.Helper()
	if step := f.submit(counterparty, trade); step.State != expected || step.Decision != decisionID {
		f.Fatalf("the trade has state %d in %s, expected %d in %s", step.State, step.Decision, expected, decisionID)
	}
}

func (f *fixture) listEntries() Page {
	f.Helper()
	return retry(f, func() (Page, error) { return f.List(f.Context(), &Filter{}, Position{}, 2*maxEntryCount) })
}

func (f *fixture) expectEntries(expected map[block.ID]EntryState) {
	f.Helper()
	states := map[block.ID]EntryState{}
	for _, entry := range f.listEntries().Entries {
		states[entry.ID] = entry.State
	}
	if !maps.Equal(states, expected) {
		f.Fatalf("the entries are %v, expected %v", states, expected)
	}
}
