// Package dialer opens TCP connections on networks where a name server or one of a host's addresses may be down, or
// where a path may drop large packets.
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
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout covers three name servers, each tried twice for 5 s, which are the defaults of resolv.conf.
	lookupTimeout = 30 * time.Second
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
func (d *Dialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	return Establish(ctx, d, address, func(_ context.Context, connection net.Conn, _ Route) (net.Conn, error) {
		return connection, nil
	})
}

// HasSeveralAddresses reports whether the last lookup for a dial of address has returned more than one.
func (d *Dialer) HasSeveralAddresses(address string) bool {
	host, _, _ := net.SplitHostPort(d.getFirstHop(address))
	stored, _ := d.lastAddresses.Load(host)
	addresses, _ := stored.([]netip.Addr)
	return len(addresses) > 1
}

// Resolve returns the addresses of host, or its previous addresses if the lookup is slow or fails. A lookup
// continues after ctx ends, so a caller that retries with a short deadline eventually gets its result.
func (d *Dialer) Resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if host == "" { // the local system, as in net.Dial
		return []netip.Addr{netip.IPv4Unspecified()}, nil
	}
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

// open connects to port on route, and through the proxy there, if there is one, to target.
func (d *Dialer) open(ctx context.Context, route Route, port, target string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: d.ConnectTimeout, KeepAlive: d.KeepAlive}
	if route.SegmentBytes > 0 {
		dialer.Control = func(_, _ string, raw syscall.RawConn) (err error) {
			controlErr := raw.Control(func(descriptor uintptr) { err = limitSegments(descriptor, route.SegmentBytes) })
			return errors.Join(controlErr, err)
		}
	}
	connection, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(route.Address.String(), port))
	if err == nil && d.Proxy != nil {
		err = d.openTunnel(ctx, connection, target)
	}
	return connection, d.describeError(err)
}
