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

// hashFetcher gets the hashes of archived blocks from neighbors while the archive is unavailable, so that the
// blocks that point to them need not wait. The store checks the replies against its manifests.
type hashFetcher struct {
	loop      eventloop.Loop
	store     *blockstore.Store
	links     *linkSet
	drainGate func()

	fetches []*hashFetch
	queue   []block.ID // without hashes
	// sourceIndex selects the neighbor that is asked.
	sourceIndex int
}

type hashFetch struct {
	gap blockstore.Gap
	// source is the neighbor whose reply is awaited, or nil.
	source *connection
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

func (f *hashFetcher) startQueuedFetches() {
	for ; len(f.queue) > 0 && len(f.fetches) < maxHashFetchCount; f.queue = f.queue[1:] {
		f.startFetch(f.queue[0])
	}
}

func (f *hashFetcher) startFetch(target block.ID) {
	fetch := &hashFetch{gap: blockstore.Gap{First: target.Sequence, Last: target}, isBusy: true}
	f.fetches = append(f.fetches, fetch)
	var gap blockstore.Gap
	var err error
	f.loop.Offload(func() { gap, err = f.store.FindHashGap(target.Creator, target.Sequence) }, func() {
		if fetch.isBusy = false; err == nil {
			f.requestGap(fetch, gap)
		}
	})
}

// requestGap asks the peers first, because the siblings may share the archive.
func (f *hashFetcher) requestGap(fetch *hashFetch, gap blockstore.Gap) {
	siblings, peers := f.links.partition()
	neighbors := slices.Concat(peers, siblings)
	if len(neighbors) == 0 {
		return
	}
	fetch.gap, fetch.source, fetch.isOverdue = gap, neighbors[f.sourceIndex%len(neighbors)], false
	fetch.source.Send(&wire.RestoreRequest{First: gap.First, Last: gap.Last})
	fetch.source.flush()
}

// handleReply leaves a fetch to become overdue unless the reply has made progress.
func (f *hashFetcher) handleReply(sender *connection, reply *wire.RestoreReply) {
	index := slices.IndexFunc(f.fetches, func(open *hashFetch) bool {
		return open.source == sender && open.gap == blockstore.Gap(reply.Request)
	})
	if index < 0 {
		return
	}
	fetch := f.fetches[index]
	fetch.source, fetch.isBusy = nil, true
	var remaining blockstore.Gap
	var isFilled bool
	var err error
	f.loop.Offload(func() { remaining, isFilled, err = f.store.FillHashGap(fetch.gap, reply.Ranges) }, func() {
		if fetch.isBusy = false; isFilled {
			f.fetches = slices.DeleteFunc(f.fetches, func(open *hashFetch) bool { return open == fetch })
			f.startQueuedFetches()
			f.drainGate()
		} else if err == nil && remaining != fetch.gap {
			f.requestGap(fetch, remaining)
		}
	})
}

// retryOverdue runs at each heartbeat. It turns to the next neighbor, and lets the gate
// repeat the targets that it still needs, since the archive may have returned.
func (f *hashFetcher) retryOverdue() {
	openCount := len(f.fetches)
	f.fetches = slices.DeleteFunc(f.fetches, func(open *hashFetch) bool { return open.isOverdue && !open.isBusy })
	for _, open := range f.fetches {
		open.isOverdue = true
	}
	if len(f.fetches) < openCount {
		f.sourceIndex++
		f.startQueuedFetches()
		f.drainGate()
	}
}
