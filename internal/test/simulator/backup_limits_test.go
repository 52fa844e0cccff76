package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestRecordThatIsErasedDuringABackupIsLostUnlessAPeerHoldsTheErasure(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]sequencer.ContentState{
		"published": sequencer.ContentErased, "unpublished": sequencer.ContentLost,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, Config{OrganizationCount: 2})
			o := s.Organizations[0]
			record := o.appendAndWait(2)[0]
			o.Read(record)
			s.WaitForSync()

			var source *sequencer.Backup
			takenAt := s.Clock.Now().Add(time.Microsecond)
			o.FindLeader().Core().Sequencer.Backup(func(taken *sequencer.Backup, err error) {
				s.check(o, err)
				source = taken
			})
			s.Clock.RunFor(time.Second)
			if expected == sequencer.ContentLost {
				s.Organizations[1].PowerOff()
			}
			o.Erase(record)
			s.WaitForClients()
			s.Clock.RunFor(time.Second)
			backup, err := collectBackup(source.WriteFiles)
			s.check(o, err)
			backup.completeAt = takenAt

			o.RestoreAll(backup)
			o.Start()
			s.Organizations[1].Start()
			s.CheckFinalState()
			var actual sequencer.ContentState
			o.Nodes[0].Core().Sequencer.ReadContent(
				record.ID,
				func(content sequencer.Content, _ error) { actual = content.State },
			)
			s.Clock.RunFor(time.Second)
			if actual != expected || record.isMissingFromBackup != (expected == sequencer.ContentLost) {
				t.Errorf("the content is in state %d with isMissingFromBackup=%t, expected state %d",
					actual, record.isMissingFromBackup, expected)
			}
		})
	}
}

// testdata/known-issues runs this test.
func TestRestoredChainIsPublishedAlthoughOnlyTheLostGraphHeldItsTarget(t *testing.T) {
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	s := startScenario(t, Config{
		OrganizationCount: 3, Edges: [][2]int{{0, 1}, {1, 2}}, Dishonest: []int{2}, Absent: []int{2},
	})
	o, peer := s.Organizations[0], s.Organizations[1]
	o.appendAndWait(1)
	s.WaitForSync()
	ranges, target := s.Organizations[2].signChain(1)
	peer.PowerOff()
	o.Nodes[0].loadRanges(ranges)
	o.Nodes[0].Start()
	s.Clock.RunFor(3 * time.Second)
	record := o.NewRecord(0, target)
	o.Append(record)
	s.WaitForAcknowledgment(record)
	var backup Backup
	o.FindLeader().BackUpOwnChain(func(taken Backup) { backup = taken })
	s.Clock.RunFor(time.Second)

	o.RestoreAll(backup)
	o.Start()
	peer.Start()
	s.waitForExposure(o.appendAndWait(1)[0].ID, o, peer)
}
