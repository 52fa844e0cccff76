package catchup

import (
	"time"

	"github.com/salvora/blocklace/block"
)

// FetchPast requests by hash what signed own ranges need, whatever its creators' quota or standing, and stores it
// with the ranges. It reports false if the source is busy or has failed recently.
func (f *Fetcher) FetchPast(source *Source, own []*block.HashedRange, now time.Time) (isStarted bool) {
	if source.fetch != nil || now.Before(source.retryAt) {
		return false
	}
	f.FetchCount++
	// It is a fetch whose only pack has arrived.
	source.fetch = &fetch{id: f.FetchCount, digest: source.fetchedDigest, progressAt: now, hasEnded: true}
	source.fetch.resolution = &resolution{resolver: f.newResolver(source, own, func(int) bool { return true })}
	f.advanceFetch(source, now)
	return true
}
