package node

import (
	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/api/diagnosis"
	"github.com/salvora/blocklace/internal/link/network"
)

// getDiagnosisState implements diagnosis.Options.GetState.
func (n *node) getDiagnosisState() (state diagnosis.State) {
	opened := n.instance.Load()
	if opened == nil {
		return state
	}
	graph := opened.Replica.Status()
	state.BlockWait, state.ProcessingDelay = graph.LongestWait, opened.Replica.GetProcessingDelay()
	opened.Sequencer.RaiseWaits(&state.AppendWaits)
	state.Peers = make([]network.Peer, len(graph.Links))
	for index, link := range graph.Links {
		state.Peers[index] = link.Peer
	}
	return state
}

// getMemberName falls back to the ID for a member that only a sibling knows yet.
func (n *node) getMemberName(id block.MemberID) string {
	members := n.setup.Load().Roster
	if opened := n.instance.Load(); opened != nil {
		members = opened.Replica.Roster()
	}
	if member, isKnown := members.Member(id); isKnown {
		return member.Name
	}
	return id.String()
}
