package simulator

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// electionTimeout exceeds the voters' backoff after a few lost votes.
const electionTimeout = 2 * time.Minute

// governanceRun draws amendments, and holds every key that has ever governed.
type governanceRun struct {
	*Simulation
	random      *rand.Rand
	privateKeys map[roster.Key]ed25519.PrivateKey
	// minority is less than half of the members. Only they are revoked, and only they vote for the attack.
	minority, majority []*Organization
	// history has each roster from which an amendment was proposed.
	history []*roster.Roster
}

func startGovernanceRun(t *testing.T, seed uint64) *governanceRun {
	random := rand.New(rand.NewPCG(seed, 1))
	count := selectOne(random, 3, 3, 4, 5, 5, 7)
	s := New(t, Config{Seed: seed, Log: getLog(), OrganizationCount: count, Degree: count})
	s.WaitUntilReady()
	majorityCount := count - (count-1)/2
	g := &governanceRun{
		Simulation: s, random: random, privateKeys: map[roster.Key]ed25519.PrivateKey{},
		majority: s.Organizations[:majorityCount], minority: s.Organizations[majorityCount:],
	}
	for _, member := range s.keys.Members {
		g.privateKeys[member.Description.RootKey] = member.RootKey
	}
	return g
}

func (g *governanceRun) generateKey() roster.Key {
	key := g.keys.DeriveKey(fmt.Sprint("governance ", len(g.privateKeys)))
	public := roster.Key(testnetwork.PublicKey(key))
	g.privateKeys[public] = key
	return public
}

func (g *governanceRun) drawGovernors(current *roster.Roster) roster.Change {
	var governors []roster.Governor
	rootKeyShare := selectOne(g.random, 0, 0.7, 1)
	for _, organization := range g.Organizations {
		if member, _ := current.Member(organization.ID); member.Revocation == nil && g.random.Float64() < rootKeyShare {
			governors = append(governors, roster.Governor{Name: member.Name, Key: roster.Key(member.CurrentRootKey())})
		}
	}
	if len(governors) == 0 {
		governors = []roster.Governor{{Name: "secretariat", Key: g.generateKey()}}
	}
	return roster.Change{ChangeGovernors: &roster.GovernorChange{Governance: roster.NewGovernance(governors)}}
}

func (g *governanceRun) newRevocation(target *Organization) roster.Change {
	return roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: target.ID, Hash: g.keys.ID}}}
}

func (g *governanceRun) newReplacement(target *Organization) roster.Change {
	state := roster.RootState{Member: target.ID, RootKey: g.generateKey()}
	return roster.Change{ReplaceRootKey: &roster.RootKeyChange{RootState: state}}
}

// signAmendment signs with those of keys that govern in base.
func (g *governanceRun) signAmendment(base *roster.Roster, amendment *roster.Amendment, keys []roster.Key) []byte {
	governance := base.Governance()
	for _, key := range keys {
		if _, isGovernor := governance.FindGovernor(key); isGovernor {
			testnetwork.Must(0, amendment.Sign(g.privateKeys[key]))
		}
	}
	return amendment.AppendEncoding(nil)
}

// drawSigners returns count random governors.
func (g *governanceRun) drawSigners(governance roster.Governance, count int) (keys []roster.Key) {
	for _, index := range g.random.Perm(len(governance.Governors))[:count] {
		keys = append(keys, governance.Governors[index].Key)
	}
	return keys
}

// submitChange signs with a threshold of the governors, or with one more.
func (g *governanceRun) submitChange(node *Node, change roster.Change) {
	graph := node.Core().Replica
	base := graph.Roster()
	amendment, err := base.Propose(change)
	if err != nil { // The member is the only governor.
		return
	}
	g.history = append(g.history, base)
	governance := base.Governance()
	signerCount := min(governance.Threshold+g.random.IntN(2), len(governance.Governors))
	graph.SubmitUpdate(g.signAmendment(base, amendment, g.drawSigners(governance, signerCount)), func(err error) {
		g.logf("%v has taken amendment %v: error %v", node, amendment.Hash(), err)
	})
	g.Clock.RunFor(g.Clock.DrawDuration(0, time.Second))
}

// waitForElection returns the roster once all nodes agree on it, and no member owes a vote.
func (s *Simulation) waitForElection() *roster.Roster {
	s.WaitUntil(electionTimeout, "the end of the election", func() error {
		expectedCount := len(s.Organizations[0].getRoster().Updates())
		for _, node := range s.ListHonestNodes() {
			members, o := node.Core().Replica.Roster(), node.organization
			if len(members.Updates()) != expectedCount || len(members.ProposeVotes(o.ID, o.keyring.Credentials())) > 0 {
				return nodeError{node}
			}
		}
		return s.checkRostersAgree()
	})
	s.Clock.RunFor(time.Second) // A vote replaces its predecessor, so the count does not show that it has arrived.
	s.check(s.Organizations[0], s.checkRostersAgree())
	return s.Organizations[0].getRoster()
}

// raceAmendments submits up to four amendments, on both sides of a partition.
func (g *governanceRun) raceAmendments() {
	isolated := selectOne(g.random, g.majority...)
	heal := g.Isolate(isolated.Nodes...)
	for range 1 + g.random.IntN(4) {
		node := selectOne(g.random, selectOne(g.random, isolated, selectOne(g.random, g.majority...)).Nodes...)
		switch g.random.IntN(4) {
		case 0:
			g.submitChange(node, g.drawGovernors(node.Core().Replica.Roster()))
		case 1:
			g.submitChange(node, g.newReplacement(selectOne(g.random, g.Organizations...)))
		default:
			g.submitChange(node, g.newRevocation(selectOne(g.random, g.minority...)))
		}
	}
	heal()
	g.waitForElection()
}

func (g *governanceRun) changeGovernors() {
	g.submitChange(g.majority[0].Nodes[0], g.drawGovernors(g.majority[0].getRoster()))
	g.waitForElection()
}

// rotateKeys replaces the root key and the signing key of each member of the majority, and destroys the old signing key.
// It does so within the term of one governor set, whose successor the members elect with the new keys alone.
func (g *governanceRun) rotateKeys() {
	g.changeGovernors()
	defer g.changeGovernors()
	for _, o := range g.majority {
		g.submitChange(o.Nodes[0], g.newReplacement(o))
		member, _ := g.waitForElection().Member(o.ID)
		rotated := *o.member
		rotated.RootKey = g.privateKeys[roster.Key(member.CurrentRootKey())]
		o.member = &rotated
		g.checker.AddRootKey(o.ID, member.CurrentRootKey())
		o.appendAndWait(1) // The credential starts at the next sequence.
		o.RotateKey()
		g.WaitUntil(SyncTimeout, "the destruction of the old signing key", func() error {
			if o.DestroyRetiredKeys(); len(o.keyring.Credentials()) > 1 || o.isRotating {
				return fmt.Errorf("%v holds %d keys", o, len(o.keyring.Credentials()))
			}
			return nil
		})
	}
}

// attackRoster signs with every key out of office and with one too few of those in office, and votes with the minority.
func (g *governanceRun) attackRoster(settled *roster.Roster) {
	inOffice := settled.Governance()
	keys := slices.SortedFunc(maps.Keys(g.privateKeys), func(a, b roster.Key) int { return bytes.Compare(a[:], b[:]) })
	keys = slices.DeleteFunc(keys, func(key roster.Key) bool {
		_, isGovernor := inOffice.FindGovernor(key)
		return isGovernor
	})
	keys = append(keys, g.drawSigners(inOffice, inOffice.Threshold-1)...)
	graph, serial := g.majority[0].Nodes[0].Core().Replica, uint64(1<<40)
	for range 16 {
		base := selectOne(g.random, g.history...)
		change := g.newRevocation(selectOne(g.random, g.majority...))
		if g.random.IntN(2) == 0 {
			change = g.drawGovernors(base)
		}
		amendment, err := base.Propose(change)
		if err != nil {
			continue
		}
		amendment.Version = selectOne[uint8](g.random, 0, 3)
		update := g.signAmendment(base, amendment, keys)
		invented, err := base.Apply(update)
		if err != nil { // The keys do not reach the threshold of base.
			continue
		}
		g.history = append(g.history, invented)
		graph.AddUpdate(update)
		if amendment.ChangeGovernors != nil {
			serial += 1 << 20
			for _, o := range g.minority {
				vote := &roster.Amendment{Network: g.keys.ID, Authority: g.keys.ID, Change: roster.Change{
					Vote: &roster.Vote{Amendment: amendment.Hash(), Serial: serial, Credential: o.member.Credential},
				}}
				testnetwork.Must(0, vote.Sign(o.member.SigningKey))
				graph.AddUpdate(vote.AppendEncoding(nil))
			}
		}
		g.Clock.RunFor(100 * time.Millisecond)
		g.checkRosterIsUnchanged(settled)
	}
}

func (g *governanceRun) checkRosterIsUnchanged(expected *roster.Roster) {
	hasSameHash := func(a, b roster.Update) bool { return a.Hash == b.Hash }
	for _, node := range g.ListHonestNodes() {
		if actual := node.Core().Replica.Roster(); !slices.EqualFunc(
			actual.Amendments(),
			expected.Amendments(),
			hasSameHash,
		) {
			g.failf("a minority has changed the roster of %v: the governors are %v, expected %v",
				node, actual.Governance(), expected.Governance())
		}
	}
}

func TestNoMinorityTakesOverAfterRandomAmendments(t *testing.T) {
	t.Parallel()
	runSeeds(t, max(*seedCount/4, 1), func(t *testing.T, seed uint64) {
		g := startGovernanceRun(t, seed)
		g.history = append(g.history, g.keys.Roster)
		for range 1 + g.random.IntN(4) {
			selectOne(g.random, g.raceAmendments, g.raceAmendments, g.rotateKeys)()
		}
		settled := g.waitForElection()
		var exported [][]byte
		for _, amendment := range settled.Amendments() {
			exported = append(exported, amendment.Encoding)
		}
		if _, err := g.keys.Roster.Apply(exported...); err != nil {
			g.failf("the exported amendments do not verify: %v", err)
		}
		g.attackRoster(settled)
		restarted := selectOne(g.random, g.majority...)
		restarted.PowerOff()
		restarted.Start()
		g.waitForExposure(restarted.appendAndWait(1)[0].ID, g.majority...)
		g.checkRosterIsUnchanged(settled)
	})
}

// The revocation of member 4 has the same form as one by a single governor with two revoked keys, so it cannot stand.
func TestThirdConcurrentRevocationIsReportedUntilAnotherGovernorSigns(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 5})
	submitRevocation := func(node *Node, target int, signerIndexes ...int) block.Hash {
		lastGood := block.ID{Creator: s.Organizations[target].ID, Hash: s.keys.ID}
		amendment := testnetwork.Must(s.keys.Roster.Propose(roster.Change{Revoke: &roster.Revocation{LastGood: lastGood}}))
		for _, index := range signerIndexes {
			testnetwork.Must(0, amendment.Sign(s.keys.Members[index].RootKey))
		}
		isAccepted := false
		node.Core().Replica.SubmitUpdate(amendment.AppendEncoding(nil), func(err error) { isAccepted = err == nil })
		if s.Clock.RunFor(2 * time.Second); !isAccepted {
			t.Fatalf("%v refuses the revocation of member %d", node, target)
		}
		return amendment.Hash()
	}
	expectStanding := func(revokedCount int, expectedVoid ...block.Hash) {
		t.Helper()
		s.waitForElection()
		for _, node := range s.ListHonestNodes() {
			graph := node.Core().Replica
			for index, organization := range s.Organizations {
				if expected := index >= 2 && index < 2+revokedCount; graph.IsBarred(organization.ID) != expected {
					t.Errorf("%v has member %d revoked: %t, expected %t", node, index, !expected, expected)
				}
			}
			hasHash := func(update roster.Update, hash block.Hash) bool { return update.Hash == hash }
			if void := graph.Roster().ListVoidAmendments(); !slices.EqualFunc(void, expectedVoid, hasHash) {
				t.Errorf("%v lists %d void amendments, expected %v", node, len(void), expectedVoid)
			}
		}
	}
	connected, isolated := s.Organizations[0].Nodes[0], s.Organizations[1]
	heal := s.Isolate(isolated.Nodes...)
	submitRevocation(connected, 2, 0, 1, 3, 4)
	submitRevocation(connected, 3, 0, 1, 2, 4)
	third := submitRevocation(isolated.Nodes[0], 4, 1, 2, 3)
	heal()
	expectStanding(2, third)
	for _, node := range isolated.Nodes {
		if node.Core().Replica.CountLostAmendments() == 0 {
			t.Errorf("%v has not reported the loss of the revocation that it accepted", node)
		}
	}
	submitRevocation(isolated.Nodes[0], 4, 0, 1, 2, 3)
	expectStanding(3)
}

func TestNodeWithAnOutvotedPinIsNotCurrentUntilItsConfigurationIsCorrected(t *testing.T) {
	s := startScenario(t, Config{OrganizationCount: 3})
	genesis, own := s.keys.Roster, s.Organizations[0]
	s.Organizations[1].changeGovernors("winner")
	restartWith := func(configured *roster.Roster) error {
		own.roster = configured
		own.Nodes[0].Kill()
		own.Nodes[0].Start()
		s.Clock.RunFor(5 * time.Second)
		return own.Nodes[0].Core().Replica.CheckCurrent()
	}
	loser := s.keys.Amend(genesis, newGovernorChange(genesis, "loser"))
	if err := restartWith(testnetwork.Must(genesis.PinAll([][]byte{loser}))); !errors.Is(err, roster.ErrPinOutvoted) {
		t.Errorf("error with the losing change is %v, expected ErrPinOutvoted", err)
	}
	if err := restartWith(genesis); err != nil {
		t.Errorf("error without it is %v", err)
	}
	s.waitForGovernor("winner")
}
