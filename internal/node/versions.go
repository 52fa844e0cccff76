package node

import (
	"fmt"

	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/graph/replica"
)

// listVersionProblems names the neighbors with which the node cannot work because of their release, and the
// settings that wait for the finalization.
func (i *instance) listVersionProblems(links []replica.LinkStatus) (problems []string) {
	// The report is not authenticated, so it only explains a missing link.
	if cause := i.node.traffic.GetVersionMismatch(); cause != "" && len(links) < len(*i.neighbors.Load()) {
		problems = append(problems, "no shared protocol version: "+cause)
	}
	self, finalized := i.node.setup.Load().Self, i.Finalized.Get()
	// An empty node learns the version at its admission.
	if i.node.config.Archive.IsSet() && finalized < protocol.V5 && i.Sequencer.Status().WaitingFor == "" {
		problems = append(problems, "[archive] has no effect until you run lace finalize-upgrade")
	}
	for _, link := range links {
		if link.Peer.Member == self.Member && link.Version < finalized {
			problems = append(
				problems,
				fmt.Sprintf("node %d has protocol version %d, below the finalized version %d; upgrade it",
					link.Peer.NodeIndex, link.Version, finalized),
			)
		}
	}
	return problems
}
