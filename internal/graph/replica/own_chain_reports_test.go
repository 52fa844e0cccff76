package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/roster"
)

func TestPeerReportCountsOnlyAfterItsAmendments(t *testing.T) {
	m := newMesh(t, 3, 1)
	restarted, peer, revoked := m.getNode(0, 0), m.getNode(1, 0), m.members.Members[2].ID
	m.cutPower(restarted)
	change := roster.Change{Revoke: &roster.Revocation{LastGood: block.ID{Creator: revoked}}}
	peer.AddUpdate(m.members.Amend(peer.Roster(), change))
	m.RunFor(5 * time.Second)
	m.start(restarted)
	restarted.loop.SetJobsHanging(true) // The amendment cannot become durable.
	isCounted := func() bool {
		return slices.ContainsFunc(restarted.ListPeerReports(), func(report PeerReport) bool {
			return report.Member == peer.peer.Member && report.IsRecovered
		})
	}
	if m.RunUntil(5*time.Second, isCounted) {
		t.Fatal("the report counts before the peer's amendment is in effect")
	}
	restarted.loop.SetJobsHanging(false)
	if !m.RunUntil(5*time.Second, isCounted) || !restarted.IsBarred(revoked) {
		t.Fatalf("the reports are %v, expected the peer's to count with its amendment", restarted.ListPeerReports())
	}
}
