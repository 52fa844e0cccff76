package simulator

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/durable"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// restartAndScrub empties the caches of all three nodes, and lets the scrub that follows a start end.
func (o *Organization) restartAndScrub() {
	o.simulation.WaitForSync()
	for _, node := range o.Nodes {
		node.Kill()
	}
	o.Start()
	o.simulation.WaitUntilReady()
	o.simulation.Clock.RunFor(2 * time.Second)
}

// zeroContent overwrites the salts, the terms and the payload of record in the node's log, as its erasure would.
func (n *Node) zeroContent(record *Record) {
	const logPath, saltsBytes = "own/log", 2 * len(block.Salt{})
	request := &record.Request
	termsOffset := bytes.Index(testnetwork.Must(durable.ReadFile(n.Disk.FS(), logPath)), request.Terms)
	n.Disk.ZeroRange(logPath, termsOffset-saltsBytes, saltsBytes+len(request.Terms)+len(request.Payload))
}

func TestZeroedContentDoesNotSpreadToReplacedNodes(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		s := New(t, Config{Seed: seed, OrganizationCount: 2, Degree: 2, CheckpointBytes: 1 << 10, Log: getLog()})
		s.WaitUntilReady()
		o := s.Organizations[0]
		record := o.appendAndWait(20)[3]
		o.restartAndScrub()
		leader := o.FindLeader()
		leader.zeroContent(record)
		for _, node := range o.Nodes {
			if node == leader {
				continue
			}
			node.Wipe()
			node.Start()
			s.Clock.RunUntil(SyncTimeout, func() bool {
				return node.IsReady() && node.Core().Sequencer.Status().PendingRepairs == 0
			})
			if !node.Disk.HoldsDurably(record.Request.Payload) {
				s.failf("P1: %v has no repair pending, and lacks the content of %v", node, record.ID)
			}
		}
		s.CheckFinalState()
	})
}

// Before protocol.V5, every key is in the hash tables.
func TestRetryAtANodeWithADamagedKeyIndexCreatesNoBlock(t *testing.T) {
	checkRetryAfterKeyDamage(t, true, "own/keys.index")
}

func TestRetryAtANodeWithADamagedKeyRunCreatesNoBlock(t *testing.T) {
	checkRetryAfterKeyDamage(t, false, "own/keys-")
}

func checkRetryAfterKeyDamage(t *testing.T, isPreviousVersion bool, pathPrefix string) {
	runSeeds(t, 15, func(t *testing.T, seed uint64) {
		s := New(t, Config{
			Seed: seed, OrganizationCount: 2, Degree: 2, CheckpointBytes: 1 << 10, Log: getLog(),
			StartsAtPreviousVersion: isPreviousVersion,
		})
		s.WaitUntilReady()
		o := s.Organizations[0]
		records := o.appendAndWait(100)
		s.Clock.RunFor(time.Second)
		records = append(records, o.appendAndWait(100)...) // A second checkpoint overwrites sectors.
		o.restartAndScrub()
		damaged := o.Nodes[seed%3]
		damage := simdisk.Damages[seed%uint64(len(simdisk.Damages))]
		damaged.DamageFile(damage, func(path string) bool { return strings.HasPrefix(path, pathPrefix) })
		damaged.Append(records, func(bool) {})
		s.Clock.RunFor(time.Second)
		o.Append(records...)
		s.CheckFinalState()
	})
}
