package testbed

import (
	"github.com/salvora/blocklace/internal/node/config"
	"github.com/salvora/blocklace/internal/test/bench/simulation"
	"github.com/salvora/blocklace/internal/test/bench/workload"
)

// startSimulation starts the simulated members if they belong on this machine. They dial until the nodes are up.
func (b *Testbed) startSimulation() (err error) {
	w := b.trial.Workload
	if !b.options.Placement.hasSimulation(w) {
		return nil
	}
	var settings config.Config
	if err := b.applyNodeConfig(&settings); err != nil {
		return err
	}
	b.Simulation, err = simulation.Start(simulation.Options{
		Trial: b.trial, Network: b.network, Peers: b.peers, Directory: b.getPath(simulationName),
		PublishInterval: settings.Signing.PublishInterval.Duration, FlushInterval: settings.Mesh.FlushInterval.Duration,
		GetAddress: func(dialer, acceptor workload.NodeID) string {
			link, needsProxy := b.links.describeLink(dialer, acceptor)
			link.Target = b.options.Placement.getNodeAddress(w, acceptor, meshPortOffset)
			if !needsProxy {
				return link.Target
			}
			return b.addLink(link, dialer, acceptor)
		},
	})
	return err
}
