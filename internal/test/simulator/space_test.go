package simulator

import (
	"testing"
	"time"
)

func (n *Node) setLowOnSpace(isLow bool) {
	n.Core().Replica.SetIngestPaused(isLow)
	n.Core().Sequencer.SetLowOnSpace(isLow)
}

func TestNodesThatAreLowOnSpaceStopGrowingAndStillErase(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 2})
	o, other := s.Organizations[0], s.Organizations[1]
	o.Nodes[0].setLowOnSpace(true)
	stored := o.appendAndWait(3) // Two nodes with space carry on.
	s.Clock.RunFor(time.Second)

	o.Nodes[1].setLowOnSpace(true)
	s.Clock.RunFor(time.Second)
	refused, foreign := o.AppendMany(1)[0], other.appendAndWait(1)[0]
	o.Read(stored[0])
	o.Erase(stored[1])
	hasBackup := false
	o.Nodes[1].BackUpOwnChain(func(Backup) { hasBackup = true })
	s.Clock.RunFor(20 * time.Second)
	if refused.IsAcknowledged() || o.Nodes[0].IsExposing(foreign.ID) || o.Nodes[1].IsExposing(foreign.ID) {
		t.Fatal("a node that is low on space has stored a new record or another member's block")
	}
	if stored[0].Content == nil || !stored[1].isErased || !hasBackup {
		t.Fatalf("content: %v, erased: %t, backup: %t", stored[0].Content, stored[1].isErased, hasBackup)
	}

	o.Nodes[0].setLowOnSpace(false)
	o.Nodes[1].setLowOnSpace(false)
	s.CheckFinalState()
}
