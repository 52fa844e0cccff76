package testbed

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/test/bench/trial"
	"github.com/salvora/blocklace/internal/test/bench/workload"
	"github.com/salvora/blocklace/internal/test/proxy"
)

// linkModel derives the conditions of every link from the workload and the clock.
type linkModel struct {
	trial *trial.Trial
	// hasNetworkDelay means that the real network supplies the round-trip times.
	hasNetworkDelay bool
	// leaders holds a leaderKey for each node that a fault has selected as the leader.
	leaders  sync.Map
	limiters map[limiterKey]*proxy.Limiter
}

type leaderKey struct {
	fault *workload.Fault
	node  workload.NodeID
}

type limiterKey struct {
	fault      *workload.Fault
	node       workload.NodeID
	isOutbound bool
}

// linkRule is the effect of one fault on one direction of a link.
type linkRule struct {
	fault             *workload.Fault
	outbound, inbound *proxy.Limiter
}

func mayAffect(fault *workload.Fault, id workload.NodeID) bool {
	return fault.Organizations.Contains(id.Organization) && fault.Nodes.MayContain(id.Index)
}

func (m *linkModel) isSelected(fault *workload.Fault, id workload.NodeID) bool {
	if fault.Nodes.IsLeader {
		_, isLeader := m.leaders.Load(leaderKey{fault, id})
		return isLeader
	}
	return mayAffect(fault, id)
}

// isInForce includes the time before the start for a fault at time 0.
func (m *linkModel) isInForce(fault *workload.Fault, now time.Duration) bool {
	return (fault.At == 0 || now >= fault.At.Duration()) && now < min(fault.End().Duration(), m.trial.GetDeadline())
}

func (m *linkModel) isSeparated(fault *workload.Fault, from, to workload.NodeID) bool {
	isFromSelected, isToSelected := m.isSelected(fault, from), m.isSelected(fault, to)
	return isFromSelected && !isToSelected && fault.Others.Contains(to.Organization) ||
		isToSelected && !isFromSelected && fault.Others.Contains(from.Organization)
}

// isHeldUntilStart reports whether two nodes differ in the history that they start
// with. Their link stays partitioned until time 0, so that no sync goes untimed.
func (m *linkModel) isHeldUntilStart(from, to workload.NodeID) bool {
	return slices.ContainsFunc(m.trial.Workload.History, func(segment workload.Segment) bool {
		return segment.MissingAt.Contains(from.Organization) != segment.MissingAt.Contains(to.Organization)
	})
}

func (m *linkModel) listRules(from, to workload.NodeID) (rules []linkRule) {
	for i := range m.trial.Workload.Faults {
		fault := &m.trial.Workload.Faults[i]
		if !fault.Action.AffectsLinks() || !mayAffect(fault, from) && !mayAffect(fault, to) {
			continue
		}
		switch {
		case fault.Action == workload.Partition && (fault.Nodes.IsLeader || m.isSeparated(fault, from, to)),
			fault.Action == workload.Degrade && fault.MbitPerSecond == 0 && from.Organization != to.Organization:
			rules = append(rules, linkRule{fault: fault})
		case fault.MbitPerSecond > 0:
			rules = append(
				rules,
				linkRule{fault, m.getLimiter(limiterKey{fault, from, true}), m.getLimiter(limiterKey{fault, to, false})},
			)
		}
	}
	return rules
}

func (m *linkModel) getLimiter(key limiterKey) *proxy.Limiter {
	if m.limiters[key] == nil {
		m.limiters[key] = proxy.NewLimiter(key.fault.MbitPerSecond)
	}
	return m.limiters[key]
}

// describeDirection returns the conditions for data from one node to another,
// and whether they can ever differ from those of a plain connection.
func (m *linkModel) describeDirection(
	from, to workload.NodeID,
) (getConditions func() proxy.Conditions, needsProxy bool) {
	rules, isHeld := m.listRules(from, to), m.isHeldUntilStart(from, to)
	var base proxy.Conditions
	if network := &m.trial.Workload.Network; !m.hasNetworkDelay {
		base.Delay = network.GetNodeRoundTrip(from, to) / 2
		if packets := network.GetPackets(from, to); packets != nil {
			base.LossRate, base.Jitter = packets.LossPercent/100, workload.Seconds(packets.JitterMS/1000).Duration()
		}
	}
	return func() proxy.Conditions {
		now := m.trial.Clock.Now()
		conditions := base
		conditions.IsPartitioned = isHeld && now < 0
		for _, rule := range rules {
			if m.isInForce(rule.fault, now) {
				m.applyRule(&conditions, rule, from, to)
			}
		}
		return conditions
	}, base.Delay > 0 || base.LossRate > 0 || base.Jitter > 0 || isHeld || len(rules) > 0
}

func (m *linkModel) applyRule(conditions *proxy.Conditions, rule linkRule, from, to workload.NodeID) {
	if rule.fault.Action == workload.Partition {
		conditions.IsPartitioned = conditions.IsPartitioned || m.isSeparated(rule.fault, from, to)
		return
	}
	isFromSelected, isToSelected := m.isSelected(rule.fault, from), m.isSelected(rule.fault, to)
	if (isFromSelected || isToSelected) && from.Organization != to.Organization {
		conditions.Delay += workload.Seconds(rule.fault.DelayMS / 1000).Duration()
	}
	if isFromSelected && rule.outbound != nil {
		conditions.Limiters = append(conditions.Limiters, rule.outbound)
	}
	if isToSelected && rule.inbound != nil {
		conditions.Limiters = append(conditions.Limiters, rule.inbound)
	}
}

// describeLink returns the proxy link for the connections that dialer opens to
// acceptor, and whether their conditions need one.
func (m *linkModel) describeLink(dialer, acceptor workload.NodeID) (link *proxy.Link, needsProxy bool) {
	link = &proxy.Link{
		MayBeCapped: slices.ContainsFunc(
			m.listRules(dialer, acceptor),
			func(rule linkRule) bool { return rule.outbound != nil },
		),
	}
	var needsBackwardProxy bool
	link.Forward.GetConditions, needsProxy = m.describeDirection(dialer, acceptor)
	link.Backward.GetConditions, needsBackwardProxy = m.describeDirection(acceptor, dialer)
	return link, needsProxy || needsBackwardProxy
}

// startRouter starts the packet router, if the workload needs it and the network does not supply its conditions.
func (b *Testbed) startRouter() (err error) {
	if !b.trial.Workload.Network.HasPacketConditions() || b.settings.HasNetworkDelay {
		return nil
	}
	if !b.options.Placement.IsSingleMachine {
		return errors.New("packets and internal_packets need all nodes on one machine, or --network-delay")
	}
	b.router, err = proxy.StartRouter()
	return err
}

// addLink returns the address at which dialer reaches link.Target.
func (b *Testbed) addLink(link *proxy.Link, dialer, acceptor workload.NodeID) string {
	if b.router == nil || b.trial.Workload.Network.GetPackets(dialer, acceptor) == nil {
		return b.proxy.AddLink(link)
	}
	address, err := b.router.AddLink(link)
	if err != nil {
		b.trial.Findings.AddInvalid("the link from node %v to %v: %v", dialer, acceptor, err)
	}
	return address
}
