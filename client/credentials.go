package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"github.com/salvora/blocklace/api/lacev1"
)

// minRenewalInterval separates two requests to a provider, and two reads of a token file.
const minRenewalInterval = time.Second

// bearerToken is immutable. Its times are zero if its lifetime is unknown.
type bearerToken struct {
	authorization    string
	renewAt, expires time.Time
}

func newBearerToken(text string) *bearerToken {
	if text == "" {
		return new(bearerToken)
	}
	return &bearerToken{authorization: "Bearer " + text}
}

// credentials give each call the current bearer token, and turn the refusal of an outdated credential into a retry. So
// streams, which a node ends when their token expires, continue with the next one.
type credentials struct {
	// load returns a new token. It is nil for a fixed one.
	load func() (*bearerToken, error)
	// hasValidCertificate is nil without a client certificate.
	hasValidCertificate func() bool
	current             atomic.Pointer[bearerToken]

	mutex sync.Mutex
	// last is the latest call of load, or nil.
	last *renewal
}

// renewal is one call of credentials.load. Its other fields are set when done is closed.
type renewal struct {
	done    chan struct{}
	endedAt time.Time
	err     error
}

// startRenewal returns the renewal that is in progress or has just ended, or else starts one.
func (c *credentials) startRenewal() *renewal {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if last := c.last; last != nil && (last.endedAt.IsZero() || time.Since(last.endedAt) < minRenewalInterval) {
		return last
	}
	started := &renewal{done: make(chan struct{})}
	c.last = started
	go func() {
		token, err := c.load()
		if err == nil {
			c.current.Store(token)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		started.endedAt, started.err = time.Now(), err
		close(started.done)
	}()
	return started
}

func (r *renewal) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return describeContextError(ctx, nil)
	}
}

// getToken waits for the provider only if there is no valid token.
func (c *credentials) getToken(ctx context.Context) (*bearerToken, error) {
	token := c.current.Load()
	if token != nil && (token.renewAt.IsZero() || time.Now().Before(token.renewAt)) {
		return token, nil
	}
	if started := c.startRenewal(); token == nil || time.Now().After(token.expires) {
		if err := started.wait(ctx); err != nil {
			return nil, err
		}
	}
	return c.current.Load(), nil
}

// translateRefusal returns "unavailable" in place of the refusal of used if another attempt has a newer credential.
func (c *credentials) translateRefusal(ctx context.Context, used *bearerToken, err error) error {
	refusal, isRefusal := errors.AsType[*connect.Error](err)
	if !isRefusal || refusal.Code() != connect.CodeUnauthenticated {
		return err
	}
	if c.load != nil && c.current.Load().authorization == used.authorization {
		if err := c.startRenewal().wait(ctx); connect.CodeOf(err) == connect.CodeUnavailable {
			return err
		}
	}
	// The node closes a connection whose certificate has expired.
	if c.current.Load().authorization != used.authorization ||
		refusal.Message() == lacev1.ExpiredCertificateMessage && c.hasValidCertificate != nil && c.hasValidCertificate() {
		return connect.NewError(connect.CodeUnavailable, refusal.Message()+", and is renewed"+lacev1.NotSubmittedSuffix)
	}
	return err
}

// intercept implements connect.ClientInterceptor.
func (c *credentials) intercept(next connect.ClientFunc) connect.ClientFunc {
	return func(ctx context.Context, spec connect.Spec) (connect.ClientStream, error) {
		token, err := c.getToken(ctx)
		if err == nil && len(token.authorization) > lacev1.MaxTokenBytes {
			if err = lacev1.CheckTokenSize(token.authorization[len("Bearer "):]); err != nil {
				err = connect.NewError(connect.CodeUnauthenticated, err.Error())
			}
		}
		if err != nil {
			return nil, err
		}
		if info, ok := connect.CallInfoForClientContext(ctx); ok && token.authorization != "" {
			info.RequestHeader().Set("Authorization", token.authorization)
		}
		stream, err := next(ctx, spec)
		if err != nil || c.load == nil && c.hasValidCertificate == nil {
			return stream, err
		}
		return &renewingStream{stream, ctx, c, token}, nil
	}
}

// renewingStream applies translateRefusal.
type renewingStream struct {
	connect.ClientStream
	ctx         context.Context
	credentials *credentials
	token       *bearerToken
}

func (s *renewingStream) Send(message any) error {
	return s.credentials.translateRefusal(s.ctx, s.token, s.ClientStream.Send(message))
}

func (s *renewingStream) Receive(message any) error {
	return s.credentials.translateRefusal(s.ctx, s.token, s.ClientStream.Receive(message))
}
