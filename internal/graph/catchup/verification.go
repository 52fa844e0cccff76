package catchup

import (
	"sync"
	"time"

	"github.com/salvora/blocklace/internal/graph/pack"
	"github.com/salvora/blocklace/roster"
)

// receivedPack is a pack between its arrival and its commit.
type receivedPack struct {
	data     []byte
	credit   int64 // which the source has yet to get back
	members  *roster.Roster
	seenAt   time.Time // when advanceFetch first found it
	isDone   bool      // verified or err is set
	verified *pack.Pack
	err      error
	// defersReads leaves the archived targets to the gate. isDivided means that verified has lost ranges to it.
	defersReads, isDivided bool
}

// verificationQueue hands one fetch's packs to its jobs. A job takes its next
// pack itself, because the loop is busy with commits for most of a catch-up. It is
// safe for concurrent use.
type verificationQueue struct {
	mutex    sync.Mutex
	packs    []*receivedPack
	jobCount int
}

// push adds a pack, and reports whether the caller must start a job.
func (q *verificationQueue) push(received *receivedPack, jobLimit int) (needsJob bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.packs = append(q.packs, received)
	needsJob = q.jobCount < jobLimit
	if needsJob {
		q.jobCount++
	}
	return needsJob
}

// pop returns the next pack, or nil, after which the calling job must end.
func (q *verificationQueue) pop() (next *receivedPack) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.packs) == 0 {
		q.jobCount--
		return nil
	}
	next, q.packs[0], q.packs = q.packs[0], nil, q.packs[1:]
	return next
}

func (q *verificationQueue) discardPacks() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.packs = nil
}

// startVerification verifies a pack off the loop, and then advances its fetch.
func (f *Fetcher) startVerification(source *Source, received *receivedPack) {
	current, loop := source.fetch, f.options.Loop
	received.members = f.options.Host.Roster()
	received.defersReads = current.defersReads(&f.options.Table.Backlog, f.options.ArchiveWaits)
	if !current.unverified.push(received, f.options.JobLimit) {
		return
	}
	loop.Offload(func() {
		for {
			next := current.unverified.pop()
			if next == nil {
				return
			}
			verify := pack.Verify
			if next.defersReads {
				verify = pack.VerifyWithoutArchive
			}
			next.verified, next.err = verify(next.data, next.members, f.options.Verifier, f.options.Store.Committed())
			loop.Post(func() {
				next.isDone = true
				if source.fetch == current {
					f.advanceFetch(source, loop.Now())
				}
			})
		}
	}, func() {})
}
