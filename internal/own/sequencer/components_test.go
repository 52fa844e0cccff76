package sequencer

import (
	"bytes"
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quota"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/signer"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// fixture is the environment of one component, with no Raft and no links. It
// is node 0's clusterNode, Graph and signingGuard; a method that it lacks panics.
type fixture struct {
	*testing.T
	clusterNode
	Graph
	options    Options
	executor   *cluster.Executor
	chain      *ownchain.Chain
	clock      *scheduler.Scheduler
	consortium *testnetwork.Network

	referenceLimit *quota.ReferenceLimit

	isLeader, isSigningAllowed, isCatchingUp bool
	isGraphUnverified                        bool
	sent                                     []clusterwire.Message
	published                                []block.Range
	yieldCount                               int
}

func newFixture(t *testing.T) *fixture {
	limitRanges := func(genesis *roster.Genesis) { genesis.Settings.MaxBlocksPerSignature = 4 }
	f := &fixture{T: t, clock: scheduler.New(1), consortium: testnetwork.New(1, 2, limitRanges)}
	member, fileSystem, loop := f.consortium.Members[0], simdisk.New(1).FS(), f.clock.NewLoop()
	chainOptions := ownchain.Options{FS: fileSystem, Directory: "own", NetworkID: f.consortium.ID, Member: member.ID}
	storeOptions := blockstore.Options{FS: fileSystem, Directory: "graph", NetworkID: f.consortium.ID}
	succeed := func() error { return nil }
	hooks := cluster.Hooks{OnWake: succeed, OnTick: succeed, AfterCallback: succeed, OnFailure: f.requireNoError}
	f.options = Options{
		Loop:      loop,
		FS:        fileSystem,
		NetworkID: f.consortium.ID,
		Self:      network.Peer{Member: member.ID},
		Store:     testnetwork.Must(blockstore.Open(storeOptions)),
		Keyring:   signer.New(signer.Key{Signer: member.SigningKey, Credential: member.Credential}),
		Marks:     datadir.Marks{FS: fileSystem, Path: "/"},
		Logger:    slog.New(slog.DiscardHandler),
	}
	f.executor = cluster.NewExecutor(loop, hooks)
	f.chain = testnetwork.Must(ownchain.Open(chainOptions))
	return f
}

// createComponents returns a Sequencer that only holds components. Nothing drives them but the test.
func (f *fixture) createComponents() *Sequencer {
	s := &Sequencer{executor: f.executor, chain: f.chain, graph: f}
	s.createComponents(&f.options, f, 1)
	return s
}

func (f *fixture) IsLeader() bool                          { return f.isLeader }
func (f *fixture) IsOwnChainRecovered() bool               { return true }
func (f *fixture) IsRecovered() bool                       { return true }
func (f *fixture) DescribeFoundingWait() string            { return "" }
func (f *fixture) RequestNewCluster() error                { return nil }
func (f *fixture) IsCaughtUp() bool                        { return true }
func (f *fixture) SelectFastSibling() (int, time.Duration) { return -1, 0 }
func (f *fixture) IsLinked(int) bool                       { return true }
func (f *fixture) SiblingIndexes() [2]int                  { return [2]int{1, 2} }
func (f *fixture) Send(_ int, message clusterwire.Message) { f.Broadcast(message) }
func (f *fixture) Broadcast(message clusterwire.Message)   { f.sent = append(f.sent, message) }
func (f *fixture) YieldLeadership(string)                  { f.yieldCount++ }
func (f *fixture) Roster() *roster.Roster                  { return f.consortium.Roster }

func (f *fixture) GetReferenceLimit(block.MemberID) quota.ReferenceLimit {
	return *cmp.Or(f.referenceLimit, new(quota.NoReferenceLimit()))
}

func (f *fixture) SelectWithoutSecondHolder(ids []block.ID) []block.ID { return ids }

func (f *fixture) NotifyOfHolders(func())                                {}
func (f *fixture) IsCatchingUp() bool                                    { return f.isCatchingUp }
func (f *fixture) RecoverFromOneSibling(int)                             {}
func (f *fixture) ResumeRecovery()                                       {}
func (f *fixture) SetExcludedSiblings(uint32, [network.NodeCount]uint64) {}
func (f *fixture) StartPartnerBarrier(int) func() bool                   { return nil }
func (f *fixture) IsBarred(block.MemberID) bool                          { return false }
func (f *fixture) GetPublishHold() time.Duration                         { return 0 }
func (f *fixture) GetPublishInterval() time.Duration                     { return 100 * time.Millisecond }
func (f *fixture) Publish(signed block.Range)                            { f.published = append(f.published, signed) }
func (f *fixture) SetRecoveredOwnSequence(uint64)                        {}
func (f *fixture) FetchTargets([]block.Range)                            {}
func (f *fixture) MaySign() bool                                         { return f.isSigningAllowed }
func (f *fixture) CheckOwnBlocks() (block.ID, error) {
	return f.options.Store.Committed().Head(f.options.Self.Member), nil
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) writeLog() {
	log := f.chain.Log()
	f.requireNoError(log.BeginWrite(f.chain.AppliedOffset()).Run())
	log.EndWrite()
}

const fixturePayload = "payload of the fixture"

// commitRecords applies count records, and returns their blocks.
func (f *fixture) commitRecords(count int) (ids []block.ID) {
	chain, random := f.chain, rand.NewChaCha8([32]byte{})
	for range count {
		metadata := block.Metadata{Kind: "trade", RecordedAt: f.clock.Now()}
		record := testnetwork.Must(block.NewRecord(random, metadata, nil, []byte(fixturePayload)))
		item, content := ownchain.NewRecordItem(f.options.Self.Member, record)
		if chain.Head().Sequence == 0 {
			item.Header.Credential = &f.consortium.Members[0].Credential
		}
		data := ownchain.EncodeEntry(&ownchain.Proposal{Items: [][]byte{item.Encode()}, Contents: [][]byte{content}})
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(chain.AppliedIndex() + 1), Data: data}
		f.requireNoError(chain.Log().Append([]*raftpb.Entry{entry}))
		f.requireNoError(chain.Apply(entry, func(outcome ownchain.Outcome) { f.requireNoError(outcome.Err) }))
		ids = append(ids, chain.Head())
	}
	f.writeLog()
	return ids
}

func (f *fixture) storeRange(signed *block.HashedRange) {
	store := f.options.Store
	f.requireNoError(errors.Join(store.Append([]*block.HashedRange{signed}, f.clock.Now()), store.Flush(), store.Sync()))
}

func TestPublisherSignsOnlyAsAConfirmedLeaderAndYieldsWhenStalled(t *testing.T) {
	f := newFixture(t)
	p := f.createComponents().publisher
	p.guard = f
	runTicks := func(count int) {
		for range count {
			p.tick()
			f.clock.RunFor(cluster.TickInterval)
		}
	}
	f.commitRecords(7)
	p.handleAgreement(6) // No sibling has reported block 7.
	for _, isLeader := range []bool{false, true} {
		f.isLeader, f.isSigningAllowed = isLeader, !isLeader
		runTicks(2)
	}
	if len(f.published) > 0 {
		t.Fatal("a follower or an unconfirmed leader has published")
	}
	f.isSigningAllowed = true
	runTicks(2)
	if len(f.published) != 2 || f.published[0].Count != 4 || f.published[1].Last() != 6 {
		t.Fatalf("published ranges are %+v, expected blocks 1 to 4 and 5 to 6", f.published)
	}
	// The store never receives the blocks.
	f.isCatchingUp = true
	runTicks(transferTicks)
	if f.yieldCount != 0 {
		t.Error("a leader that is catching up has yielded")
	}
	f.isCatchingUp = false
	runTicks(transferTicks)
	if len(f.published) <= 2 || f.yieldCount != 1 {
		t.Errorf("%d ranges are published with %d transfers, expected repetitions and one", len(f.published), f.yieldCount)
	}
}

func TestConfirmerIgnoresAnAnswerFromBeforeARestart(t *testing.T) {
	f := newFixture(t)
	c := f.createComponents().confirmer
	c.Start(true)
	restart := &clusterwire.ConfirmationQuery{Restarts: []uint64{7}}
	for _, step := range []struct {
		description string
		run         func()
		maySign     bool
	}{
		{"the start beside confirmed siblings", func() {}, true},
		{"a sibling's restart", func() { f.requireNoError(c.HandleQuery(1, restart)) }, false},
		{"an earlier answer", func() { c.HandleAnswer(&clusterwire.ConfirmationAnswer{Round: 0}) }, false},
		{"the current answer", func() { c.HandleAnswer(&clusterwire.ConfirmationAnswer{Round: 1}) }, true},
		{"a repetition of the restart", func() { f.requireNoError(c.HandleQuery(2, restart)) }, true},
	} {
		step.run()
		if c.MaySign() != step.maySign {
			t.Fatalf("maySign is %t after %s", c.MaySign(), step.description)
		}
	}
}

func TestConfirmerRaisesTheAlarmForAnotherBlockAtACommittedSequence(t *testing.T) {
	f := newFixture(t)
	c := f.createComponents().confirmer
	c.Start(true)
	f.commitRecords(2)
	f.storeRange(f.consortium.Members[0].NewChain().Extend(1))
	_, err := c.CheckOwnBlocks()
	if err != nil || c.MaySign() || c.DescribeAlarm() == "" {
		t.Errorf("error is %v, MaySign %t and the alarm %q, expected an alarm", err, c.MaySign(), c.DescribeAlarm())
	}
}

func TestPointerCheckerNeedsTwoHoldersOrThreeDenials(t *testing.T) {
	for name, testCase := range map[string]struct {
		isHeldHere bool
		answers    []bool // of nodes 1 and 2, as far as they answer
		expected   error
	}{
		"here and at a sibling":  {true, []bool{true}, nil},
		"at both siblings":       {false, []bool{true, true}, nil},
		"only here":              {true, []bool{false, false}, ErrUnavailable},
		"nowhere":                {false, []bool{false, false}, ErrUnknownReference},
		"perhaps at silent node": {false, []bool{false}, ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			foreign := f.consortium.Members[1].NewChain().Extend(1)
			if testCase.isHeldHere {
				f.storeRange(foreign)
			}
			p := f.createComponents().pointers
			var results []error
			f.requireNoError(p.checkReferences([]block.ID{foreign.LastID()}, func(errs []error) error {
				results = append(results, errs...)
				return nil
			}))
			serial := f.sent[0].(*clusterwire.PointerQuery).Serial
			for i, isDurable := range testCase.answers {
				f.requireNoError(
					p.handleAnswer(
						1+i,
						&clusterwire.PointerAnswer{Serial: serial, AreDurable: []bool{isDurable}, AreBarred: []bool{false}},
					),
				)
			}
			for range 2 * maxPointerWait / cluster.TickInterval {
				f.clock.RunFor(cluster.TickInterval)
				f.requireNoError(p.reviewQueries())
			}
			if len(results) != 1 || !errors.Is(results[0], testCase.expected) {
				t.Errorf("results are %v, expected %v", results, testCase.expected)
			}
		})
	}
}

func TestRepairerWritesOnlyBytesThatMatchTheChecksum(t *testing.T) {
	f := newFixture(t)
	f.commitRecords(1)
	readLog := func() []byte { return testnetwork.Must(durable.ReadFile(f.options.FS, "own/log")) }
	intact := readLog()
	_, extent, err := f.chain.Log().ReadEntry(1)
	f.requireNoError(err)
	region := intact[extent.Offset:extent.End()]
	file := testnetwork.Must(f.options.FS.OpenReadWrite("own/log"))
	testnetwork.Must(file.WriteAt(make([]byte, len(region)), extent.Offset))

	r := f.createComponents().repairer
	retryCount := 0
	damageErr := &ownchain.DamageError{Damage: ownchain.Damage{Extent: extent}}
	f.requireNoError(r.retryAfterRepair(damageErr, r.operations.addInternal(), func() error {
		retryCount++
		return nil
	}))
	query := *f.sent[0].(*clusterwire.RepairQuery)
	wrong := slices.Clone(region)
	wrong[0]++
	f.requireNoError(r.handleAnswer(1, &clusterwire.RepairAnswer{Query: query, Data: wrong}))
	f.requireNoError(r.handleAnswer(2, &clusterwire.RepairAnswer{Query: query, Data: region}))
	f.requireNoError(r.handleWrite())
	if retryCount != 0 {
		t.Fatal("the request is retried before the repair is durable")
	}
	f.writeLog()
	f.requireNoError(r.handleWrite())
	if retryCount != 1 || !bytes.Equal(readLog(), intact) {
		t.Errorf("the request is retried %d times, or the log is not restored", retryCount)
	}
	if err := r.repairDamage(errRequestTimeout); !errors.Is(err, errRequestTimeout) {
		t.Errorf("an error that is no damage becomes %v", err)
	}
}

func TestReceiptSignerCompletesEachBatchOnceWithValidSignatures(t *testing.T) {
	f := newFixture(t)
	s := f.createComponents()
	r := s.receipts
	var completed [][]AppendResult
	sizes := []int{1, 2, 3 * receiptsPerJob, 0}
	for _, size := range sizes {
		batch := &appendBatch{operation: s.operations.addInternal(), results: []AppendResult{{Err: ErrInvalid}}}
		batch.done = func(results []AppendResult) { completed = append(completed, results) }
		if size > 0 {
			for _, id := range f.commitRecords(size) {
				batch.results = append(batch.results, AppendResult{ID: id})
			}
		}
		batch.records = make([]appendRecord, len(batch.results))
		r.enqueue(batch)
	}
	r.startJobs()
	f.clock.RunFor(time.Second)
	if len(completed) != len(sizes) {
		t.Fatalf("%d batches are complete, expected %d", len(completed), len(sizes))
	}
	for _, result := range slices.Concat(completed...) {
		var expected block.Signature
		if result.Err == nil {
			expected = testnetwork.Must(block.SignBlock(f.consortium.Members[0].SigningKey, f.consortium.ID, result.ID))
		}
		if result.Signature != expected {
			t.Errorf("block %s with error %v has signature %x, expected %x", result.ID, result.Err, result.Signature, expected)
		}
	}
}

func TestPeersDenialRefusesAReferenceOnlyBeyondItsCreatorsQuota(t *testing.T) {
	for _, isFlooding := range []bool{false, true} {
		f := newFixture(t)
		f.referenceLimit = new(quota.NoReferenceLimit())
		f.referenceLimit.HeldSequence, f.referenceLimit.SpreadSequence, f.referenceLimit.IsFlooding = 0, 0, isFlooding
		query := &pointerQuery{holders: []holderSet{{nodes: 0b11, isDeniedByPeers: true}}}
		query.IDs = []block.ID{{Creator: f.consortium.Members[1].ID, Sequence: 1}}
		if isDecided := f.createComponents().pointers.isDecided(query, 0); isDecided != isFlooding {
			t.Errorf("isDecided is %t with IsFlooding %t", isDecided, isFlooding)
		}
	}
}

// deposedLeader believes that it leads, and passes a barrier only when the test says so.
type deposedLeader struct {
	*fixture
	passBarrier func() error
}

func (*deposedLeader) Term() uint64        { return 1 }
func (*deposedLeader) AppliedTerm() uint64 { return 1 }

func (l *deposedLeader) AwaitBarrier(_ cluster.Request, run func() error) { l.passBarrier = run }

func (f *fixture) IsGraphVerified() bool                 { return !f.isGraphUnverified }
func (f *fixture) IsGraphHeld() bool                     { return false }
func (f *fixture) ListPeers() []block.MemberID           { return nil }
func (f *fixture) ListPeerReports() []replica.PeerReport { return nil }

func TestConfirmerReportsOnlyAStoreOfTheCurrentChain(t *testing.T) {
	f := newFixture(t)
	f.storeRange(f.consortium.Members[0].NewChain().Extend(2))
	c := f.createComponents().confirmer
	for _, step := range []struct {
		isGraphUnverified bool
		alarm             string
		expected          uint64
	}{{false, "", 2}, {true, "", 0}, {false, "a conflict", 0}} {
		f.isGraphUnverified, f.sent = step.isGraphUnverified, nil
		if step.alarm != "" {
			c.RaiseAlarm(step.alarm)
		}
		c.HandleLinkOpen(1)
		if sequence := f.sent[0].(*clusterwire.ConfirmationQuery).StoreSequence; sequence != step.expected {
			t.Errorf("StoreSequence is %d in step %+v", sequence, step)
		}
	}
}

func TestLeaderAssumesARestoreOnlyAfterABarrier(t *testing.T) {
	f := newFixture(t)
	published := f.consortium.Members[0].NewChain().Extend(2)
	f.requireNoError(f.options.Store.Append([]*block.HashedRange{published}, f.clock.Now()))
	f.isLeader = true
	s, leader := &Sequencer{executor: f.executor, chain: f.chain, graph: f}, &deposedLeader{fixture: f}
	s.createComponents(&f.options, leader, 1)
	confirmer := s.confirmer
	f.requireNoError(confirmer.HandleQuery(1, &clusterwire.ConfirmationQuery{}))
	if confirmer.IsRestored() {
		t.Fatal("isRestored is set before the barrier")
	}
	f.requireNoError(leader.passBarrier())
	if !confirmer.IsRestored() || len(f.sent) != 2 {
		t.Errorf("after the barrier, isRestored is %t and %d messages are sent", confirmer.IsRestored(), len(f.sent))
	}
}
