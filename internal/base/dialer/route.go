package dialer

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

const (
	// attemptDelay separates the attempts on a host's addresses, as RFC 8305 recommends. A route with reduced segments
	// also waits this long for one with larger segments, since a host that was only paused answers both at once.
	attemptDelay = 250 * time.Millisecond
	// reductionDelay is how long a handshake may take before it is also tried with reduced segments.
	reductionDelay = time.Second
)

// segmentSizes are the values of Route.SegmentBytes: the default, and those that every IPv6 and every IPv4 path carries.
var segmentSizes = []int{0, 1200, 536}

// Route is one way to reach a host.
type Route struct {
	Address netip.Addr
	// SegmentBytes limits the TCP segments in both directions, unless it is 0. That avoids an MTU black hole.
	SegmentBytes int
}

// Handshake proves that a route works. Its connection is a *net.TCPConn, and is closed when ctx ends.
type Handshake[T any] func(ctx context.Context, connection net.Conn, route Route) (T, error)

// Establish returns the result of the first handshake that succeeds on any route to address, and closes the
// connections of the others. A TCP handshake alone proves little: it has only small packets, and a load balancer or
// the kernel of a paused process completes it. Handshakes run concurrently.
func Establish[T any](ctx context.Context, d *Dialer, address string, handshake Handshake[T]) (T, error) {
	return race[T]{dialer: d, target: address, sizes: segmentSizes, handshake: handshake}.run(ctx)
}

// EstablishReduced is Establish without the default segments, for a caller whose handshake is too small to test them.
func EstablishReduced[T any](ctx context.Context, d *Dialer, address string, handshake Handshake[T]) (T, error) {
	return race[T]{dialer: d, target: address, sizes: segmentSizes[1:], handshake: handshake}.run(ctx)
}

func (r race[T]) run(ctx context.Context) (result T, _ error) {
	host, port, err := net.SplitHostPort(r.dialer.getFirstHop(r.target))
	if err != nil {
		return result, err
	}
	addresses, err := r.dialer.Resolve(ctx, host)
	if err != nil {
		return result, r.dialer.describeError(err)
	}
	r.port = port
	winner := r.tryAddresses(ctx, addresses)
	return winner.result, winner.err
}

type race[T any] struct {
	dialer       *Dialer
	target, port string
	sizes        []int
	handshake    Handshake[T]
}

type outcome[T any] struct {
	connection net.Conn
	result     T
	err        error
}

// startAttempt sends the outcome of run, or closes its connection if ctx ends before the outcome is received.
func startAttempt[T any](ctx context.Context, outcomes chan<- outcome[T], run func() outcome[T]) {
	go func() {
		finished := run()
		select {
		case outcomes <- finished:
		case <-ctx.Done():
			finished.discard()
		}
	}()
}

func (o outcome[T]) discard() {
	if o.err == nil {
		_ = o.connection.Close()
	}
}

// tryAddresses starts an attempt on the next address when one fails or attemptDelay passes.
func (r race[T]) tryAddresses(ctx context.Context, addresses []netip.Addr) outcome[T] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome[T])
	var errs []error
	for startedCount := 0; len(errs) < len(addresses); {
		var nextAttempt <-chan time.Time
		if startedCount < len(addresses) {
			address := addresses[startedCount].Unmap()
			startAttempt(ctx, outcomes, func() outcome[T] { return r.trySegmentSizes(ctx, address, r.sizes) })
			startedCount++
			nextAttempt = time.After(attemptDelay)
		}
		select {
		case finished := <-outcomes:
			if finished.err == nil {
				return finished
			}
			errs = append(errs, finished.err)
		case <-nextAttempt:
		case <-ctx.Done():
			return outcome[T]{err: &net.OpError{Op: "dial", Net: "tcp", Err: fmt.Errorf("%s: %w", r.target, ctx.Err())}}
		}
	}
	return outcome[T]{err: errors.Join(errs...)}
}

// trySegmentSizes tries the first of sizes, and the others for as long as its handshake is overdue.
func (r race[T]) trySegmentSizes(ctx context.Context, address netip.Addr, sizes []int) outcome[T] {
	route := Route{address, sizes[0]}
	connection, err := r.dialer.open(ctx, route, r.port, r.target)
	if err != nil {
		return outcome[T]{err: err}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	own, reduced := make(chan outcome[T]), make(chan outcome[T])
	startAttempt(ctx, own, func() outcome[T] { return r.runHandshake(ctx, connection, route) })
	var reduceAt, settleAt <-chan time.Time
	if len(sizes) == len(r.sizes) {
		reduceAt = time.After(reductionDelay)
	} else if len(sizes) > 1 {
		reduceAt = time.After(attemptDelay)
	}
	fallback := outcome[T]{err: errors.ErrUnsupported}
	for {
		select {
		case <-reduceAt:
			startAttempt(ctx, reduced, func() outcome[T] { return r.trySegmentSizes(ctx, address, sizes[1:]) })
		case fallback = <-reduced:
			if fallback.err == nil {
				settleAt = time.After(attemptDelay)
			}
		case <-settleAt:
			return fallback
		case finished := <-own:
			fallback.discard()
			return finished
		case <-ctx.Done():
			fallback.discard()
			return outcome[T]{err: ctx.Err()}
		}
	}
}

func (r race[T]) runHandshake(ctx context.Context, connection net.Conn, route Route) outcome[T] {
	disarm := context.AfterFunc(ctx, func() { _ = connection.Close() })
	result, err := r.handshake(ctx, connection, route)
	if !disarm() {
		err = ctx.Err()
	}
	if err != nil {
		_ = connection.Close()
		return outcome[T]{err: err}
	}
	return outcome[T]{connection: connection, result: result}
}
