package sequencer

// recoveredLog is the part of the log from which an earlier process can have published blocks.
type recoveredLog struct {
	isKnown   bool
	lastIndex uint64
	// reportedSequence is the argument of the last Graph.SetRecoveredOwnSequence, if isReported is set.
	isReported       bool
	reportedSequence uint64
}

// reportRecoveredSequence tells the graph which own blocks to await, once the recovered log is applied.
func (s *Sequencer) reportRecoveredSequence() {
	recovered, chain := &s.recovered, s.chain
	if !recovered.isKnown && s.node.IsRecovered() {
		recovered.isKnown, recovered.lastIndex = true, chain.Log().Last().Index
	}
	sequence := recovered.reportedSequence
	switch {
	case s.confirmer.describeAlarm() != "":
		sequence = 0 // Nothing more is published.
	case recovered.isReported:
	// A new leader can truncate the uncommitted end.
	case recovered.isKnown && chain.AppliedIndex() >= min(recovered.lastIndex, chain.Log().Last().Index):
		sequence = chain.Head().Sequence
	default:
		return
	}
	if !recovered.isReported || sequence != recovered.reportedSequence {
		recovered.isReported, recovered.reportedSequence = true, sequence
		s.graph.SetRecoveredOwnSequence(sequence)
	}
}
