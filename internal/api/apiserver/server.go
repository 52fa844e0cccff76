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

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/accesslog"
	"github.com/salvora/blocklace/internal/api/auth"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/feed"
	"github.com/salvora/blocklace/internal/graph/replica"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

const (
	// maxCalls limits the calls in progress, streams included. maxBufferedCalls
	// limits those of them whose policy has keepsBuffers.
	maxCalls, maxBufferedCalls = 4096, 512
	// appendStreamReserve is how far append streams may exceed maxBufferedCalls, so that readers cannot exclude them.
	appendStreamReserve = 64
	// closeGracePeriod is how long an interrupted or refused call may take to write its error.
	closeGracePeriod = time.Second
	// finalWriteTimeout limits the write of a response's buffered end, which follows ServeHTTP
	// and so counts against no limit.
	finalWriteTimeout = 5 * time.Second
	// streamBufferBytes is the read buffer of an append stream.
	streamBufferBytes = 64 << 10
)

// Replica is what the API needs from a *replica.Replica.
type Replica interface {
	Roster() *roster.Roster
	SubmitUpdate(update []byte, done func(error))
	Evidence() []*block.EquivocationProof
	IsBarred(member block.MemberID) bool
	IsRecovered() bool
	IsCatchingUp() bool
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
	service *service
	routes  *http.ServeMux

	lifetime context.Context
	cancel   context.CancelFunc
	calls    sync.WaitGroup

	mutex                        sync.Mutex
	callCount, bufferedCallCount int
}

// service implements lacev1.LaceServiceHandler. Its methods return plain errors, which the
// interceptor translates.
type service struct {
	Options
	view       blockstore.View
	accessLog  *accesslog.Log
	references *feed.ReferenceIndex
	cursors    feed.CursorCodec
	limits     *memoryLimits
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
	s := &Server{routes: http.NewServeMux(), service: &service{
		Options:   options,
		view:      view,
		accessLog: accessLog,
		references: feed.OpenReferenceIndex(
			filepath.Join(options.Directory, feed.ReferenceDirectoryName),
			view,
			options.Replica.IsCatchingUp,
			options.Logger,
		),
		cursors: feed.NewCursorCodec(),
		limits:  newMemoryLimits(),
	}}
	s.lifetime, s.cancel = context.WithCancel(context.Background())

	dispatcher := connect.NewServer(s.intercept)
	lacev1.RegisterLaceServiceHandler(dispatcher, s.service)
	connecthttp.Mount(s.routes, dispatcher,
		connecthttp.WithCodecs(newCodecs()...),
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
	required := policies[request.URL.Path]
	if err := s.beginCall(required); err != nil {
		WriteRefusal(w, request, err)
		return
	}
	defer s.endCall(required.keepsBuffers)

	// Close and eviction interrupt a call by ending its lifetime.
	lifetime, interrupt := context.WithCancelCause(s.lifetime)
	defer interrupt(nil)
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	controller, interrupted := http.NewResponseController(w), make(chan struct{})
	stop := context.AfterFunc(lifetime, func() {
		defer close(interrupted)
		cancel(context.Cause(lifetime))
		// A context does not interrupt a blocked read or write.
		_ = controller.SetReadDeadline(time.Now())
		_ = controller.SetWriteDeadline(time.Now().Add(closeGracePeriod))
	})
	defer func() {
		if stop() {
			_ = controller.SetWriteDeadline(time.Now().Add(finalWriteTimeout))
		} else {
			<-interrupted // w is invalid once ServeHTTP returns
			_ = controller.Flush()
		}
	}()
	memory := s.service.limits.newCallMemory(interrupt)
	defer memory.close()
	ctx = context.WithValue(ctx, callMemoryKey{}, memory)

	w = progressWriter{w, &memory.progress}
	w.Header().Set("Cache-Control", "no-store")
	body := request.Body
	if request.URL.Path == lacev1.LaceServiceStreamAppendProcedure {
		// Each read of an HTTP/2 body wakes the connection's goroutine, and most send a window update.
		body = io.NopCloser(bufio.NewReaderSize(body, streamBufferBytes))
		writer := &coalescingWriter{ResponseWriter: w}
		w, ctx = writer, context.WithValue(ctx, coalescingWriterKey{}, writer)
	}
	request = request.WithContext(ctx)
	memory.body = newBudgetedBody(request, body, s.service.limits.uploads)
	defer memory.body.endUpload()
	request.Body = memory.body
	s.routes.ServeHTTP(w, request)
}

// WriteRefusal answers a call with err, in the call's own protocol, without reading its request.
func WriteRefusal(w http.ResponseWriter, request *http.Request, err error) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(closeGracePeriod))
	_ = connecthttp.NewErrorWriter().Write(w, request, err) // fails only if the caller is gone
}

func (s *Server) beginCall(required policy) error {
	bufferedLimit := maxBufferedCalls
	if required.right == auth.Append {
		bufferedLimit += appendStreamReserve
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.lifetime.Err() != nil:
		return errClosing
	case s.callCount == maxCalls:
		return connect.Errorf(connect.CodeUnavailable, "node has reached its limit of %d calls in progress", maxCalls)
	case required.keepsBuffers && s.bufferedCallCount >= bufferedLimit:
		return connect.Errorf(
			connect.CodeUnavailable,
			"node has reached its limit of %d streams and GetWitnesses calls in progress",
			bufferedLimit,
		)
	case required.keepsBuffers:
		s.bufferedCallCount++
	}
	s.callCount++
	s.calls.Add(1)
	return nil
}

func (s *Server) endCall(keepsBuffers bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.callCount--; keepsBuffers {
		s.bufferedCallCount--
	}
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
