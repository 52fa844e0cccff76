package simulator

import (
	"cmp"
	"strings"
	"time"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/link/network"
)

// A node of the previous version runs today's code on links of that version. That tests the fallbacks of both ends;
// only the tests with real processes run the released program.

// mixVersions upgrades half of the nodes that switchVersion may, and adds the faults that change versions.
func (i *injector) mixVersions() {
	for _, organization := range i.Organizations {
		for _, node := range organization.Nodes {
			if node != organization.getLastToUpgrade() && i.random.IntN(2) == 0 {
				node.SetVersion(protocol.Current)
			}
		}
	}
	i.kinds = append(i.kinds,
		faultKind{"upgrade or downgrade", (*injector).switchVersion},
		faultKind{"upgrade and finalization", (*injector).finalizeUpgrade})
}

func (o *Organization) getLastToUpgrade() *Node { return o.Nodes[o.index%network.NodeCount] }

func (s *Simulation) getVersion(peer network.Peer) protocol.Version {
	if s.config.StartsAtPreviousVersion {
		return cmp.Or(s.versions[peer], protocol.Previous)
	}
	return protocol.Current
}

// SetVersion restarts the node, if it runs, with another highest version. It needs Config.StartsAtPreviousVersion.
func (n *Node) SetVersion(version protocol.Version) {
	s, wasPoweredOn := n.simulation, n.isPoweredOn
	if s.getVersion(n.peer) == version {
		return
	}
	s.logf("%v gets version %d", n, version)
	s.versions[n.peer] = version
	if wasPoweredOn {
		n.Kill()
		n.Start()
	}
}

// upgradeSkippedSibling plays the operator, who upgrades a node that is refused because an override has completed the
// first start without it, which finalizes. It reports whether reason is that refusal.
func (n *Node) upgradeSkippedSibling(sibling *Node, reason error) bool {
	o := n.organization
	isSkipped := sibling.organization == o && o.hasOverriddenSiblings && !sibling.hasBeenReady
	if !isSkipped || reason == nil || !strings.HasSuffix(reason.Error(), "; upgrade it") {
		return false
	}
	n.simulation.Clock.Schedule(0, func() {
		for _, node := range o.Nodes {
			node.SetVersion(protocol.Current)
		}
	})
	return true
}

// switchVersion leaves one node at the previous version, since a restore of three upgraded nodes finalizes.
func (i *injector) switchVersion(target *Node) (end func()) {
	last := target.organization.getLastToUpgrade()
	if target == last || i.getVersion(last.peer) == protocol.Current {
		return nil
	}
	target.Kill()
	target.SetVersion(protocol.Previous + protocol.Current - i.getVersion(target.peer))
	return target.Start
}

// finalizeUpgrade repeats the command for two seconds, whatever its results.
func (i *injector) finalizeUpgrade(target *Node) (end func()) {
	if i.random.IntN(3) > 0 {
		return nil
	}
	for _, node := range target.organization.Nodes {
		node.SetVersion(protocol.Current)
	}
	for attempt := range 4 {
		i.Clock.Schedule(time.Duration(attempt+1)*time.Second/2, func() {
			if target.process != nil {
				target.Core().Sequencer.FinalizeUpgrade(func(error) {})
			}
		})
	}
	return func() {}
}
