package replica

import (
	"time"

	"github.com/salvora/blocklace/internal/graph/routing"
)

const (
	// Each step replays for replayDuration to the siblings, and as long to the peers. The first node that has caught up
	// is ahead of all its neighbors, and would otherwise spend its loop on them while its packs wait.
	replayDuration = 4 * time.Millisecond
	// The links take turns of replayTurnRangeCount ranges, up to maxReplayTurnCount each.
	replayTurnRangeCount = 16
	maxReplayTurnCount   = 16
)

// replayer shares a step's time for reads of the store among the subscribers that are behind.
type replayer struct {
	// position is the index of the link that had the last turn.
	position int
}

func (p *replayer) replay(links []*connection, isSiblings bool, store routing.Store, getTime func() time.Time) {
	deadline := getTime().Add(replayDuration)
	for turnCount, idleCount := 0, 0; turnCount < maxReplayTurnCount*len(links) && idleCount < len(links); turnCount++ {
		p.position = (p.position + 1) % len(links)
		neighbor := links[p.position].neighbor
		if neighbor.IsSibling() != isSiblings || neighbor.Replay(store, replayTurnRangeCount) == 0 {
			idleCount++
		} else if idleCount = 0; getTime().After(deadline) {
			return
		}
	}
}
