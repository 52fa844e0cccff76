package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/roster"
)

// Exchange spreads documents over one link. Each is offered once, and sent at
// most once and only on request, whatever the neighbor asks.
type Exchange struct {
	// IsSibling exempts the link from the rate of updates, since the sibling may have shown its documents to a client.
	IsSibling bool

	registry *Registry
	outbox   wire.Outbox
	offered  *State
	// isSendable has a key for each held document that was offered.
	// Its value is true while the neighbor may still request the document.
	isSendable map[wire.DocumentKey]bool
	requested  []wire.DocumentKey
	// requestCount counts the DocumentRequests sent.
	requestCount uint64
	// unansweredCount counts this node's requests that the neighbor has not completed, and dueAnswerCount the reverse.
	unansweredCount, dueAnswerCount int
	// branch is nil until the roster has had no room for one of the neighbor's amendments.
	branch *roster.Branch
	// isUnverified limits the exchange to the receipt of roster updates.
	isUnverified bool
}

// NewExchange returns the exchange of a new link.
func (r *Registry) NewExchange(outbox wire.Outbox) *Exchange {
	return &Exchange{registry: r, outbox: outbox, isSendable: map[wire.DocumentKey]bool{}}
}

// CountRequests returns how often the node has requested documents on this link.
func (e *Exchange) CountRequests() uint64 { return e.requestCount }

// Handle applies a DocumentOffer, DocumentRequest or Document. An error means
// that the neighbor has sent an invalid document.
func (e *Exchange) Handle(message wire.Message) error {
	switch message := message.(type) {
	case *wire.DocumentOffer:
		if len(message.Keys) == 0 {
			e.unansweredCount = max(e.unansweredCount-1, 0)
		}
		if missing := slices.DeleteFunc(message.Keys, e.isUnneeded); len(missing) > 0 {
			e.requestCount++
			e.unansweredCount++
			e.outbox.Send(&wire.DocumentRequest{Keys: missing})
		}
	case *wire.DocumentRequest:
		e.dueAnswerCount++
		for _, key := range message.Keys {
			if e.isSendable[key] {
				e.isSendable[key] = false
				e.requested = append(e.requested, key)
			}
		}
	case *wire.Document:
		if err := e.addDocument(message); !IsUndecidable(err) {
			return err
		}
	default:
		return fmt.Errorf("unexpected message %T", message)
	}
	return nil
}

func (e *Exchange) isUnneeded(key wire.DocumentKey) bool {
	return e.registry.latest.hasDocument(key) || e.isUnverified && key.Kind != wire.RosterUpdate
}

func (e *Exchange) addDocument(document *wire.Document) error {
	if e.isUnverified && document.Kind != wire.RosterUpdate {
		return fmt.Errorf("an unauthenticated peer has sent a document of kind %d", document.Kind)
	}
	if e.IsSibling {
		return e.mergeDocument(document)
	}
	return e.registry.addWithinRate(document, e.mergeDocument)
}

func (e *Exchange) mergeDocument(document *wire.Document) error {
	err := e.registry.Add(document)
	if e.branch == nil && errors.Is(err, roster.ErrRetiredGovernors) {
		e.branch = e.registry.latest.Roster.StartBranch()
	}
	if e.branch == nil || document.Kind != wire.RosterUpdate {
		return err
	}
	members, err := e.branch.Add(document.Encoding, e.registry.latest.Roster)
	if err == nil {
		e.registry.setRoster(members)
		e.registry.save()
	}
	return err
}

// Flush offers new documents and sends requested ones while the outbox has
// room. It reports whether any remain.
func (e *Exchange) Flush() (hasRemaining bool) {
	state := e.registry.State()
	if state != e.offered && !e.isUnverified {
		isReplaced := func(key wire.DocumentKey) bool { return !state.hasDocument(key) }
		if e.offered != nil && slices.ContainsFunc(e.offered.amendmentKeys, isReplaced) {
			// An amendment has gained a signer. The neighbor may have dropped what arrived without the earlier copy.
			clear(e.isSendable)
		}
		e.offered = state
		maps.DeleteFunc(e.isSendable, func(key wire.DocumentKey, _ bool) bool { return isReplaced(key) })
		var added []wire.DocumentKey
		for _, key := range state.keys {
			if _, isOffered := e.isSendable[key]; !isOffered {
				e.isSendable[key] = true
				added = append(added, key)
			}
		}
		for keys := range slices.Chunk(added, wire.MaxDocumentKeyCount) {
			e.outbox.Send(&wire.DocumentOffer{Keys: keys})
		}
	}
	for ; len(e.requested) > 0 && !e.outbox.IsFull(); e.requested = e.requested[1:] {
		if key := e.requested[0]; state.hasDocument(key) {
			e.outbox.Send(&wire.Document{Kind: key.Kind, Encoding: state.encodings[key]})
		}
	}
	for ; e.dueAnswerCount > 0 && len(e.requested) == 0 && !e.isUnverified; e.dueAnswerCount-- {
		e.outbox.Send(&wire.DocumentOffer{})
	}
	return len(e.requested) > 0
}

// IsSettled reports whether the documents that the neighbor has offered are in effect, as far as they are valid.
func (e *Exchange) IsSettled() bool { return e.unansweredCount == 0 && e.registry.IsDurable() }
