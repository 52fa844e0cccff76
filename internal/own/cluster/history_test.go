package cluster

import (
	"testing"

	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

func TestOnlyLogsWithAHistoryOrDataOutvoteALog(t *testing.T) {
	newAnswer := func(history uint64, hasNoData bool) *clusterwire.RecoveryAnswer {
		term := history<<historyShift + 1
		return &clusterwire.RecoveryAnswer{Term: term, Last: raftlog.Position{Term: term, Index: 1}, HasNoData: hasNoData}
	}
	candidate, fresh := newAnswer(9, false), newAnswer(0, true)
	for name, test := range map[string]struct {
		second     *clusterwire.RecoveryAnswer
		isOutvoted bool
	}{
		"a second log with only an election": {fresh, false},
		"a log of an earlier release":        {newAnswer(0, false), true},
		"the history of a bootstrap":         {newAnswer(5, true), true},
	} {
		if actual := isOutvoted(candidate, fresh, test.second); actual != test.isOutvoted {
			t.Errorf("beside %s, isOutvoted is %t", name, actual)
		}
	}
}
