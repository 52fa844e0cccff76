package replica

import (
	"slices"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/base/eventloop"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/graph/wire"
)

// These bound the open fetches and those that wait. The gate or a catch-up repeats a target that finds no room.
const (
	maxHashFetchCount  = 8
	maxQueuedHashCount = 1024
)

// maxHashAttemptCount neighbors are asked for one gap before its fetch makes room for the next.
const maxHashAttemptCount = 4

// hashFetcher gets the hashes of archived blocks from neighbors while the archive is unavailable, so that the
// blocks that point to them need not wait. The store checks the replies against its manifests.
type hashFetcher struct {
	loop      eventloop.Loop
	store     *blockstore.Store
	links     *linkSet
	drainGate func()

	fetches []*hashFetch
	queue   []block.ID // without hashes
	// sourceIndex selects the neighbor that a new fetch asks: the last one that has answered.
	sourceIndex int
}

type hashFetch struct {
	gap blockstore.Gap
	// sourceIndex selects the neighbor that is asked, and failureCount counts those that have not answered in a row.
	sourceIndex, failureCount int
	// asked has the neighbors whose reply for gap is awaited.
	asked []*connection
	// isBusy is set while a job runs.
	isBusy bool
	// isOverdue is set by the first heartbeat after the request.
	isOverdue bool
}

// postFetch queues a fetch for a main-branch block, unless there is one. It is safe to call off the loop.
func (f *hashFetcher) postFetch(creator block.MemberID, sequence uint64) {
	target := block.ID{Creator: creator, Sequence: sequence}
	isSame := func(open *hashFetch) bool { return open.gap.Last.Creator == creator && open.gap.First == sequence }
	f.loop.Post(func() {
		if len(f.queue) < maxQueuedHashCount && !slices.Contains(f.queue, target) && !slices.ContainsFunc(f.fetches, isSame) {
			f.queue = append(f.queue, target)
			f.startQueuedFetches()
		}
	})
}

// startQueuedFetches runs one fetch per creator at a time, so that each starts where an earlier one has passed.
func (f *hashFetcher) startQueuedFetches() {
	f.queue = slices.DeleteFunc(f.queue, func(target block.ID) bool {
		hasSameCreator := func(open *hashFetch) bool { return open.gap.Last.Creator == target.Creator }
		mayStart := len(f.fetches) < maxHashFetchCount && !slices.ContainsFunc(f.fetches, hasSameCreator)
		if mayStart {
			f.startFetch(target)
		}
		return mayStart
	})
}

func (f *hashFetcher) startFetch(target block.ID) {
	fetch := &hashFetch{
		gap:         blockstore.Gap{First: target.Sequence, Last: target},
		sourceIndex: f.sourceIndex,
		isBusy:      true,
	}
	f.fetches = append(f.fetches, fetch)
	var gap blockstore.Gap
	var err error
	f.loop.Offload(func() { gap, err = f.store.FindHashGap(target.Creator, target.Sequence) }, func() {
		if fetch.isBusy = false; err == nil {
			f.requestGap(fetch, gap)
		} else {
			f.endFetch(fetch)
		}
	})
}

func (f *hashFetcher) endFetch(fetch *hashFetch) {
	f.fetches = slices.DeleteFunc(f.fetches, func(open *hashFetch) bool { return open == fetch })
	f.startQueuedFetches()
}

// listSources puts the peers first, because the siblings may share the archive.
func (f *hashFetcher) listSources() []*connection {
	siblings, peers := f.links.partition()
	return slices.Concat(peers, siblings)
}

func (f *hashFetcher) requestGap(fetch *hashFetch, gap blockstore.Gap) {
	fetch.gap, fetch.isOverdue = gap, false
	if sources := f.listSources(); len(sources) > 0 {
		source := sources[fetch.sourceIndex%len(sources)]
		source.Send(&wire.RestoreRequest{First: gap.First, Last: gap.Last})
		source.flush()
		fetch.asked = append(fetch.asked, source)
	}
}

// handleReply also takes a late reply. It leaves a fetch to become overdue unless the reply has made progress.
func (f *hashFetcher) handleReply(sender *connection, reply *wire.RestoreReply) {
	index := slices.IndexFunc(f.fetches, func(open *hashFetch) bool {
		return !open.isBusy && open.gap == blockstore.Gap(reply.Request) && slices.Contains(open.asked, sender)
	})
	if index < 0 {
		return
	}
	fetch := f.fetches[index]
	fetch.asked, fetch.isBusy = slices.DeleteFunc(
		fetch.asked,
		func(asked *connection) bool { return asked == sender },
	), true
	var remaining blockstore.Gap
	var isFilled bool
	var err error
	f.loop.Offload(func() { remaining, isFilled, err = f.store.FillHashGap(fetch.gap, reply.Ranges) }, func() {
		if fetch.isBusy = false; err != nil || !isFilled && remaining == fetch.gap {
			return
		}
		f.sourceIndex = max(slices.Index(f.listSources(), sender), 0)
		if isFilled {
			f.endFetch(fetch)
			f.drainGate()
		} else {
			fetch.sourceIndex, fetch.failureCount, fetch.asked = f.sourceIndex, 0, nil
			f.requestGap(fetch, remaining)
		}
	})
}

// retryOverdue runs at each heartbeat. It turns an overdue fetch to its next neighbor, and lets the gate
// repeat the targets that it still needs, since the archive may have returned.
func (f *hashFetcher) retryOverdue() {
	hasOverdue := false
	for _, open := range slices.Clone(f.fetches) {
		if open.isBusy || !open.isOverdue {
			open.isOverdue = true
			continue
		}
		hasOverdue, open.sourceIndex, open.failureCount = true, open.sourceIndex+1, open.failureCount+1
		if open.failureCount < maxHashAttemptCount {
			f.requestGap(open, open.gap)
		} else {
			f.sourceIndex = open.sourceIndex
			f.endFetch(open)
		}
	}
	if hasOverdue {
		f.drainGate()
	}
}
