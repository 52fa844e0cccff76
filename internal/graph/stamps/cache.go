package stamps

import (
	"sync"

	"github.com/salvora/blocklace/internal/base/lru"
)

// cache is an lru.Cache that is safe for concurrent use.
type cache[K comparable, V any] struct {
	mutex  sync.Mutex
	values *lru.Cache[K, V]
}

func newCache[K comparable, V any](maxCost int) *cache[K, V] {
	return &cache[K, V]{values: lru.New[K, V](maxCost, nil)}
}

func (c *cache[K, V]) get(key K) (V, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.values.Get(key)
}

func (c *cache[K, V]) put(key K, value V, cost int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.values.Put(key, value, cost)
}
