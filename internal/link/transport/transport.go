// Package transport implements package network over TCP with mutual TLS 1.3.
//
// One listening port serves two channels, which ALPN tells apart: the mesh
// channel reaches siblings and other organizations, and the cluster channel
// only siblings. Only one of the two nodes of a link dials, so connections
// never cross. chunk.go defines the bytes inside TLS.
package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/dialer"
	"github.com/salvora/blocklace/internal/base/vfs"
	"github.com/salvora/blocklace/internal/link/network"
)

// Channel is the ALPN name of a protocol.
type Channel string

// These channels negotiate a version, which follows the name and a slash.
const (
	Mesh    Channel = "lace-mesh"
	Cluster Channel = "lace-cluster"
)

const (
	defaultKeepaliveInterval = time.Second
	// ticksPerKeepalive and timeoutTicks express the link timers in ticks of
	// one shared timer. A paused process misses ticks, so on resuming it does
	// not blame its peers for the pause.
	ticksPerKeepalive = 2
	timeoutTicks      = 3 * ticksPerKeepalive
)

var (
	errShutdown      = errors.New("transport closed")
	errReplaced      = errors.New("replaced by a new connection")
	errPeerRemoved   = errors.New("no longer a peer")
	errTargetChanged = errors.New("address or primary node index changed")
)

// Options configures a Transport.
type Options struct {
	// Listener accepts TCP connections. The Transport closes it.
	Listener net.Listener
	// SiblingListener, unless it is nil, serves the siblings in place of Listener, which then serves no content.
	SiblingListener net.Listener
	Self            network.Peer
	NetworkID       block.Hash
	// Certificate returns the node's current certificate. After a change, the links are reopened one by one.
	Certificate func() *tls.Certificate
	// Authenticate returns the node that a certificate names, or an error if
	// the certificate is not valid under the current roster.
	Authenticate func(*x509.Certificate) (network.Peer, error)
	// GetSiblingGeneration, unless it is nil, returns the latest certificate generation
	// of a sibling that is known from before this Transport, or from the other sibling.
	GetSiblingGeneration func(nodeIndex int) uint64
	// OnLaterCertificate, unless it is nil, receives an authentic certificate of Self that has replaced the current one.
	OnLaterCertificate func(generation uint64, encoding string)
	// GenerationsPath, unless it is empty, is the file in FS that keeps the generations of other organizations' nodes.
	GenerationsPath string
	FS              vfs.FS
	MeshHandler     network.Handler
	ClusterHandler  network.Handler
	// ServeStates, unless it is nil, answers a sibling's DialStates. The connection closes when it returns.
	ServeStates func(net.Conn)
	// RefusalHandler, unless it is nil, briefly gets a link of the Cluster channel that a Callback has disowned.
	RefusalHandler network.Handler
	// DocumentHandler, unless it is nil, serves the Documents channel, on which
	// AuthenticateMember takes the place of Authenticate.
	DocumentHandler    network.Handler
	AuthenticateMember func(*x509.Certificate) (network.Peer, error)
	// UnverifiedDocumentHandler, unless it is nil, serves a document link that this node has dialed and whose
	// certificate AuthenticateMember refuses. Identify then returns the node that the certificate names.
	UnverifiedDocumentHandler network.Handler
	Identify                  func(*x509.Certificate) (network.Peer, error)
	// MayAcceptUnverified, unless it is nil, reports whether UnverifiedDocumentHandler also serves accepted links.
	MayAcceptUnverified func() bool
	// Counters accumulates traffic. It may outlive the Transport.
	Counters *Counters
	// Monitor may be nil.
	Monitor Monitor
	Logger  *slog.Logger
	// Proxy carries the links that this node dials to other organizations. It may be nil.
	Proxy *url.URL
	// KeepaliveInterval is one third of the link timeout; 0 selects one second.
	KeepaliveInterval time.Duration
}

// Target is a node to keep linked.
type Target struct {
	Peer network.Peer
	// Address is where to dial. It is empty if the peer dials.
	Address string
	// CallbackAddress, unless it is empty, is where a peer that dials must confirm the connection; see Callback.
	CallbackAddress string
	// QueryAddress is where a sibling that dials is asked whether this process has been replaced.
	QueryAddress string
	IsStandby    bool
	// IsPeer marks a target of SetDocumentTargets with which a mesh link is expected.
	IsPeer bool
	// IsFallback marks a target of SetDocumentTargets that is dialed only without any link to another organization.
	IsFallback bool
}

// endpoint identifies a link.
type endpoint struct {
	channel Channel
	peer    network.Peer
}

// route is the state of one endpoint that has a Target.
type route struct {
	Target
	stopDialing context.CancelFunc
}

// Transport maintains the links of one node.
type Transport struct {
	options        Options
	processID      uint64 // what the siblings get from Link.ProcessID; never 0
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup
	handshakes     handshakeSet
	renewal        renewal
	documents      documentSchedule
	generationFile generationFile

	siblingDialer, peerDialer dialer.Dialer
	congestionWarning         sync.Once
	pendingDials              sync.Map // set of pendingDial
	// isReplaced suspends the dials to other organizations, each of which would displace a link of the other process.
	isReplaced atomic.Bool

	mutex  sync.Mutex
	routes map[endpoint]*route
	links  map[endpoint]*link // the newest link of each endpoint
	// generations has the latest certificate with which each node has opened a link.
	generations map[network.Peer]uint64
	// certificates has their encodings.
	certificates map[network.Peer][]byte
}

// Start returns a Transport that accepts connections. It has no links until SetTargets is called.
func Start(options Options) *Transport {
	if options.KeepaliveInterval == 0 {
		options.KeepaliveInterval = defaultKeepaliveInterval
	}
	t := &Transport{options: options, routes: map[endpoint]*route{}, links: map[endpoint]*link{}}
	t.processID = rand.Uint64() | 1
	t.generations, t.certificates = map[network.Peer]uint64{}, map[network.Peer][]byte{}
	t.loadGenerations()
	t.renewal.certificate = options.Certificate()
	// A link has keepalives of its own.
	t.siblingDialer = dialer.Dialer{ConnectTimeout: connectTimeout, KeepAlive: -1}
	t.peerDialer = dialer.Dialer{ConnectTimeout: connectTimeout, KeepAlive: -1, Proxy: options.Proxy}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	for _, listener := range t.listListeners() {
		t.goroutines.Go(func() { t.acceptConnections(listener) })
	}
	t.goroutines.Go(t.runTimer)
	t.goroutines.Go(t.detectReplacement)
	return t
}

func (t *Transport) listListeners() []net.Listener {
	if t.options.SiblingListener == nil {
		return []net.Listener{t.options.Listener}
	}
	return []net.Listener{t.options.Listener, t.options.SiblingListener}
}

// Close closes the listeners and every link. No handler is called after it returns.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	for _, listener := range t.listListeners() {
		_ = listener.Close()
	}
	for _, l := range t.listLinks() {
		l.Close(errShutdown)
	}
	t.goroutines.Wait()
}

// SetTargets replaces the set of nodes to keep linked; every other node is
// refused. It also closes the links whose certificate Authenticate no longer accepts.
func (t *Transport) SetTargets(targets []Target) {
	expected := make(map[endpoint]Target)
	for _, target := range targets {
		expected[endpoint{Mesh, target.Peer}] = target
		if target.Peer.Member == t.options.Self.Member {
			expected[endpoint{Cluster, target.Peer}] = target
		}
	}
	t.replaceRoutes(expected)
	for _, l := range t.listLinks() {
		if target, ok := expected[l.endpoint]; !ok {
			l.Close(errPeerRemoved)
		} else if target != l.target {
			l.Close(errTargetChanged)
		} else if _, err := t.options.Authenticate(l.certificate); err != nil {
			l.Close(fmt.Errorf("certificate no longer valid: %w", err))
		}
	}
}

func (t *Transport) replaceRoutes(expected map[endpoint]Target) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	for key, existing := range t.routes {
		if target, ok := expected[key]; !ok || target.Address != existing.Address {
			existing.stopDialing()
			delete(t.routes, key)
		}
	}
	for key, target := range expected {
		if existing, ok := t.routes[key]; ok {
			existing.Target = target
			continue
		}
		ctx, cancel := context.WithCancel(t.ctx)
		t.routes[key] = &route{Target: target, stopDialing: cancel}
		if target.Address != "" {
			t.goroutines.Go(func() { t.keepDialing(ctx, key, target.Address) })
		}
	}
}

func (t *Transport) findTarget(key endpoint) (Target, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if existing, ok := t.routes[key]; ok {
		return existing.Target, true
	}
	return Target{}, false
}

func (t *Transport) listLinks() []*link {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.links))
}

// serveLink makes l the link of its endpoint and returns once it has closed.
func (t *Transport) serveLink(l *link) {
	if l.channel == Callback || l.channel == Certificates {
		l.Close(nil) // Its handshake has sent the answer.
		return
	}
	if l.channel == Documents {
		t.serveDocumentLink(l)
		return
	}
	if l.channel == States {
		t.serveStates(l)
		return
	}
	previous, err := t.registerLink(l)
	if err != nil {
		l.Close(err)
		return
	}
	defer t.unregisterLink(l)
	if l.peer.Member != t.options.Self.Member {
		t.goroutines.Go(t.storeGenerations) // A slow disk must not delay the link.
	} else if l.channel == Mesh {
		t.isReplaced.Store(false)
	}
	if previous != nil {
		previous.Close(errReplaced)
		<-previous.finished
	}
	l.notifyMonitor(l.RoundTrip(), nil)
	logger := t.options.Logger.With("channel", l.channel, "peer", l.peer.String())
	logger.Info("link opened", "version", l.version, "standby", l.isStandby, "round_trip", l.RoundTrip().String())
	if l.route.SegmentBytes > 0 {
		logger.Warn("the path drops large packets; check its MTU", "segment_bytes", l.route.SegmentBytes)
	}
	handler := t.options.MeshHandler
	if l.channel == Cluster {
		handler = t.options.ClusterHandler
	}
	logger.Info("link closed", "reason", l.run(handler))
}

// registerLink repeats the handshake's check of the target, which SetTargets
// or Close may have outdated since.
func (t *Transport) registerLink(l *link) (previous *link, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch existing := t.routes[l.endpoint]; {
	case t.ctx.Err() != nil:
		return nil, errShutdown
	case existing == nil:
		return nil, errPeerRemoved
	case existing.Target != l.target:
		return nil, errTargetChanged
	}
	if err := t.checkGeneration(l.peer, l.certificate); err != nil {
		return nil, err
	}
	t.generations[l.peer], t.certificates[l.peer] = l.Generation(), l.certificate.Raw
	previous = t.links[l.endpoint]
	t.links[l.endpoint] = l
	return previous, nil
}

func (t *Transport) unregisterLink(l *link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.links[l.endpoint] == l {
		delete(t.links, l.endpoint)
	}
	close(l.finished)
}

// runTimer drives the timers of all links, so that they share one wake-up.
func (t *Transport) runTimer() {
	for tick := 0; ctxtime.Sleep(t.ctx, t.options.KeepaliveInterval/ticksPerKeepalive); tick++ {
		t.dialDocumentTargets(time.Now())
		t.reopenStaleLink()
		for _, l := range t.listLinks() {
			if err := l.checkLiveness(); err != nil {
				l.Close(err)
			} else if tick%ticksPerKeepalive == 0 {
				t.updateCongestionControl(l)
				l.sendKeepalive()
			}
		}
	}
}
