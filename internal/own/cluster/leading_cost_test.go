package cluster

import (
	"testing"
	"time"
)

func TestLeaderIsBlamedOnlyForTheDelayThatItsLoadDoesNotExplain(t *testing.T) {
	const followerDelay = 2 * time.Millisecond
	for _, test := range []struct {
		recordsPerSecond, bytesPerSecond float64
		leaderDelay                      time.Duration
		isExpectedSlow                   bool
	}{
		{150, 150_000, 16 * time.Millisecond, true},
		{14_000, 1_400_000, 16 * time.Millisecond, false},
		{12_000, 1_200_000, 50 * time.Millisecond, true},
		{20_000, 2_000_000, time.Second, false},
		{25, 100 << 20, time.Second, false},
	} {
		var cost leadingCost
		start := time.Unix(0, 0)
		for elapsed := time.Duration(0); elapsed < slowLeaderTicks*TickInterval; elapsed += TickInterval {
			sequence, offset := test.recordsPerSecond*elapsed.Seconds(), test.bytesPerSecond*elapsed.Seconds()
			cost.tick(uint64(sequence), int64(offset), start.Add(elapsed), true)
		}
		if isSlow := cost.isMachineSlow(test.leaderDelay, followerDelay); isSlow != test.isExpectedSlow {
			t.Errorf("isMachineSlow is %t for %+v", isSlow, test)
		}
	}
}
