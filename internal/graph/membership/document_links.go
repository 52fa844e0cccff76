package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/timebudget"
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

// unverifiedPayer stands for all peers that are not authenticated, since each can claim any member.
var unverifiedPayer = block.MemberID{1}

var errExchangeEnded = errors.New("the exchange of documents has ended")

// DocumentLinks is the network.Handler of short links that carry only documents. They join nodes
// that keep no mesh link because their rosters differ or one has barred the other. So a barred
// member learns why, and two sides that have revoked each other meet again.
type DocumentLinks struct {
	registry     *Registry
	links        []*documentLink // oldest first
	isPolling    bool
	isUnverified bool
	// budget pays for all messages. A link is not read while it is overdrawn.
	budget *timebudget.Budget
}

// documentLink implements wire.Outbox.
type documentLink struct {
	network.Link
	// payer is the peer's member, or unverifiedPayer.
	payer             block.MemberID
	exchange          *Exchange
	unread            []byte // the rest of a received frame
	openedAt, heardAt time.Time
}

func (l *documentLink) Send(message wire.Message) { wire.Send(l.Link, message) }

func (l *documentLink) IsFull() bool {
	queued, _ := l.QueuedBytes()
	return queued >= maxQueuedDocumentBytes
}

// NewDocumentLinks returns a handler without links.
func (r *Registry) NewDocumentLinks() *DocumentLinks {
	budget := timebudget.New(timebudget.MessageLimits, r.options.Self, r.options.Loop.Now, r.options.Logger)
	return &DocumentLinks{registry: r, budget: budget}
}

// NewUnverifiedDocumentLinks returns a handler for links whose peer is not authenticated. It offers
// nothing and takes only roster updates, which carry their own signatures.
func (r *Registry) NewUnverifiedDocumentLinks() *DocumentLinks {
	links := r.NewDocumentLinks()
	links.isUnverified = true
	return links
}

// HandleOpen implements network.Handler.
func (d *DocumentLinks) HandleOpen(link network.Link) {
	loop := d.registry.options.Loop
	loop.Post(func() {
		opened := &documentLink{Link: link, payer: link.Peer().Member, openedAt: loop.Now(), heardAt: loop.Now()}
		if d.isUnverified {
			opened.payer = unverifiedPayer
		}
		if len(d.links) == maxDocumentLinkCount {
			// A member that keeps dialing displaces its own links.
			index := max(slices.IndexFunc(d.links, func(open *documentLink) bool { return open.payer == opened.payer }), 0)
			d.links[index].Close(errors.New("too many document links are open"))
			d.links = slices.Delete(d.links, index, index+1)
		}
		opened.exchange = d.registry.NewExchange(opened)
		opened.exchange.isUnverified = d.isUnverified
		opened.exchange.IsSibling = opened.payer == d.registry.options.Self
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
			err := open.exchangeDocuments(d.budget, loop.Now)
			if err != nil {
				open.Close(err)
			}
			return err != nil
		})
		d.schedulePoll()
	})
}

// exchangeDocuments returns why the link must close, or nil.
func (l *documentLink) exchangeDocuments(budget *timebudget.Budget, getTime func() time.Time) error {
	for range maxMessagesPerPoll {
		startedAt := getTime()
		if budget.IsOverdrawn(l.payer) {
			l.heardAt = startedAt // The link is not idle.
			break
		}
		if len(l.unread) == 0 {
			l.unread = l.Receive()
		}
		if len(l.unread) == 0 {
			break
		}
		if queued, _ := l.QueuedBytes(); queued > maxUnreadBytes {
			return fmt.Errorf("the peer has left %d bytes unread", queued)
		}
		message, rest, err := wire.Decode(l.unread, l.Version())
		if err != nil {
			return err
		}
		l.unread, l.heardAt = rest, startedAt
		err = l.exchange.Handle(message)
		budget.ChargeSince(l.payer, startedAt)
		if err != nil {
			return err
		}
	}
	hasRemaining, now := l.exchange.Flush(), getTime()
	isIdle := !hasRemaining && now.Sub(l.heardAt) > documentIdleTimeout+l.RoundTrip()
	if isIdle || now.Sub(l.openedAt) > maxDocumentLinkAge {
		return errExchangeEnded
	}
	return nil
}
