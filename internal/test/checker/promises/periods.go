package promises

import (
	"maps"
	"slices"
	"time"

	"github.com/salvora/blocklace/internal/test/checker/spec"
	"github.com/salvora/blocklace/internal/test/checker/trace"
)

type periodState struct {
	recordTimes map[spec.ID]time.Time // The recorded_at in each opened metadata.
	idsByTime   []spec.ID             // The keys of recordTimes, once the trace is complete.
}

// addPeriod verifies the bundles of an audit directory, and checks that they open every record of the period.
func (c *checker) addPeriod(at call, event trace.Event, period trace.Period, bundles []spec.Bundle) error {
	if event.Code != "" || !c.assert(Periods, len(bundles) > 0, "%s has no bundle", at) {
		return nil
	}
	var first, last spec.ID
	times := map[spec.ID]time.Time{}
	for index, bundle := range bundles {
		attested, claimed, err := c.network.VerifyBundle(&bundle)
		if !c.assert(
			Periods,
			err == nil && bundle.Interval != nil,
			"bundle %d of %s is no valid interval: %v",
			index,
			at,
			err,
		) {
			return nil
		}
		start := claimed[len(claimed)-1]
		if index == 0 {
			first = start
		} else {
			c.assert(Periods, attested[start].PreviousHash == last.Hash, "%s continues %s with %s", at, last, start)
		}
		last = claimed[0]
		c.addID(at, last)
		for _, disclosure := range bundle.Disclosures {
			opened := getOpenedParts(&disclosure)
			if c.assert(Privacy, opened == trace.Parts{Metadata: true}, "%s opens %+v of %s", at, opened, disclosure.Block) {
				times[disclosure.Block] = spec.DecodeRecordedAt(disclosure.Metadata.Content)
			}
		}
	}
	firstTime, hasFirstTime := times[first]
	isStartProved := first.Sequence == 1 || hasFirstTime && firstTime.Before(period.From)
	c.assert(Periods, isStartProved && !times[last].Before(period.Before) && last.Creator == c.getMember(at.node),
		"%s has the adjacent records %s at %s and %s at %s for %s", at, first, firstTime, last, times[last], event.Request)
	c.deferred = append(c.deferred, func() {
		for _, id := range c.listRecordsOfPeriod(period) {
			r := c.records[id]
			if id.Creator == last.Creator && r != nil && r.acknowledged < at.start && !c.mayBeLost(id, at.end) {
				_, isOpened := times[id]
				c.assert(Periods, isOpened && first.Sequence <= id.Sequence && id.Sequence <= last.Sequence,
					"%s omits %s, recorded at %s, from %s", at, id, c.recordTimes[id], event.Request)
			}
		}
	})
	return nil
}

// listRecordsOfPeriod returns the records of all members in period. It needs the whole trace.
func (c *observations) listRecordsOfPeriod(period trace.Period) []spec.ID {
	compare := func(id spec.ID, limit time.Time) int { return c.recordTimes[id].Compare(limit) }
	if c.idsByTime == nil {
		c.idsByTime = slices.SortedFunc(maps.Keys(c.recordTimes), func(a, b spec.ID) int {
			return compare(a, c.recordTimes[b])
		})
	}
	start, _ := slices.BinarySearchFunc(c.idsByTime, period.From, compare)
	end, _ := slices.BinarySearchFunc(c.idsByTime, period.Before, compare)
	return c.idsByTime[start:end]
}
