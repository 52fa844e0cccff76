package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

// referenceAtOneNode makes the leader of organization 0, whose siblings store nothing new, reference a block of the
// dishonest organization 1, which all the other members hold.
func referenceAtOneNode(t *testing.T, memberCount int) (s *Simulation, record *Record, target block.ID) {
	t.Helper()
	s = startScenario(t, Config{OrganizationCount: memberCount, Dishonest: []int{1}})
	o, creator := s.Organizations[0], s.Organizations[1]
	o.appendAndWait(1)
	for _, other := range s.Organizations[2:] {
		other.StopSequencing() // No block of theirs brings the target along.
	}
	s.Clock.RunFor(2 * time.Second)
	leader := o.FindLeader()
	for _, node := range o.Nodes {
		node.Core().Replica.SetIngestPaused(node != leader)
	}
	target = creator.appendAndWait(1)[0].ID
	s.Clock.RunFor(3 * time.Second)
	if !leader.IsExposing(target) {
		t.Fatalf("%v does not expose the target %v", leader, target)
	}
	record = o.NewRecord(0, target)
	leader.Append([]*Record{record}, func(bool) {})
	return s, record, target
}

func TestPeersStandInForLaggingSiblingsAndSupplyTheTargetAfterAWipe(t *testing.T) {
	t.Parallel()
	s, record, target := referenceAtOneNode(t, 4)
	o, creator := s.Organizations[0], s.Organizations[1]
	if !s.Clock.RunUntil(500*time.Millisecond, record.IsAcknowledged) {
		t.Fatal("a reference to a block that all peers hold waits for a sibling")
	}
	// The only holder loses its disk before the range is published, and no ordinary sync carries the target.
	holder := o.FindLeader()
	holder.Wipe()
	creator.PowerOff()
	creator.Revoke(s.Organizations[2].Nodes[0], block.ID{Creator: creator.ID, Hash: s.keys.ID})
	s.Clock.RunFor(time.Second)
	holder.Start()
	for _, node := range o.Nodes {
		node.Core().Replica.SetIngestPaused(false)
	}
	for _, id := range []block.ID{target, record.ID, o.appendAndWait(1)[0].ID} {
		s.waitForExposure(id, s.ListHonest()...)
	}
}

func TestCreatorAndOnePeerDoNotStandInForASibling(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{2, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			t.Parallel()
			s, record, _ := referenceAtOneNode(t, memberCount)
			o := s.Organizations[0]
			s.WaitForAcknowledgment(o.AppendMany(1)...)
			if s.Clock.RunUntil(3*time.Second, record.IsAcknowledged) {
				t.Error("a reference is acknowledged on the answers of its target's creator and at most one other peer")
			}
			// Every peer that has answered now withholds the target.
			for _, other := range s.Organizations[1:] {
				other.PowerOff()
			}
			holder := o.FindLeader()
			holder.Wipe()
			holder.Start()
			for _, node := range o.Nodes {
				node.Core().Replica.SetIngestPaused(false)
			}
			s.waitForExposure(o.appendAndWait(1)[0].ID, o)
		})
	}
}

func TestOrganizationFetchesAForkedTargetByHashAfterItsOnlyHolderIsWiped(t *testing.T) {
	t.Parallel()
	for name, arePeersStoring := range map[string]bool{"peers store the range": true, "peers do not": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, record, target := referenceAtOneNode(t, 4)
			o, creator := s.Organizations[0], s.Organizations[1]
			for _, peer := range s.Organizations[2:] {
				for _, node := range peer.Nodes {
					node.Core().Replica.SetIngestPaused(!arePeersStoring)
				}
			}
			s.WaitForAcknowledgment(record)
			o.FindLeader().Wipe()
			creator.PowerOff()
			// The organization now has another branch, so no ordinary sync brings the target.
			otherBranch, _ := creator.signChain(int(target.Sequence) + 1)
			o.loadRanges(otherBranch)
			o.Start()
			for _, id := range []block.ID{target, record.ID} {
				s.waitForExposure(id, o)
			}
		})
	}
}
