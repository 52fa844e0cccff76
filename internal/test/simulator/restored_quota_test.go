package simulator

import (
	"errors"
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/own/sequencer"
	"github.com/salvora/blocklace/roster"
)

// appendUntilExhausted returns the last acknowledged block, or the head if the first batch is refused.
func (o *Organization) appendUntilExhausted() block.ID {
	last, isExhausted := o.getHead(), false
	o.simulation.WaitUntil(time.Minute, "the exhaustion of the quota", func() error {
		if isExhausted {
			return nil
		}
		requests := make([]sequencer.AppendRequest, 16)
		for index := range requests {
			requests[index].Tags = make([]block.Tag, block.MaxTags)
		}
		o.FindLeader().Core().Sequencer.Append(requests, func(results []sequencer.AppendResult) {
			if result := results[len(results)-1]; result.Err == nil {
				last = result.ID
			} else {
				isExhausted = errors.Is(result.Err, sequencer.ErrQuotaExhausted)
			}
		})
		o.simulation.Clock.RunFor(100 * time.Millisecond)
		return errors.New("appends are not refused")
	})
	return last
}

func TestRestoredOrganizationTakesItsBalanceFromItsPeers(t *testing.T) {
	t.Parallel()
	limit := roster.Quota{BaseBytes: roster.MinQuotaBaseBytes, BytesPerSecond: 4 << 10}
	s := startScenario(t, Config{OrganizationCount: 3, Settings: newSettings(limit)})
	o := s.Organizations[0]
	backup := o.takeMarkedBackup()
	s.waitForExposure(o.appendUntilExhausted(), s.Organizations...)
	o.PowerOff()
	o.RestoreAll(backup)
	o.Start()
	o.appendAndWait(1)
	s.waitForExposure(o.appendUntilExhausted(), s.Organizations...)
	s.Clock.RunFor(2 * time.Second) // a status snapshot lags
	for _, node := range s.ListHonestNodes() {
		if used := node.getUsage(o).UsedBytes; used > limit.BaseBytes*5/8 {
			t.Errorf("%v has charged %d bytes, expected about half of %d", node, used, limit.BaseBytes)
		}
	}
	s.Clock.RunFor(time.Minute)
	o.appendAndWait(1)
}
