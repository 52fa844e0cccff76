package blockstore

import (
	"sync"

	"github.com/salvora/blocklace/block"
)

// Subscription is Store.Changed for some creators. It belongs to one goroutine.
type Subscription struct {
	store    *Store
	creators []block.MemberID
	changed  chan struct{}
}

// subscriptionSet has the open subscriptions of each creator.
type subscriptionSet struct {
	mutex     sync.Mutex
	byCreator map[block.MemberID]map[*Subscription]struct{}
}

// Subscribe returns a subscription to creators, or to all if there are none. The caller must close it, and must not
// modify creators until then.
func (s *Store) Subscribe(creators []block.MemberID) *Subscription {
	added, set := &Subscription{store: s, creators: creators, changed: make(chan struct{}, 1)}, &s.subscriptions
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.byCreator == nil {
		set.byCreator = map[block.MemberID]map[*Subscription]struct{}{}
	}
	for _, creator := range creators {
		if set.byCreator[creator] == nil {
			set.byCreator[creator] = map[*Subscription]struct{}{}
		}
		set.byCreator[creator][added] = struct{}{}
	}
	return added
}

// GetChanged returns a channel that is readable once one of the creators has another durable block. Call it before
// reading the view, so that no change is missed.
func (s *Subscription) GetChanged() <-chan struct{} {
	if len(s.creators) == 0 {
		return s.store.Changed()
	}
	select {
	case <-s.changed:
	default:
	}
	return s.changed
}

// Close ends the subscription.
func (s *Subscription) Close() {
	set := &s.store.subscriptions
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, creator := range s.creators {
		if delete(set.byCreator[creator], s); len(set.byCreator[creator]) == 0 {
			delete(set.byCreator, creator)
		}
	}
}

// notify follows the close of Store.changed.
func (s *subscriptionSet) notify(updates []headUpdate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, update := range updates {
		for subscription := range s.byCreator[update.branch.chain.creator] {
			select {
			case subscription.changed <- struct{}{}:
			default:
			}
		}
	}
}
