package sequencer_test

import (
	"bytes"
	"errors"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/own/ownchain"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// flipBitAt inverts a bit at the first occurrence of pattern in a stopped node's log.
func (n *node) flipBitAt(pattern []byte) {
	data := n.readLog()
	data[bytes.Index(data, pattern)] ^= 1
	n.cluster.checkError(durable.ReplaceFile(n.disk.FS(), logPath, data), nil)
}

func (n *node) checkOffline() ownchain.CheckReport {
	report, err := ownchain.Check(ownchain.Options{
		FS: n.disk.FS(), Directory: ownDirectory, NetworkID: n.cluster.consortium.ID, Member: n.peer.Member,
	}, nil)
	n.cluster.checkError(err, nil)
	return report
}

func TestScrubRepairsRandomBitFlips(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](30) {
		c := startCluster(t, seed)
		ids := c.nodes[0].appendRecords(300)
		c.nodes[1].eraseRecords(ids[:30]...)
		c.clock.RunFor(time.Second)
		faulty := c.nodes[seed%3]
		faulty.kill()
		faulty.disk.FlipBits(8, func(name string) bool { return seed%2 == 0 || path.Base(name) == "log" })
		faulty.start()
		c.clock.RunFor(10 * time.Second)
		c.waitUntilReady()
		if status := faulty.Status(); status.PendingRepairs != 0 {
			t.Fatalf("seed %d: %d repairs are pending", seed, status.PendingRepairs)
		}
		faulty.appendRecords(10)
		c.checkAcknowledged()
	}
}

func TestReadRepairsCorruptRecordAndKeepsLaterOnes(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t, 1)
	ids := c.nodes[0].appendRecords(25_000) // The scrub reaches the last ones after the reads do.
	record := testnetwork.Must(c.nodes[0].readContent(ids[24_500])).Record
	other := testnetwork.Must(c.nodes[0].readContent(ids[24_000])).Record
	c.clock.RunFor(time.Second)
	faulty := c.nodes[2]
	faulty.kill()
	faulty.flipBitAt(record.Payload.Content)
	if report := faulty.checkOffline(); len(report.Problems) != 1 {
		t.Fatalf("offline check reports %q, expected one problem", report.Problems)
	}
	faulty.flipBitAt(other.Metadata.Salt[:])
	faulty.start()
	c.checkAcknowledged()
	if repairCount := faulty.Status().Counters.Repairs; repairCount != 2 || len(faulty.failures) > 0 {
		t.Fatalf("%d repairs and failures %v, expected 2 and none", repairCount, faulty.failures)
	}
	faulty.kill()
	if report := faulty.checkOffline(); len(report.Problems) != 0 || report.RecordCount != 25_000 {
		t.Fatalf("offline check reports %+v, expected 25,000 intact records", report)
	}
}

func TestRecordIsNotLostWhileItsOnlyIntactHolderIsDown(t *testing.T) {
	c := startCluster(t, 1)
	ids := c.nodes[0].appendRecords(300)
	c.clock.RunFor(time.Second)
	c.nodes[2].kill()
	c.clock.RunFor(30 * time.Second) // The others pair, so that they can restart without it.
	for _, member := range c.nodes[:2] {
		member.kill()
		member.flipBitAt(c.acknowledged[ids[0]])
		member.start()
	}
	c.clock.RunFor(30 * time.Second)
	testnetwork.Must(c.nodes[0].readContent(ids[1]))
	for _, member := range c.nodes[:2] {
		_, err := member.readContent(ids[0])
		c.checkError(err, sequencer.ErrUnavailable)
	}
	c.startAll()
	c.waitUntilReady()
	c.checkAcknowledged()
}

func TestRecordCorruptEverywhereIsLostAndErasable(t *testing.T) {
	c := startCluster(t, 1)
	ids := c.nodes[0].appendRecords(300)
	c.clock.RunFor(time.Second)
	for _, member := range c.nodes {
		member.kill()
		member.flipBitAt(c.acknowledged[ids[0]])
	}
	c.startAll()
	c.waitUntilReady()
	content, err := c.nodes[0].readContent(ids[0])
	if err != nil || content.State != sequencer.ContentLost || content.Record.Payload.Content != nil {
		t.Fatalf("the record is %+v with error %v, expected it to be lost", content, err)
	}
	c.nodes[0].eraseRecords(ids[0])
	c.checkAcknowledged()
	c.clock.RunFor(time.Second)
	for _, member := range c.nodes {
		if count := member.Status().PendingRepairs; count != 0 {
			t.Fatalf("node %d still requests %d regions", member.peer.NodeIndex, count)
		}
	}
}

func TestLeaderRepairsCorruptEntryForWipedFollower(t *testing.T) {
	c := startCluster(t, 1)
	record := testnetwork.Must(c.nodes[0].readContent(c.nodes[0].appendRecords(300)[0])).Record
	c.clock.RunFor(time.Second)
	c.killAll()
	c.nodes[0].flipBitAt(record.Metadata.Salt[:])
	c.nodes[1].flipBitAt(record.Payload.Content)
	c.nodes[2].disk.Wipe()
	c.startAll()
	c.checkAcknowledged()
}

func TestStorageErrorsCountAsNotDurable(t *testing.T) {
	t.Parallel()
	for _, fault := range []error{syscall.ENOSPC, syscall.EIO} {
		for seed := range uint64(6) {
			c := startCluster(t, seed)
			faulty, healthy := c.nodes[seed%3], c.nodes[(seed+1)%3]
			faulty.disk.SetFull(errors.Is(fault, syscall.ENOSPC))
			faulty.disk.SetNextSyncFailing(errors.Is(fault, syscall.EIO))
			healthy.appendRecords(200)
			c.clock.RunFor(3 * time.Second)
			if len(faulty.failures) == 0 || !errors.Is(faulty.failures[0], fault) {
				t.Fatalf("failures are %v, expected %v", faulty.failures, fault)
			}
			faulty.disk.SetFull(false)
			c.checkAcknowledged()
			faulty.powerOff()
			if report := faulty.checkOffline(); report.RecordCount != 200 || len(report.Problems) > 0 {
				t.Fatalf("after %v and a power loss the disk has %+v, expected 200 intact records", fault, report)
			}
		}
	}
}

func TestTwoNodesCarryOnPastHangingSync(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, _ := c.getRoles()
	leader.loop.SetJobsHanging(true)
	ids := follower.appendRecords(10)
	c.waitUntil("publication by another leader", func() bool { return c.getPublishedSequence() == ids[9].Sequence })
	c.clock.RunFor(5 * time.Second)
	leader.checkWaiting("fsync")
	leader.loop.SetJobsHanging(false)
	c.checkAcknowledged()
}

func TestNoAcknowledgementWithOneWorkingDisk(t *testing.T) {
	for workingIndex := range 3 {
		c := startCluster(t, 1)
		ids := c.nodes[0].appendRecords(1)
		c.checkAcknowledged()
		c.nodes[(workingIndex+1)%3].loop.SetJobsHanging(true)
		c.nodes[(workingIndex+2)%3].loop.SetJobsHanging(true)
		pending := c.nodes[workingIndex].startAppend(c.newRequest())
		for _, member := range c.nodes {
			member.startErase(ids, func(err error) { c.checkError(err, sequencer.ErrUnavailable) })
		}
		c.checkError(c.waitForResults(pending)[0].Err, sequencer.ErrUnavailable)
		if len(c.signedHashes) > 1 {
			t.Fatalf("node %d signed a block that is durable on one node", workingIndex)
		}
	}
}

func TestEquallySlowDisksKeepTheirLeader(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.configure = func(options *sequencer.Options) { options.CheckpointBytes = 0 }
	c.startAll()
	c.waitUntilReady()
	ids := c.nodes[0].appendRecords(3000)
	term := c.nodes[0].Status().Term
	for _, member := range c.nodes {
		member.loop.MaxJobDelay = 450 * time.Millisecond
	}
	for i := range 3000 {
		c.nodes[i%3].startAppend(c.newRequest())
		c.nodes[i%3].startErase(ids[i:i+1], func(err error) { c.checkError(err, nil) })
		c.clock.RunFor(7 * time.Millisecond)
	}
	c.clock.RunFor(5 * time.Second)
	if status := c.nodes[0].Status(); status.Term != term || len(c.acknowledged) != 6000 {
		t.Fatalf("%d of 6000 appends are acknowledged in term %d, expected term %d", len(c.acknowledged), status.Term, term)
	}
	c.waitUntil("the overwrites", func() bool { return c.nodes[0].Status().PendingErasures == 0 })
}

func TestLogThatIsDeletedOrReplacedAtARunningNodeIsCopiedAgain(t *testing.T) {
	deleteFile := func(n *node, name string) { n.disk.DeleteFile(name) }
	replaceFile := func(n *node, name string) {
		data := testnetwork.Must(durable.ReadFile(n.disk.FS(), name))
		n.cluster.checkError(durable.ReplaceFile(n.disk.FS(), name, data), nil)
	}
	for name, test := range map[string]struct {
		path        string
		damage      func(*node, string)
		recordCount int
	}{
		"deleted log of an idle node": {logPath, deleteFile, 0},
		"deleted log":                 {logPath, deleteFile, 3},
		"replaced log":                {logPath, replaceFile, 3},
		"deleted state":               {logPath + ".state", deleteFile, 3},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			c.nodes[0].appendRecords(3)
			for index, member := range c.nodes {
				test.damage(member, test.path)
				c.nodes[(index+1)%3].appendRecords(test.recordCount)
				c.clock.RunFor(3 * time.Second)
				c.waitUntilReady()
				if len(member.failures) != 1 {
					t.Fatalf("node %d has failures %v, expected one", index, member.failures)
				}
			}
			c.killAll()
			c.startAll()
			c.checkAcknowledged()
		})
	}
}

func TestWriteToADeletedLogIsNotAcknowledged(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, absent := c.getRoles()
	leader.appendRecords(1)
	c.isolate(absent)
	follower.disk.DeleteFile(logPath)
	c.checkError(leader.tryAppend(c.newRequest()).Err, sequencer.ErrUnavailable)
}
