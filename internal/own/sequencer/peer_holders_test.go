package sequencer

import (
	"testing"

	"github.com/salvora/blocklace/block"
)

func TestPeersStandInOnlyAsAMajorityWithTwoBesidesTheCreator(t *testing.T) {
	const creator, barred = 1, 99
	for name, test := range map[string]struct {
		peerCount byte // the peers are the members from 1 on
		answers   []byte
		expected  bool
	}{
		"all of three":                 {3, []byte{creator, 2, 3}, true},
		"two of three":                 {3, []byte{2, 3}, true},
		"the creator and one of two":   {2, []byte{creator, 2}, false},
		"the creator and one of three": {3, []byte{creator, 2}, false},
		"half":                         {6, []byte{2, 3, 4}, false},
		"half and the creator":         {6, []byte{creator, 2, 3, 4}, true},
		"half and a barred member":     {6, []byte{2, 3, 4, barred}, false},
		"half and a repeated answer":   {6, []byte{2, 3, 4, 4}, false},
	} {
		var peers []block.MemberID
		for index := range test.peerCount {
			peers = append(peers, block.MemberID{index + 1})
		}
		var holders holderSet
		for _, peer := range test.answers {
			holders.recordPeer(block.MemberID{peer}, block.MemberID{creator}, true, peers)
		}
		if holders.isAtMostPeers != test.expected {
			t.Errorf("%s: isAtMostPeers is %t, expected %t", name, holders.isAtMostPeers, test.expected)
		}
	}
}
