package replica

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/quorum"
)

func TestFrontierBarrierWaitsOnlyWhileTheNodeAdvances(t *testing.T) {
	const rangeCount = 5
	for storedCount, expected := range map[int]error{rangeCount: nil, rangeCount - 1: quorum.ErrStale} {
		synctest.Test(t, func(t *testing.T) {
			m := newMesh(t, 3, 1)
			slow := m.getNode(0, 0)
			m.isolate(0)
			for _, n := range m.nodes[:3] {
				n.SetIngestPaused(true)
			}
			var ranges []*block.HashedRange
			for range rangeCount {
				ranges = append(ranges, m.chains[1].Extend(1))
			}
			m.storeAlone(m.getNode(0, 1), ranges...)
			m.storeAlone(m.getNode(0, 2), ranges...)

			result := make(chan error, 1)
			go func() { result <- slow.AwaitSiblingFrontier(t.Context(), selectAllCreators) }()
			synctest.Wait()
			m.RunFor(100 * time.Millisecond)
			for _, signed := range ranges[:storedCount] {
				time.Sleep(quorum.MaxStaleness * 2 / 3)
				if len(result) > 0 {
					t.Fatalf("the wait has ended with %v before block %d", <-result, signed.First)
				}
				m.storeAlone(slow, signed)
			}
			storedAt := time.Now()
			if err := <-result; !errors.Is(err, expected) || time.Since(storedAt) > 2*quorum.MaxStaleness {
				t.Errorf("after %d ranges the wait ends %v later with %v, expected %v",
					storedCount, time.Since(storedAt), err, expected)
			}
		})
	}
}
