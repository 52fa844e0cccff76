package cluster

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// siteTimeoutTicks is how long commits wait for the lone node, and how long it must keep up before they do so again.
const siteTimeoutTicks = uint64(time.Second/TickInterval) + 1

// Sites says where the nodes run. The zero value is one site.
type Sites struct {
	// Names is empty, or has the site of each node index.
	Names []string
	// IsStrict commits nothing while a site is away.
	IsStrict bool
}

// FindLoneNode returns the index of the node whose siblings share another site, or NoNode. With one site or three, all
// quorums are alike.
func (s Sites) FindLoneNode() int {
	for index, name := range s.Names {
		first, second := s.Names[(index+1)%network.NodeCount], s.Names[(index+2)%network.NodeCount]
		if first == second && first != name {
			return index
		}
	}
	return NoNode
}

func (s Sites) getRule() clusterwire.SiteRule {
	return clusterwire.SiteRule{LoneRaftID: getRaftID(s.FindLoneNode()), IsStrict: s.IsStrict}
}

// siteGate makes each commit reach both of two sites. The leader hides from Raft, and from the followers that commit by
// themselves, whatever the lone node has not synced. So no receipt, erasure or published block precedes the second site.
// See journal/two-sites.md.
type siteGate struct {
	*Options
	siblings  siblings
	consensus *consensus
	// loneIndex is Sites.FindLoneNode.
	loneIndex int

	// isAway is set while this leader has given up on the lone node.
	isAway bool
	// lastIndexes has the log's last index at each of the recent ticks of this leader, the oldest first.
	lastIndexes []uint64
	// currentTicks counts while the lone node keeps up.
	currentTicks uint64
}

// isClosed reports whether commits wait for the lone node.
func (g *siteGate) isClosed() bool { return g.loneIndex != NoNode && (!g.isAway || g.Sites.IsStrict) }

// isRequired reports whether commits wait for peer.
func (g *siteGate) isRequired(peer *sibling) bool {
	return peer.nodeIndex == g.loneIndex && g.isClosed()
}

// getLoneDurableIndex returns the last entry that the lone node has synced.
func (g *siteGate) getLoneDurableIndex() uint64 {
	if lone := g.siblings.get(g.loneIndex); lone != nil {
		return g.consensus.getProgress(lone).Match
	}
	return g.Log.Durable().Index
}

// limit returns index, or the last entry before it that the leader may commit together with peer.
func (g *siteGate) limit(peer *sibling, index uint64) uint64 {
	if !g.isClosed() || peer.nodeIndex == g.loneIndex {
		return index
	}
	// No entry of an earlier term commits by itself. The first of this term is empty, and matters only for those.
	c := g.consensus
	harmlessIndex := max(c.commit, c.termStartIndex-1)
	if c.commit+1 == c.termStartIndex {
		harmlessIndex++
	}
	return min(index, max(harmlessIndex, g.getLoneDurableIndex()))
}

// admitResponse lowers a follower's acknowledgement to the limit, and reports whether Raft should see it.
func (g *siteGate) admitResponse(peer *sibling, response *raftpb.Message) bool {
	if g.loneIndex == NoNode || !g.consensus.isLeader() || response.GetReject() || response.GetTerm() != g.consensus.term {
		return true
	}
	index := g.limit(peer, response.GetIndex())
	if index == response.GetIndex() {
		return true
	}
	peer.follower.heldIndex, response.Index = max(peer.follower.heldIndex, response.GetIndex()), &index
	return index > g.consensus.getProgress(peer).Match
}

// advance passes on the acknowledgements that the lone node has caught up with.
func (g *siteGate) advance() error {
	if g.loneIndex == NoNode || !g.consensus.isLeader() {
		return nil
	}
	if !g.isAway && g.isLoneAbsent() {
		g.setAway()
	}
	for _, peer := range g.siblings {
		held := &peer.follower.heldIndex
		if *held == 0 {
			continue
		}
		index := g.limit(peer, *held)
		if index > g.consensus.getProgress(peer).Match {
			g.consensus.step(&raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: new(peer.getRaftID()), Term: new(g.consensus.term), Index: &index,
			})
		}
		if index == *held {
			*held = 0
		}
	}
	return g.consensus.processReady()
}

// isLoneAbsent reports that the lone node is a sibling that stops, or has been out of reach for siteTimeoutTicks.
func (g *siteGate) isLoneAbsent() bool {
	lone := g.siblings.get(g.loneIndex)
	return lone != nil && (lone.isStopping || uint64(lone.absentTicks) >= siteTimeoutTicks)
}

func (g *siteGate) handleLeaderChange() {
	g.lastIndexes, g.isAway = nil, false
	// The timeout includes the silence of a lone node that has led.
	if lone := g.siblings.get(g.loneIndex); lone != nil && g.consensus.isLeader() {
		g.lastIndexes = slices.Repeat([]uint64{g.Log.Last().Index}, min(lone.silentTicks, int(siteTimeoutTicks)-1))
	}
}

func (g *siteGate) tick() {
	if g.loneIndex == NoNode || !g.consensus.isLeader() {
		return
	}
	if uint64(len(g.lastIndexes)) > siteTimeoutTicks {
		g.lastIndexes = slices.Delete(g.lastIndexes, 0, 1)
	}
	g.lastIndexes = append(g.lastIndexes, g.Log.Last().Index)
	// lacks reports whether the lone node has not synced the log as it was tickCount ticks ago.
	lacks := func(tickCount uint64) bool {
		count := uint64(len(g.lastIndexes))
		return count > tickCount && g.getLoneDurableIndex() < g.lastIndexes[count-1-tickCount]
	}
	lone := g.siblings.get(g.loneIndex)
	if g.currentTicks++; lacks(siteTimeoutTicks/2) || lone != nil && (!lone.isPresent() || lone.isStopping) {
		g.currentTicks = 0
	}
	if !g.isAway && lacks(siteTimeoutTicks) {
		g.setAway()
	} else if g.isAway && g.currentTicks >= siteTimeoutTicks {
		g.isAway = false
		g.Logger.Info("commits reach both sites again")
	}
}

func (g *siteGate) setAway() {
	g.isAway, g.currentTicks = true, 0
	g.Logger.Warn("the node of the second site is away or lags", "lone_node", g.loneIndex, "strict", g.Sites.IsStrict)
}

// IsSiteAway reports that commits reach only one of two sites, or none if Sites.IsStrict. Only the leader knows of a
// node that merely lags.
func (n *Node) IsSiteAway() bool {
	return n.sites.isAway || !n.consensus.isLeader() && n.sites.isLoneAbsent()
}

// CheckSites fails while a strict node would commit nothing.
func (n *Node) CheckSites() error {
	if n.options.Sites.IsStrict && n.IsSiteAway() {
		return fmt.Errorf("mesh.require_two_sites is set, and node %d in the second site is away or lags", n.sites.loneIndex)
	}
	return nil
}

// HasSiteMismatch reports a sibling that would wait for another node, or none, if it led.
func (n *Node) HasSiteMismatch() bool {
	return slices.ContainsFunc(n.siblings[:], func(peer *sibling) bool {
		return peer.isAdmitted && peer.hello.Sites != n.fence.sites
	})
}
