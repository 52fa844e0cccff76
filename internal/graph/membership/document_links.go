package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
)

// A document link's peer may be barred, so these limits keep its cost far below that of a mesh link.
const (
	maxDocumentLinkCount = 16
	// documentPollInterval and maxMessagesPerPoll limit the rate of one link.
	documentPollInterval = 50 * time.Millisecond
	maxMessagesPerPoll   = 16
	// documentIdleTimeout closes a link whose exchange has ended.
	documentIdleTimeout = time.Second
	// maxDocumentLinkAge closes a link whose peer keeps sending. The next one continues the exchange.
	maxDocumentLinkAge = 10 * time.Second
	// maxQueuedDocumentBytes holds documents back until the peer has read the earlier ones.
	maxQueuedDocumentBytes = 256 << 10
	// maxUnreadBytes closes a link whose peer keeps offering documents, and does not read the requests.
	maxUnreadBytes = 4 << 20
)

var errExchangeEnded = errors.New("the exchange of documents has ended")

// DocumentLinks is the network.Handler of short links that carry only documents. They join nodes
// that keep no mesh link because their rosters differ or one has barred the other. So a barred
// member learns why, and two sides that have revoked each other meet again.
type DocumentLinks struct {
	registry     *Registry
	links        []*documentLink // oldest first
	isPolling    bool
	isUnverified bool
}

// documentLink implements wire.Outbox.
type documentLink struct {
	network.Link
	exchange          *Exchange
	unread            []byte // the rest of a received frame
	openedAt, heardAt time.Time
}

func (l *documentLink) Send(message wire.Message) { l.Link.Send(wire.Append(nil, message)) }

func (l *documentLink) IsFull() bool {
	queued, _ := l.QueuedBytes()
	return queued >= maxQueuedDocumentBytes
}

// NewDocumentLinks returns a handler without links.
func (r *Registry) NewDocumentLinks() *DocumentLinks { return &DocumentLinks{registry: r} }

// NewUnverifiedDocumentLinks returns a handler for links whose peer is not authenticated. It offers
// nothing and takes only roster updates, which carry their own signatures.
func (r *Registry) NewUnverifiedDocumentLinks() *DocumentLinks {
	return &DocumentLinks{registry: r, isUnverified: true}
}

// HandleOpen implements network.Handler.
func (d *DocumentLinks) HandleOpen(link network.Link) {
	loop := d.registry.options.Loop
	loop.Post(func() {
		if len(d.links) == maxDocumentLinkCount {
			d.links[0].Close(errors.New("too many document links are open"))
			d.links = d.links[1:]
		}
		opened := &documentLink{Link: link, openedAt: loop.Now(), heardAt: loop.Now()}
		opened.exchange = d.registry.NewExchange(opened)
		opened.exchange.isUnverified = d.isUnverified
		d.links = append(d.links, opened)
		d.schedulePoll()
	})
}

// HandleReadable implements network.Handler. Links are polled instead, which limits their rate.
func (d *DocumentLinks) HandleReadable(network.Link) {}

// HandleClose implements network.Handler.
func (d *DocumentLinks) HandleClose(link network.Link) {
	d.registry.options.Loop.Post(func() {
		d.links = slices.DeleteFunc(d.links, func(open *documentLink) bool { return open.Link == link })
	})
}

func (d *DocumentLinks) schedulePoll() {
	if d.isPolling || len(d.links) == 0 {
		return
	}
	d.isPolling = true
	loop := d.registry.options.Loop
	loop.PostAfter(documentPollInterval, func() {
		d.isPolling = false
		d.links = slices.DeleteFunc(d.links, func(open *documentLink) bool {
			err := open.exchangeDocuments(loop.Now())
			if err != nil {
				open.Close(err)
			}
			return err != nil
		})
		d.schedulePoll()
	})
}

// exchangeDocuments returns why the link must close, or nil.
func (l *documentLink) exchangeDocuments(now time.Time) error {
	for range maxMessagesPerPoll {
		if len(l.unread) == 0 {
			l.unread = l.Receive()
		}
		if len(l.unread) == 0 {
			break
		}
		if queued, _ := l.QueuedBytes(); queued > maxUnreadBytes {
			return fmt.Errorf("the peer has left %d bytes unread", queued)
		}
		message, rest, err := wire.Decode(l.unread)
		if err != nil {
			return err
		}
		l.unread, l.heardAt = rest, now
		if err := l.exchange.Handle(message); err != nil {
			return err
		}
	}
	hasRemaining := l.exchange.Flush()
	isIdle := !hasRemaining && now.Sub(l.heardAt) > documentIdleTimeout+l.RoundTrip()
	if isIdle || now.Sub(l.openedAt) > maxDocumentLinkAge {
		return errExchangeEnded
	}
	return nil
}
