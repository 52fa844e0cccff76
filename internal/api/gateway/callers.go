package gateway

import (
	"container/list"
	"net/http"
	"sync"

	"github.com/salvora/blocklace/client"
	"github.com/salvora/blocklace/internal/api/apiserver"
)

// maxIdleCallers bounds the tokens without a call in progress whose clients are kept. Each can have streams open, of
// which a node serves admission.MaxStreams.
const maxIdleCallers = 32

// caller is what serves the calls with one token.
type caller struct {
	token  string
	api    *client.Client
	routes *http.ServeMux
	// callCount is the number of calls in progress. While it is 0, idleElement is the caller's element of callerCache.idle.
	callCount   int
	idleElement *list.Element
}

// callerCache lets the calls with one token share a client, and so its batches. It is safe for concurrent use.
type callerCache struct {
	pool *client.Pool

	mutex   sync.Mutex
	callers map[string]*caller
	// idle has the least recently used caller first.
	idle list.List
}

func newCallerCache(pool *client.Pool) *callerCache {
	return &callerCache{pool: pool, callers: map[string]*caller{}}
}

// acquire returns the caller of token, which stays open until release.
func (c *callerCache) acquire(token string) *caller {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.callers[token]
	if found == nil {
		found = &caller{token: token, api: c.pool.NewClient(token), routes: http.NewServeMux()}
		apiserver.Mount(found.routes, newDispatcher(found.api))
		c.callers[token] = found
	} else if found.callCount == 0 {
		c.idle.Remove(found.idleElement)
	}
	found.callCount++
	return found
}

func (c *callerCache) release(released *caller) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if released.callCount--; released.callCount == 0 {
		released.idleElement = c.idle.PushBack(released)
	}
	if c.idle.Len() > maxIdleCallers {
		oldest, _ := c.idle.Remove(c.idle.Front()).(*caller)
		delete(c.callers, oldest.token)
		go oldest.api.Close() // It can wait for a paused node.
	}
}

func (c *callerCache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, open := range c.callers {
		open.api.Close()
	}
}
