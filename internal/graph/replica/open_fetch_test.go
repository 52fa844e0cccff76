package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// tricklingPeer advertises blocks that nobody has, and keeps each fetch open with packs of one new block of its own.
type tricklingPeer struct {
	mesh  *mesh
	chain *testnetwork.Chain
	// fetches has the open fetch of each link.
	fetches map[network.Link]*tricklingFetch
	links   []network.Link
}

type tricklingFetch struct {
	id, sentSequence uint64
	credit           int64
}

func (p *tricklingPeer) HandleOpen(link network.Link) {
	p.links = append(p.links, link)
	var members wire.Members
	for _, member := range p.mesh.members.Roster.Members() {
		members.IDs = append(members.IDs, member.ID)
	}
	var progress wire.Progress
	var routes wire.Routes
	for index := range members.IDs {
		progress.Entries = append(progress.Entries, wire.ProgressEntry{Creator: index, Increase: 3000})
		routes.Entries = append(routes.Entries, wire.RouteEntry{Creator: index})
	}
	frame := wire.Append(wire.Append(nil, protocol.Current, &members), protocol.Current, &progress)
	link.Send(wire.Append(frame, protocol.Current, &routes))
}

func (p *tricklingPeer) HandleClose(link network.Link) { delete(p.fetches, link) }

func (p *tricklingPeer) HandleReadable(link network.Link) {
	for frame := link.Receive(); frame != nil; frame = link.Receive() {
		for len(frame) > 0 {
			var message wire.Message
			message, frame, _ = wire.Decode(frame, protocol.Current)
			switch message := message.(type) {
			case *wire.FetchRequest:
				started := &tricklingFetch{id: message.FetchID, credit: int64(message.Credit)}
				for _, id := range message.Held {
					if id.Creator == p.chain.Head().Creator {
						started.sentSequence = id.Sequence
					}
				}
				p.fetches[link] = started
			case *wire.FetchCredit:
				if open := p.fetches[link]; open != nil && open.id == message.FetchID {
					open.credit += int64(message.Credit)
				}
			}
		}
	}
}

func (p *tricklingPeer) sendPacks() {
	const minPackCredit = 16 << 10
	p.chain.Extend(1)
	for _, link := range p.links {
		if open := p.fetches[link]; open != nil && open.credit > 0 {
			signed := p.chain.SignRange(open.sentSequence+1, min(open.sentSequence+256, p.chain.Head().Sequence))
			open.sentSequence, open.credit = signed.Last(), open.credit-minPackCredit
			link.SendBulk(wire.Append(nil, protocol.Current, &wire.Pack{FetchID: open.id, Data: signed.AppendEncoding(nil)}))
		}
	}
}

// measureWorstVisibility publishes at the organizations for duration. It returns the longest time until all of nodes
// expose a publication.
func (m *mesh) measureWorstVisibility(
	duration time.Duration,
	nodes []*node,
	organizations ...int,
) (worst time.Duration) {
	type publication struct {
		id block.ID
		at time.Duration
	}
	var pending []publication
	isExposed := func(id block.ID) bool {
		for _, n := range nodes {
			if n.store.Durable().Head(id.Creator).Sequence < id.Sequence {
				return false
			}
		}
		return true
	}
	for end := m.Elapsed() + duration; m.Elapsed() < end; m.RunFor(100 * time.Millisecond) {
		for len(pending) > 0 && isExposed(pending[0].id) {
			pending = pending[1:]
		}
		if len(pending) > 0 {
			worst = max(worst, m.Elapsed()-pending[0].at)
		}
		for _, organization := range organizations {
			m.publish(organization, 15)
			pending = append(pending, publication{m.chains[organization].Head(), m.Elapsed()})
		}
	}
	return worst
}

// Organization 0 returns with a backlog. Only its links to the dishonest peer have stayed open, each with a fetch.
func TestPeerThatKeepsAFetchOpenStopsNeitherACatchUpNorSubscriptions(t *testing.T) {
	testtool.SkipIfShort(t)
	t.Parallel()
	for _, backlogRangeCount := range []int{100, 600} {
		t.Run(fmt.Sprint(backlogRangeCount), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, 5, 2)
			peer := &tricklingPeer{mesh: m, chain: m.chains[4], fetches: map[network.Link]*tricklingFetch{}}
			for _, dishonest := range m.nodes[12:] {
				m.cutPower(dishonest)
				m.links.Attach(dishonest.peer, peer)
			}
			m.Repeat(50*time.Millisecond, peer.sendPacks)
			m.RunFor(4 * time.Second)
			isolated, dishonest := m.members.Members[0].ID, peer.chain.Head().Creator
			m.links.Partition(func(from, to network.Peer) bool {
				return (from.Member == isolated) != (to.Member == isolated) && from.Member != dishonest && to.Member != dishonest
			})
			m.RunFor(4 * time.Second)
			for range backlogRangeCount {
				for organization := 1; organization < 4; organization++ {
					m.publish(organization, 250)
				}
				m.RunFor(50 * time.Millisecond)
			}
			m.links.Heal()
			if worst := m.measureWorstVisibility(15*time.Second, m.nodes[:12], 0, 1, 2, 3); worst > 10*time.Second {
				t.Errorf("an honest block takes %v, expected at most 10 s", worst)
			}
			for _, n := range m.nodes[:3] {
				if n.table.Backlog.IsLiveSuspended() {
					t.Errorf("%v has not resumed its subscriptions", n.peer)
				}
			}
		})
	}
}
