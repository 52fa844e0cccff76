package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
)

func (n *Node) lookUpMark(name string) (lookup sequencer.MarkLookup) {
	s := n.simulation
	n.Core().Sequencer.LookUpMark(name, func(result sequencer.MarkLookup, err error) {
		s.check(n, err)
		lookup = result
	})
	s.Clock.RunUntil(time.Second, func() bool { return lookup.Suffix != block.TagSuffix{} })
	return lookup
}

// Each case leaves the nodes only one of the two secrets.
func TestMarksOutliveTheirRecords(t *testing.T) {
	for _, isKeyRotated := range []bool{false, true} {
		s := startScenario(t, Config{OrganizationCount: 2, CheckpointBytes: 1 << 10})
		o := s.Organizations[0]
		if isKeyRotated {
			o.appendAndWait(1)
		}
		var backup Backup
		o.Nodes[0].BackUpOwnChain(func(taken Backup) { backup = taken })
		s.Clock.RunFor(time.Second)
		var expected []block.ID
		for index := range 20 {
			record := o.NewRecord(0)
			tags := block.NewTagPair(block.Tag{byte(index)}, o.Nodes[0].lookUpMark("name").Suffix)
			record.Request.Tags = tags[:]
			o.Append(record)
			s.WaitForAcknowledgment(record)
			expected = append(expected, record.ID)
		}
		s.WaitForSync()
		o.RestoreAll(backup)
		o.Start()
		s.WaitUntilReady()
		if isKeyRotated {
			o.RotateKey()
			s.WaitForClients()
		}
		o.PowerOff()
		o.Nodes[2].Wipe()
		o.Start()
		s.WaitUntilReady()
		for _, node := range o.Nodes {
			lost, other := node.lookUpMark("name").Lost, node.lookUpMark("other").Lost
			if !slices.Equal(lost, expected) || len(other) > 0 {
				t.Errorf("%v finds %v and, by another name, %v; expected %v and none", node, lost, other, expected)
			}
		}
	}
}
