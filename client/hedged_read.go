package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/salvora/blocklace/api/lacev1"
)

const (
	// minHedgeDelay is above the usual time of a read, so that a healthy node gets no duplicates.
	minHedgeDelay = 10 * time.Millisecond
	// maxConcurrentHedges keeps hedges from multiplying a load that is itself the cause of the delay.
	maxConcurrentHedges = 64
	// The leader gets the reads once no follower has won one for maxFollowerSilence, and keeps them for leaderReadDuration.
	maxFollowerSilence, leaderReadDuration = 250 * time.Millisecond, 2 * time.Second
	// pageHedgeDelay is added for a full page, and handshakeHedgeDelay while the round trip is unknown.
	pageHedgeDelay, handshakeHedgeDelay = 50 * time.Millisecond, 100 * time.Millisecond
)

// hedgedProcedures lists the reads that any node answers by itself. Reads of content are missing: they
// go through the leader wherever they start, and each would add an entry to an access log.
var hedgedProcedures = map[string]bool{
	lacev1.LaceServiceGetBlockProcedure:        true,
	lacev1.LaceServiceListBlocksProcedure:      true,
	lacev1.LaceServiceGetFrontierProcedure:     true,
	lacev1.LaceServiceGetWitnessesProcedure:    true,
	lacev1.LaceServiceCheckDisclosureProcedure: true,
	lacev1.LaceServiceListVerdictsProcedure:    true,
	lacev1.LaceServiceGetRosterProcedure:       true,
	lacev1.LaceServiceListEvidenceProcedure:    true,
}

func (n *node) getHedgeDelay() time.Duration {
	return minHedgeDelay + cmp.Or(2*n.liveness.getRoundTrip(), handshakeHedgeDelay)
}

// spareLeaderOfReads moves the reads to a follower that is about as near, since the appends make the leader the busiest
// node.
func (c *Client) spareLeaderOfReads(leaderIndex int, now time.Time) {
	if int(c.reader.Load()) != leaderIndex || c.getFollowerSilence(now) < maxFollowerSilence+leaderReadDuration {
		return
	}
	maxDistance := c.nodes[leaderIndex].liveness.getDistance() + minLeaderDistance
	for step, offset := 0, rand.IntN(clusterSize); step < clusterSize; step++ {
		index := (offset + step) % clusterSize
		if follower := c.nodes[index]; index != leaderIndex && !follower.isAvoided(now) && !follower.isOnTrial(now) &&
			follower.liveness.getDistance() <= maxDistance {
			c.recordReadWinner(index, now)
			return
		}
	}
}

func (c *Client) getFollowerSilence(now time.Time) time.Duration {
	return time.Duration(now.UnixNano() - c.followerReadAt.Load()).Abs()
}

// recordReadWinner selects the node for the next read. A follower's short stall does not move the reads to the leader.
func (c *Client) recordReadWinner(index int, now time.Time) {
	if c.nodes[index] != c.leader.Load() {
		c.followerReadAt.Store(now.UnixNano())
	} else if c.getFollowerSilence(now) < maxFollowerSilence {
		return
	}
	c.reader.Store(int32(index))
}

// attempt is the outcome of a call to one node.
type attempt struct {
	nodeIndex int
	response  proto.Message
	err       error
}

// callHedged sends a read to the node at firstIndex, and to the others once that node is silent, fails or makes the
// call wait. The first success or "not_found" wins.
func (u *unaryCall) callHedged(firstIndex int, response proto.Message) error {
	c := u.client
	ctx, cancel := context.WithCancel(u.ctx)
	defer cancel()
	attempts, openCount := make(chan attempt, len(c.nodes)), 0
	start := func(nodeIndex int) {
		// The caller owns its request again once the call returns, which a losing attempt outlives.
		request, result := proto.Clone(u.getRequest()), response.ProtoReflect().New().Interface()
		openCount++
		go func() { attempts <- attempt{nodeIndex, result, u.callNode(ctx, nodeIndex, request, result)} }()
	}
	isHedged := false
	startOthers := func() {
		for index, other := range c.nodes {
			if !isHedged && index != firstIndex && !other.isAvoided(time.Now()) {
				start(index)
			}
		}
		isHedged = true
	}
	start(firstIndex)
	first, checkedAt := c.nodes[firstIndex], time.Now()
	delay := first.getHedgeDelay()
	if u.spec.Procedure == lacev1.LaceServiceListBlocksProcedure {
		delay += pageHedgeDelay
	}
	timer := time.NewTimer(delay)
	defer timer.Stop()
	var failure error
	for openCount > 0 {
		select {
		case <-timer.C:
			if u.deadline.IsZero() && first.liveness.hasReceivedSince(checkedAt) {
				checkedAt = time.Now()
				timer.Reset(delay)
			} else if c.hedgeCount.Add(1) <= maxConcurrentHedges {
				defer c.hedgeCount.Add(-1)
				startOthers()
			} else {
				c.hedgeCount.Add(-1)
				delay = min(2*delay, maxReadBackoff)
				timer.Reset(delay)
			}
		case result := <-attempts:
			openCount--
			switch {
			case result.err == nil:
				c.recordReadWinner(result.nodeIndex, time.Now())
				proto.Reset(response)
				moveFields(response.ProtoReflect(), result.response.ProtoReflect())
				return nil
			case isRetryable(result.err):
				c.nodes[result.nodeIndex].recordFailure(ctx, result.err)
				// The caller attributes a retryable error to the first node.
				if result.nodeIndex == firstIndex && failure == nil {
					failure = result.err
				}
			case result.nodeIndex == firstIndex || connect.CodeOf(result.err) == connect.CodeNotFound:
				return result.err
			case failure == nil || isRetryable(failure):
				failure = result.err
			}
			startOthers()
		}
	}
	return failure
}

// moveFields is proto.Merge without the deep copy.
func moveFields(destination, source protoreflect.Message) {
	source.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		destination.Set(field, value)
		return true
	})
}

// waitingRequest is a request with a wait field.
type waitingRequest interface {
	proto.Message
	GetWait() *durationpb.Duration
}

// getRequest returns the request with what remains of its wait, so that no attempt starts the wait again.
func (u *unaryCall) getRequest() proto.Message {
	if u.deadline.IsZero() {
		return u.request
	}
	request := u.request.ProtoReflect().New()
	moveFields(request, u.request.ProtoReflect())
	remaining := durationpb.New(max(time.Until(u.deadline), 0))
	request.Set(request.Descriptor().Fields().ByName("wait"), protoreflect.ValueOfMessage(remaining.ProtoReflect()))
	return request.Interface()
}
