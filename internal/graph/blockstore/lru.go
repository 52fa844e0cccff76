package blockstore

import "container/list"

// lruCache evicts the least recently used values once their total cost exceeds
// a limit. It is not safe for concurrent use.
type lruCache[K comparable, V any] struct {
	elements      map[K]*list.Element
	order         list.List // most recently used first
	cost, maxCost int
	onEvict       func(V) // may be nil
}

type lruItem[K comparable, V any] struct {
	key   K
	value V
	cost  int
}

func newLRUCache[K comparable, V any](maxCost int, onEvict func(V)) *lruCache[K, V] {
	return &lruCache[K, V]{elements: map[K]*list.Element{}, maxCost: maxCost, onEvict: onEvict}
}

func (c *lruCache[K, V]) getItem(element *list.Element) *lruItem[K, V] {
	item, _ := element.Value.(*lruItem[K, V])
	return item
}

func (c *lruCache[K, V]) get(key K) (value V, ok bool) {
	element, ok := c.elements[key]
	if !ok {
		return value, false
	}
	c.order.MoveToFront(element)
	return c.getItem(element).value, true
}

func (c *lruCache[K, V]) put(key K, value V, cost int) {
	c.remove(key)
	for c.cost+cost > c.maxCost && c.order.Len() > 0 {
		c.remove(c.getItem(c.order.Back()).key)
	}
	c.elements[key] = c.order.PushFront(&lruItem[K, V]{key, value, cost})
	c.cost += cost
}

func (c *lruCache[K, V]) remove(key K) {
	element, ok := c.elements[key]
	if !ok {
		return
	}
	item := c.getItem(element)
	c.order.Remove(element)
	delete(c.elements, key)
	c.cost -= item.cost
	if c.onEvict != nil {
		c.onEvict(item.value)
	}
}

func (c *lruCache[K, V]) removeAll() {
	for c.order.Len() > 0 {
		c.remove(c.getItem(c.order.Back()).key)
	}
}
