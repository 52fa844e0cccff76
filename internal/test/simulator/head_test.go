package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
)

func TestStaleNodeReturnsNoOldHead(t *testing.T) {
	t.Parallel()
	s, leader, follower, _ := startOrganization(t)
	readHead := func() (head block.ID, readError error) {
		readError = errors.New("ReadHead has not returned")
		follower.Core().Sequencer.ReadHead(func(id block.ID, err error) { head, readError = id, err })
		s.Clock.RunFor(6 * time.Second)
		return head, readError
	}
	heal := s.Isolate(follower)
	record := leader.tryAppend()
	if record == nil {
		t.Fatal("the leader and one follower acknowledge no append")
	}
	if head, err := readHead(); err == nil {
		t.Errorf("the isolated follower returns head %v after the receipt of %v, expected an error", head, record.ID)
	}
	heal()
	s.CheckFinalState()
	if head, err := readHead(); err != nil || head.Sequence < record.ID.Sequence {
		t.Errorf("ReadHead = %v, %v after the partition, expected at least %v", head, err, record.ID)
	}
}
