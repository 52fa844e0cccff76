package recovery

import "fmt"

// Reason is what the confirmation waits for.
type Reason int

// The reasons, roughly in the order in which a restore passes them.
const (
	// NoWait is the zero value.
	NoWait Reason = iota
	AwaitsLeader
	AwaitsFounding
	AwaitsGraph
	AwaitsSiblingBlocks
	AwaitsAnyPeer
	AwaitsEarlyPeers
	AwaitsHalfOfPeers
	AwaitsAllPeers
	AwaitsThirdNodes
	AwaitsFetch
	AwaitsReportedBlocks
	AwaitsReportedChain
	AwaitsUnknownPeers
	AwaitsAdoption
	AwaitsSigningKey
	AwaitsErasures
)

// waitFormats complete the sentence "the node is waiting for".
var waitFormats = [...]string{
	AwaitsLeader:        "the leader to confirm, from its peers, that no later own block exists",
	AwaitsFounding:      "%s",
	AwaitsGraph:         "the recovery of the graph, which may hold later own blocks",
	AwaitsSiblingBlocks: "this node's graph to copy the own blocks up to sequence %d, which node %d holds",
	AwaitsAnyPeer: "peers to report no later own block; this node has none, " +
		"so give it the missing amendments or peer settings",
	AwaitsEarlyPeers:  "these peers to report no own block, for a few seconds at most: %s",
	AwaitsHalfOfPeers: "half of the %d peers to report no later own block; these have not: %s",
	AwaitsAllPeers:    "these peers to report no later own block, because the own chain was restored: %s",
	AwaitsThirdNodes: "the third node of these peers to report no later own block, because the own chain was restored " +
		"(`lace override peers` accepts two nodes): %s",
	AwaitsFetch: "later own blocks from these peers: %s",
	AwaitsReportedBlocks: "later own blocks from these peers, which have reported them " +
		"(an override forks the chain unless that report is false): %s",
	AwaitsReportedChain: "the own chain from these peers, which have reported blocks of it: %s",
	AwaitsUnknownPeers:  "peers that were admitted after the backup, for a few seconds",
	AwaitsAdoption:      "the adoption of own blocks up to sequence %d from the graph",
	AwaitsSigningKey: "the repetition of the erasures that adopted blocks record, with the current signing key, " +
		"which node %d has and this node lacks",
	AwaitsErasures: "the repetition of the erasures that adopted blocks record",
}

// Wait says why the chain is unconfirmed. The zero value means that it is not.
type Wait struct {
	Reason Reason
	// Description is for the operator.
	Description string
}

// newWait takes the arguments of the reason's entry in waitFormats.
func newWait(reason Reason, arguments ...any) Wait {
	return Wait{reason, fmt.Sprintf(waitFormats[reason], arguments...)}
}
