// Package lru is a cache that is bounded by the cost of its values.
package lru

import "container/list"

// Cache evicts the least recently used values once their total cost exceeds
// a limit. It is not safe for concurrent use.
type Cache[K comparable, V any] struct {
	elements      map[K]*list.Element
	order         list.List // most recently used first
	cost, maxCost int
	onEvict       func(V) // may be nil
}

type entry[K comparable, V any] struct {
	key   K
	value V
	cost  int
}

// New returns an empty cache. onEvict, unless it is nil, receives each value that leaves it.
func New[K comparable, V any](maxCost int, onEvict func(V)) *Cache[K, V] {
	return &Cache[K, V]{elements: map[K]*list.Element{}, maxCost: maxCost, onEvict: onEvict}
}

func (c *Cache[K, V]) getItem(element *list.Element) *entry[K, V] {
	item, _ := element.Value.(*entry[K, V])
	return item
}

// Get returns a value and marks it as used.
func (c *Cache[K, V]) Get(key K) (value V, ok bool) {
	element, ok := c.elements[key]
	if !ok {
		return value, false
	}
	c.order.MoveToFront(element)
	return c.getItem(element).value, true
}

// Put adds or replaces a value.
func (c *Cache[K, V]) Put(key K, value V, cost int) {
	c.Remove(key)
	for c.cost+cost > c.maxCost && c.order.Len() > 0 {
		c.Remove(c.getItem(c.order.Back()).key)
	}
	c.elements[key] = c.order.PushFront(&entry[K, V]{key, value, cost})
	c.cost += cost
}

// Remove ignores a missing key.
func (c *Cache[K, V]) Remove(key K) {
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

// RemoveAll empties the cache.
func (c *Cache[K, V]) RemoveAll() {
	for c.order.Len() > 0 {
		c.Remove(c.getItem(c.order.Back()).key)
	}
}
