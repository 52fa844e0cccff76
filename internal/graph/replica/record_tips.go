package replica

import "github.com/salvora/blocklace/block"

// ListRecordTips returns, for each other member in good standing, its last record other than a stamp, or else its last
// block that a tip and a reference may name without delaying the own chain anywhere. The IDs lack their hashes.
func (r *Replica) ListRecordTips() []block.ID {
	tips := r.tips.listEligibleRecords()
	for i := range tips {
		tip, limit := &tips[i], r.GetReferenceLimit(tips[i].Creator)
		tip.Sequence = min(tip.Sequence, r.GetConfirmedSequence(tip.Creator),
			limit.HeldSequence, limit.SpreadSequence, limit.ReleasedSequence)
	}
	return tips
}

func (s *tipSelector) listEligibleRecords() []block.ID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	tips := make([]block.ID, len(s.order))
	for i, creator := range s.order {
		tips[i] = block.ID{Creator: creator.id, Sequence: min(creator.eligible, creator.lastRecord)}
	}
	return tips
}
