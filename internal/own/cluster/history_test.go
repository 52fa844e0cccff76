package cluster

import (
	"testing"

	"github.com/salvora/blocklace/internal/own/clusterwire"
	"github.com/salvora/blocklace/internal/own/raftlog"
)

func TestOnlyLogsThatLagInItsBootstrapDoNotOutvoteALog(t *testing.T) {
	const firstTerm, otherFirstTerm = 7, 8
	newAnswer := func(firstTerm, history uint64, hasNoData bool) *clusterwire.RecoveryAnswer {
		last := raftlog.Position{Term: history<<historyShift + firstTerm, Index: 1}
		return &clusterwire.RecoveryAnswer{Term: last.Term, Last: last, FirstTerm: firstTerm, HasNoData: hasNoData}
	}
	withData, withoutData := newAnswer(firstTerm, 9, false), newAnswer(firstTerm, 9, true)
	for name, test := range map[string]struct {
		candidate, sibling *clusterwire.RecoveryAnswer
		isOutvoted         bool
	}{
		"the first election":               {withData, newAnswer(firstTerm, 0, true), false},
		"another bootstrap":                {withData, newAnswer(otherFirstTerm, 0, true), true},
		"data of an earlier release":       {withData, newAnswer(firstTerm, 0, false), true},
		"a restore of an empty chain":      {withData, newAnswer(firstTerm, 5, true), true},
		"an earlier history, without data": {withoutData, newAnswer(firstTerm, 5, true), false},
		"another bootstrap, without data":  {withoutData, newAnswer(otherFirstTerm, 5, true), true},
	} {
		if actual := isOutvoted(test.candidate, test.sibling, test.sibling); actual != test.isOutvoted {
			t.Errorf("beside %s, isOutvoted is %t", name, actual)
		}
	}
}
