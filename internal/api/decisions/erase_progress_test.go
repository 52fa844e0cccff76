package decisions

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/salvora/blocklace/api/lacev1"
	"github.com/salvora/blocklace/block"
)

func TestProgressOfACheckExpiresUnlessItAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var searches interruptedSearches
		searches.save(block.Hash{}, 7)
		// Each retry only reads the progress.
		for index, expected := range []uint64{7, 7, 0} {
			time.Sleep(lacev1.WriteTimeout)
			if next := searches.getNextSequence(block.Hash{}); next != expected {
				t.Errorf("retry %d continues at sequence %d, expected %d", index, next, expected)
			}
		}
	})
}
