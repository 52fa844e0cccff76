package sequencer_test

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

var runsKnownIssues = flag.Bool("known-issues", false, "also run the tests that are expected to fail")

// findInLog returns the offset of the last occurrence of data.
func (n *node) findInLog(data []byte) int {
	n.cluster.Helper()
	n.cluster.waitUntil("the data to reach the log", func() bool { return bytes.Contains(n.readLog(), data) })
	return bytes.LastIndex(n.readLog(), data)
}

// revertLog puts data at offset of the log file, as a disk does that loses an overwrite.
func (n *node) revertLog(offset int, data []byte) {
	file := testnetwork.Must(n.disk.FS().OpenReadWrite(logPath))
	_, err := file.WriteAt(data, int64(offset))
	n.cluster.checkError(errors.Join(err, file.Sync(), file.Close()), nil)
}

func TestLostOverwriteReachesNoBackupAndIsRepeatedWithinAMinute(t *testing.T) {
	for name, elapse := range map[string]func(*node){
		"before a checkpoint":  func(n *node) { n.cluster.clock.RunFor(time.Second) },
		"after several checks": func(n *node) { n.cluster.clock.RunFor(2 * time.Minute) },
		"after a restart": func(n *node) {
			n.cluster.clock.RunFor(2 * time.Minute)
			n.kill()
			n.start()
			n.cluster.clock.RunFor(5 * time.Second) // The scrub now rests.
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			faulty := c.nodes[1]
			id := faulty.appendRecords(3)[1]
			payload := c.acknowledged[id]
			offset := faulty.findInLog(payload)
			faulty.eraseRecords(id)
			elapse(faulty)
			for range 2 { // The disk also loses the repetition.
				c.checkAbsent(payload)
				faulty.revertLog(offset, payload)
				if bytes.Contains(faulty.takeBackup()["log"].Bytes(), payload) {
					t.Error("the backup holds the erased payload")
				}
				c.clock.RunFor(25 * time.Second)
			}
			c.checkAbsent(payload)
			c.checkAcknowledged()
		})
	}
}

func TestSectorThatRevertsLateIsOverwrittenWithinAMinute(t *testing.T) {
	revertOldErasure(startCluster(t, 1).nodes[1])
}

// A busy node scrubs at a sixteenth of the rate, so that a short log stands for a long one.
func TestSectorOfALongLogThatRevertsLateIsOverwrittenWithinAMinute(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	faulty := startCluster(t, 1).nodes[1]
	for range 150 {
		request := faulty.cluster.newRequest()
		request.Payload = make([]byte, 256<<10)
		faulty.tryAppend(request)
	}
	faulty.processingDelay = 2 * time.Millisecond
	revertOldErasure(faulty)
}

// revertOldErasure reverts records that later erasures have moved out of the erasure checks, one per minute.
func revertOldErasure(faulty *node) {
	const revertedCount = 4
	c := faulty.cluster
	ids := faulty.appendRecords(1200)
	var payloads [revertedCount][]byte
	var offsets [revertedCount]int
	for index := range revertedCount {
		payloads[index] = c.acknowledged[ids[index]]
		offsets[index] = faulty.findInLog(payloads[index])
	}
	faulty.eraseRecords(ids[:revertedCount]...)
	c.clock.RunFor(time.Second)
	faulty.eraseRecords(ids[revertedCount:]...)
	c.clock.RunFor(2 * time.Minute)
	for index, payload := range payloads {
		c.checkAbsent(payload)
		faulty.revertLog(offsets[index], payload)
		c.clock.RunFor(time.Minute)
		c.checkAbsent(payload)
	}
}

func TestLostOverwritesOfCopiesWithoutABlockAreRepeated(t *testing.T) {
	c := startCluster(t, 1)
	leader, follower, _ := c.getRoles()
	request := c.newRequest()
	retry := follower.startAppend(request)
	id := leader.tryAppend(request).ID
	c.waitForResults(retry)
	if count := bytes.Count(leader.readLog(), request.Payload); count != 2 {
		t.Fatalf("the log holds %d copies of the payload, expected 2", count)
	}
	offset := leader.findInLog(request.Payload)
	leader.eraseRecords(id)
	c.clock.RunFor(time.Second)
	c.checkAbsent(request.Payload)
	leader.revertLog(offset, request.Payload)
	leader.revertLog(offset+8192, request.Payload) // A replaced entry, beyond the end of the log.
	if bytes.Contains(leader.takeBackup()["log"].Bytes(), request.Payload) {
		t.Error("the backup holds the retry's copy of the erased payload")
	}
	c.clock.RunFor(25 * time.Second)
	c.checkAbsent(request.Payload)
}

func TestBackupDoesNotTakeZeroedContentForErased(t *testing.T) {
	c := startCluster(t, 1)
	damaged := c.nodes[1]
	ids := damaged.appendRecords(3)
	record := testnetwork.Must(damaged.readContent(ids[1])).Record
	damaged.eraseRecords(ids[0], ids[2])
	c.clock.RunFor(time.Second)
	start := damaged.findInLog(record.Terms.Salt[:])
	end := damaged.findInLog(record.Payload.Content) + len(record.Payload.Content)
	damaged.disk.ZeroRange(logPath, start, end-start)
	backup := testnetwork.Must(waitForValue(c, damaged.Backup))
	err := backup.WriteFiles(func(string, int64) (io.Writer, error) { return io.Discard, nil })
	c.checkError(err, raftlog.ErrChecksum)
	c.clock.RunFor(time.Second)
	c.restoreAll(damaged.takeBackup())
	c.startAll()
	c.checkAcknowledged()
}

func TestLostRecordDoesNotExcuseAnotherInABackup(t *testing.T) {
	c := startCluster(t, 1)
	ids := c.nodes[0].appendRecords(300)
	for _, member := range c.nodes {
		member.disk.ZeroRange(logPath, member.findInLog(c.acknowledged[ids[0]]), 8)
	}
	writeBackup := func() error {
		backup := testnetwork.Must(waitForValue(c, c.nodes[0].Backup))
		return backup.WriteFiles(func(string, int64) (io.Writer, error) { return io.Discard, nil })
	}
	c.clock.RunFor(time.Second)
	c.killAll()
	c.startAll()
	c.clock.RunFor(15 * time.Second)
	c.checkError(writeBackup(), nil)
	c.nodes[0].disk.ZeroRange(logPath, c.nodes[0].findInLog(c.acknowledged[ids[1]]), 8)
	c.checkError(writeBackup(), raftlog.ErrChecksum)
}
