package cluster

import (
	"testing"

	"go.etcd.io/raft/v3"

	"github.com/salvora/blocklace/internal/own/clusterwire"
)

func TestRelayedReleaseCountsOnlyBetweenTheLatestProcessesAndAfterTheirLink(t *testing.T) {
	incarnations := [...]clusterwire.Incarnation{{Counter: 10}, {Counter: 11}, {Counter: 12}}
	earlier := clusterwire.Incarnation{Counter: 9}
	for name, test := range map[string]struct {
		sender, receiver                     clusterwire.Incarnation
		hasLink, grantsQuery, acceptsAnswers bool
	}{
		"valid":                        {incarnations[1], incarnations[0], false, true, true},
		"a promise can be on the link": {incarnations[1], incarnations[0], true, false, true},
		"from a replaced process":      {earlier, incarnations[0], false, false, false},
		"for a replaced process":       {incarnations[1], earlier, false, false, false},
	} {
		n := &Node{
			siblings: newSiblings(0), record: new(recordFile), consensus: &consensus{raft: new(raft.RawNode)},
			fence: &fence{incarnation: incarnations[0]},
		}
		partner, third := n.siblings.get(1), n.siblings.get(2)
		n.record.record = record{Promise: partner.getRaftID(), Voucher: partner.getRaftID()}
		n.record.Incarnations = incarnations
		n.pairing = &pairing{
			siblings: n.siblings, record: n.record, consensus: n.consensus, isReleasing: true, releaseSerial: 1,
		}
		if test.hasLink {
			partner.link = fakeLink{}
		}
		for _, isAnswer := range []bool{false, true} {
			n.handleRelayedRelease(third, &clusterwire.RelayedRelease{
				Sender: test.sender, Receiver: test.receiver, Serial: 1, IsAnswer: isAnswer, IsForwarded: true,
			})
		}
		if (partner.pendingRelease != nil) != test.grantsQuery || n.pairing.isReleased != test.acceptsAnswers {
			t.Errorf("%s: pendingRelease is %v and isReleased %t", name, partner.pendingRelease, n.pairing.isReleased)
		}
	}
}
