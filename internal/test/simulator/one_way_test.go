package simulator

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/own/sequencer"
)

func TestNodeThatCannotSendReleasesItsClientsWithinTwoSeconds(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			s, cut, follower, _ := startOrganization(t)
			if role == "follower" {
				cut = follower
			}
			heal := s.Partition(func(from, _ *Node) bool { return from == cut })
			record, isRefused := cut.organization.NewRecord(0), false
			cut.Core().Sequencer.Append([]sequencer.AppendRequest{record.Request}, func(results []sequencer.AppendResult) {
				isRefused = results[0].Err != nil
			})
			if !s.Clock.RunUntil(2*time.Second, func() bool { return isRefused }) {
				t.Error("the append still waits")
			}
			heal()
			cut.organization.Append(record)
			s.WaitForSync()
			if cut.tryAppend() == nil {
				t.Error("the node takes no append after the partition")
			}
		})
	}
}
