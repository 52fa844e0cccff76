package ancestry_test

import (
	"runtime"
	"testing"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/ancestry"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/testnetwork"
	"github.com/salvora/blocklace/internal/test/testquota"
	"github.com/salvora/blocklace/internal/test/testtool"
)

// An empty block takes one byte of a reply.
func TestEmptyAncestorsTakeLittleMemory(t *testing.T) {
	const maxFactor = 8
	f := newFixture(t)
	var reply []block.Range
	var byteCount int
	for range 200 {
		f.offender.AppendMinimal(255)
		reply = append(reply, f.offender.Publish().Range)
		byteCount += reply[len(reply)-1].EncodedSize()
	}
	options := ancestry.Options{View: f.Store.Committed(), MaxGroupBytes: f.maxGroupBytes}
	pointing := []*block.HashedRange{f.NewChain(testquota.Importer).Extend(1, f.offender.Head())}
	resolver := ancestry.NewResolver(options, pointing, func(int) bool { return true })
	testnetwork.Must(resolver.Advance(f.NewPlan()))
	startBytes := testtool.GetLiveHeapBytes()
	if err := resolver.AddReply(testnetwork.Must(ancestry.HashReply(reply))); err != nil {
		t.Fatal(err)
	}
	if keptBytes := testtool.GetLiveHeapBytes() - startBytes; keptBytes > maxFactor*byteCount {
		t.Errorf("a reply of %d bytes keeps %d of memory, expected at most %d times as much", byteCount, keptBytes, maxFactor)
	}
	runtime.KeepAlive([]any{f, reply, resolver})
}

// Each range points into the middle of the other chain's next range. At 33 bytes a block, the walk could not hold them.
func TestCycleOfMinimalBlocksInAnHonestPastIsStored(t *testing.T) {
	const rangeCount, halfCount = 50, 127
	f := newFixture(t)
	chains := []*testnetwork.Chain{testquota.StartFork(f.offender, 1, 0), f.NewChain(testquota.Importer)}
	chains[1].AppendMinimal(halfCount)
	var cycle []*block.HashedRange
	for index := range 2 * rangeCount {
		chain, other := chains[index%2], chains[1-index%2]
		chain.Append(other.IDAt(other.Head().Sequence - uint64(index%20)))
		chain.AppendMinimal(halfCount)
		cycle = append(cycle, chain.Publish())
		chain.AppendMinimal(halfCount)
	}
	f.source.StorePack(append(cycle, chains[0].Publish(), chains[1].Publish())...)
	f.expectResolution(true, f.pointAtSource(testquota.Honest, chains[1].Head()))
	if f.batchCount != 2 {
		t.Errorf("the past is stored in %d batches, expected one for the cycle and one for the rest", f.batchCount)
	}
}

// The targets lie within ranges that omit their hashes, and there are more than one request holds.
func TestPointersIntoRunsOfMinimalBlocksTakeFewRequests(t *testing.T) {
	const targetCount, maxRequestCount = 3 * wire.MaxAncestorRequestCount, 4
	f := newFixture(t)
	fork, honest := testquota.StartFork(f.offender, 1, 0), f.NewChain(testquota.Honest)
	var targets []block.ID
	for index := range targetCount {
		last := fork.AppendMinimal(30)
		f.source.StorePack(fork.Publish())
		targets = append(targets, fork.IDAt(last.Sequence-uint64(index%30)))
	}
	for index := 0; index < targetCount; index += 4 {
		honest.Append(targets[index : index+4]...)
	}
	f.expectResolution(true, honest.Publish())
	if f.requestCount > maxRequestCount {
		t.Errorf("%d targets take %d requests, expected at most %d", targetCount, f.requestCount, maxRequestCount)
	}
}

func TestLongForkOfMinimalBlocksIsStoredInAsManyBatchesAsOneOfRecords(t *testing.T) {
	const rangeCount = 100
	f := newFixture(t)
	fork := testquota.StartFork(f.offender, 1, 0)
	for range rangeCount {
		fork.AppendMinimal(255)
		f.source.StorePack(fork.Publish())
	}
	f.expectResolution(true, f.pointAtSource(testquota.Honest, fork.Head()))
	if expected := 1 + rangeCount*255*33/f.maxGroupBytes; f.batchCount != expected {
		t.Errorf("the fork is stored in %d batches, expected %d", f.batchCount, expected)
	}
}
