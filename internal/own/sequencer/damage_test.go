package sequencer_test

import (
	"bytes"
	"io"
	"log/slog"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

var logPath = path.Join(ownDirectory, "log")

func (n *node) readLog() []byte { return testnetwork.Must(durable.ReadFile(n.disk.FS(), logPath)) }

// replaceDisk wipes a node and waits until it is ready without pending repairs.
func (n *node) replaceDisk() {
	n.kill()
	n.disk.Wipe()
	n.start()
	n.cluster.waitUntil("the replacement", func() bool {
		return n.isReady() && n.Status().PendingRepairs == 0 && n.Status().Head.Sequence >= n.cluster.getPublishedSequence()
	})
}

func TestLargeZeroedRegionHealsWithoutReads(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t, 1)
	c.nodes[0].appendRecords(20_000)
	c.clock.RunFor(time.Second)
	_, damaged, _ := c.getRoles()
	intact := damaged.readLog()
	damaged.kill()
	damaged.disk.ZeroRange(logPath, 4096, len(intact)/2)
	damaged.start()
	// At the usual rate of the scrub, 256 regions every 300 ms, 20,000 regions take 23 s.
	c.clock.RunFor(3 * time.Second)
	damaged.kill()
	if report := damaged.checkOffline(); report.RecordCount != 20_000 || len(report.Problems) > 0 {
		t.Fatalf("after 3 s, %d records are intact and %d problems remain", report.RecordCount, len(report.Problems))
	}
}

func TestErasedContentIsNeverTakenForCorruption(t *testing.T) {
	t.Parallel()
	for seed := range testtool.SelectCaseCount[uint64](10) {
		var output bytes.Buffer
		c := newCluster(t, seed)
		c.configure = func(options *sequencer.Options) { options.Logger = slog.New(slog.NewTextHandler(&output, nil)) }
		c.startAll()
		c.waitUntilReady()
		ids := c.nodes[0].appendRecords(300)
		leader, restarted, wiped := c.getRoles()
		for start := 0; start < len(ids); start += 100 {
			leader.eraseRecords(ids[start : start+100]...)
			c.clock.RunFor(c.clock.DrawDuration(0, time.Second))
			restarted.powerOff()
			// The node scrubs and replays before it learns of any commit.
			restarted.start()
			c.waitUntilReady()
		}
		wiped.replaceDisk()
		c.checkAcknowledged()
		if strings.Contains(output.String(), "corrupt") || wiped.Status().Counters.RepairRequests > 0 {
			t.Fatalf("seed %d: a node has reported or requested erased content:\n%s", seed, &output)
		}
	}
}

func TestBackupHoldsNoContentWhoseErasureWasAcknowledged(t *testing.T) {
	c := startCluster(t, 1)
	for i, id := range c.nodes[0].appendRecords(15) {
		payload := c.acknowledged[id]
		c.nodes[0].eraseRecords(id)
		if bytes.Contains(c.nodes[i%3].takeBackup()["log"].Bytes(), payload) {
			t.Fatalf("the backup of node %d holds the payload of block %d", i%3, id.Sequence)
		}
	}
}

func TestContentErasedDuringABackupIsLostAfterItsRestore(t *testing.T) {
	c := startCluster(t, 1)
	ids := c.nodes[0].appendRecords(2)
	c.checkAcknowledged()
	backup := testnetwork.Must(waitForValue(c, c.nodes[0].Backup))
	c.arePeersReachable = false // The erasure is never published.
	c.nodes[0].eraseRecords(ids[0])
	c.clock.RunFor(time.Second)
	files := map[string]*bytes.Buffer{}
	c.checkError(backup.WriteFiles(func(name string, _ int64) (io.Writer, error) {
		files[name] = &bytes.Buffer{}
		return files[name], nil
	}), nil)
	c.restoreAll(files)
	c.arePeersReachable = true
	c.startAll()
	c.waitUntilReady()
	records := testnetwork.Must(c.nodes[1].listRecords(sequencer.RecordFilter{IncludesContent: true}))
	if records[0].State != sequencer.ContentLost || records[1].State != sequencer.ContentAvailable {
		t.Fatalf("the records are %+v, expected one lost and one available", records)
	}
}

func TestErasureOfALostRecordSurvivesTheRestoreOfANewerBackup(t *testing.T) {
	checkErasureOfLostRecord(t, startCluster(t, 1))
}

func TestErasureOfALostRecordSurvivesAfterManyWitnessBlocks(t *testing.T) {
	const witnessCount = 4100 // more than one step of the search for the first record
	c := startCluster(t, 1)
	foreign := c.consortium.Members[1].NewChain().Extend(1)
	for _, member := range c.nodes {
		member.storeRange(foreign)
	}
	for leader := c.findLeader(); leader.Status().Head.Sequence < witnessCount; {
		leader.tips = []block.ID{foreign.LastID()}
		c.clock.RunFor(time.Second)
	}
	c.findLeader().tips = nil
	checkErasureOfLostRecord(t, c)
}

func checkErasureOfLostRecord(t *testing.T, c *cluster) {
	t.Helper()
	firstID := c.nodes[0].appendRecords(1)[0]
	older := c.nodes[0].takeBackup()
	ids := c.nodes[0].appendRecords(2)
	c.checkAcknowledged()
	newer := c.nodes[0].takeBackup()
	restore := func(backup map[string]*bytes.Buffer) {
		c.restoreAll(backup)
		c.startAll()
		c.waitUntilReady()
	}
	restore(older)
	if count := c.nodes[1].countErasures(ids[0]); count != 0 {
		t.Errorf("the erasure of a lost record counts %d records", count)
	}
	if !testnetwork.Must(waitForValue(c, c.nodes[1].CheckLostErasures)) {
		t.Error("the erasure of a lost record is reported as unrecorded")
	}
	records := testnetwork.Must(c.nodes[2].listRecords(sequencer.RecordFilter{}))
	if named := records[len(records)-1].ErasedSequences; len(named) != 1 || named[0] != ids[0].Sequence {
		t.Errorf("the erasure's block names the sequences %v, expected %d", named, ids[0].Sequence)
	}
	// The first record's salt alone must suffice, so the signing key of the erasure is destroyed.
	key := c.consortium.DeriveKey("next")
	next := c.watchKey(key, c.member.Certify(key, 1))
	c.installKeys(c.watchKey(c.member.SigningKey, c.member.Credential), next)
	c.checkError(c.rotateKey(next), nil)
	c.clock.RunFor(time.Second)
	c.installKeys(next)
	restore(newer)
	records = testnetwork.Must(c.nodes[2].listRecords(sequencer.RecordFilter{IncludesContent: true}))
	records = records[firstID.Sequence-1:]
	if len(records) != 5 || records[1].State != sequencer.ContentErased || records[1].ErasureSequence != 0 ||
		records[0].State != sequencer.ContentAvailable || records[2].State != sequencer.ContentAvailable {
		t.Fatalf("the records are %+v, expected only the second to be erased, without a proof", records)
	}
}

func (n *node) countErasures(ids ...block.ID) int {
	count, err := waitForValue(n.cluster, func(done func(int, error)) { n.EraseRecords(ids, done) })
	n.cluster.checkError(err, nil)
	return count
}

func TestEraseCountsRecordsAndNotIDs(t *testing.T) {
	c := startCluster(t, 1)
	ids := c.nodes[0].appendRecords(3)
	if first, second := c.nodes[1].countErasures(ids[0], ids[0]), c.nodes[2].countErasures(ids...); first != 1 ||
		second != 2 {
		t.Fatalf("the erasures count %d and %d records, expected 1 and 2", first, second)
	}
}

func TestBarredMemberReadsAndErasesWithoutPeersOrBlocks(t *testing.T) {
	c := startCluster(t, 1)
	ids := c.nodes[0].appendRecords(6)
	c.checkAcknowledged()
	c.barredMember, c.arePeersReachable = c.member.ID, false
	for round := range 2 {
		for index, member := range c.nodes {
			id := ids[3*round+index]
			c.checkError(member.tryAppend(c.newRequest()).Err, sequencer.ErrSigningStopped)
			payload := testnetwork.Must(member.readContent(id)).Record.Payload.Content
			if count := member.countErasures(id); count != 1 || !bytes.Equal(payload, c.acknowledged[id]) {
				t.Fatalf("node %d has read %q and erased %d records", index, payload, count)
			}
			member.takeBackup()
			c.clock.RunFor(time.Second)
			c.checkAbsent(payload)
			if content := testnetwork.Must(member.readContent(id)); content.State != sequencer.ContentErased {
				t.Fatalf("block %d has state %d after its erasure", id.Sequence, content.State)
			}
		}
		c.killAll()
		c.startAll()
		c.clock.RunFor(3 * time.Second)
	}
	if head := c.nodes[0].Status().Head; head != ids[5] {
		t.Fatalf("the head is %s, expected no block after %s", head, ids[5])
	}
	// The revocation loses its effect. The restart still needs the peers' report.
	c.barredMember = block.MemberID{}
	c.nodes[0].checkWaiting("peers")
	c.arePeersReachable = true
	c.waitUntilReady()
	c.nodes[0].appendRecords(1)
}

func TestBackupOfACorruptEntryFailsAndStartsItsRepair(t *testing.T) {
	for name, selectBytes := range map[string]func(*block.Record) []byte{
		"item":    func(record *block.Record) []byte { return record.Metadata.Salt[:] },
		"content": func(record *block.Record) []byte { return record.Payload.Salt[:] },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			ids := c.nodes[0].appendRecords(3)
			c.clock.RunFor(time.Minute) // The scrub now rests.
			damaged := c.nodes[1]
			salt := selectBytes(new(testnetwork.Must(damaged.readContent(ids[0])).Record))
			damaged.disk.ZeroRange(logPath, bytes.Index(damaged.readLog(), salt), len(salt))
			backup := testnetwork.Must(waitForValue(c, damaged.Backup))
			err := backup.WriteFiles(func(string, int64) (io.Writer, error) { return io.Discard, nil })
			c.checkError(err, raftlog.ErrChecksum)
			c.clock.RunFor(time.Second)
			if !bytes.Contains(damaged.takeBackup()["log"].Bytes(), salt) {
				t.Fatal("the next backup lacks the repaired bytes")
			}
		})
	}
}
