// Package client is the Go client of a lace organization.
//
// A [Client] has every method of [lacev1.LaceServiceClient]. It sends each unary call to one of the
// organization's nodes and repeats it on another if that node is down, paused or not ready. Appends
// get an idempotency key if they have none, so a repetition never creates a second block.
// [Client.Watch] and [Client.FollowFrontier] resume their streams in the same way, and
// [Client.ExportBundle] repeats its own. Reads of blocks, [Client.Watch] and overdue appends are hedged:
// they use whichever node is first.
//
// Errors are [*connect.Error] values; classify them with [connect.CodeOf].
package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	defaultFailoverTimeout = 500 * time.Millisecond
	defaultRetryTimeout    = 30 * time.Second
	clusterSize            = 3
)

// Options adjusts a Client. The zero value suits a client in the same data center as its nodes.
type Options struct {
	// FailoverTimeout is how long a node may stay silent before the client tries another.
	// The client adds two round trips. 0 selects the profile's value, or else 500 ms.
	FailoverTimeout time.Duration
	// RetryTimeout is how long a call is repeated after its first failure. 0 selects 30 s;
	// a negative value repeats until the call's context ends.
	RetryTimeout time.Duration
	// FirstNode is the index of the endpoint that is tried first.
	FirstNode int
	// IgnoreLeaderHint keeps the client on its current node instead of moving to the Raft leader, or to a much
	// nearer node.
	IgnoreLeaderHint bool
	// DisableHedging sends each read, watch and append to one node at a time. That takes a third of the traffic
	// for a watch, but a stall of that node then delays it. See journal/hedged-reads.md.
	DisableHedging bool
}

// Client talks to the nodes of one organization. It is safe for concurrent use.
type Client struct {
	lacev1.LaceServiceClient

	credentials *credentials
	pool        *Pool
	ownsPool    bool
	options     Options
	nodes       []*node
	// preferred is the index of the node for appends, and reader that of the node for hedged reads.
	preferred, reader atomic.Int32
	// leader is the node of the latest leader hint, or nil.
	leader   atomic.Pointer[node]
	lifetime context.Context
	cancel   context.CancelFunc

	// attemptSlots maps a procedure to a channel with one element per attempt in progress.
	attemptSlots sync.Map
	// hedgeCount counts the calls in progress that were hedged because of a delay.
	hedgeCount atomic.Int32
	outage     *outageGate
	// followerReadAt is the Unix time, in nanoseconds, at which a follower last won a hedged read or got the reads.
	followerReadAt atomic.Int64
	// lastOrdered is nil before the first call of StartBatchAppend.
	lastOrdered atomic.Pointer[orderedAttempt]
	// comparedAt is the start of the last comparison of two nodes, or nil.
	comparedAt atomic.Pointer[time.Time]

	keyPrefix string
	keyCount  atomic.Uint64
}

// Open returns a client for a profile file, with default options. It does not connect yet.
func Open(profilePath string) (*Client, error) {
	profile, err := LoadProfile(profilePath)
	if err != nil {
		return nil, err
	}
	return New(profile, Options{})
}

// New returns a client for a profile. It does not connect yet.
func New(profile Profile, options Options) (*Client, error) {
	pool, err := NewPool(profile, options)
	if err != nil {
		return nil, err
	}
	caller, err := profile.loadCredentials()
	if err != nil {
		pool.Close()
		return nil, err
	}
	c := pool.newClient(caller)
	c.ownsPool = true
	return c, nil
}

// NodeCount returns the number of endpoints in the profile.
func (c *Client) NodeCount() int { return len(c.nodes) }

// Node returns a client of the endpoint at index that neither fails over nor retries.
// Use it for calls about one node: status, access log, overrides and reload.
func (c *Client) Node(index int) lacev1.LaceServiceClient { return c.nodes[index].service }

// Close fails the appends in progress. It closes the idle connections, unless they are those of a [Pool].
func (c *Client) Close() {
	c.cancel()
	for _, node := range c.nodes {
		node.close()
	}
	if c.ownsPool {
		c.pool.Close()
	}
}
