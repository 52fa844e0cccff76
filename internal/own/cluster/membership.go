package cluster

import (
	"errors"
	"fmt"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

// ErrDiscarded stops a Node whose siblings both belong to a later cluster. The caller must move the data directory's
// contents aside. The Process's next Node then recovers as an empty one.
var ErrDiscarded = errors.New("the data directory is from before a restore of its siblings")

// membership decides which cluster the node belongs to. A restore discards the end of the log, which an old disk can
// bring back. So each restore founds a new cluster, and only nodes of one cluster admit each other:
//
//  1. A restored or empty node offers itself with a random nonce. So does an unconfirmed sibling of the same cluster.
//  2. Once all three have offered themselves, the first with data draws an ID, and lists the three nonces. Among three
//     empty nodes, that takes a bootstrap. A node joins the cluster that lists its nonce, and keeps its log. It then
//     asks its siblings again, so that nothing is committed while one still belongs to the old cluster.
//  3. Any other empty node joins only a cluster in which both siblings hold a complete log. So two empty nodes never
//     continue from a survivor, until the operator has that survivor offer itself.
//  4. A node whose siblings both belong to one later cluster discards its data. Nothing else depends on clocks.
//
// See journal/cluster-id.md.
type membership struct {
	*Options
	siblings siblings
	fence    *fence
	// Membership is durable, apart from its flags, before a hello announces it.
	clusterwire.Membership
	// hasLostID is set while the stored record is corrupt. The log then counts as one of the zero ID.
	hasLostID bool
}

// claims has the Membership of each sibling, in the order of siblings, or nil for one that is absent or superseded.
type claims [len(siblings{})]*clusterwire.Membership

// load reads the record, and corrects it by the log.
func (m *membership) load() error {
	stored, isRedundant, err := clusterid.Read(m.FS, m.Directory)
	if m.hasLostID = errors.Is(err, clusterid.ErrCorrupt); err != nil && !m.hasLostID {
		return err
	}
	m.Record, m.IsBootstrap = stored, m.Bootstrap
	switch hasLog := m.Log.Last().Index > 0; {
	case stored.IsDiscarded():
		return ErrDiscarded
	case m.hasLostID && hasLog:
		m.State = clusterid.Joining
	case stored.State == clusterid.Empty && hasLog: // Protocol version 4 has written the log.
		m.State = clusterid.Member
		if !m.IsRestored {
			m.Nonce = 0
		}
	case stored.State == clusterid.Member && !hasLog, stored.State == clusterid.Empty && stored.Nonce == 0:
		return m.store(clusterid.Record{Nonce: m.Random.Uint64() | 1})
	case !isRedundant:
		if err := m.store(stored); err != nil {
			m.Logger.Warn("the data directory has only one copy of its cluster ID", "error", err)
		}
	}
	return nil
}

func (m *membership) store(record clusterid.Record) error {
	if err := clusterid.Write(m.FS, m.Directory, record); err != nil {
		return err
	}
	if record.State != clusterid.Empty && (m.isEmpty() || record.ID != m.ID) {
		m.Logger.Info("the node belongs to a cluster", "cluster_id", record.ID.String())
	}
	m.hasLostID = false
	m.Record, m.IsOverridden = record, m.IsOverridden && record.Nonce != 0
	return nil
}

func (m *membership) isEmpty() bool { return m.State == clusterid.Empty }

// isSameCluster reports whether this node and the one of claim, which may be nil, belong to one cluster.
func (m *membership) isSameCluster(claim *clusterwire.Membership) bool {
	return hasCluster(claim) && !m.isEmpty() && claim.ID == m.ID
}

func hasCluster(claim *clusterwire.Membership) bool {
	return claim != nil && claim.State != clusterid.Empty
}

// isLaterCluster reports whether the node of claim belongs to a later cluster than this node.
func (m *membership) isLaterCluster(claim *clusterwire.Membership) bool {
	return hasCluster(claim) && !m.isEmpty() && claim.ID.Compare(m.ID) > 0
}

func (m *membership) hasLaterSibling() bool {
	all := m.getClaims()
	return m.isLaterCluster(all[0]) || m.isLaterCluster(all[1])
}

func (m *membership) getClaims() (all claims) {
	for i, peer := range m.siblings {
		// In protocol version 4, a hello need not name this process; see fence.adaptHello.
		if m.fence.mayAdmit(peer) || peer.hello != nil && peer.link.Version() < protocol.V5 && !m.fence.isRefused(peer) {
			all[i] = &peer.hello.Membership
		}
	}
	return all
}

// areInOneCluster reports whether both siblings belong to the same cluster.
func (all claims) areInOneCluster() bool {
	return hasCluster(all[0]) && hasCluster(all[1]) && all[0].ID == all[1].ID
}

// getNextRecord returns the record that the siblings' hellos call for, which is normally the current one.
func (m *membership) getNextRecord(isRecovered bool) clusterid.Record {
	all, next := m.getClaims(), m.Record
	for _, claim := range all {
		if m.Nonce != 0 && hasCluster(claim) && claim.Founders[m.Self.NodeIndex] == m.Nonce {
			return clusterid.Record{State: clusterid.Founder, ID: claim.ID, Founders: claim.Founders}
		}
	}
	switch {
	case m.hasLostID && all.areInOneCluster() && m.isOutdated(all) &&
		all[0].State == clusterid.Member && all[1].State == clusterid.Member:
		next.State = clusterid.Damaged
	case m.isOutdated(all), m.hasLostFounding(all):
		next.State = clusterid.Discarded
	case m.Nonce != 0 && !m.isEmpty() && m.Application.GetChainState().IsConfirmed:
		next.Nonce = 0 // Its siblings have kept running, so this was the restore of one disk.
	case m.Nonce != 0 && m.mayFound(all):
		next = m.drawCluster(all)
	case m.isEmpty():
		next = m.selectCluster(all)
	case m.Nonce == 0 && m.isOfferDue(all) && !m.Application.GetChainState().IsConfirmed:
		next.Nonce = m.Random.Uint64() | 1
	case m.State != clusterid.Member && isRecovered && m.Log.Durable().Index > 0:
		next.State = clusterid.Member
	}
	return next
}

// isOutdated reports that both siblings belong to a later cluster. One suffices for a restored node after an override.
func (m *membership) isOutdated(all claims) bool {
	return all.areInOneCluster() && m.isLaterCluster(all[0]) ||
		m.IsOverridden && (all[0] == nil && m.isLaterCluster(all[1]) || all[1] == nil && m.isLaterCluster(all[0]))
}

// hasLostFounding reports that both siblings have joined a cluster that was drawn at the same time as this node's, from
// a common nonce. That takes an override at a node whose siblings both run, but have no link to each other.
func (m *membership) hasLostFounding(all claims) bool {
	if m.State != clusterid.Founder || !all.areInOneCluster() || all[0].ID == m.ID {
		return false
	}
	for index, nonce := range m.Founders {
		if nonce != 0 && nonce == all[0].Founders[index] {
			return true
		}
	}
	return false
}

// isOfferDue reports that a sibling has offered itself, or a restore under the zero ID. Protocol version 4 leaves no
// offer with its mark of a restore, and a bootstrap beside it uses the offer up.
func (m *membership) isOfferDue(all claims) bool {
	return m.isSameCluster(all[0]) && all[0].Nonce != 0 || m.isSameCluster(all[1]) && all[1].Nonce != 0 ||
		m.ID == (clusterid.ID{}) && m.Application.GetChainState().IsRestored
}

// isCofounder reports whether the node of claim offers a log that can share a cluster with this node's.
func (m *membership) isCofounder(claim *clusterwire.Membership) bool {
	return claim != nil && claim.Nonce != 0 && (claim.State == clusterid.Empty || m.isSameCluster(claim))
}

// mayFound reports whether it is this node's turn to draw an ID. It does without a sibling of an earlier cluster, which
// then discards its data, and after an override without any one sibling.
func (m *membership) mayFound(all claims) bool {
	cofounderCount, isOverridden, isAnyAwaited := 0, m.IsOverridden, false
	for i, claim := range all {
		if !m.isCofounder(claim) {
			isAnyAwaited = isAnyAwaited || !hasCluster(claim) || m.isEmpty() || claim.ID.Compare(m.ID) >= 0
			continue
		}
		cofounderCount, isOverridden = cofounderCount+1, isOverridden || claim.IsOverridden
		if m.siblings[i].nodeIndex < m.Self.NodeIndex && (hasCluster(claim) || m.isEmpty() && claim.IsBootstrap) {
			return false
		}
	}
	// An empty node must not outvote a survivor, even after an override.
	mayLead := !m.isEmpty() || m.IsBootstrap && !hasCluster(all[0]) && !hasCluster(all[1])
	return mayLead && cofounderCount > 0 && (!isAnyAwaited || isOverridden)
}

func (m *membership) drawCluster(all claims) clusterid.Record {
	founded, now := clusterid.Record{State: clusterid.Founder}, uint64(max(m.Executor.Now().UnixMicro(), 0))
	founded.ID = clusterid.ID{Time: max(now, m.ID.Time+1), Nonce: m.Random.Uint64()}
	founded.Founders[m.Self.NodeIndex] = m.Nonce
	for i, claim := range all {
		if claim != nil {
			founded.ID.Time = max(founded.ID.Time, claim.ID.Time+1)
		}
		if m.isCofounder(claim) {
			founded.Founders[m.siblings[i].nodeIndex] = claim.Nonce
		}
	}
	return founded
}

// selectCluster returns the record of an empty node that replaces a lost disk, or the current one if it must wait.
func (m *membership) selectCluster(all claims) clusterid.Record {
	if m.IsBootstrap && m.isMixedBootstrap(all) {
		return m.foundZeroCluster(all)
	}
	joinable := all
	for i, claim := range all {
		if claim == nil && m.IsOverridden {
			joinable[i] = all[1-i]
		}
	}
	if !joinable.areInOneCluster() || joinable[0].State == clusterid.Joining || joinable[1].State == clusterid.Joining ||
		joinable[0].Nonce != 0 && joinable[1].Nonce != 0 {
		return m.Record
	}
	return clusterid.Record{State: clusterid.Joining, ID: joinable[0].ID, Founders: joinable[0].Founders}
}

// foundZeroCluster keeps the nonce if the node would offer itself next, since a sibling may already have listed it.
func (m *membership) foundZeroCluster(all claims) clusterid.Record {
	founded := clusterid.Record{State: clusterid.Founder}
	isOffering := func(claim *clusterwire.Membership) bool { return hasCluster(claim) && claim.Nonce != 0 }
	if isOffering(all[0]) || isOffering(all[1]) || m.Application.GetChainState().IsRestored {
		founded.Nonce = m.Nonce
	}
	return founded
}

// isMixedBootstrap reports a sibling of protocol version 4, which cannot tell that it is empty and founds only the
// cluster with the zero ID, or a sibling that has begun to found that cluster with one.
func (m *membership) isMixedBootstrap(all claims) (isMixed bool) {
	for i, claim := range all {
		if claim == nil || claim.ID != (clusterid.ID{}) {
			return false
		}
		isMixed = isMixed || m.siblings[i].link.Version() < protocol.V5 || claim.State == clusterid.Founder
	}
	return isMixed
}

// advanceMembership applies each change of the record, and starts or ends the sessions that depend on it.
func (n *Node) advanceMembership() error {
	m := n.membership
	for n.supersededReason == "" {
		next, previousID := m.getNextRecord(n.recovery.isComplete), m.ID
		if next == m.Record {
			break
		}
		if err := m.store(next); err != nil {
			return err
		}
		if next.IsDiscarded() {
			return fmt.Errorf("%w: it belongs to cluster %s", ErrDiscarded, m.ID)
		}
		n.fence.announce()
		for _, peer := range n.siblings {
			if m.ID != previousID {
				n.recovery.discardAnswer(peer)
			}
			n.updateSession(peer, m.ID != previousID)
		}
	}
	if m.ID != (clusterid.ID{}) {
		n.Upgrade.adoptVersion(protocol.V5)
	}
	for _, peer := range n.siblings {
		if peer.hello != nil && peer.link.Version() < protocol.V5 { // fence.blocksRestore changes without a hello.
			n.fence.announce()
			n.updateSession(peer, false)
		}
	}
	return nil
}

// ClusterID returns the ID of the node's cluster, or the zero ID while it has none.
func (n *Node) ClusterID() clusterid.ID { return n.membership.ID }

// RequestNewCluster offers the node for a new cluster. The caller must have withdrawn its confirmation.
func (n *Node) RequestNewCluster() error {
	offered := n.membership.Record
	if offered.Nonce != 0 {
		return nil
	}
	offered.Nonce = n.options.Random.Uint64() | 1
	err := n.membership.store(offered)
	n.fence.announce()
	return err
}
