// Package oidc verifies the JWT access tokens of one OpenID Connect provider. It fetches the provider's keys in the
// background, so no call with a known key waits for the provider. See journal/access-control.md.
package oidc

import (
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
)

const (
	// refreshInterval bounds how long a key that the provider has withdrawn stays valid.
	refreshInterval = 5 * time.Minute
	retryInterval   = 5 * time.Second
	// minFetchInterval bounds the requests that tokens with unknown keys cause.
	minFetchInterval = time.Second
)

// Settings describe a provider.
type Settings struct {
	// Issuer is the provider's URL, exactly as its tokens state it.
	Issuer string
	// Audience must be among those of each token.
	Audience string
	// KeysURL, unless it is empty, replaces the discovery of the keys.
	KeysURL string
	// SubjectClaim names the caller. The default is "sub".
	SubjectClaim string
	// GetAuthorities returns the roots of the provider's TLS certificate, or nil for the system's.
	GetAuthorities func() *x509.CertPool
}

// Provider is safe for concurrent use.
type Provider struct {
	settings Settings
	// keys is nil until a fetch has succeeded. It outlasts any outage, since each token expires by itself.
	keys      atomic.Pointer[keySet]
	requested chan struct{}

	mutex sync.Mutex
	// next is the first fetch that has not started, and failure the error of the last that has ended.
	next    *fetch
	failure error
}

// fetch is one request for the keys. err is set when done is closed.
type fetch struct {
	done chan struct{}
	err  error
}

// NewProvider returns a provider that has no keys until Run has fetched them.
func NewProvider(settings Settings) *Provider {
	return &Provider{settings: settings, requested: make(chan struct{}, 1), next: &fetch{done: make(chan struct{})}}
}

// Run keeps the keys current until ctx ends.
func (p *Provider) Run(ctx context.Context, logger *slog.Logger) {
	for ctx.Err() == nil {
		p.mutex.Lock()
		current, previousFailure := p.next, p.failure
		p.next = &fetch{done: make(chan struct{})}
		p.mutex.Unlock()
		var keys *keySet
		interval := refreshInterval
		if keys, current.err = p.settings.fetchKeys(ctx); current.err == nil {
			p.keys.Store(keys)
		} else if interval = retryInterval; previousFailure == nil && ctx.Err() == nil {
			logger.Warn("cannot fetch the keys of the OIDC provider", "error", current.err)
		}
		p.mutex.Lock()
		p.failure = current.err
		p.mutex.Unlock()
		close(current.done)
		ctxtime.Sleep(ctx, minFetchInterval)
		select {
		case <-p.requested:
		case <-time.After(interval - minFetchInterval):
		case <-ctx.Done():
		}
	}
}

// RequestKeys starts a fetch within minFetchInterval. The result waits for it.
func (p *Provider) RequestKeys() (wait func(context.Context) error) {
	p.mutex.Lock()
	awaited := p.next
	p.mutex.Unlock()
	select {
	case p.requested <- struct{}{}:
	default:
	}
	return func(ctx context.Context) error {
		select {
		case <-awaited.done:
			return awaited.err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// CheckKeys returns why the last fetch has failed, and what follows from that.
func (p *Provider) CheckKeys() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch keys := p.keys.Load(); {
	case p.failure == nil:
		return nil
	case keys == nil:
		return fmt.Errorf("api.oidc: the node has no keys, and accepts no access token: %w", p.failure)
	default:
		return fmt.Errorf("api.oidc: the node uses the keys of %s: %w", keys.fetchedAt.UTC().Format(time.RFC3339), p.failure)
	}
}
