package sequencer

import "time"

const finalizationPollInterval = 10 * time.Millisecond

// FinalizeUpgrade keeps every program below protocol.Current out of the organization for good. It fails with
// cluster.ErrSiblingNotUpgraded unless both siblings run this version, and succeeds once all three have stored it.
func (s *Sequencer) FinalizeUpgrade(done func(error)) {
	s.startOperation(0, done, func(request *operation) error {
		if err := s.node.Upgrade.Finalize(); err != nil {
			request.fail(err)
		}
		return s.awaitFinalization(request, done)
	})
}

func (s *Sequencer) awaitFinalization(request *operation, done func(error)) error {
	if s.node.Upgrade.IsFinalizedEverywhere() {
		request.succeed(done)
	} else if !request.IsFinished() {
		s.executor.Schedule(finalizationPollInterval, func() error { return s.awaitFinalization(request, done) })
	}
	return nil
}
