package endtoend

import (
	"fmt"
	"maps"
	"os"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
)

// TestOperatorsGuide takes a consortium through every procedure of the guide
// while its members append.
func TestOperatorsGuide(t *testing.T) {
	t.Parallel()
	g := loadGuide(t)
	alder, birch, cedar := createSite(g, "alder"), createSite(g, "birch"), createSite(g, "cedar")
	createNetwork(g, alder, birch, cedar)
	governors := []*site{birch, cedar}
	alderLoad, birchLoad, cedarLoad := startSiteLoad(alder), startSiteLoad(birch), startSiteLoad(cedar)

	t.Log("admit a fourth member")
	damson := admitMember(g, "damson", alder, governors)
	damsonLoad := startSiteLoad(damson)
	damsonLoad.waitForProgress()

	t.Log("rotate every kind of key")
	alder.rotateToken(alderLoad)
	alder.rotateSigningKey()
	alder.replaceRootKey(governors)
	t.Log("replace the root key again, after its loss")
	requireNoError(t, os.Remove(alder.offline.locate("root.key")))
	alder.replaceRootKey(governors)
	alderLoad.waitForProgress()

	t.Log("replace a dead node")
	alder.replaceNode(alder.findLeader())
	alderLoad.waitForProgress()

	t.Log("recover from one node")
	alderLoad.stop()
	alderLoad.checkBlocks(alder.organization)
	alder.recoverFromOneNode()
	alderLoad.resume()

	t.Log("restore an organization")
	lostPayloads := restoreOrganization(birch, birchLoad, alder)

	t.Log("revoke a member")
	revokeMember(cedar, cedarLoad, alder, []*site{birch, cedar}, birch, damson)

	for _, l := range []*load{alderLoad, birchLoad, damsonLoad} {
		l.waitForProgress()
		l.stop()
		l.checkBlocks(alder.organization, birch.organization, damson.organization)
		payloadByID := l.listAcknowledged()
		maps.DeleteFunc(payloadByID, func(id, _ string) bool { return lostPayloads[id] != "" })
		l.checkContent(payloadByID)
	}
	damson.processes[0].Stop()
	g.run("Check a data directory", 0, damson.nodes[0])
	g.requireEveryStepHasRun()
}

func createNetwork(g *guide, founders ...*site) {
	const title = "Found a network"
	var offlineHosts []*host
	for _, founder := range founders {
		g.deliver(founder.offline, founders[0].offline)
		offlineHosts = append(offlineHosts, founder.offline)
	}
	g.run(title, 0, offlineHosts[0])
	g.deliver(offlineHosts[0], offlineHosts...)
	for _, founder := range founders {
		g.run(title, 1, founder.offline)
		founder.installAndStart()
	}
	for _, founder := range founders {
		founder.finishFirstStart()
	}
}

// startSiteLoad starts a load that also accounts for the guide's first append.
func startSiteLoad(s *site) *load {
	l := &load{organization: s.organization}
	var ids []string
	waitUntil(s.t, func() error {
		ids = l.listRecordIDs(s.api)
		if len(ids) != 1 {
			return fmt.Errorf("%s exposes %d own records, expected 1", s.Name, len(ids))
		}
		return nil
	})
	l.payloadByID = map[string]string{ids[0]: "first decision\n"}
	l.nextIndex.Add(1)
	s.t.Cleanup(l.stop)
	l.resume()
	return l
}

func admitMember(g *guide, name string, sponsor *site, governors []*site) *site {
	const title = "Admit a member"
	candidate := createSite(g, name)
	g.deliver(candidate.offline, sponsor.workstation)
	g.run(title, 0, sponsor.workstation, "CANDIDATE="+name)
	sponsor.collectSignatures(governors)
	sponsor.submitAmendment()
	g.run(title, 1, sponsor.workstation)
	g.deliver(sponsor.workstation, candidate.offline)
	candidate.installAndStart()
	candidate.finishFirstStart()
	return candidate
}

// restoreOrganization returns the appends whose content is gone: those after the backup, and an erased one.
func restoreOrganization(s *site, l *load, observer *site) map[string]string {
	l.waitForProgress()
	l.stop()
	l.checkBlocks(s.organization)
	backedUp := l.listAcknowledged()
	s.guide.run("Back up", 0, s.workstation)
	var erasedID string
	for erasedID = range backedUp {
		break
	}
	requireNoError(s.t, os.WriteFile(s.workstation.locate("request.ids"), []byte(erasedID+"\n"), 0o600))
	s.guide.run("Answer an erasure request", 0, s.workstation)
	s.guide.run("Answer an erasure request", 1, s.workstation)
	l.resume()
	l.waitForProgress()
	l.stop()
	l.checkBlocks(observer.organization)
	lost := l.listAcknowledged()
	maps.DeleteFunc(lost, func(id, _ string) bool { return backedUp[id] != "" && id != erasedID })

	s.restoreBackup()
	startAll(s.organization)
	for id := range lost {
		expected := lacev1.ContentState_CONTENT_STATE_LOST
		if id == erasedID {
			expected = lacev1.ContentState_CONTENT_STATE_ERASED
		}
		content, err := s.api.GetContent(newContext(s.t), &lacev1.GetContentRequest{Id: id})
		if err != nil || content.GetState() != expected {
			s.t.Fatalf("content of %s after the restore is %v, %v; expected %v", id, content, err, expected)
		}
	}
	l.resume()
	return lost
}

func revokeMember(s *site, l *load, sponsor *site, governors []*site, others ...*site) {
	l.stop()
	l.checkBlocks(sponsor.organization)
	ctx := newContext(s.t)
	lastGood, err := s.api.Append(ctx, &lacev1.AppendRequest{Payload: []byte("last good block")})
	requireNoError(s.t, err)
	runLace(s.t, "--profile", sponsor.Profile, "get", lastGood.GetId(), "--wait", "1m")
	s.guide.run("Revoke a member", 0, sponsor.workstation, "MEMBER="+s.Name, "BLOCK_ID="+lastGood.GetId())
	sponsor.collectSignatures(governors)
	sponsor.submitAmendment()
	for _, other := range append(others, sponsor) {
		for index := range other.nodes {
			waitUntil(s.t, func() error { return other.checkUnlinked(index, s.ID, lastGood.GetId()) })
		}
	}
	s.checkContent(l.listAcknowledged())
}

// checkUnlinked requires that a node knows a member's revocation and has no link to it.
func (o *organization) checkUnlinked(nodeIndex int, member, lastGoodID string) error {
	ctx, node := newContext(o.t), o.nodeAPIs[nodeIndex]
	members, err := node.GetRoster(ctx, &lacev1.GetRosterRequest{})
	requireNoError(o.t, err)
	for _, described := range members.GetMembers() {
		if described.GetId() == member && described.GetRevokedAfter() != lastGoodID {
			return fmt.Errorf("node %d of %s lacks the revocation", nodeIndex, o.Name)
		}
	}
	status, err := node.GetStatus(ctx, &lacev1.GetStatusRequest{})
	requireNoError(o.t, err)
	for _, link := range status.GetLinks() {
		if link.GetMember() == member {
			return fmt.Errorf("node %d of %s still links to the revoked member", nodeIndex, o.Name)
		}
	}
	return nil
}
