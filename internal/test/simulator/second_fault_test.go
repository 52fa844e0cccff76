package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/simulator/simnet"
)

// These scenarios exceed the fault model and lose an acknowledged record. testdata/known-issues runs them.

func startBeyondFaultModel(t *testing.T) (*Simulation, *Organization) {
	t.Helper()
	if !*runsKnownIssues {
		t.Skip("it is expected to fail; -known-issues runs it")
	}
	s := startScenario(t, Config{OrganizationCount: 1})
	s.Organizations[0].appendAndWait(1)
	return s, s.Organizations[0]
}

func TestRecordSurvivesTheRollbackOfAReplacedMachinesPartner(t *testing.T) {
	s, o := startBeyondFaultModel(t)
	replaced, partner, third := o.Nodes[0], o.Nodes[1], o.Nodes[2]
	heal := s.Isolate(third)
	s.Clock.RunFor(pairingDuration)
	snapshot := partner.Disk.TakeSnapshot()
	former := replaced.Replace(nil, false)
	heal()
	s.WaitUntilReady()
	o.appendAndWait(1)

	s.Isolate(third)
	replaced.Kill()
	partner.RollBack(snapshot)
	former.ReachedSiblings = []*Node{partner}
	partner.Start()
	s.Clock.RunFor(5 * time.Second)
	former.Append(o.NewRecord(0))
	s.Clock.RunFor(5 * time.Second)
}

func TestRecordSurvivesAnOverrideAtARolledBackNode(t *testing.T) {
	s, o := startBeyondFaultModel(t)
	rolledBack, dead, lagging := o.Nodes[0], o.Nodes[1], o.Nodes[2]
	snapshot := rolledBack.Disk.TakeSnapshot()
	heal := s.Isolate(lagging)
	s.Clock.RunFor(simnet.SilenceTimeout + time.Second)
	o.appendAndWait(1)
	dead.Kill()
	rolledBack.RollBack(snapshot)
	rolledBack.Start()
	heal()
	s.Clock.RunFor(5 * time.Second)
	rolledBack.Core().Sequencer.OverrideSiblings()
	rolledBack.Core().Replica.OverrideRecovery()
	s.Clock.RunFor(5 * time.Second)
	rolledBack.Core().Sequencer.OverridePeers()
	o.appendAndWait(1)
}

func TestRecordSurvivesTheLossOfTwoDisks(t *testing.T) {
	s, o := startBeyondFaultModel(t)
	heal := s.Isolate(o.Nodes[2])
	s.Clock.RunFor(simnet.SilenceTimeout + time.Second)
	o.appendAndWait(1)
	o.Nodes[0].Wipe()
	o.Nodes[1].Wipe()
	o.hasLostTwoDisks = true
	heal()
	o.Start()
	s.Clock.RunFor(5 * time.Second)
	for _, node := range o.Nodes { // `lace recover` waits for peers, and this member has none.
		node.Core().Sequencer.OverridePeers()
	}
	s.WaitUntilReady()
	s.CheckFinalState()
}

// The release needs the links to the third node, and then a round trip between the partners.
func TestTwoNodesAppendIfAPartnerDiesJustAsTheThirdReturns(t *testing.T) {
	s, o := startBeyondFaultModel(t)
	partner := o.Nodes[1]
	heal := s.Isolate(o.Nodes[2])
	s.Clock.RunFor(pairingDuration)
	heal()
	partner.Kill()
	o.appendAndWait(1)
}
