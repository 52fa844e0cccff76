package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// Pool is one connection to each node of an organization, which clients with different tokens share. Use it to act for
// many callers, or with tokens that are renewed. It is safe for concurrent use.
type Pool struct {
	options   Options
	tlsConfig *tls.Config
	probers   []*prober
	lifetime  context.Context
	cancel    context.CancelFunc
	// firstIndex is the node at which a new client starts: the last one that any client has chosen for appends.
	firstIndex atomic.Int32
}

// NewPool returns a pool for a profile, whose token it ignores. It does not connect yet.
func NewPool(profile Profile, options Options) (*Pool, error) {
	if len(profile.Endpoints) == 0 {
		return nil, errors.New("profile has no endpoints")
	}
	if options.FirstNode < 0 || options.FirstNode >= len(profile.Endpoints) {
		const format = "node index %d is outside the profile's %d endpoints"
		return nil, fmt.Errorf(format, options.FirstNode, len(profile.Endpoints))
	}
	tlsConfig, err := profile.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	profileTimeout, err := profile.parseFailoverTimeout()
	if err != nil {
		return nil, err
	}
	options.FailoverTimeout = cmp.Or(options.FailoverTimeout, profileTimeout)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, defaultRetryTimeout)
	p := &Pool{options: options, tlsConfig: tlsConfig}
	p.firstIndex.Store(int32(options.FirstNode))
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	for index, monitor := range newLivenesses(len(profile.Endpoints), options.FailoverTimeout) {
		baseURL, err := parseEndpoint(profile.Endpoints[index])
		if err != nil {
			p.cancel()
			return nil, err
		}
		p.probers = append(p.probers, &prober{
			baseURL: baseURL, liveness: monitor, lifetime: p.lifetime, calls: map[*probedCall]struct{}{},
			transport: newTransport(tlsConfig, monitor, monitor.baseTimeout*3/10),
		})
	}
	return p, nil
}

// NewClient returns a client that sends token or, if that is empty, uses the profile's certificate. Close it before the pool.
func (p *Pool) NewClient(token string) *Client {
	caller := new(credentials)
	caller.current.Store(newBearerToken(token))
	return p.newClient(caller)
}

func (p *Pool) newClient(caller *credentials) *Client {
	c := &Client{credentials: caller, pool: p, options: p.options, outage: newOutageGate(), keyPrefix: rand.Text()}
	c.lifetime, c.cancel = context.WithCancel(p.lifetime)
	for _, transport := range p.probers {
		added := newNode(transport, caller, p.tlsConfig)
		added.monitored = lacev1.NewLaceServiceClient(connect.NewClient(monitoredTransport{c, added}))
		added.calls = newCallStream(c.lifetime, added.service)
		c.nodes = append(c.nodes, added)
	}
	c.preferred.Store(p.firstIndex.Load())
	c.reader.Store(p.firstIndex.Load())
	c.LaceServiceClient = lacev1.NewLaceServiceClient(connect.NewClient(failoverTransport{c}))
	return c
}

// IsServing reports whether any node passes a health check now.
func (p *Pool) IsServing() bool {
	results := make(chan bool, len(p.probers))
	for _, target := range p.probers {
		go func() {
			previous := target.readiness.Load()
			target.checkHealth(target.transport, 2*target.liveness.getTimeout())
			current := target.readiness.Load()
			results <- current != previous && current.status == "SERVING"
		}()
	}
	return slices.ContainsFunc(p.probers, func(*prober) bool { return <-results })
}

// Close closes the idle connections.
func (p *Pool) Close() {
	p.cancel()
	for _, target := range p.probers {
		target.transport.CloseIdleConnections()
	}
}
