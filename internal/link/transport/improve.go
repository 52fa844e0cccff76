package transport

import (
	"context"
	"errors"
	"time"

	"github.com/salvora/blocklace/internal/base/ctxtime"
	"github.com/salvora/blocklace/internal/base/dialer"
)

const (
	// A degraded link is compared with other routes after minTrialKeepalives, and then at doubling intervals.
	minTrialKeepalives, maxTrialKeepalives = 5, 600
	// slowRouteMargin exceeds what polling adds to a round trip.
	slowRouteMargin = 100 * time.Millisecond
)

var errNoImprovement = errors.New("the route is no better than the open link's")

func isMuchSlower(roundTrip, other time.Duration) bool { return roundTrip > 2*other+slowRouteMargin }

// serveDialedLink returns once l, and each link on a better route that has replaced it, has closed.
func (t *Transport) serveDialedLink(ctx context.Context, l *link, address string) {
	for l != nil {
		current, served := l, make(chan struct{})
		t.goroutines.Go(func() {
			defer close(served)
			t.serveLink(current)
		})
		if l = t.awaitBetterLink(ctx, current, address); l == nil {
			<-served
		}
	}
}

// awaitBetterLink gives up a link that has reduced segments or has become slow, once another route works better. It
// returns nil when current closes or ctx ends.
func (t *Transport) awaitBetterLink(ctx context.Context, current *link, address string) *link {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	hasAlternative, openingRoundTrip := t.selectDialer(current.endpoint).HasSeveralAddresses(address), current.RoundTrip()
	if current.route.SegmentBytes == 0 && !hasAlternative {
		return nil
	}
	for count := minTrialKeepalives; ctxtime.Sleep(ctx, time.Duration(count)*t.options.KeepaliveInterval); {
		roundTrip := current.keepalive.getRecentRoundTrip()
		if current.route.SegmentBytes == 0 && !isMuchSlower(roundTrip, openingRoundTrip) {
			count = minTrialKeepalives
			continue
		}
		count = min(2*count, maxTrialKeepalives)
		isBetter := func(route dialer.Route, measured time.Duration) bool {
			return route.SegmentBytes == 0 &&
				(current.route.SegmentBytes > 0 || route.Address != current.route.Address && isMuchSlower(roundTrip, measured))
		}
		if better, err := t.connect(ctx, &handshake{dialed: &current.endpoint, isBetter: isBetter}, address); err == nil {
			return better
		}
	}
	return nil
}
