package replica

import (
	"testing"
	"time"

	"github.com/salvora/blocklace/block"
	"github.com/salvora/blocklace/internal/graph/wire"
	"github.com/salvora/blocklace/internal/test/testnetwork"
)

// slowStore takes a millisecond for each read.
type slowStore struct {
	routingStore
	readCount int
}

func (s *slowStore) ReadSignedRange(creator block.MemberID, sequence uint64) (block.Range, error) {
	s.readCount++
	return s.routingStore.ReadSignedRange(creator, sequence)
}

func (s *slowStore) getTime() time.Time { return time.UnixMilli(int64(s.readCount)) }

func TestReplayToAllPeersSharesOneBudgetInTurns(t *testing.T) {
	t.Parallel()
	m := newMesh(t, 5, 2)
	m.isolate(0)
	server := m.getNode(0, 0)
	for range replayTurnRangeCount {
		m.publish(0, 1)
	}
	m.RunFor(200 * time.Millisecond)
	self, _ := server.table.FindCreator(server.peer.Member)
	_, peers := server.links.partition()
	for _, open := range peers {
		testnetwork.Must(0, open.neighbor.Handle(&wire.Subscribe{Creator: self}, m.Now()))
	}
	store := &slowStore{routingStore: routingStore{server.view}}
	for step := 1; step <= len(peers); step++ {
		server.ticker.sender.peerReplayer.replay(server.links.open, false, store, store.getTime)
		if expected := step * replayTurnRangeCount; store.readCount != expected {
			t.Fatalf("%d steps have read %d ranges, expected %d", step, store.readCount, expected)
		}
	}
}
