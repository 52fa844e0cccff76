package cluster

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/base/clusterid"
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/clusterwire"
)

const (
	silentSiblingFormat = "an answer from node %d, because this node cannot tell whether its disk was rolled back"
	bootstrapWait       = "a node with the bootstrap setting, because all three own chains are empty"
	upgradeFormat       = "node %d to be upgraded, because a restore needs this release on all three"
	survivorFormat      = "an operator, because two nodes have lost their data, and node %d may lack acknowledged " +
		"records; bring back one of those disks, or run `lace recover`"
)

// ErrNoSoleSurvivor reports a node from which the organization must not be recovered.
var ErrNoSoleSurvivor = errors.New("the node is not the only one with the organization's data")

// findSurvivor returns the index of the only node with a complete log of the latest cluster, if another is empty and
// all three are linked. Otherwise it returns NoNode.
func (m *membership) findSurvivor(all claims) int {
	if all[0] == nil || all[1] == nil {
		return NoNode
	}
	nodes := map[int]*clusterwire.Membership{
		m.Self.NodeIndex: &m.Membership, m.siblings[0].nodeIndex: all[0], m.siblings[1].nodeIndex: all[1],
	}
	isBehind := func(other, survivor *clusterwire.Membership) bool {
		return !hasCluster(other) || other.ID.Compare(survivor.ID) < 0 ||
			other.ID == survivor.ID && other.State == clusterid.Joining && survivor.State != clusterid.Joining
	}
	for index := range len(nodes) {
		survivor, first, second := nodes[index], nodes[(index+1)%len(nodes)], nodes[(index+2)%len(nodes)]
		// A listed node is about to join, whatever its hello says.
		isListed := func(other *clusterwire.Membership) bool {
			return other.Nonce != 0 && slices.Contains(survivor.Founders[:], other.Nonce)
		}
		if isListed(first) || isListed(second) {
			continue
		}
		if hasCluster(survivor) && isBehind(first, survivor) && isBehind(second, survivor) &&
			(!hasCluster(first) || !hasCluster(second)) {
			return index
		}
	}
	return NoNode
}

// mayOverride reports false where no sibling is missing, or this disk is known to be from before a restore.
func (m *membership) mayOverride() bool {
	isOffering := m.Nonce != 0 && !m.isEmpty()
	return isOffering || !m.hasLaterSibling() && m.findSurvivor(m.getClaims()) == NoNode
}

// CheckSoleSurvivor fails unless RequestNewCluster would continue the organization from this node's disk alone.
// isComplete reports that the node was paired, so that its log has every committed entry.
func (n *Node) CheckSoleSurvivor() (isComplete bool, _ error) {
	all := n.membership.getClaims()
	for i, claim := range all {
		if claim == nil {
			const format = "%w: node %d is unreachable; start it, with an empty data directory if its disk is lost"
			return false, fmt.Errorf(format, ErrNoSoleSurvivor, n.siblings[i].nodeIndex)
		}
	}
	if n.isExcluded || n.membership.findSurvivor(all) != n.options.Self.NodeIndex {
		return false, ErrNoSoleSurvivor
	}
	return n.consensus.isStarted() && n.record.Voucher != raft.None, nil
}

// describeWait says why the node has no sibling of its cluster, or lacks one for its start. Otherwise it returns "".
func (m *membership) describeWait(isStarted bool) string {
	if m.siblings[0].isAdmitted && m.siblings[1].isAdmitted {
		return ""
	}
	for _, peer := range m.siblings {
		if m.fence.blocksRestore(peer) {
			return fmt.Sprintf(upgradeFormat, peer.nodeIndex)
		}
	}
	all := m.getClaims()
	if survivorIndex := m.findSurvivor(all); survivorIndex != NoNode {
		return fmt.Sprintf(survivorFormat, survivorIndex)
	}
	if m.isEmpty() {
		return m.describeEmptyWait(all)
	}
	if isStarted && (m.siblings[0].isAdmitted || m.siblings[1].isAdmitted) {
		return ""
	}
	for i, claim := range all {
		if hasCluster(claim) && claim.ID != m.ID {
			const format = "an operator, because node %d belongs to cluster %s and this node to cluster %s; find the node " +
				"whose disk is from before the last restore, keep a copy of its own chain, and empty its data directory"
			return fmt.Sprintf(format, m.siblings[i].nodeIndex, claim.ID, m.ID)
		}
	}
	for i, claim := range all {
		if claim == nil && all[1-i] != nil && !m.isSameCluster(all[1-i]) && !isStarted {
			return fmt.Sprintf(silentSiblingFormat, m.siblings[i].nodeIndex)
		}
	}
	return ""
}

func (m *membership) describeEmptyWait(all claims) string {
	for i, claim := range all {
		if claim == nil {
			return fmt.Sprintf(silentSiblingFormat, m.siblings[i].nodeIndex)
		}
	}
	if !hasCluster(all[0]) && !hasCluster(all[1]) {
		return bootstrapWait
	}
	return "its siblings to hold the complete log of one cluster"
}

// DescribeFoundingWait says why a restore has not founded its cluster yet, or returns "" if none is due.
func (n *Node) DescribeFoundingWait() string {
	m := n.membership
	all := m.getClaims()
	if m.Nonce == 0 && !m.isOfferDue(all) {
		return ""
	}
	for i, claim := range all {
		peer := m.siblings[i]
		if claim != nil && peer.link.Version() < protocol.V5 {
			return fmt.Sprintf(upgradeFormat, peer.nodeIndex)
		} else if !m.isCofounder(claim) {
			return fmt.Sprintf("node %d to join a new cluster, because a restore needs all three", peer.nodeIndex)
		}
	}
	return "the founding of a new cluster"
}
