package sequencer

import (
	"github.com/salvora/blocklace/internal/base/protocol"
	"github.com/salvora/blocklace/internal/own/ownchain"
)

// GetArchiveCheckpoint implements maintenance.CheckpointLog. The leader commits checkpoints, once the organization has
// finalized its upgrade and for as long as the node serves requests.
func (s *Sequencer) GetArchiveCheckpoint() (encoding string, isLeader bool) {
	s.statusMutex.Lock()
	defer s.statusMutex.Unlock()
	isServing := s.status.WaitingFor == "" || s.status.IsReadOnly
	return s.status.ArchiveCheckpoint, s.status.Role == RoleLeader && isServing && s.finalized.Get() >= protocol.V5
}

// CommitArchiveCheckpoint implements maintenance.CheckpointLog. It appends no block.
func (s *Sequencer) CommitArchiveCheckpoint(previous, next string, done func(error)) {
	item := ownchain.Item{Kind: ownchain.ItemArchive, PreviousArchiveCheckpoint: previous, ArchiveCheckpoint: next}
	s.startOperation(0, done, func(request *operation) error {
		s.proposer.proposeItems(request, [][]byte{item.Encode()}, done)
		return nil
	})
}
