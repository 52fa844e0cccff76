package recovery

import "github.com/salvora/blocklace/internal/graph/quorum"

// recoveredLog is the part of the log from which an earlier process can have published blocks.
type recoveredLog struct {
	isKnown   bool
	lastIndex uint64
	// sequence is the chain's head once that part is applied, if isApplied is set.
	isApplied bool
	sequence  uint64
	// reportedSequence is the argument of the last Graph.SetRecoveredOwnSequence.
	reportedSequence uint64
}

// reportRecoveredSequence tells the graph which own blocks to await before it denies any.
func (c *Confirmer) reportRecoveredSequence() {
	recovered, chain := &c.recovered, c.options.Chain
	if !recovered.isKnown && c.options.Node.IsRecovered() {
		recovered.isKnown, recovered.lastIndex = true, chain.Log().Last().Index
	}
	// A new leader can truncate the uncommitted end.
	if recovered.isKnown && !recovered.isApplied &&
		chain.AppliedIndex() >= min(recovered.lastIndex, chain.Log().Last().Index) {
		recovered.isApplied, recovered.sequence = true, chain.Head().Sequence
	}
	sequence := uint64(quorum.UnknownOwnSequence)
	switch {
	case c.IsBarred():
		sequence = 0 // Nothing more is published or fetched.
	case c.state == Restoring || c.state == Unconfirmed && chain.Head().Sequence == 0:
		// After a restore or a bootstrap, only the peers know the end of the chain.
	case c.alarm.reason != "":
		sequence = 0
	case recovered.isApplied:
		sequence = max(recovered.sequence, c.confirmedSequence)
	}
	if sequence != recovered.reportedSequence {
		recovered.reportedSequence = sequence
		c.options.Graph.SetRecoveredOwnSequence(sequence)
	}
}
