package cluster

import (
	"testing"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/own/raftlog"
	"github.com/salvora/blocklace/internal/test/simulator/scheduler"
)

func TestOnlyTermsWithAVoteDelayTheNextCampaign(t *testing.T) {
	for vote, minTicks := range map[uint64]int{raft.None: leaseTicks, getRaftID(0): leaseTicks << maxElectionBackoff} {
		e := election{
			Options: &Options{Log: new(raftlog.Log), Random: scheduler.New(0).NewRandom()}, consensus: new(consensus),
		}
		for term := range uint64(8) {
			e.Log.SetVote(term+1, vote)
			e.handleLeaderChange(true)
		}
		if e.ticksUntilCampaign < minTicks || e.ticksUntilCampaign >= minTicks+leaseTicks {
			t.Errorf("with vote %d, ticksUntilCampaign is %d, expected about %d", vote, e.ticksUntilCampaign, minTicks)
		}
	}
}
