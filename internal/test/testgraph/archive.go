package testgraph

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/archive"
	"github.com/salvora/blocklace/internal/graph/blockstore"
	"github.com/salvora/blocklace/internal/test/faultystore"
	"github.com/salvora/blocklace/internal/test/simulator/simdisk"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/roster"
)

// ArchiveSegmentBytes gives a graph of a few hundred blocks about ten segments.
const ArchiveSegmentBytes = 2 << 10

// Archive is an organization's archive in memory. Its methods panic on an error.
type Archive struct {
	Objects *faultystore.Store
	// Checkpoint is the committed one.
	Checkpoint archive.Checkpoint
	Owner      block.MemberID
	// CacheBytes applies to the next calls of Open.
	CacheBytes int

	members     *roster.Roster
	uploadCount uint64
}

// NewArchive returns an empty archive.
func NewArchive(members *roster.Roster) *Archive {
	return &Archive{Objects: faultystore.New(), CacheBytes: archive.DefaultCacheBytes, members: members}
}

// Open returns one node's handle, with an empty cache.
func (a *Archive) Open() *archive.Archive {
	return archive.New(
		context.Background(),
		archive.Options{Store: a.Objects, Directory: "test", Owner: a.Owner, CacheBytes: a.CacheBytes},
	)
}

// NewStoreOptions returns the options of an empty store that uses the archive.
func (a *Archive) NewStoreOptions(segmentBytes int64) blockstore.Options {
	return blockstore.Options{
		FS: simdisk.New(0).FS(), Directory: "graph", NetworkID: a.members.NetworkID(), SegmentBytes: segmentBytes,
		Archive: a.Open(),
	}
}

// NewUploadID returns an ID that no earlier call has returned.
func (a *Archive) NewUploadID() (id archive.UploadID) {
	a.uploadCount++
	for i := range id {
		id[i] = byte(a.uploadCount >> (8 * i))
	}
	return id
}

// AddSegment commits the next segment from store, and reports whether that has enough blocks.
func (a *Archive) AddSegment(store *blockstore.Store) bool {
	upload := archive.Upload{Serial: a.Checkpoint.SegmentCount + 1, ID: a.NewUploadID()}
	writer, err := store.NewArchiveWriter(a.Checkpoint, upload, a.members.Settings())
	var segment *archive.Segment
	for segment == nil && err == nil {
		segment, err = writer.Advance()
	}
	if errors.Is(err, io.EOF) || errors.Is(err, blockstore.ErrNotFound) {
		return false
	}
	a.Commit(testnetwork.Must(segment, err))
	return true
}

// Commit stores a segment, and verifies it as a second node does.
func (a *Archive) Commit(segment *archive.Segment) {
	testnetwork.Must(0, segment.Store())
	testnetwork.Must(0, a.Verify(segment.Checkpoint))
	a.Checkpoint = segment.Checkpoint
}

// Verify returns a second node's objection to next.
func (a *Archive) Verify(next archive.Checkpoint) error {
	verification, err := a.Open().NewReader(a.Checkpoint).StartVerification(next, a.members, a.members.Verifier())
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = verification.Advance()
	}
	if err != nil {
		return err
	}
	return verification.Complete()
}

// RaiseFloor deletes up to maxCount segments of store, and returns how many.
func (a *Archive) RaiseFloor(store *blockstore.Store, maxCount int) (count int) {
	for count < maxCount && testnetwork.Must(store.RaiseFloor(a.Checkpoint, 0)) {
		count++
	}
	return count
}

// NewArchive returns an archive of nearly all of g. Three nodes with different logs have taken turns to write it.
func (g *Graph) NewArchive(random *rand.Rand) *Archive {
	a := NewArchive(g.Network.Roster)
	a.Owner = g.Network.Members[0].ID
	var writers [3]*blockstore.Store
	for i := range writers {
		writers[i] = testnetwork.Must(blockstore.Open(a.NewStoreOptions(ArchiveSegmentBytes)))
		defer writers[i].Close() //nolint:errcheck // The disk is simulated.
		testnetwork.Must(0, Store(writers[i], g.DrawLog(random, 1+random.IntN(8)), time.Unix(1, 0)))
	}
	// A writer's floor rises too, so that it writes from a log whose start is archived.
	for writer := writers[0]; a.AddSegment(writer); writer = writers[random.IntN(len(writers))] {
		a.RaiseFloor(writer, random.IntN(3))
	}
	return a
}
