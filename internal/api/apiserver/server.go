// Package apiserver implements the client API of one node. It shows only what two nodes hold durably.
package apiserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/api/admission"
	"github.com/salvora/blocklace/internal/api/apiport"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/api/decisions"
	"github.com/salvora/blocklace/internal/api/matching"
	"github.com/salvora/blocklace/internal/api/notary"
	"github.com/salvora/blocklace/internal/api/statecopy"
	"github.com/salvora/blocklace/internal/base/diskspace"
	"github.com/salvora/blocklace/internal/base/latency"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/quorum"
	"github.com/salvora/blocklace/internal/graph/refindex"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/graph/stamps"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

// Replica is what the API needs from a *replica.Replica.
type Replica interface {
	Roster() *roster.Roster
	SubmitUpdate(update []byte, done func(error))
	Evidence() []*block.EquivocationProof
	IsBarred(member block.MemberID) bool
	IsRecovered() bool
	IsHeldByPeer(ownBlock block.ID) bool
	CheckCurrent() error
	AwaitSiblingFrontier(ctx context.Context, selectsCreator func(block.MemberID) bool) error
	AwaitSecondHolder(ctx context.Context, ids []block.ID) error
	SelectUnconfirmed(ids []block.ID) []block.ID
	GetSharedChanges(previous quorum.SharedChanges) quorum.SharedChanges
	CheckSharing() error
	AwaitDocumentHolder(ctx context.Context) error
	StartSurvey() (isComplete func() bool)
	AskSiblings(anchors []wire.Anchor, done func(isAbsent bool))
	IsOverloaded() bool
	ListRecordTips() []block.ID
	OverrideRecovery()
	Status() replica.Status
}

// Sequencer is what the API needs from a *sequencer.Sequencer.
type Sequencer interface {
	Append(requests []sequencer.AppendRequest, done func([]sequencer.AppendResult))
	AppendBatches(batches []sequencer.Batch)
	ReadContent(id block.ID, done func(sequencer.Content, error))
	ReadHead(done func(block.ID, error))
	ListRecords(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error))
	EraseRecords(ids []block.ID, done func(erasedCount int, err error))
	PrepareErasure(ids []block.ID, done func(sequencer.PreparedErasure, error))
	MarkDisclosed(sequences []uint64, done func(error))
	ListLostAround(first, last uint64, done func([]block.ID, error))
	LookUpMark(name string, done func(sequencer.MarkLookup, error))
	CheckLostErasures(done func(areRecorded bool, err error))
	GetAdoptedSequence(done func(sequence uint64, err error))
	RotateKey(credential block.Credential, done func(error))
	FinalizeUpgrade(done func(error))
	RecoverFromSurvivor(backupIndex uint64, done func(sequencer.Survivor, error))
	OverrideSiblings()
	OverridePeers()
	ExcludePeers(members []block.MemberID)
	LeaderIndex() (int, bool)
	IsBusy() bool
	Status() sequencer.Status
}

// Options are the dependencies of a Server.
type Options struct {
	Store     *blockstore.Store
	Replica   Replica
	Sequencer Sequencer
	Self      network.Peer
	Tokens    *auth.Authenticator
	// FS holds Directory; the default is the operating system's.
	FS vfs.FS
	// Directory holds the access log in access/ and rebuildable indexes in references/, decisions/ and inbox/.
	Directory string
	Logger    *slog.Logger
	// Space bounds the access log and the indexes on a full disk. It may be nil.
	Space *diskspace.Budget
	// GetReadStall returns a context that ends once a read of the node's files hangs. It may be nil.
	GetReadStall func() context.Context
	// MaxConnections is the limit of the port that the server is behind, or 0.
	MaxConnections int
	// IsReady answers gRPC health checks. It may be nil.
	IsReady func() bool
	// Reload reads the node's tokens, certificates and keys again. It may be nil.
	Reload func() error
	// CheckMeshCertificate fails while the roster does not verify the node's own certificate. It may be nil.
	CheckMeshCertificate func() error
	// Calls is a result of NewCallDurations. It may outlive the Server, and may be nil.
	Calls CallDurations
	// Finalized may be nil.
	Finalized *protocol.Finalized
	// InboxRotationInterval is matching.Options.RotationInterval, or 0 for the default.
	InboxRotationInterval time.Duration
	// FetchState may be nil.
	FetchState statecopy.Fetcher
	// IsNotary makes the node append stamps while it leads.
	IsNotary bool
	// GetHostStatus may be nil.
	GetHostStatus func() HostStatus
	// HasContinuousBackup makes an erasure wait until it outlasts the loss of all three disks.
	HasContinuousBackup bool
	// ReadBackupIndex returns the argument of Sequencer.RecoverFromSurvivor. It may be nil.
	ReadBackupIndex func(context.Context) uint64
	// WriteBackup streams a backup archive. If it is nil, the server offers no backups.
	WriteBackup func(ctx context.Context, w io.Writer, includesGraph bool) error
}

// Server is the http.Handler of the API. It needs HTTP/2 for gRPC and for StreamAppend.
type Server struct {
	backend   *backend
	admission *admission.Controller
	routes    *http.ServeMux
}

// backend is what all services share: the node's parts, the caller's identity and the stored blocks.
type backend struct {
	Options
	view       blockstore.View
	accessLog  *accesslog.Log
	references *refindex.Index
	decisions  *decisions.Service
	inbox      *matching.Service
	stamps     *stamps.Finder
	notary     *notary.Service // nil unless IsNotary is set
	returning  returningCallers
	feed       sharedFeed
}

// Each service serves one group of calls. Its methods return plain errors, which the interceptor translates.
type (
	// recordService appends, reads and erases own records.
	recordService struct{ *backend }
	// blockService reads the shared graph.
	blockService struct{ *backend }
	// decisionService serves disclosures, verdicts and exports.
	decisionService struct{ *recordService }
	// adminService serves status, membership and administration.
	adminService struct{ *backend }
)

// services implements lacev1.LaceServiceHandler.
type services struct {
	*recordService
	*blockService
	*decisionService
	*inboxService
	*adminService
	*callService
}

// New opens the access log and the reference index, and returns the handler.
func New(options Options) (*Server, error) {
	options.FS = cmp.Or(options.FS, vfs.Default)
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.Calls == nil {
		options.Calls = NewCallDurations()
	}
	if options.GetReadStall == nil {
		options.GetReadStall = context.Background
	}
	logOptions := locateAccessLog(options.FS, options.Directory, options.Logger)
	logOptions.IsShortOfSpace = func() bool { return options.Space.IsLow() && !options.Space.HasRoom(diskspace.Graph, 0) }
	accessLog, err := accesslog.Open(logOptions)
	if err != nil {
		return nil, err
	}
	view := options.Store.Durable()
	matcher := decisions.NewMatcher(options.Self.Member)
	references := refindex.Open(refindex.Options{
		FS: options.FS, Directory: filepath.Join(options.Directory, refindex.ReferenceDirectoryName), View: view,
		AppendKeys: matcher.AppendKeys, IsOverloaded: options.Replica.IsOverloaded, Logger: options.Logger,
		Space: options.Space,
	})
	shared := &backend{
		Options:    options,
		view:       view,
		accessLog:  accessLog,
		references: references,
		stamps:     stamps.NewFinder(view, references),
	}
	shared.decisions = decisions.Start(decisions.Options{
		Self: options.Self.Member, Store: options.Store, Replica: options.Replica, Sequencer: options.Sequencer,
		Index: references, Matcher: matcher, Stamps: shared.stamps, Logger: options.Logger, OnSubmit: markSubmitted,
		FS: options.FS, Directory: filepath.Join(options.Directory, decisionDirectoryName), Space: options.Space,
		GetHistory: func() uint64 { return options.Sequencer.Status().ClusterID.Time }, AreBlocksLost: shared.areBlocksLost,
		IsUpgradeFinalized: shared.isUpgradeFinalized, FetchState: options.FetchState,
	})
	shared.inbox, shared.notary = shared.startInbox(), shared.startNotary()
	records := &recordService{shared}
	decider, dispatcher := &decisionService{records}, connect.NewServer(shared.intercept)
	handler := services{
		records, &blockService{shared}, decider, &inboxService{decider}, &adminService{shared},
		&callService{shared, dispatcher},
	}
	s := &Server{backend: shared, admission: admission.NewController(options.MaxConnections), routes: http.NewServeMux()}
	s.admission.IsOverloaded = options.Replica.IsOverloaded

	lacev1.RegisterLaceServiceHandler(dispatcher, handler)
	RegisterStandardServices(dispatcher, options.IsReady)
	Mount(s.routes, dispatcher)
	if options.WriteBackup != nil {
		s.routes.HandleFunc("GET "+lacev1.BackupPath, handler.serveBackup)
	}
	return s, nil
}

// Mount adds the procedures of dispatcher to routes, with the API's encodings and limits. Each call must pass an
// admission.Controller first.
func Mount(routes *http.ServeMux, dispatcher *connect.Server) {
	connecthttp.Mount(routes, dispatcher,
		connecthttp.WithCodecs(admission.NewCodecs(newJSONCodec())...),
		connecthttp.WithCompressors(), // hashes do not compress
		connecthttp.WithReadMaxBytes(lacev1.MaxRequestBytes),
		connecthttp.WithSendMaxBytes(lacev1.MaxResponseBytes))
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // nginx would otherwise hold back the messages of a stream
	required, isListed := policies[request.URL.Path]
	session := s.backend.Tokens.NewSession(request.Header.Get("Authorization"), apiport.GetClientCertificate(request))
	request = request.WithContext(context.WithValue(request.Context(), sessionKey{}, session))
	admit := func(w http.ResponseWriter, request *http.Request) {
		if required.class != admission.AppendStream {
			defer s.backend.Calls[request.URL.Path].ObserveSince(latency.Now())
		}
		s.admission.Serve(w, request, required.class, s.routes)
	}
	// The token is checked before the call takes a slot, which a caller without one could otherwise keep.
	switch err := s.backend.checkAccess(request.Context(), required); {
	case !isListed:
		apiport.ServeAnonymous(w, request, s.routes.ServeHTTP)
	case err != nil:
		apiport.ServeAnonymous(
			w,
			request,
			func(w http.ResponseWriter, request *http.Request) { s.backend.refuseCall(w, request, err) },
		)
	case required.class.IsAnonymous():
		apiport.ServeAnonymous(w, request, admit)
	default:
		apiport.ServeAuthorized(w, request, admit)
	}
}

// GetDecisions returns the service whose lag the node reports.
func (s *Server) GetDecisions() *decisions.Service { return s.backend.decisions }

// GetInbox returns the service whose overdue keys the node reports.
func (s *Server) GetInbox() *matching.Service { return s.backend.inbox }

// CheckAccessLog fails while the disk blocks the access log, and so every call that it records.
func (s *Server) CheckAccessLog() error { return s.backend.accessLog.CheckStall() }

// Close ends the calls in progress and waits for them. Call it once, before closing the store.
func (s *Server) Close() error {
	s.admission.Close()
	if s.backend.notary != nil {
		s.backend.notary.Close()
	}
	s.backend.inbox.Close()
	s.backend.decisions.Close()
	return errors.Join(s.backend.references.Close(), s.backend.accessLog.Close())
}
