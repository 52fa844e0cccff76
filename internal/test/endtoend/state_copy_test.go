package endtoend

import (
	"os"
	"testing"

	"github.com/salvora/blocklace/api/lacev1"
)

func TestReplacedNodeCopiesTheDecisionStates(t *testing.T) {
	d, id, _, _ := startDecisionTest(t, nil)
	o, backlog := d.proposer, make([]*lacev1.AppendRequest, 2100)
	for index := range backlog {
		backlog[index] = &lacev1.AppendRequest{Payload: []byte("record")}
	}
	_, err := o.api.BatchAppend(newContext(t), &lacev1.BatchAppendRequest{Records: backlog})
	requireNoError(t, err)
	// Node 0 dials the cluster links, and node 2 accepts them.
	for _, nodeIndex := range []int{0, 2} {
		o.killNodes(nodeIndex)
		requireNoError(t, os.RemoveAll(o.Nodes[nodeIndex].DataDirectory))
		o.startNodes(nodeIndex)
		o.waitUntilReady()
		listed, err := o.nodeAPIs[nodeIndex].ListDecisions(newContext(t), &lacev1.ListDecisionsRequest{})
		requireNoError(t, err)
		if decisions := listed.GetDecisions(); len(decisions) != 1 || decisions[0].GetId() != id ||
			decisions[0].GetState() != lacev1.DecisionState_DECISION_STATE_APPROVED {
			t.Errorf("node %d lists %v, expected the approved decision %s", nodeIndex, decisions, id)
		}
		if count := o.countLogLines(nodeIndex, "copied a sibling's decision states"); count != 1 {
			t.Errorf("node %d has made %d copies, expected 1", nodeIndex, count)
		}
	}
}
