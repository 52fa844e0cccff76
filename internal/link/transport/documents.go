package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/link/network"
)

// Documents is the channel of short links that carry only roster updates and proofs. Either end
// may dial, and any member may, peer or not.
const Documents Channel = "lace-documents/1"

const (
	// minDocumentInterval is the least time between two document links with one node. It is also how
	// long a mesh link must be down before the first, so an ordinary reconnection causes none.
	minDocumentInterval = 2 * time.Second
	// maxDocumentInterval keeps a barred member's 300 callers at a few handshakes a second.
	maxDocumentInterval = time.Minute
	// maxPeerDocumentInterval applies to a Target with IsPeer, which may be restored and await an amendment.
	maxPeerDocumentInterval = 3 * time.Second
	// PeerRedialPeriod is the time within which each peer that lacks a mesh link to this node offers its documents.
	// It covers the jitter, the timer's tick and the exchange.
	PeerRedialPeriod = 2 * maxPeerDocumentInterval
)

// documentSchedule decides when a node is dialed for documents, and when it may dial.
type documentSchedule struct {
	mutex      sync.Mutex
	targets    map[network.Peer]*documentTarget
	acceptedAt map[network.Peer]time.Time
	// fallbacks are dialed one at a time, the first at fallbackAt.
	fallbacks  []Target
	fallbackAt time.Time
}

type documentTarget struct {
	address     string
	isPeer      bool
	maxInterval time.Duration
	interval    time.Duration
	dialAt      time.Time
}

func (d *documentTarget) postpone(interval time.Duration, now time.Time) {
	d.interval, d.dialAt = interval, now.Add(interval+rand.N(interval/2))
}

// SetDocumentTargets replaces the nodes to exchange documents with whenever no mesh link to them is open.
func (t *Transport) SetDocumentTargets(targets []Target) {
	schedule := &t.documents
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	previous := schedule.targets
	schedule.targets = map[network.Peer]*documentTarget{}
	schedule.fallbacks, schedule.fallbackAt = nil, time.Now().Add(minDocumentInterval)
	for _, target := range targets {
		if target.IsFallback {
			schedule.fallbacks = slices.Insert(schedule.fallbacks, rand.N(len(schedule.fallbacks)+1), target)
			continue
		}
		state := previous[target.Peer]
		if state == nil || state.address != target.Address {
			state = &documentTarget{address: target.Address}
			state.postpone(minDocumentInterval, time.Now())
		}
		state.isPeer, state.maxInterval = target.IsPeer, maxDocumentInterval
		if target.IsPeer {
			state.maxInterval = maxPeerDocumentInterval
		}
		schedule.targets[target.Peer] = state
	}
}

// takeFallback returns the next fallback, if one is due.
func (s *documentSchedule) takeFallback(hasPeerLink bool, now time.Time) (target Target, isDue bool) {
	isDue = !hasPeerLink && len(s.fallbacks) > 0 && now.After(s.fallbackAt)
	if isDue {
		target = s.fallbacks[0]
		s.fallbacks = append(s.fallbacks[1:], target)
	}
	if isDue || hasPeerLink {
		s.fallbackAt = now.Add(minDocumentInterval)
	}
	return target, isDue
}

// dialDocumentTargets starts the exchanges that are due.
func (t *Transport) dialDocumentTargets(now time.Time) {
	isLinked, hasPeerLink := map[network.Peer]bool{}, false
	for _, l := range t.listLinks() {
		isLinked[l.peer], hasPeerLink = true, hasPeerLink || l.peer.Member != t.options.Self.Member
	}
	t.documents.mutex.Lock()
	defer t.documents.mutex.Unlock()
	for peer, target := range t.documents.targets {
		if isLinked[peer] {
			target.postpone(minDocumentInterval, now)
		} else if now.After(target.dialAt) {
			target.postpone(min(2*target.interval, target.maxInterval), now)
			t.startDocumentExchange(Target{Peer: peer, Address: target.address, IsPeer: target.isPeer})
		}
	}
	if target, isDue := t.documents.takeFallback(hasPeerLink, now); isDue {
		t.startDocumentExchange(target)
	}
}

func (t *Transport) startDocumentExchange(target Target) {
	t.goroutines.Go(func() {
		// The failure of the mesh link, if there should be one, is logged already.
		if l, err := t.dial(t.ctx, endpoint{Documents, target.Peer}, target.Address); err == nil {
			t.runDocumentLink(l)
			if target.IsPeer {
				t.queryCertificate(target.Peer, target.Address)
			}
		}
	})
}

// serveDocumentLink runs an accepted link, unless its peer has just had one. An unverified peer can claim
// any name, so only the handler limits its links.
func (t *Transport) serveDocumentLink(l *link) {
	if l.isUnverified || t.documents.recordAcceptance(l.peer, time.Now()) {
		t.runDocumentLink(l)
	} else {
		l.Close(errors.New("the peer opens document links too often"))
	}
}

func (s *documentSchedule) recordAcceptance(peer network.Peer, now time.Time) (isAllowed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.Sub(s.acceptedAt[peer]) < minDocumentInterval {
		return false
	}
	if s.acceptedAt == nil {
		s.acceptedAt = map[network.Peer]time.Time{}
	}
	s.acceptedAt[peer] = now
	return true
}

// runDocumentLink returns once the link has closed. It needs no keepalive, because its handler limits its age.
func (t *Transport) runDocumentLink(l *link) {
	defer context.AfterFunc(t.ctx, func() { l.Close(errShutdown) })()
	handler := t.options.DocumentHandler
	if l.isUnverified {
		handler = t.options.UnverifiedDocumentHandler
	}
	reason := l.run(handler)
	t.options.Logger.Debug("exchanged documents", "peer", l.peer.String(), "reason", reason)
}
