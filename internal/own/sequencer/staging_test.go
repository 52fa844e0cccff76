package sequencer_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testtool"
)

const (
	largeRecordBytes = 1 << 20
	// slowLinkBytesPerSecond takes half a second for a large record.
	slowLinkBytesPerSecond = 2 * largeRecordBytes
)

func (c *cluster) newLargeRequest() sequencer.AppendRequest {
	request := c.newRequest()
	request.Payload = bytes.Repeat(request.Payload, largeRecordBytes/len(request.Payload))
	return request
}

func startSlowLinks(t *testing.T) *cluster {
	c := newCluster(t, 1)
	c.startSites()
	c.links.SetBandwidth(slowLinkBytesPerSecond)
	return c
}

func TestLargeRecordAtAnyNodeDelaysNoSmallAppend(t *testing.T) {
	t.Parallel()
	c := startSlowLinks(t)
	for _, origin := range c.nodes {
		large := origin.startAppend(c.newLargeRequest())
		for smallCount := 0; *large == nil; smallCount++ {
			start := c.clock.Elapsed()
			c.nodes[smallCount%3].appendRecords(1)
			// A link sends a chunk of 64 KiB whole.
			if elapsed := c.clock.Elapsed() - start; elapsed > 100*time.Millisecond {
				t.Fatalf("an append beside a large record at node %d took %v", origin.peer.NodeIndex, elapsed)
			}
		}
		c.checkError((*large)[0].Err, nil)
	}
	c.checkAcknowledged()
}

func TestLargeRecordCrossesEachLinkOnce(t *testing.T) {
	c := startSlowLinks(t)
	byteCount := 0
	c.onFrame = func(frame []byte) { byteCount += len(frame) }
	c.checkError(c.findLeader().tryAppend(c.newLargeRequest()).Err, nil)
	if c.clock.RunFor(5 * time.Second); byteCount > 2*largeRecordBytes+64<<10 {
		t.Errorf("a record of %d bytes took %d bytes, expected two copies", largeRecordBytes, byteCount)
	}
	c.checkAcknowledged()
}

func TestOrderedBatchDoesNotPassALargeOne(t *testing.T) {
	t.Parallel()
	c := startSlowLinks(t)
	for _, origin := range c.nodes {
		var sequences []uint64
		requests := []sequencer.AppendRequest{c.newLargeRequest(), c.newRequest(), c.newLargeRequest(), c.newRequest()}
		completedCount := 0
		for index, request := range requests {
			sequences = append(sequences, 0)
			done := func(results []sequencer.AppendResult) {
				c.checkError(results[0].Err, nil)
				sequences[index] = results[0].ID.Sequence
				completedCount++
			}
			origin.AppendBatches([]sequencer.Batch{{Order: 7, Requests: []sequencer.AppendRequest{request}, Done: done}})
		}
		c.waitUntil("four receipts", func() bool { return completedCount == len(requests) })
		for index, sequence := range sequences {
			if sequence != sequences[0]+uint64(index) {
				t.Fatalf("the batches at node %d have the sequences %v", origin.peer.NodeIndex, sequences)
			}
		}
	}
}

func TestRetryFindsALargeRecordWhoseTransferOutlastsItsRequest(t *testing.T) {
	t.Parallel()
	c := startSlowLinks(t)
	c.links.SetBandwidth(largeRecordBytes / 7)
	leader, request := c.findLeader(), c.newLargeRequest()
	term := leader.Status().Term
	c.checkError(leader.tryAppend(request).Err, sequencer.ErrUnavailable)
	c.clock.RunFor(5 * time.Second)
	if retried := leader.tryAppend(request); !retried.IsDuplicate || leader.Status().Term != term {
		t.Errorf("the retry gives %+v in term %d, expected a duplicate in term %d", retried, leader.Status().Term, term)
	}
}

func TestLargeRecordsPassAPausedFollowerWhichThenCatchesUp(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	c := newCluster(t, 1)
	c.startSites()
	leader, paused, _ := c.getRoles()
	paused.setPaused(true)
	for range 40 { // They exceed what a follower is sent ahead.
		c.checkError(leader.tryAppend(c.newLargeRequest()).Err, nil)
	}
	paused.setPaused(false)
	c.waitUntil("the follower to catch up", func() bool { return paused.Status().Head == leader.Status().Head })
	c.checkAcknowledged()
}

func TestLargeRecordReachesANodeOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	for releasedIndex := range 3 {
		c := newCluster(t, 1)
		c.releasedNode = c.nodes[releasedIndex]
		c.startSites()
		for _, origin := range c.nodes {
			c.checkError(origin.tryAppend(c.newLargeRequest()).Err, nil)
		}
		c.checkAcknowledged()
	}
}

func TestRandomFaultsWhileEveryRecordIsStaged(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount(*seedCount / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, func(c *cluster) {
				c.configure = func(options *sequencer.Options) { options.StagedBytes = 1 }
				c.killAll()
				c.startAll()
				c.waitUntilReady()
			})
		})
	}
}
