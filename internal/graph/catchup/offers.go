package catchup

import (
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/ancestry"
)

const (
	// maxOfferedFetchCount limits how many peers send the same long branch. It exceeds one, so that a peer that trickles
	// excludes no other.
	maxOfferedFetchCount = 3
	// offerPauseFactor times its duration follows a fetch of offered heads. A long walk is repeated for each part that an
	// account pays for, and its source sends no packs meanwhile.
	offerPauseFactor = 4
)

// FetchOffered requests by hash the heads that a peer withholds, and their past. It reports false if it must wait.
// No honest block needs those heads, so the fetch holds up no other source, and its failure delays no other fetch.
func (f *Fetcher) FetchOffered(source *Source, heads []block.ID, now time.Time) (isStarted bool) {
	runningCount := 0
	for _, other := range f.sources {
		if other.fetch != nil && other.fetch.isOffered() {
			runningCount++
		}
	}
	if source.fetch != nil || now.Before(source.offerRetryAt) || f.isOverdrawn(source) ||
		runningCount == maxOfferedFetchCount {
		return false
	}
	f.startFetchByHash(source, ancestry.NewOfferResolver(f.getResolverOptions(source), heads), now)
	source.fetch.offerTakenAt = now
	f.advanceFetch(source, now)
	return true
}

func (c *fetch) isOffered() bool { return !c.offerTakenAt.IsZero() }
