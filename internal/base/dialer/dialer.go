// Package dialer opens TCP connections on networks where a name server or one of a host's addresses may be down.
//
// net.Dialer has one timeout for resolution and all addresses together. A value that is short enough for failover
// then never reaches the second name server or the second address.
package dialer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout covers three name servers, each tried twice for 5 s, which are the defaults of resolv.conf.
	lookupTimeout = 30 * time.Second
	// attemptDelay separates the attempts on a host's addresses, as RFC 8305 recommends.
	attemptDelay = 250 * time.Millisecond
	// refreshTimeout is how long a dial waits for a lookup before it uses the host's previous addresses.
	refreshTimeout = 250 * time.Millisecond
)

// Dialer opens TCP connections. It is safe for concurrent use, and must not be copied after its first use.
type Dialer struct {
	// ConnectTimeout limits the attempt on one address, and excludes name resolution. 0 means no limit.
	ConnectTimeout time.Duration
	// KeepAlive is net.Dialer.KeepAlive.
	KeepAlive time.Duration
	// Proxy is a result of ParseProxy, or nil for direct connections. A proxy resolves the target's name itself.
	Proxy *url.URL
	// Lookup replaces the system's resolver if it is not nil.
	Lookup func(ctx context.Context, host string) ([]netip.Addr, error)

	lookups       singleflight.Group
	lastAddresses sync.Map // host name to []netip.Addr
	activeLookups sync.Map // set of host names
}

// DialContext returns a *net.TCPConn. Its signature is that of http.Transport.DialContext.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if d.Proxy != nil {
		return d.dialThroughProxy(ctx, network, address)
	}
	return d.dialDirectly(ctx, network, address)
}

func (d *Dialer) dialDirectly(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if host == "" {
		return d.connect(ctx, network, address)
	}
	hostAddresses, err := d.Resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return d.connectToFirst(ctx, network, hostAddresses, port)
}

// Resolve returns the addresses of host, or its previous addresses if the lookup is slow or fails. A lookup
// continues after ctx ends, so a caller that retries with a short deadline eventually gets its result.
func (d *Dialer) Resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	literal, err := netip.ParseAddr(host)
	if err == nil {
		return []netip.Addr{literal}, nil
	}
	stored, _ := d.lastAddresses.Load(host)
	previous, hasPrevious := stored.([]netip.Addr)
	var refreshExpired <-chan time.Time
	if hasPrevious {
		refreshExpired = time.After(refreshTimeout)
	}
	results := d.lookups.DoChan(host, func() (any, error) { return d.lookUpHost(context.WithoutCancel(ctx), host) })
	select {
	case result := <-results:
		if result.Err != nil && hasPrevious {
			return previous, nil
		}
		addresses, _ := result.Val.([]netip.Addr)
		return addresses, result.Err
	case <-refreshExpired:
		return previous, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("look up %s: %w", host, ctx.Err())
	}
}

// IsResolving reports whether a dial of host waits for a name server, because it has no previous addresses.
func (d *Dialer) IsResolving(host string) bool {
	_, isActive := d.activeLookups.Load(host)
	_, hasPrevious := d.lastAddresses.Load(host)
	return isActive && !hasPrevious
}

func (d *Dialer) lookUpHost(ctx context.Context, host string) (addresses []netip.Addr, err error) {
	d.activeLookups.Store(host, nil)
	defer d.activeLookups.Delete(host)
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if d.Lookup != nil {
		addresses, err = d.Lookup(ctx, host)
	} else {
		addresses, err = net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	}
	if err != nil {
		return nil, err
	}
	d.lastAddresses.Store(host, addresses)
	return addresses, nil
}

// connectToFirst starts an attempt on the next address when one fails or attemptDelay passes, and returns the first
// connection.
func (d *Dialer) connectToFirst(
	ctx context.Context, network string, addresses []netip.Addr, port string,
) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections := make(chan net.Conn)
	failures := make(chan error, len(addresses))
	attempt := func(address netip.Addr) {
		connection, err := d.connect(ctx, network, net.JoinHostPort(address.Unmap().String(), port))
		if err != nil {
			failures <- err
			return
		}
		select {
		case connections <- connection:
		case <-ctx.Done():
			_ = connection.Close()
			failures <- ctx.Err()
		}
	}
	var errs []error
	for startedCount := 0; len(errs) < len(addresses); {
		var nextAttempt <-chan time.Time
		if startedCount < len(addresses) {
			go attempt(addresses[startedCount])
			startedCount++
			nextAttempt = time.After(attemptDelay)
		}
		select {
		case connection := <-connections:
			return connection, nil
		case err := <-failures:
			errs = append(errs, err)
		case <-nextAttempt:
		}
	}
	return nil, errors.Join(errs...)
}

func (d *Dialer) connect(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: d.ConnectTimeout, KeepAlive: d.KeepAlive}
	return dialer.DialContext(ctx, network, address)
}
