package cluster

import "go.etcd.io/raft/v3"

// waitReason is what keeps a node of a cluster from serving requests.
type waitReason int

const (
	noWait waitReason = iota
	awaitsRecovery
	awaitsDisk
	awaitsRelease
	awaitsBootstrap
	awaitsQuorum
	awaitsReturnPath
	awaitsCopy
	awaitsApplication
)

var waitDescriptions = [...]string{
	awaitsDisk:        "an fsync of the own chain's log that has not returned",
	awaitsBootstrap:   bootstrapWait,
	awaitsQuorum:      "a leader with a quorum, which needs a link to one sibling",
	awaitsReturnPath:  "a link on which the leader receives its messages",
	awaitsCopy:        "a sibling to store the leader's entries",
	awaitsApplication: "the application of the committed log",
}

func (n *Node) getWaitReason() waitReason {
	hasLeader := n.consensus.leader != raft.None
	switch {
	case !n.recovery.isComplete:
		return awaitsRecovery
	case n.consensus.isDiskHanging():
		return awaitsDisk
	case n.pairing.isBlocked():
		return awaitsRelease
	case !hasLeader && n.election.needsBootstrap():
		return awaitsBootstrap
	case !hasLeader && !n.consensus.isCaughtUp || n.election.silentTicks >= maxSilentTicks:
		return awaitsQuorum
	case n.election.unheardTicks > 0:
		return awaitsReturnPath
	case n.lag.isLagging && n.consensus.isLeader() && n.consensus.commit < n.options.Log.Durable().Index:
		return awaitsCopy
	case !n.consensus.isCaughtUp || n.lag.isLagging:
		return awaitsApplication
	default:
		return noWait
	}
}

// DescribeWait says why the node cannot serve requests, or returns "".
func (n *Node) DescribeWait() string {
	if description := n.membership.describeWait(n.consensus.isStarted()); description != "" {
		return description
	}
	switch reason := n.getWaitReason(); reason {
	case awaitsRecovery:
		return n.recovery.describeWait()
	case awaitsRelease:
		return n.pairing.describeWait()
	default:
		return waitDescriptions[reason]
	}
}

// IsWaitingForCopy reports that this node leads, and that only its uncommitted entries keep it from being ready.
func (n *Node) IsWaitingForCopy() bool { return n.getWaitReason() == awaitsCopy }
