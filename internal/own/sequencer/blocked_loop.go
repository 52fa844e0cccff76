package sequencer

// blockedLoopWait is Status.WaitingFor while a step of the loop is blocked.
const blockedLoopWait = "a step of the own chain's event loop that has not returned, such as a read of its disk"

// HandleBlockedLoop makes the node unready and leaves the chain to its siblings, until the loop continues. A blocked
// loop runs no timeout, so call it repeatedly from another goroutine, to fail the requests that have arrived since.
func (s *Sequencer) HandleBlockedLoop() {
	err := newUnavailableError(blockedLoopWait)
	s.statusMutex.Lock()
	wasBlocked := s.status.WaitingFor == blockedLoopWait
	s.status.WaitingFor, s.status.IsReadOnly = blockedLoopWait, false
	s.statusMutex.Unlock()
	if !wasBlocked {
		s.node.CloseLinks(err)
	}
	s.operations.failAdmitted(err)
}
