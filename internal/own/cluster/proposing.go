package cluster

const (
	// FullEntryBytes is the size from which an entry is not worth filling further.
	FullEntryBytes = 512 << 10
	// maxUncommittedEntries lets proposals accumulate while the disks are busy,
	// so that a batch costs one packet. See journal/own-chain-log.md.
	maxUncommittedEntries = 4
	// maxUncommittedFullEntries is the limit for entries of FullEntryBytes.
	maxUncommittedFullEntries = 16
	// maxUnsyncedBytes stops a leader whose own disk lags behind its followers'.
	maxUnsyncedBytes = 32 << 20
)

// AdmitEntry reports whether the leader should propose an entry of about byteCount bytes now. If not,
// Application.ProposeEntries runs again when it may.
func (n *Node) AdmitEntry(byteCount int) bool {
	uncommittedCount := n.options.Log.Last().Index - n.consensus.commit
	if n.options.Log.UnsyncedBytes() > maxUnsyncedBytes || n.consensus.getTransferee() != nil {
		return false
	}
	if byteCount >= FullEntryBytes {
		return uncommittedCount < maxUncommittedFullEntries
	}
	return uncommittedCount < maxUncommittedEntries
}

// Propose appends an entry to the leader's log, and reports false if Raft has dropped it.
func (n *Node) Propose(data []byte) bool {
	if n.consensus.raft.Propose(data) != nil {
		return false
	}
	n.batcher.recordProposal(n.options.Log.Last().Index + 1)
	return true
}
