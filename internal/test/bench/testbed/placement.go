// Package testbed sets up one machine's share of a workload's network: keys,
// configuration, history, link proxies and node processes. It also applies faults.
package testbed

import (
	"net"
	"net/netip"
	"slices"
	"strconv"

	"github.com/salvora/blocklace/internal/link/network"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// A machine's first port answers clock probes. Each of its nodes has the next four.
const (
	meshPortOffset = 1 + iota
	apiPortOffset
	metricsPortOffset
	pprofPortOffset
	portsPerNode = 4
)

// Placement assigns the workload's nodes to machines in equal, consecutive shares.
type Placement struct {
	// Hosts are the machines' names or addresses; their count divides the node count.
	Hosts []string
	// Index is this machine's index in Hosts, or -1 if it runs no node and observes all.
	// The index after the last host is that of the machine with the simulated members, which needs no address.
	Index    int
	BasePort int
	// IsSingleMachine means that the only host also runs the simulated members.
	IsSingleMachine bool
}

// CountMachines returns the number of machines that take part in the run.
func (p *Placement) CountMachines(w *workload.Workload) int {
	if w.HasSimulatedMembers() && !p.IsSingleMachine {
		return len(p.Hosts) + 1
	}
	return len(p.Hosts)
}

func (p *Placement) hasSimulation(w *workload.Workload) bool {
	return w.HasSimulatedMembers() && p.Index == p.CountMachines(w)-1
}

// locate returns the node's index among all nodes, its machine and its index on that machine.
func (p *Placement) locate(w *workload.Workload, id workload.NodeID) (globalIndex, machine, slot int) {
	globalIndex = slices.Index(w.Running, id.Organization)*network.NodeCount + id.Index
	nodesPerMachine := len(w.Running) * network.NodeCount / len(p.Hosts)
	return globalIndex, globalIndex / nodesPerMachine, globalIndex % nodesPerMachine
}

func (p *Placement) isLocal(w *workload.Workload, id workload.NodeID) bool {
	_, machine, _ := p.locate(w, id)
	return machine == p.Index || p.Index < 0
}

func (p *Placement) getNodeAddress(w *workload.Workload, id workload.NodeID, portOffset int) string {
	_, machine, slot := p.locate(w, id)
	return net.JoinHostPort(p.Hosts[machine], strconv.Itoa(p.BasePort+slot*portsPerNode+portOffset))
}

// GetClockAddress returns the address at which a machine answers clock probes.
func (p *Placement) GetClockAddress(machine int) string {
	return net.JoinHostPort(p.Hosts[machine], strconv.Itoa(p.BasePort))
}

// GetListenAddress returns what to listen on to be reachable at address: all
// interfaces, unless address is a loopback address.
func GetListenAddress(address string) string { return replaceHostUnlessLoopback(address, "0.0.0.0") }

func replaceHostUnlessLoopback(address, replacement string) string {
	if parsed, err := netip.ParseAddrPort(address); err == nil && parsed.Addr().IsLoopback() {
		return address
	}
	_, port, _ := net.SplitHostPort(address) // JoinHostPort made the address
	return net.JoinHostPort(replacement, port)
}
