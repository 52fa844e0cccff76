package recovery

import (
	"slices"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/own/cluster"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	// maxSiblingReportTicks discards the reports of a sibling that has stopped repeating them each tick.
	maxSiblingReportTicks = 4
	// fetchTimeoutTicks is how long a peer's report of a later own block delays confirmation, so that the block can
	// be fetched. It applies once per peer, which keeps a dishonest one from blocking appends.
	fetchTimeoutTicks = uint64(5 * time.Second / cluster.TickInterval)
	// peerQuorumCount is how many nodes of a peer include a holder of each block that the peer has exposed.
	peerQuorumCount = 2
)

// peerReports collects, during one wait for confirmation, what the peers hold of the own chain. Each node links
// to the node of its own index at each peer, so the three nodes together hear from all nodes of a peer.
type peerReports struct {
	executor *cluster.Executor
	graph    Graph

	siblings [network.NodeCount]siblingReports
	excluded []block.MemberID
	// firstAheadTicks has when each peer first reported a later own block.
	firstAheadTicks map[block.MemberID]uint64
	// maxSequences has the last own block that each peer has reported.
	maxSequences map[block.MemberID]uint64
	// startTick is the tick of the first classification, if isStarted is set.
	startTick uint64
	isStarted bool
	// completeTick is when every peer had first reported after a restore, if isComplete is set.
	completeTick uint64
	isComplete   bool
	// hasReport is set once a recovered peer has reported, and so has delivered its documents.
	hasReport bool
}

type siblingReports struct {
	query *clusterwire.ConfirmationQuery
	tick  uint64
}

// peerClasses is the result of classifyPeers.
type peerClasses struct {
	// count is the number of peers that are not excluded.
	count int
	// missing are those of them that have not reported that they hold no later own block.
	missing []block.MemberID
	// incomplete are those of the others of which one node has not reported. It can hold a later own block alone.
	incomplete []block.MemberID
	// ahead are the peers whose later own block may still be fetched.
	ahead []block.MemberID
	// holders are the peers, not excluded, that have reported a later own block, however long ago.
	holders []block.MemberID
	// isEarly reports that the wait began less than fetchTimeoutTicks ago.
	isEarly bool
}

func newPeerReports(executor *cluster.Executor, graph Graph) *peerReports {
	return &peerReports{
		executor: executor, graph: graph,
		firstAheadTicks: map[block.MemberID]uint64{}, maxSequences: map[block.MemberID]uint64{},
	}
}

func (p *peerReports) listOwn() (reports []clusterwire.PeerReport) {
	for _, report := range p.graph.ListPeerReports() {
		reports = append(reports, clusterwire.PeerReport(report))
	}
	return reports
}

// listForSiblings adds an empty report for each peer, which the leader's restored roster may still lack.
func (p *peerReports) listForSiblings() []clusterwire.PeerReport {
	reports := p.listOwn()
	for _, peer := range p.graph.ListPeers() {
		reports = append(reports, clusterwire.PeerReport{Member: peer})
	}
	return reports
}

// countTicksSinceComplete counts from its first call, which follows the report of every peer.
func (p *peerReports) countTicksSinceComplete() uint64 {
	if !p.isComplete {
		p.isComplete, p.completeTick = true, p.executor.TickCount()
	}
	return p.executor.TickCount() - p.completeTick
}

// listAwaitedPeers returns this node's peers and, after a restore, the siblings' peers that its roster lacks.
func (p *peerReports) listAwaitedPeers(reports []clusterwire.PeerReport, isRestored bool) []block.MemberID {
	members := p.graph.Roster()
	peers := slices.Clone(p.graph.ListPeers())
	for _, report := range reports {
		if _, isKnown := members.Member(report.Member); isRestored && !isKnown && !slices.Contains(peers, report.Member) {
			peers = append(peers, report.Member)
		}
	}
	return peers
}

func (p *peerReports) recordSibling(nodeIndex int, query *clusterwire.ConfirmationQuery) {
	p.siblings[nodeIndex] = siblingReports{query, p.executor.TickCount()}
	p.exclude(query.ExcludedPeers)
}

// getSiblingQuery returns the last query of a sibling, or an empty one if that has expired.
func (p *peerReports) getSiblingQuery(nodeIndex int) clusterwire.ConfirmationQuery {
	sibling := p.siblings[nodeIndex]
	if sibling.query == nil || p.executor.TickCount()-sibling.tick > maxSiblingReportTicks {
		return clusterwire.ConfirmationQuery{}
	}
	return *sibling.query
}

func (p *peerReports) exclude(members []block.MemberID) {
	for _, member := range members {
		if !slices.Contains(p.excluded, member) {
			p.excluded = append(p.excluded, member)
		}
	}
}

// classifyPeers compares the reports with storeSequence, the last own block in this node's store.
func (p *peerReports) classifyPeers(storeSequence uint64, isRestored bool) (classes peerClasses) {
	if !p.isStarted {
		p.isStarted, p.startTick = true, p.executor.TickCount()
	}
	classes.isEarly = p.executor.TickCount()-p.startTick < fetchTimeoutTicks
	reports := p.listOwn()
	for nodeIndex := range p.siblings {
		reports = append(reports, p.getSiblingQuery(nodeIndex).Reports...)
	}
	recoveredCounts, isAhead := map[block.MemberID]int{}, map[block.MemberID]bool{}
	for _, report := range reports {
		p.hasReport = p.hasReport || report.IsRecovered
		if report.Sequence > storeSequence {
			isAhead[report.Member] = true
			p.maxSequences[report.Member] = max(p.maxSequences[report.Member], report.Sequence)
		} else if report.IsRecovered {
			recoveredCounts[report.Member]++
		}
	}
	requiredCount := 1
	if isRestored {
		requiredCount = peerQuorumCount
	}
	for _, peer := range p.listAwaitedPeers(reports, isRestored) {
		if isAhead[peer] && p.isFetchInTime(peer) {
			classes.ahead = append(classes.ahead, peer)
		}
		if slices.Contains(p.excluded, peer) {
			continue
		}
		classes.count++
		// A closed link does not take a report back.
		if isAhead[peer] || p.maxSequences[peer] > storeSequence && recoveredCounts[peer] < peerQuorumCount {
			classes.holders = append(classes.holders, peer)
		}
		if isAhead[peer] || recoveredCounts[peer] < requiredCount {
			classes.missing = append(classes.missing, peer)
		} else if recoveredCounts[peer] < network.NodeCount {
			classes.incomplete = append(classes.incomplete, peer)
		}
	}
	return classes
}

// isFetchInTime starts the timeout of a peer that is ahead, and reports that it has not expired.
func (p *peerReports) isFetchInTime(peer block.MemberID) bool {
	if _, isStarted := p.firstAheadTicks[peer]; !isStarted {
		p.firstAheadTicks[peer] = p.executor.TickCount()
	}
	return p.executor.TickCount()-p.firstAheadTicks[peer] < fetchTimeoutTicks
}
