package matching

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/protocol"
)

func TestRotationAndErasureFollowTheAgesOfTheKeys(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		ageDays              []int
		lastKey, lastLost    uint64
		isDue                bool
		expectedExpiredCount int
	}{
		"young":                     {ageDays: []int{13, 6}},
		"one interval old":          {ageDays: []int{14, 7}, isDue: true, expectedExpiredCount: 1},
		"after a long outage":       {ageDays: []int{60}, isDue: true},
		"replaced twice":            {ageDays: []int{9, 8, 1}, expectedExpiredCount: 1},
		"dated by a wrong clock":    {ageDays: []int{3, -400}, isDue: true},
		"that clock was corrected":  {ageDays: []int{10, -400, 7}, isDue: true, expectedExpiredCount: 2},
		"the newest is erased":      {ageDays: []int{1}, lastKey: 2, isDue: true},
		"a restore has lost blocks": {ageDays: []int{1}, lastLost: 2, isDue: true},
		"all are erased":            {lastKey: 1, isDue: true},
	} {
		now, keys := time.Now(), ownKeys{chainHistory: chainHistory{lastLostSequence: c.lastLost}, lastKeySequence: c.lastKey}
		for index, age := range c.ageDays {
			key := ownKey{record: block.ID{Sequence: uint64(index + 1)}, recordedAt: now.Add(-time.Duration(age) * day)}
			keys.live = append(keys.live, key)
		}
		isDue, expired := keys.isRotationDue(now, DefaultRotationInterval), keys.listExpired(now, DefaultRotationInterval)
		if isDue != c.isDue || len(expired) != c.expectedExpiredCount {
			t.Errorf("%s: rotation is due: %t, and %v are expired; expected %t and %d keys",
				name, isDue, expired, c.isDue, c.expectedExpiredCount)
		}
	}
}

func TestKeysAreOverdueSinceTheFirstMissedRotationOrErasure(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		ages     []time.Duration
		expected time.Duration
	}{{nil, 0}, {[]time.Duration{9}, 2}, {[]time.Duration{13, 6}, 0}, {[]time.Duration{17, 10, 3}, 3}} {
		var keys ownKeys
		for _, age := range c.ages {
			keys.live = append(keys.live, ownKey{recordedAt: now.Add(-age)})
		}
		if overdue := keys.getOverdueTime(now, 7); overdue != c.expected {
			t.Errorf("keys of the ages %v are overdue by %v, expected %v", c.ages, overdue, c.expected)
		}
	}
}

func TestNoKeyIsAppendedBesideTheEarlierRelease(t *testing.T) {
	f := newFixture(t, 2)
	f.Close()
	options := f.options
	options.Finalized = new(protocol.Finalized)
	f.Service = Start(options)
	_, enableErr := f.EnableInbox(t.Context(), false)
	_, planErr := f.PlanStep(t.Context(), f.peers[0].id, newTrade("terms"))
	if !errors.Is(enableErr, errNotFinalized) || !errors.Is(planErr, errNotFinalized) || f.own.chain.Head().Sequence > 0 {
		t.Errorf("the calls return %v and %v, expected a refusal and no block", enableErr, planErr)
	}
}
