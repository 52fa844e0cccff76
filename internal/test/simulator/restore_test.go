package simulator

import (
	"testing"
	"time"
)

func TestRestoredOrganizationWaitsForTheOnlyPeerWithItsLastBlock(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 4})
	o, holder := s.Organizations[0], s.Organizations[3]
	erased := o.appendAndWait(1)[0]
	o.Read(erased)
	s.WaitForSync()
	var backup Backup
	o.Nodes[0].BackUpOwnChain(func(taken Backup) { backup = taken })
	s.Clock.RunFor(time.Second)
	s.Organizations[1].PowerOff()
	s.Organizations[2].PowerOff()
	o.Erase(erased)
	s.WaitForClients()
	o.appendAndWait(1)
	s.WaitForSync()

	holder.PowerOff()
	o.RestoreAll(backup)
	for _, organization := range s.Organizations[:3] {
		organization.Start()
	}
	// The checker fails the run if this append takes a signed sequence, or if the read returns the erased content.
	record := o.AppendMany(1)[0]
	o.Read(erased)
	s.Clock.RunFor(time.Minute)
	if record.IsAcknowledged() {
		t.Fatalf("block %v was appended while a peer had not reported", record.ID)
	}
	holder.Start()
	s.WaitUntilReady()
	s.CheckFinalState()
}

func TestAllNodesRestartWhileOneNodeOfThePeerIsDown(t *testing.T) {
	for nodeIndex := range 3 {
		s := startScenario(t, Config{OrganizationCount: 2})
		o := s.Organizations[0]
		o.appendAndWait(1)
		s.WaitForSync()
		s.Organizations[1].Nodes[nodeIndex].PowerOff()
		o.PowerOff()
		o.Start()
		o.appendAndWait(1)
	}
}
