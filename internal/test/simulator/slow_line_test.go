package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/node/datadir"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
	"github.com/salvora/blocklace/internal/test/simulator/simnet"
)

// largeGroupBlockCount blocks are 2 MB, as a pack of a backlog leaves them in the store.
const largeGroupBlockCount = 60_000

// loadLargeGroups gives organizations a new chain of creator in groupCount large groups, and returns its head.
func loadLargeGroups(creator *Organization, groupCount int, organizations []*Organization) block.ID {
	s := creator.simulation
	ranges, head := creator.signChain(groupCount * largeGroupBlockCount)
	var hashed []*block.HashedRange
	for _, signed := range ranges {
		next, err := block.HashRange(signed)
		s.check(creator.Nodes[0], err)
		hashed = append(hashed, next)
	}
	for _, organization := range organizations {
		for _, n := range organization.Nodes {
			n.Kill()
			store, err := blockstore.Open(
				blockstore.Options{FS: n.Disk.FS(), Directory: dataDirectory + datadir.Graph, NetworkID: s.keys.ID},
			)
			s.check(n, err)
			for group := range slices.Chunk(hashed, (len(hashed)+groupCount-1)/groupCount) {
				s.check(n, store.Append(group, scheduler.Epoch))
			}
			s.check(n, store.Close())
		}
		organization.Start()
	}
	return head
}

func (o *Organization) waitForCommit(head block.ID, timeout time.Duration) {
	o.simulation.WaitUntil(timeout, "the backlog", func() error {
		for _, node := range o.Nodes {
			if held := node.Core().Store.Committed().Head(head.Creator); held != head {
				return fmt.Errorf("%v holds %d blocks", node, held.Sequence)
			}
		}
		return nil
	})
}

func TestBacklogOfLargeGroupsCrossesASlowLineAboutOnce(t *testing.T) {
	t.Parallel()
	const groupCount, bytesPerSecond = 3, 125_000
	const backlogBytes = groupCount * largeGroupBlockCount * 34
	s := startScenario(t, Config{OrganizationCount: 6, Absent: []int{0, 1}, Link: simnet.Options{WindowBytes: 32 << 10}})
	slow := s.Organizations[0]
	head := loadLargeGroups(s.Organizations[1], groupCount, s.Organizations[2:])
	line := s.mesh.AddLine(slow.ID, bytesPerSecond)
	slow.Start()
	slow.waitForCommit(head, 3*backlogBytes/bytesPerSecond*time.Second)
	expectAtMost(t, "bytes on the line", line.ByteCount, 2*backlogBytes)
}

func TestSourcesThatTrickleFragmentsDelayABacklogOnlyBriefly(t *testing.T) {
	t.Parallel()
	s := startScenario(t, Config{OrganizationCount: 5, Absent: []int{0, 1, 4}, Dishonest: []int{2, 3}})
	behind, honest := s.Organizations[0], s.Organizations[4:]
	head := loadLargeGroups(s.Organizations[1], 3, s.Organizations[2:])
	honest[0].PowerOff()
	for _, dishonest := range s.Organizations[2:4] {
		dishonest.SetBehaviors(adversary.Trickle)
	}
	behind.Start()
	s.Clock.RunFor(3 * time.Second)
	honest[0].Start()
	behind.waitForCommit(head, 20*time.Second)
}
