package membership

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/roster"
)

// A member signs its endpoint updates and votes alone, and can replace them without end. Reads wait for a moment at
// which the siblings agree on the documents. So from other organizations a node takes maxUpdateBurst such updates of
// a member at once, and then only the latest in each updateInterval. Those of all members share that one change.
const (
	maxUpdateBurst = 16
	updateInterval = 2 * time.Second
)

// updateRates is the state of that limit.
type updateRates struct {
	// spentCounts falls by one in each updateInterval.
	spentCounts map[block.MemberID]int
	// deferred has verified updates, none of which replaces another.
	deferred    map[block.MemberID][][]byte
	isScheduled bool
}

// findSoleSigner returns the member that a document names as its only signer, if any. It verifies nothing.
func findSoleSigner(document *wire.Document) (member block.MemberID, isFound bool) {
	if document.Kind != wire.RosterUpdate {
		return member, false
	}
	switch update, err := roster.DecodeUpdate(document.Encoding); {
	case err != nil:
	case update.UpdateEndpoints != nil:
		return update.UpdateEndpoints.Member, true
	case update.Vote != nil:
		return update.Vote.Credential.Member, true
	}
	return member, false
}

// addWithinRate calls add, unless it defers the document.
func (r *Registry) addWithinRate(document *wire.Document, add func(*wire.Document) error) error {
	member, isLimited := findSoleSigner(document)
	if isLimited && r.rates.spentCounts[member] >= maxUpdateBurst {
		return r.deferUpdate(member, document.Encoding)
	}
	previous := r.latest
	err := add(document)
	if isLimited && r.latest != previous {
		r.rates.spentCounts[member]++
		r.scheduleDeferred()
	}
	return err
}

func (r *Registry) deferUpdate(member block.MemberID, encoding []byte) error {
	members := mergeValidUpdates(r.latest.Roster, r.rates.deferred[member])
	next, err := members.Merge(encoding)
	if err != nil || next == members {
		return err
	}
	held := next.Updates()
	isReplaced := func(deferred []byte) bool {
		return !slices.ContainsFunc(held, func(update roster.Update) bool { return bytes.Equal(update.Encoding, deferred) })
	}
	r.rates.deferred[member] = slices.DeleteFunc(append(r.rates.deferred[member], bytes.Clone(encoding)), isReplaced)
	return nil
}

// mergeValidUpdates skips an update that a later amendment has made invalid.
func mergeValidUpdates(members *roster.Roster, updates [][]byte) *roster.Roster {
	for _, update := range updates {
		if next, err := members.Merge(update); err == nil {
			members = next
		}
	}
	return members
}

func (r *Registry) scheduleDeferred() {
	rates := &r.rates
	if rates.isScheduled || len(rates.spentCounts) == 0 {
		return
	}
	rates.isScheduled = true
	r.options.Loop.PostAfter(updateInterval, func() {
		members := r.latest.Roster
		for _, member := range slices.SortedFunc(maps.Keys(rates.spentCounts), block.MemberID.Compare) {
			if len(rates.deferred[member]) > 0 {
				members = mergeValidUpdates(members, rates.deferred[member])
			} else if rates.spentCounts[member]--; rates.spentCounts[member] == 0 {
				delete(rates.spentCounts, member)
			}
		}
		clear(rates.deferred)
		r.setRoster(members)
		r.save()
		rates.isScheduled = false
		r.scheduleDeferred()
	})
}
