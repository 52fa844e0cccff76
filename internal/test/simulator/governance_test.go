package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/adversary"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

func (o *Organization) getRoster() *roster.Roster { return o.Nodes[0].Core().Replica.Roster() }

func (o *Organization) changeGovernors(label string) {
	o.Nodes[0].Amend(newGovernorChange(o.getRoster(), label))
	o.simulation.Clock.RunFor(2 * time.Second)
}

func (o *Organization) revoke(other *Organization) {
	lastGood := o.Nodes[0].Core().Store.Durable().Head(other.ID)
	o.Nodes[0].Amend(roster.Change{Revoke: &roster.Revocation{LastGood: lastGood}})
	o.simulation.Clock.RunFor(2 * time.Second)
}

func (s *Simulation) waitForGovernor(name string) {
	s.WaitUntil(SyncTimeout, "the election of "+name, func() error {
		for _, node := range s.ListHonestNodes() {
			if actual := node.Core().Replica.Roster().Governance().Governors[0].Name; actual != name {
				return fmt.Errorf("%v follows %q", node, actual)
			}
		}
		return nil
	})
}

func TestCompetingGovernorChangesConverge(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 3})
	majority, minority := s.Organizations[0], s.Organizations[2]
	heal := s.Isolate(minority.Nodes...)
	majority.changeGovernors("left")
	minority.changeGovernors("right")
	heal()
	s.waitForGovernor("left")
	minority.Nodes[0].Amend(roster.Change{ActivateFormat: &roster.FormatActivation{Version: 1}})
	s.Clock.RunFor(time.Second)
	s.CheckFinalState()
	if members := majority.getRoster(); len(members.Amendments()) != 2 || len(members.ListVoidAmendments()) != 1 {
		t.Errorf("%d amendments are in effect and %d are void, expected 2 and 1",
			len(members.Amendments()), len(members.ListVoidAmendments()))
	}
}

// Each member's neighbors follow the other change, so prompt votes swap sides in every round.
func TestVotesInFlightDoNotSwapSidesForever(t *testing.T) {
	for name, config := range map[string]Config{
		"line": {OrganizationCount: 3, Edges: [][2]int{{0, 1}, {1, 2}}},
		"ring": {OrganizationCount: 4, Edges: [][2]int{{0, 1}, {1, 2}, {2, 3}, {0, 3}}},
	} {
		t.Run(name, func(t *testing.T) {
			config.RoundTrip = 400 * time.Millisecond
			s := startScenario(t, config)
			for index, organization := range s.Organizations {
				organization.Nodes[0].Amend(newGovernorChange(organization.getRoster(), fmt.Sprint(index%2)))
			}
			s.Clock.RunFor(SyncTimeout)
			for range 50 {
				s.Clock.RunFor(100 * time.Millisecond)
				if err := s.checkRostersAgree(); err != nil {
					t.Fatal(err)
				}
			}
		})
	}
}

func TestBlocksThatPointToAVoidAdmissionStillSpread(t *testing.T) {
	s := startScenario(t, Config{
		OrganizationCount: 4, Applicant: 3, Absent: []int{3}, Edges: [][2]int{{0, 1}, {1, 2}, {2, 3}},
	})
	minority, applicant := s.Organizations[2], s.Organizations[3]
	heal := s.Isolate(append(minority.Nodes[:3:3], applicant.Nodes...)...)
	s.Organizations[0].changeGovernors("left")
	minority.Nodes[0].Core().Replica.AddUpdate(s.admission)
	applicant.Start()
	s.WaitUntilReady()
	record := applicant.appendAndWait(1)[0]
	s.waitForExposure(record.ID, minority)
	reference := minority.NewRecord(0)
	reference.Request.References = []block.ID{record.ID}
	minority.Append(reference)
	s.WaitForAcknowledgment(reference)

	heal()
	s.waitForExposure(reference.ID, s.Organizations[:3]...)
	s.WaitUntil(SyncTimeout, "the applicant's notice", func() error {
		if reason := applicant.Nodes[0].Core().Replica.DescribeBar(applicant.ID); !strings.Contains(reason, "admission") {
			return fmt.Errorf("the reason is %q", reason)
		}
		return nil
	})

	// The governors in office sign the admission again.
	minority.Nodes[0].Amend(roster.Change{Admit: &roster.Admission{Member: applicant.member.Description}})
	s.WaitUntil(SyncTimeout, "the second admission", func() error {
		if applicant.Nodes[0].Core().Replica.IsBarred(applicant.ID) {
			return nodeError{applicant.Nodes[0]}
		}
		return nil
	})
	applicant.appendAndWait(1)
	s.WaitForSync()
}

func TestSidesThatRevokedEachOtherMeetAgain(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 3, Edges: [][2]int{{0, 1}, {1, 2}}})
	middle, last := s.Organizations[1], s.Organizations[2]
	heal := s.Isolate(last.Nodes...)
	s.Clock.RunFor(5 * time.Second)
	middle.revoke(last)
	last.revoke(middle)
	heal()
	s.WaitUntil(SyncTimeout, "the end of the split", s.checkRostersAgree)
	for _, node := range s.ListHonestNodes() {
		graph := node.Core().Replica
		for _, revoked := range []*Organization{middle, last} {
			if reason := graph.DescribeBar(revoked.ID); !strings.Contains(reason, "revoked") {
				t.Errorf("%v bars member %v because %q, expected its revocation", node, revoked.ID, reason)
			}
		}
		if governors := graph.Roster().Governance().Governors; len(governors) != 1 {
			t.Errorf("the governors at %v are %v, expected only the unrevoked one", node, governors)
		}
	}
}

func TestRetiredGovernorsCannotForgeABlockOrMisleadAWipedNode(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 4, Dishonest: []int{3}})
	victim, accomplice := s.Organizations[0], s.Organizations[3]
	victim.appendAndWait(1)
	victim.changeGovernors("genuine")
	s.waitForGovernor("genuine")

	forgedRoot := s.keys.DeriveKey("forged root")
	state := roster.RootState{Member: victim.ID, RootKey: roster.Key(testnetwork.PublicKey(forgedRoot))}
	replacement := s.keys.Amend(s.keys.Roster, roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}})
	invented := testnetwork.Must(s.keys.Roster.Apply(replacement))
	graph := accomplice.Nodes[0].Core().Replica
	graph.AddUpdate(replacement)
	for attempt := range 16 { // so that one has a lower hash than the genuine change
		graph.AddUpdate(s.keys.Amend(invented, newGovernorChange(invented, fmt.Sprint("invented ", attempt))))
	}
	s.Clock.RunFor(time.Second)
	wiped := s.Organizations[1].Nodes[0]
	wiped.Wipe()
	wiped.Start()

	forger := victim.GetIdentity()
	forger.Signer = forgedRoot
	forger.Credential = testnetwork.Must(
		block.SignCredential(forgedRoot, s.keys.ID, victim.ID, block.PublicKey(state.RootKey), 1))
	s.WaitUntilReady()
	for _, parent := range []block.ID{victim.getHead(), {Creator: victim.ID, Hash: s.keys.ID}} {
		ranges, _ := forger.SignBranch(adversary.Branch{Parent: parent, BlockCount: 1, HasCredential: true})
		accomplice.sendRanges(ranges, s.Organizations[:3]...)
	}
	s.Clock.RunFor(time.Second)
	s.waitForGovernor("genuine")
	if count := len(wiped.Core().Replica.Roster().ListVoidAmendments()); count != 17 {
		t.Errorf("the wiped node holds %d void amendments, expected 17", count)
	}
	victim.appendAndWait(1)
	s.CheckFinalState() // The checker refuses a block or a conviction of an honest member that it has not signed.
}
