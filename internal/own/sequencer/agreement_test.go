package sequencer_test

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/durable"
)

// startDivergentCluster gives one node a log with the terms and indexes of its siblings' and other records, which Raft
// cannot notice. No block is published, so the graph does not reveal the difference either.
func startDivergentCluster(t *testing.T, divergentIndex int) *cluster {
	c := newCluster(t, 1)
	for index, member := range c.nodes {
		source := startCluster(t, 1)
		request := source.newRequest()
		if index == divergentIndex {
			request.Payload[0]++
		}
		source.checkError(source.nodes[0].tryAppend(request).Err, nil)
		c.checkError(member.disk.FS().MkdirAll(ownDirectory, 0o700), nil)
		for name, data := range source.nodes[0].takeBackup() {
			c.checkError(durable.ReplaceFile(member.disk.FS(), path.Join(ownDirectory, name), data.Bytes()), nil)
		}
		if index != divergentIndex {
			c.signedHashes[1] = source.signedHashes[1] // The cluster fails the test at any other signature.
		}
	}
	c.startAll()
	return c
}

func TestNodeWithAnotherAppliedStateSignsNothing(t *testing.T) {
	for index := range 3 { // One of them is the first leader.
		c := startDivergentCluster(t, index)
		divergent, intact := c.nodes[index], c.nodes[(index+1)%3]
		divergent.isGateClosed = true
		for range 300 {
			divergent.startAppend(c.newRequest())
			c.clock.RunFor(10 * time.Millisecond)
		}
		if alarm := divergent.Status().Alarm; !strings.Contains(alarm, "derived other blocks") || len(c.acknowledged) > 0 {
			t.Fatalf("node %d has alarm %q and has signed %d receipts", index, alarm, len(c.acknowledged))
		}
		c.waitUntil("an intact node", intact.isReady)
		c.getPublishedHeader(intact.appendRecords(1)[0].Sequence)
	}
}
