// Package apiserver implements the client API of one node. It exposes only durable blocks.
package apiserver

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"connectrpc.com/connect/v2/connectproto"
	"golang.org/x/sync/semaphore"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/accesslog"
	"github.com/salvora/blocklace/internal/auth"
	"github.com/salvora/blocklace/internal/blockstore"
	"github.com/salvora/blocklace/internal/feed"
	"github.com/salvora/blocklace/internal/network"
	"github.com/salvora/blocklace/internal/replica"
	"github.com/salvora/blocklace/internal/sequencer"
	"github.com/salvora/blocklace/roster"
)

const (
	// maxCalls limits the calls in progress, streams included.
	maxCalls = 8192
	// closeGracePeriod is how long Close lets a call write its final error.
	closeGracePeriod = time.Second
	// streamBufferBytes is the read buffer of an append stream.
	streamBufferBytes = 256 << 10
)

// Replica is what the API needs from a *replica.Replica.
type Replica interface {
	Roster() *roster.Roster
	SubmitUpdate(update []byte, done func(error))
	Evidence() []*block.EquivocationProof
	IsBarred(member block.MemberID) bool
	IsRecovered() bool
	OverrideRecovery()
	Status() replica.Status
}

// Sequencer is what the API needs from a *sequencer.Sequencer.
type Sequencer interface {
	Append(requests []sequencer.AppendRequest, done func([]sequencer.AppendResult))
	ReadContent(id block.ID, done func(sequencer.Content, error))
	ListRecords(filter sequencer.RecordFilter, done func(sequencer.RecordPage, error))
	Erase(ids []block.ID, done func(error))
	RotateKey(credential block.Credential, done func(error))
	OverrideSiblings()
	OverridePeers()
	LeaderIndex() (int, bool)
	Status() sequencer.Status
}

// Options are the dependencies of a Server.
type Options struct {
	Store     *blockstore.Store
	Replica   Replica
	Sequencer Sequencer
	Self      network.Peer
	Tokens    *auth.Authenticator
	// Directory holds the access log in access/ and the rebuildable reference index in references/.
	Directory string
	Logger    *slog.Logger
	// Reload reads the node's tokens, certificates and keys again. It may be nil.
	Reload func() error
	// WriteBackup streams a backup archive. If it is nil, the server offers no backups.
	WriteBackup func(ctx context.Context, w io.Writer, includesGraph bool) error
}

// Server is the http.Handler of the API. It needs HTTP/2 for gRPC and for StreamAppend.
type Server struct {
	service    *service
	routes     *http.ServeMux
	bodyBudget *semaphore.Weighted

	lifetime context.Context
	cancel   context.CancelFunc
	calls    sync.WaitGroup

	mutex     sync.Mutex
	callCount int
}

// service implements lacev1.LaceServiceHandler. Its methods return plain errors, which the
// interceptor translates.
type service struct {
	Options
	view       blockstore.View
	accessLog  *accesslog.Log
	references *feed.ReferenceIndex
	// exportSlots bounds the memory of concurrent exports.
	exportSlots chan struct{}
}

// New opens the access log and the reference index, and returns the handler.
func New(options Options) (*Server, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	accessLog, err := accesslog.Open(filepath.Join(options.Directory, "access"))
	if err != nil {
		return nil, err
	}
	view := options.Store.Durable()
	s := &Server{routes: http.NewServeMux(), bodyBudget: semaphore.NewWeighted(maxBodyBytesInProgress), service: &service{
		Options:     options,
		view:        view,
		accessLog:   accessLog,
		references:  feed.OpenReferenceIndex(filepath.Join(options.Directory, "references"), view, options.Logger),
		exportSlots: make(chan struct{}, maxConcurrentExports),
	}}
	s.lifetime, s.cancel = context.WithCancel(context.Background())

	jsonCodec := connectproto.NewJSONCodec()
	jsonCodec.MarshalOptions.UseProtoNames = true
	jsonCodec.MarshalOptions.EmitDefaultValues = true
	// A misspelled field, such as the idempotency key, must not be dropped silently.
	jsonCodec.UnmarshalOptions.DiscardUnknown = false
	dispatcher := connect.NewServer(s.intercept)
	lacev1.RegisterLaceServiceHandler(dispatcher, s.service)
	connecthttp.Mount(s.routes, dispatcher,
		connecthttp.WithCodecs(connectproto.NewBinaryCodec(), jsonCodec),
		connecthttp.WithCompressors(), // hashes do not compress
		connecthttp.WithReadMaxBytes(lacev1.MaxRequestBytes),
		connecthttp.WithSendMaxBytes(lacev1.MaxResponseBytes))
	if options.WriteBackup != nil {
		s.routes.HandleFunc("GET "+lacev1.BackupPath, s.service.serveBackup)
	}
	return s, nil
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if err := s.beginCall(); err != nil {
		_ = connecthttp.NewErrorWriter().Write(w, request, err) // fails only if the caller is gone
		return
	}
	defer s.endCall()

	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	interrupted := make(chan struct{})
	stop := context.AfterFunc(s.lifetime, func() {
		defer close(interrupted)
		cancel()
		// A context does not interrupt a blocked read or write.
		controller := http.NewResponseController(w)
		_ = controller.SetReadDeadline(time.Now())
		_ = controller.SetWriteDeadline(time.Now().Add(closeGracePeriod))
	})
	defer func() {
		if !stop() {
			<-interrupted // w is invalid once ServeHTTP returns
			_ = http.NewResponseController(w).Flush()
		}
	}()
	w.Header().Set("Cache-Control", "no-store")
	request = request.WithContext(ctx)
	if request.URL.Path == lacev1.LaceServiceStreamAppendProcedure {
		// Each read of an HTTP/2 body wakes the connection's goroutine, and most send a window update.
		request.Body = io.NopCloser(bufio.NewReaderSize(request.Body, streamBufferBytes))
		writer := &coalescingWriter{ResponseWriter: w}
		s.routes.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, coalescingWriterKey{}, writer)))
		return
	}
	body := &budgetedBody{ReadCloser: request.Body, budget: s.bodyBudget, contentLength: request.ContentLength}
	defer body.release()
	request.Body = body
	s.routes.ServeHTTP(w, request)
}

func (s *Server) beginCall() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lifetime.Err() != nil {
		return errClosing
	}
	if s.callCount == maxCalls {
		return connect.Errorf(connect.CodeUnavailable, "node has reached its limit of %d calls in progress", maxCalls)
	}
	s.callCount++
	s.calls.Add(1)
	return nil
}

func (s *Server) endCall() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.callCount--
	s.calls.Done()
}

// Close ends the calls in progress and waits for them. Call it once, before closing the store.
func (s *Server) Close() error {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.calls.Wait()
	return errors.Join(s.service.references.Close(), s.service.accessLog.Close())
}
