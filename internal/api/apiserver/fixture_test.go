package apiserver

import (
	"context"
	"encoding/pem"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testgraph"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// fixture is a server of member-0 over a real store, whose blocks the test appends directly.
// Package endtoend tests the calls that need a real sequencer.
type fixture struct {
	testing.TB
	network   *testnetwork.Network
	chains    []*testnetwork.Chain
	store     *blockstore.Store
	finalized protocol.Finalized
	replica   *fakeReplica
	sequencer *fakeSequencer
	tokens    *auth.Authenticator
	accepted  []auth.Token
	listener  *httptest.Server
	profile   client.Profile
	// api has all rights and does not retry.
	api         lacev1.LaceServiceClient
	server      *Server
	closeServer func() error

	hasUnknownCertificate atomic.Bool
}

type fakeReplica struct {
	// queriedMembers has the arguments of IsBarred.
	queriedMembers sync.Map

	Replica
	roster           atomic.Pointer[roster.Roster]
	isRecovering     atomic.Bool
	isStale          atomic.Bool
	isStalled        atomic.Bool
	isWithoutSibling atomic.Bool
	isSurveyComplete atomic.Bool
	surveyCount      atomic.Int64
	isUnreplicated   atomic.Bool
	proof            atomic.Pointer[block.EquivocationProof]

	// unconfirmed, unless it is nil, is the first block of its creator that no sibling holds.
	unconfirmed             atomic.Pointer[block.ID]
	areDocumentsUnconfirmed atomic.Bool
	// isConfirmationExpected makes AwaitSecondHolder wait, and CheckSharing pass.
	isConfirmationExpected atomic.Bool
	view                   blockstore.View
	// sharedFrontiers has the frontier of each call of GetSharedChanges.
	sharedFrontiers []block.Frontier
	sharedMutex     sync.Mutex
	// grantedHolderWait sums the timeouts of the calls of AwaitSecondHolder for unconfirmed blocks.
	grantedHolderWait atomic.Int64
	// lastUpdate is the argument of the latest call of SubmitUpdate, or nil.
	lastUpdate atomic.Pointer[[]byte]
	// frontierLag, unless it is 0, is the timeout beyond which a stale node passes AwaitSiblingFrontier.
	frontierLag atomic.Int64
	// beforeFrontier runs before a sibling's frontier is reached.
	beforeFrontier atomic.Pointer[func(selectsCreator func(block.MemberID) bool)]
}

func (r *fakeReplica) Roster() *roster.Roster { return r.roster.Load() }
func (r *fakeReplica) IsRecovered() bool      { return !r.isRecovering.Load() }
func (r *fakeReplica) IsOverloaded() bool     { return false }

func (r *fakeReplica) Status() replica.Status {
	status := replica.Status{WaitingFor: "node 1"}
	for _, member := range r.Roster().Members() {
		status.Creators = append(status.Creators, replica.CreatorStatus{ID: member.ID})
	}
	if r.isStalled.Load() {
		status.Stall.Cause = replica.StallFsync
	}
	return status
}

func (r *fakeReplica) IsHeldByPeer(block.ID) bool { return !r.isUnreplicated.Load() }

func (r *fakeReplica) CheckCurrent() error {
	if r.isStale.Load() {
		return quorum.ErrStale
	}
	return nil
}

func (r *fakeReplica) AwaitSiblingFrontier(ctx context.Context, selectsCreator func(block.MemberID) bool) error {
	if run := r.beforeFrontier.Load(); run != nil {
		(*run)(selectsCreator)
	}
	if r.isWithoutSibling.Load() {
		return quorum.ErrStale
	}
	if selectsCreator == nil {
		return nil
	}
	if deadline, _ := ctx.Deadline(); r.frontierLag.Load() > 0 && int64(time.Until(deadline)) > r.frontierLag.Load() {
		return nil
	}
	return r.CheckCurrent()
}

func (r *fakeReplica) SubmitUpdate(update []byte, done func(error)) {
	r.lastUpdate.Store(&update)
	done(nil)
}

func (r *fakeReplica) SelectUnconfirmed(ids []block.ID) []block.ID {
	first := r.unconfirmed.Load()
	return slices.DeleteFunc(slices.Clone(ids), func(id block.ID) bool {
		return first == nil || id.Creator != first.Creator || id.Sequence < first.Sequence
	})
}

func (r *fakeReplica) AwaitSecondHolder(ctx context.Context, ids []block.ID) error {
	if deadline, isSet := ctx.Deadline(); isSet && len(r.SelectUnconfirmed(ids)) > 0 {
		r.grantedHolderWait.Add(int64(time.Until(deadline)))
	}
	for len(r.SelectUnconfirmed(ids)) > 0 {
		if !r.isConfirmationExpected.Load() || !ctxtime.Sleep(ctx, time.Millisecond) {
			return quorum.ErrNoSecondHolder
		}
	}
	return nil
}

// GetSharedChanges cuts each chain before its first unconfirmed block, and announces a change every millisecond.
func (r *fakeReplica) GetSharedChanges(previous quorum.SharedChanges) quorum.SharedChanges {
	changed := make(chan struct{})
	time.AfterFunc(time.Millisecond, func() { close(changed) })
	r.sharedMutex.Lock()
	defer r.sharedMutex.Unlock()
	var heads block.Frontier
	for _, head := range r.view.MainHeads() {
		if first := r.unconfirmed.Load(); first != nil && first.Creator == head.Creator && first.Sequence <= head.Sequence {
			head.Sequence = first.Sequence - 1
			head.Hash = testnetwork.Must(r.view.HashAt(head.Creator, head.Sequence))
		}
		if head.Sequence > 0 && !r.view.HasForks(head.Creator) {
			heads = append(heads, head)
		}
	}
	r.sharedFrontiers = append(r.sharedFrontiers, heads)
	isKnown := func(head block.ID) bool {
		return previous.Version > 0 && slices.Contains(r.sharedFrontiers[previous.Version-1], head)
	}
	heads = slices.DeleteFunc(slices.Clone(heads), isKnown)
	return quorum.SharedChanges{Heads: heads, Version: quorum.Version(len(r.sharedFrontiers)), Changed: changed}
}

func (r *fakeReplica) CheckSharing() error {
	if r.unconfirmed.Load() != nil && !r.isConfirmationExpected.Load() {
		return quorum.ErrNoSecondHolder
	}
	return nil
}

func (r *fakeReplica) AwaitDocumentHolder(context.Context) error {
	if r.areDocumentsUnconfirmed.Load() {
		return quorum.ErrNoSecondHolder
	}
	return nil
}

func (r *fakeReplica) IsBarred(member block.MemberID) bool {
	proof := r.proof.Load()
	r.queriedMembers.Store(member, true)
	return proof != nil && proof.Offender() == member
}

func (r *fakeReplica) Evidence() []*block.EquivocationProof {
	if proof := r.proof.Load(); proof != nil {
		return []*block.EquivocationProof{proof}
	}
	return nil
}

// fakeSequencer numbers the records that it receives.
type fakeSequencer struct {
	Sequencer
	creator                      block.MemberID
	recordCount, adoptedSequence atomic.Uint64
	// appendDelay is the time from an Append to its results.
	appendDelay time.Duration
	// referencesHeld, unless it is nil, delays the results of a batch with references until it is closed.
	referencesHeld chan struct{}
	beforeAppend   func([]sequencer.AppendRequest)
	// records is the own chain. onList runs before each page of it is returned.
	records []sequencer.Content
	onList  func(sequencer.RecordFilter)
	// beforeDecisionRead runs before the decisions or their tracker read the chain.
	beforeDecisionRead atomic.Pointer[func()]
	// readSelected, unless it is nil, serves the reads of listed sequences.
	readSelected atomic.Pointer[func(sequencer.RecordFilter, func(sequencer.RecordPage, error))]
	// proposals, unless it is nil, replaces records with a chain that keeps decisions.
	proposals atomic.Pointer[[]sequencer.Content]
	// listError fails every page but the first.
	listError error
	// readError fails ReadContent and ReadHead.
	readError error
	// afterRead runs once ReadContent has delivered its record.
	afterRead  func()
	isReadOnly atomic.Bool
	// getRoster verifies the credential of RotateKey.
	getRoster func() *roster.Roster

	hasSiblingWithSpace atomic.Bool
	// erasureCount counts the calls of EraseRecords.
	erasureCount    atomic.Int64
	preparedErasure sequencer.PreparedErasure
}

func (s *fakeSequencer) IsBusy() bool { return false }

func (s *fakeSequencer) LeaderIndex() (int, bool) { return 0, true }
func (s *fakeSequencer) Status() sequencer.Status {
	return sequencer.Status{IsReadOnly: s.isReadOnly.Load(), HasSiblingWithSpace: s.hasSiblingWithSpace.Load()}
}

func (s *fakeSequencer) ReadHead(done func(block.ID, error)) {
	done(block.ID{Sequence: s.recordCount.Load()}, s.readError)
}

// ListLostAround serves the inbox, which reads the own chain in the background of any test that lasts long enough.
func (s *fakeSequencer) ListLostAround(_, _ uint64, done func([]block.ID, error)) {
	done(nil, sequencer.ErrUnavailable)
}

func (s *fakeSequencer) GetAdoptedSequence(done func(uint64, error)) {
	done(s.adoptedSequence.Load(), nil)
}

func (s *fakeSequencer) Append(requests []sequencer.AppendRequest, done func([]sequencer.AppendResult)) {
	if s.beforeAppend != nil {
		s.beforeAppend(requests)
	}
	results := make([]sequencer.AppendResult, len(requests))
	for i := range results {
		results[i].ID = block.ID{Creator: s.creator, Sequence: s.recordCount.Add(1)}
	}
	hasReferences := slices.ContainsFunc(requests, func(r sequencer.AppendRequest) bool { return len(r.References) > 0 })
	time.AfterFunc(s.appendDelay, func() {
		if hasReferences && s.referencesHeld != nil {
			<-s.referencesHeld
		}
		done(results)
	})
}

func (s *fakeSequencer) AppendBatches(batches []sequencer.Batch) {
	for _, batch := range batches {
		s.Append(batch.Requests, batch.Done)
	}
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return startFixture(t, 4)
}

// newSerialFixture is for a test that takes seconds of CPU time. Reads yield to all goroutines of the process, so the
// timeouts of parallel tests could pass meanwhile.
func newSerialFixture(t *testing.T) *fixture { return startFixture(t, 4) }

func startFixture(t testing.TB, memberCount int) *fixture {
	f := &fixture{
		TB:        t,
		network:   testnetwork.New(1, memberCount),
		sequencer: &fakeSequencer{},
		tokens:    &auth.Authenticator{},
	}
	for _, member := range f.network.Members {
		f.chains = append(f.chains, member.NewChain())
	}
	f.replica = new(fakeReplica)
	f.replica.roster.Store(f.network.Roster)
	f.store = testnetwork.Must(
		blockstore.Open(blockstore.Options{FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: f.network.ID}),
	)
	f.replica.view = f.store.Durable()
	server := testnetwork.Must(New(Options{
		CheckMeshCertificate: func() error {
			if f.hasUnknownCertificate.Load() {
				return roster.ErrMissingDependency
			}
			return nil
		},
		Finalized: &f.finalized,
		Store:     f.store, Replica: f.replica, Sequencer: f.sequencer, Tokens: f.tokens,
		IsReady: func() bool { return !f.replica.isStale.Load() },
		Self:    network.Peer{Member: f.network.Members[0].ID}, FS: simdisk.New(0).FS(), Directory: "api",
	}))
	f.server, f.closeServer = server, sync.OnceValue(server.Close)
	f.listener = httptest.NewUnstartedServer(server)
	f.listener.EnableHTTP2, f.listener.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	f.listener.StartTLS()
	t.Cleanup(func() {
		f.check(f.closeServer())
		f.listener.Close()
		f.store.Close()
	})
	f.profile = client.Profile{Endpoints: []string{f.listener.URL}, CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	f.check(
		os.WriteFile(
			f.profile.CAFile,
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: f.listener.Certificate().Raw}),
			0o600,
		),
	)
	f.profile.Token = f.addToken(auth.AllRights()...)
	f.api = f.connect(f.profile.Token)
	return f
}

func (f *fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) expectCode(description string, err error, expected connect.Code) {
	f.Helper()
	if err == nil || connect.CodeOf(err) != expected {
		f.Errorf("%s: error is %v, expected code %v", description, err, expected)
	}
}

func (f *fixture) addToken(rights ...auth.Right) string {
	secret, token := auth.GenerateToken("test", rights...)
	f.accepted = append(f.accepted, token)
	f.check(f.tokens.Replace(f.accepted))
	return secret
}

func (f *fixture) connect(secret string) lacev1.LaceServiceClient {
	profile := f.profile
	profile.Token = secret
	api := testnetwork.Must(client.New(profile, client.Options{FailoverTimeout: time.Minute}))
	f.Cleanup(api.Close)
	return api.Node(0)
}

// expose stores each range as its own durable group.
func (f *fixture) expose(ranges ...*block.HashedRange) {
	for _, signed := range ranges {
		f.check(testgraph.Store(f.store, [][]*block.HashedRange{{signed}}, time.Now()))
	}
}

// exposeReference exposes a block of a member that references target.
func (f *fixture) exposeReference(member int, target block.ID, tags ...block.Tag) block.ID {
	f.chains[member].AppendHeader(
		block.Header{Pointers: []block.Pointer{{ID: target, Kind: block.PointerReference}}, Tags: tags},
	)
	f.expose(f.chains[member].Publish())
	return f.chains[member].Head()
}
