package quota_test

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/internal/test/testquota"
)

// The sweep of 1,300 members takes five calls of Advance.
func TestLargeNetworkRefillsAsASmallOneDoes(t *testing.T) {
	const step = 100 * time.Millisecond
	measure := func(memberCount int) (usedBytes uint64, stepCount int) {
		n := node{testquota.NewNodeAmong(t, memberCount)}
		n.AdvanceTime(step)
		honestChain, chain := n.NewChain(honest), n.NewChain(offender)
		for range 7 {
			n.AdvanceTime(step)
			n.StorePack(honestChain.Extend(2))
		}
		usedBytes = n.GetUsage(honest).UsedBytes
		for n.extendUntilDeferred(chain, offender); n.GetUsage(offender).IsExhausted; stepCount++ {
			n.AdvanceTime(step)
		}
		return usedBytes, stepCount
	}
	expectedBytes, expectedStepCount := measure(10)
	if usedBytes, stepCount := measure(1300); usedBytes != expectedBytes || stepCount != expectedStepCount {
		t.Errorf("an account has used %d bytes, and an exhaustion lasts %d steps, expected %d and %d",
			usedBytes, stepCount, expectedBytes, expectedStepCount)
	}
}
